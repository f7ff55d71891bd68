package io.nyala.parser;

import static io.nyala.parser.ExpressionParser.parseExpression;

import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.AllItems;
import io.nyala.parser.ast.Query.Cube;
import io.nyala.parser.ast.Query.GroupingElement;
import io.nyala.parser.ast.Query.GroupingList;
import io.nyala.parser.ast.Query.GroupingSets;
import io.nyala.parser.ast.Query.NamedWindow;
import io.nyala.parser.ast.Query.Rollup;
import io.nyala.parser.ast.Query.SelectBlock;
import io.nyala.parser.ast.Query.SelectItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.RowConstructor;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.NamedRelation;
import java.util.List;
import java.util.Set;

/** Parses one SELECT block, from the keyword to its WINDOW clause. */
final class SelectParser {
    private static final Set<String> TOKENS_AFTER_SELECT_LIST =
            Set.of(")", "from", "where", "group", "having", "order", "limit", "offset", "union", "intersect", "except");

    /** The tokens that can follow a select block, an alias or a join's table, and that start no expression. */
    private static final Set<String> CLAUSE_TOKENS = Set.of(
            ",",
            ")",
            ";",
            "from",
            "where",
            "group",
            "having",
            "window",
            "order",
            "limit",
            "offset",
            "fetch",
            "for",
            "union",
            "intersect",
            "except",
            "into",
            "with",
            "on",
            "using",
            "join",
            "inner",
            "full",
            "cross",
            "natural",
            "tablesample",
            "returning");

    private SelectParser() {}

    /** QUALIFY is not reserved. It is an alias unless a condition follows. */
    static boolean isAtQualify(TokenStream tokens) {
        if (!tokens.isAt("qualify") || isClauseToken(tokens.peekToken(1))) {
            return false;
        }
        return switch (tokens.peekToken(1).getSyntax()) {
            case "left", "right" -> tokens.peekToken(2).getSyntax().equals("(");
            case "(" -> !tokens.peekToken(3).getSyntax().equals(",");
            default -> true;
        };
    }

    private static boolean isClauseToken(Token token) {
        return token.kind() == Kind.END || CLAUSE_TOKENS.contains(token.getSyntax());
    }

    static SelectBlock parseSelect(TokenStream tokens) {
        int selectPosition = tokens.getPosition();
        tokens.expectTokens("select");
        boolean isDistinct = "distinct".equals(tokens.acceptAny("distinct", "all"));
        List<SqlExpression> distinctOn = isDistinct && tokens.acceptToken("on")
                ? tokens.parseParenthesizedList(ExpressionParser::parseExpression)
                : List.of();
        boolean isEmpty = tokens.isAtStatementEnd() || TOKENS_AFTER_SELECT_LIST.contains(tokens.peekSyntax());
        List<SelectItem> items = isEmpty && !isDistinct ? List.of() : tokens.parseList(SelectParser::parseItem);
        tokens.getIntoClause().parseClause(tokens, selectPosition);
        List<TableReference> from =
                tokens.acceptToken("from") ? tokens.parseList(FromParser::parseTableReference) : List.of();
        tokens.checkLimit(from.size(), ParserLimits.MAX_CHAIN_LENGTH, "joined tables");
        SqlExpression where = tokens.acceptToken("where") ? parseExpression(tokens) : null;
        List<GroupingElement> groupBy = List.of();
        boolean isGroupByDistinct = false;
        if (tokens.acceptToken("group")) {
            tokens.expectTokens("by");
            int position = tokens.getPosition();
            String quantifier = tokens.acceptAny("distinct", "all");
            isGroupByDistinct = "distinct".equals(quantifier);
            groupBy = "all".equals(quantifier) && (isClauseToken(tokens.peekToken()) || isAtQualify(tokens))
                    ? List.of(new AllItems(position))
                    : tokens.parseList(SelectParser::parseGroupingElement);
        }
        SqlExpression having = tokens.acceptToken("having") ? parseExpression(tokens) : null;
        SqlExpression qualify = tokens.acceptToken("qualify") ? parseExpression(tokens) : null;
        List<NamedWindow> windows =
                tokens.acceptToken("window") ? tokens.parseList(SelectParser::parseNamedWindow) : List.of();
        if (qualify == null && tokens.acceptToken("qualify")) {
            qualify = parseExpression(tokens);
        }
        return new SelectBlock(
                isDistinct && distinctOn.isEmpty(),
                distinctOn,
                items,
                from,
                where,
                groupBy,
                isGroupByDistinct,
                having,
                windows,
                qualify);
    }

    /** Returns the query that selects columnNames, or all columns if the list is empty, from table. */
    static Query createTableQuery(QualifiedName table, List<String> columnNames) {
        List<SelectItem> items = columnNames.isEmpty()
                ? List.of(new SelectItem(new Star(List.of(), table.position()), null))
                : columnNames.stream()
                        .map(name -> new SelectItem(new ColumnReference(List.of(name), table.position()), null))
                        .toList();
        List<TableReference> from = List.of(new NamedRelation(table, null));
        return new Query(new SelectBlock(false, List.of(), items, from, null, List.of(), false, null, List.of(), null));
    }

    static SelectItem parseItem(TokenStream tokens) {
        int position = tokens.getPosition();
        if (tokens.acceptToken("*")) {
            return new SelectItem(new Star(List.of(), parseExcludedColumns(tokens), position), null);
        }
        SqlExpression expression = parseExpression(tokens);
        if (expression instanceof Star star) {
            expression = new Star(star.qualifier(), parseExcludedColumns(tokens), star.position());
        }
        int endPosition = tokens.getPosition();
        boolean hasAlias = tokens.acceptToken("as")
                || tokens.isAt(Kind.QUOTED_IDENTIFIER)
                || (tokens.isAt(Kind.WORD) && !Keywords.requiresAs(tokens.peekSyntax()) && !isAtQualify(tokens));
        return new SelectItem(expression, hasAlias ? tokens.readLabel() : null, endPosition);
    }

    private static List<ColumnReference> parseExcludedColumns(TokenStream tokens) {
        if (tokens.isAtSequence("except", "(")
                && tokens.peekToken(2).isIdentifier()
                && !tokens.peekToken(2).getSyntax().equals("values")) {
            throw tokens.createSyntaxError().withHint("To leave columns out of *, write EXCLUDE (column, ...).");
        } else if (!tokens.isAt("exclude") || isClauseToken(tokens.peekToken(1))) {
            return List.of();
        }
        tokens.readToken();
        List<QualifiedName> names = tokens.isAt("(")
                ? tokens.parseParenthesizedList(TokenStream::readQualifiedName)
                : List.of(tokens.readQualifiedName());
        return names.stream()
                .map(name -> new ColumnReference(name.parts(), name.position()))
                .toList();
    }

    private static GroupingElement parseGroupingElement(TokenStream tokens) {
        if (tokens.isAtSequence("rollup", "(") || tokens.isAtSequence("cube", "(")) {
            boolean isRollup = tokens.readToken().text().equals("rollup");
            List<GroupingList> lists = tokens.parseParenthesizedList(SelectParser::parseGroupingList);
            return isRollup ? new Rollup(lists) : new Cube(lists);
        } else if (tokens.acceptSequence("grouping", "sets")) {
            tokens.enterNesting();
            List<GroupingElement> elements = tokens.parseParenthesizedList(SelectParser::parseGroupingElement);
            tokens.leaveNesting();
            return new GroupingSets(elements);
        }
        return tokens.acceptSequence("(", ")") ? new GroupingList(List.of()) : parseGroupingList(tokens);
    }

    private static GroupingList parseGroupingList(TokenStream tokens) {
        boolean isParenthesized = tokens.isAt("(");
        SqlExpression expression = parseExpression(tokens);
        return new GroupingList(
                isParenthesized && expression instanceof RowConstructor row ? row.fields() : List.of(expression));
    }

    private static NamedWindow parseNamedWindow(TokenStream tokens) {
        String name = tokens.readIdentifier();
        tokens.expectTokens("as");
        return new NamedWindow(name, WindowParser.parseDefinition(tokens));
    }
}
