package io.nyala.parser;

import io.nyala.common.SqlState;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.Alias;
import io.nyala.parser.ast.TableReference.DerivedTable;
import io.nyala.parser.ast.TableReference.FunctionTable;
import io.nyala.parser.ast.TableReference.JoinType;
import io.nyala.parser.ast.TableReference.JoinedTable;
import io.nyala.parser.ast.TableReference.NamedRelation;
import io.nyala.parser.ast.TableReference.SampledRelation;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the items of FROM. */
final class FromParser {
    private static final Set<String> JOIN_KEYWORDS =
            Set.of("join", "inner", "left", "right", "full", "cross", "natural");

    /** PostgreSQL does not reserve these, but as an alias they would turn another dialect's join into an inner join. */
    private static final Set<String> UNRESERVED_JOIN_KEYWORDS = Set.of("semi", "anti", "asof", "positional");

    private FromParser() {}

    static TableReference parseTableReference(TokenStream tokens) {
        tokens.enterNesting();
        TableReference table = parsePrimary(tokens);
        for (int count = 1; isAtJoin(tokens) || PivotParser.isAtClause(tokens); count++) {
            tokens.checkLimit(count, ParserLimits.MAX_CHAIN_LENGTH, "joined tables");
            table = isAtJoin(tokens) ? parseJoin(tokens, table) : PivotParser.parseClause(tokens, table);
        }
        tokens.leaveNesting();
        return table;
    }

    private static boolean isAtJoin(TokenStream tokens) {
        int distance = 0;
        while (distance < 2
                && UNRESERVED_JOIN_KEYWORDS.contains(tokens.peekToken(distance).getSyntax())) {
            distance++;
        }
        return JOIN_KEYWORDS.contains(tokens.peekToken(distance).getSyntax());
    }

    private static TableReference parseJoin(TokenStream tokens, TableReference left) {
        int position = tokens.getPosition();
        tokens.rejectFeature("POSITIONAL JOIN", "positional");
        boolean isCross = tokens.acceptToken("cross");
        boolean isNatural = !isCross && tokens.acceptToken("natural");
        boolean isAsOf = !isCross && !isNatural && tokens.acceptToken("asof");
        boolean isSwapped = !isAsOf && (tokens.isAtSequence("right", "semi") || tokens.isAtSequence("right", "anti"));
        JoinType type = isCross ? JoinType.INNER : parseJoinType(tokens, isSwapped);
        tokens.expectTokens("join");

        // In "a JOIN b JOIN c ON x ON y" the right side is itself a join.
        TableReference right = isCross || isNatural ? parsePrimary(tokens) : parseTableReference(tokens);
        SqlExpression condition = null;
        List<String> columnNames = List.of();
        if (!isCross && !isNatural) {
            if (tokens.expectAny("on", "using").equals("on")) {
                condition = ExpressionParser.parseExpression(tokens);
            } else {
                columnNames = tokens.parseParenthesizedList(TokenStream::readIdentifier);
                tokens.rejectFeature("an alias of a USING clause", "as");
            }
        }
        return new JoinedTable(
                type,
                isSwapped ? right : left,
                isSwapped ? left : right,
                condition,
                columnNames,
                isNatural,
                isAsOf,
                null,
                position);
    }

    private static JoinType parseJoinType(TokenStream tokens, boolean isSwapped) {
        String side = tokens.acceptAny("left", "right", "full");
        String keyword = side == null || side.equals("left") || isSwapped ? tokens.acceptAny("semi", "anti") : null;
        if (keyword == null) {
            tokens.acceptToken(side == null ? "inner" : "outer");
            keyword = side == null ? "inner" : side;
        }
        return JoinType.valueOf(keyword.toUpperCase(Locale.ROOT));
    }

    private static TableReference parsePrimary(TokenStream tokens) {
        boolean isLateral = tokens.acceptToken("lateral");
        if (tokens.isAt("(")) {
            return isLateral
                    ? new DerivedTable(QueryParser.parseParenthesizedQuery(tokens), true, parseAlias(tokens))
                    : parseParenthesized(tokens);
        } else if (tokens.acceptSequence("rows", "from")) {
            return parseFunctionTable(tokens, tokens.parseParenthesizedList(PrimaryParser::parsePrimary));
        } else if (isAtFunctionCall(tokens)) {
            return parseFunctionTable(tokens, List.of(PrimaryParser.parsePrimary(tokens)));
        } else if (isLateral) {
            throw tokens.createSyntaxError();
        }
        tokens.acceptToken("only");
        QualifiedName name = tokens.readQualifiedName();
        TableReference.AsOf asOf = parseAsOf(tokens);
        NamedRelation relation = new NamedRelation(name, parseAlias(tokens), asOf == null ? parseAsOf(tokens) : asOf);
        return tokens.acceptToken("tablesample") ? parseSample(tokens, relation) : relation;
    }

    private static TableReference.@Nullable AsOf parseAsOf(TokenStream tokens) {
        boolean isTime = tokens.acceptSequence("for", "system_time");
        if (!isTime && !tokens.acceptSequence("for", "system_version")) {
            return null;
        }
        tokens.expectTokens("as", "of");
        return new TableReference.AsOf(isTime, ExpressionParser.parseExpression(tokens));
    }

    private static SampledRelation parseSample(TokenStream tokens, NamedRelation relation) {
        if (tokens.acceptAny("bernoulli", "system") == null) {
            throw tokens.createError(SqlState.UNDEFINED_OBJECT, "the TABLESAMPLE method must be BERNOULLI or SYSTEM");
        }
        tokens.expectTokens("(");
        SqlExpression percentage = ExpressionParser.parseExpression(tokens);
        tokens.expectTokens(")");
        tokens.rejectFeature("TABLESAMPLE with REPEATABLE", "repeatable");
        return new SampledRelation(relation, percentage);
    }

    private static boolean isAtFunctionCall(TokenStream tokens) {
        int nameLength = tokens.peekToken(1).getSyntax().equals(".") ? 3 : 1;
        return CallParser.isAtKeywordCall(tokens)
                || (tokens.peekToken().isLabel()
                        && tokens.peekToken(nameLength).getSyntax().equals("("));
    }

    private static TableReference parseFunctionTable(TokenStream tokens, List<SqlExpression> calls) {
        boolean hasOrdinality = tokens.acceptSequence("with", "ordinality");
        if (tokens.isAtSequence("as", "(") || isAtColumnDefinitions(tokens, tokens.isAt("as") ? 2 : 1)) {
            throw tokens.createUnsupportedError("a column definition list");
        }
        return new FunctionTable(calls, hasOrdinality, parseAlias(tokens));
    }

    /** Whether the token at distance opens a list whose first name is followed by a type. */
    private static boolean isAtColumnDefinitions(TokenStream tokens, int distance) {
        return !SelectParser.isAtQualify(tokens)
                && !PivotParser.isAtClause(tokens)
                && tokens.peekToken(distance - 1).isIdentifier()
                && tokens.peekToken(distance).getSyntax().equals("(")
                && tokens.peekToken(distance + 1).isLabel()
                && tokens.peekToken(distance + 2).isLabel();
    }

    /** Parses a subquery or a join in parentheses. Which one it is shows only after all opening parentheses. */
    private static TableReference parseParenthesized(TokenStream tokens) {
        tokens.expectTokens("(");
        TableReference inner = QueryParser.isAtQueryKeyword(tokens)
                ? new DerivedTable(QueryParser.parseQuery(tokens), false, null)
                : parseTableReference(tokens);
        if (inner instanceof DerivedTable derived && derived.alias() == null) {
            Query query = QueryParser.continueQuery(tokens, derived.query());
            tokens.expectTokens(")");
            return new DerivedTable(query, false, parseAlias(tokens));
        }
        if (!(inner instanceof JoinedTable join) || join.alias() != null) {
            throw tokens.createSyntaxError();
        }
        tokens.expectTokens(")");
        return new JoinedTable(
                join.type(),
                join.left(),
                join.right(),
                join.condition(),
                join.usingColumns(),
                join.isNatural(),
                join.isAsOf(),
                parseAlias(tokens),
                join.position());
    }

    static @Nullable Alias parseAlias(TokenStream tokens) {
        if (!tokens.acceptToken("as")
                && (!tokens.peekToken().isIdentifier()
                        || isAtJoin(tokens)
                        || SelectParser.isAtQualify(tokens)
                        || PivotParser.isAtClause(tokens))) {
            return null;
        }
        int position = tokens.getPosition();
        return new Alias(tokens.readIdentifier(), tokens.readOptionalColumnNames(), position);
    }
}
