package io.nyala.parser;

import static io.nyala.parser.ExpressionParser.parseExpression;

import io.nyala.common.SqlState;
import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.CommonTable;
import io.nyala.parser.ast.Query.SetOperation;
import io.nyala.parser.ast.Query.SetOperator;
import io.nyala.parser.ast.Query.ValuesList;
import io.nyala.parser.ast.SortItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.Constant;
import io.nyala.parser.ast.SqlExpression.ConstantKind;
import java.util.List;
import java.util.Locale;

/**
 * Parses query expressions: WITH, set operations, ORDER BY and row limits. As in PostgreSQL, clauses after a
 * parenthesized query are merged into that query.
 */
final class QueryParser {
    record WithClause(List<CommonTable> tables, boolean isRecursive) {}

    private QueryParser() {}

    static boolean isAtQueryKeyword(TokenStream tokens) {
        return switch (tokens.peekSyntax()) {
            case "select", "with", "table" -> true;
            case "values" -> tokens.peekToken(1).getSyntax().equals("(");
            default -> false;
        };
    }

    static Query parseQuery(TokenStream tokens) {
        tokens.enterNesting();
        Query query = parseQueryAfter(tokens, parseWithClause(tokens));
        tokens.leaveNesting();
        return query;
    }

    /** Parses the rest of a query whose WITH clause is already consumed. */
    static Query parseQueryAfter(TokenStream tokens, WithClause withClause) {
        Query query = continueQuery(tokens, parseOperand(tokens));
        if (withClause.tables().isEmpty()) {
            return query;
        }
        rejectDuplicate(tokens, !query.commonTables().isEmpty(), "WITH");
        return new Query(
                withClause.tables(),
                withClause.isRecursive(),
                query.body(),
                query.orderBy(),
                query.limit(),
                query.offset(),
                query.hasTies());
    }

    static Query parseParenthesizedQuery(TokenStream tokens) {
        tokens.expectTokens("(");
        Query query = parseQuery(tokens);
        tokens.expectTokens(")");
        return query;
    }

    /** Parses any set operations and trailing clauses that follow firstOperand. */
    static Query continueQuery(TokenStream tokens, Query firstOperand) {
        Query query = parseIntersections(tokens, firstOperand);
        for (int count = 1; tokens.isAt("union") || tokens.isAt("except"); count++) {
            tokens.checkLimit(count, ParserLimits.MAX_SET_OPERATION_COUNT, "consecutive set operations");
            query = parseSetOperation(tokens, query);
        }
        return parseTrailingClauses(tokens, query);
    }

    private static Query parseIntersections(TokenStream tokens, Query firstOperand) {
        Query query = firstOperand;
        for (int count = 1; tokens.isAt("intersect"); count++) {
            tokens.checkLimit(count, ParserLimits.MAX_SET_OPERATION_COUNT, "consecutive set operations");
            query = parseSetOperation(tokens, query);
        }
        return query;
    }

    private static Query parseSetOperation(TokenStream tokens, Query left) {
        int position = tokens.getPosition();
        SetOperator operator = SetOperator.valueOf(tokens.readToken().text().toUpperCase(Locale.ROOT));
        boolean isAll = "all".equals(tokens.acceptAny("all", "distinct"));
        Query right = parseOperand(tokens);
        if (operator != SetOperator.INTERSECT) {
            right = parseIntersections(tokens, right);
        }
        return new Query(new SetOperation(operator, isAll, left, right, position));
    }

    private static Query parseOperand(TokenStream tokens) {
        int position = tokens.getPosition();
        if (tokens.isAt("(")) {
            return parseParenthesizedQuery(tokens);
        } else if (tokens.acceptToken("values")) {
            return new Query(new ValuesList(tokens.parseList(QueryParser::parseValuesRow), position));
        } else if (tokens.acceptToken("table")) {
            return SelectParser.createTableQuery(tokens.readQualifiedName(), List.of());
        }
        tokens.rejectFeature("a data-modifying statement inside a query", "insert", "update", "delete", "merge");
        return new Query(SelectParser.parseSelect(tokens));
    }

    private static List<SqlExpression> parseValuesRow(TokenStream tokens) {
        return List.copyOf(tokens.parseParenthesizedList(ExpressionParser::parseExpression));
    }

    static WithClause parseWithClause(TokenStream tokens) {
        if (!tokens.acceptToken("with")) {
            return new WithClause(List.of(), false);
        }
        boolean isRecursive = tokens.acceptToken("recursive");
        return new WithClause(tokens.parseList(QueryParser::parseCommonTable), isRecursive);
    }

    private static CommonTable parseCommonTable(TokenStream tokens) {
        int position = tokens.getPosition();
        String name = tokens.readIdentifier();
        List<String> columnNames = tokens.readOptionalColumnNames();
        tokens.expectTokens("as");
        if (!tokens.acceptToken("materialized")) {
            tokens.acceptSequence("not", "materialized");
        }
        Query query = parseParenthesizedQuery(tokens);
        tokens.rejectFeature("SEARCH or CYCLE in a recursive query", "search", "cycle");
        return new CommonTable(name, columnNames, query, position);
    }

    private static Query parseTrailingClauses(TokenStream tokens, Query query) {
        rejectDuplicate(tokens, tokens.isAt("order") && !query.orderBy().isEmpty(), "ORDER BY");
        List<SortItem> orderBy = tokens.isAt("order") ? parseOrderBy(tokens) : query.orderBy();
        SqlExpression limit = query.limit();
        SqlExpression offset = query.offset();
        boolean hasTies = query.hasTies();
        while (tokens.isAt("limit") || tokens.isAt("offset") || tokens.isAt("fetch")) {
            boolean isOffset = tokens.isAt("offset");
            rejectDuplicate(tokens, (isOffset ? offset : limit) != null, isOffset ? "OFFSET" : "LIMIT");
            if (tokens.acceptToken("offset")) {
                offset = parseExpression(tokens);
                tokens.acceptAny("row", "rows");
            } else if (tokens.acceptToken("limit")) {
                limit = parseLimitCount(tokens);
            } else {
                limit = parseFetchCount(tokens);
                hasTies = parseTiesOption(tokens, orderBy);
            }
        }
        if (!tokens.acceptSequence("for", "read", "only")) {
            tokens.rejectFeature("row locking with FOR UPDATE or FOR SHARE", "for");
        }
        return new Query(query.commonTables(), query.isRecursive(), query.body(), orderBy, limit, offset, hasTies);
    }

    private static SqlExpression parseLimitCount(TokenStream tokens) {
        int position = tokens.getPosition();
        SqlExpression count =
                tokens.acceptToken("all") ? new Constant(ConstantKind.NULL, "null", position) : parseExpression(tokens);
        if (tokens.isAt(",")) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "LIMIT #,# syntax is not supported")
                    .withHint("Use separate LIMIT and OFFSET clauses.");
        }
        return count;
    }

    private static SqlExpression parseFetchCount(TokenStream tokens) {
        tokens.expectTokens("fetch");
        tokens.expectAny("first", "next");
        SqlExpression count = tokens.isAt("row") || tokens.isAt("rows")
                ? new Constant(ConstantKind.NUMBER, "1", tokens.getPosition())
                : parseExpression(tokens);
        tokens.expectAny("row", "rows");
        return count;
    }

    private static boolean parseTiesOption(TokenStream tokens, List<SortItem> orderBy) {
        if (tokens.acceptToken("only")) {
            return false;
        }
        tokens.expectTokens("with", "ties");
        if (orderBy.isEmpty()) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
        }
        return true;
    }

    private static void rejectDuplicate(TokenStream tokens, boolean isDuplicate, String clauseName) {
        if (isDuplicate) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "multiple " + clauseName + " clauses not allowed");
        }
    }

    /** Returns an empty list if no ORDER BY follows. */
    static List<SortItem> parseOrderBy(TokenStream tokens) {
        if (!tokens.acceptToken("order")) {
            return List.of();
        }
        tokens.expectTokens("by");
        return tokens.parseList(QueryParser::parseSortItem);
    }

    static SortItem parseSortItem(TokenStream tokens) {
        SqlExpression expression = parseExpression(tokens);
        boolean isDescending;
        if (tokens.isAt("using") && tokens.peekToken(1).kind() == Kind.OPERATOR) {
            tokens.readToken();
            isDescending = tokens.expectAny("<", ">").equals(">");
        } else {
            isDescending = "desc".equals(tokens.acceptAny("asc", "desc"));
        }
        boolean isNullsFirst =
                tokens.acceptToken("nulls") ? tokens.expectAny("first", "last").equals("first") : isDescending;
        return new SortItem(expression, isDescending, isNullsFirst);
    }
}
