package io.nyala.parser;

import static io.nyala.parser.ExpressionParser.parseArithmetic;
import static io.nyala.parser.ExpressionParser.parseExpression;

import io.nyala.common.SqlState;
import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.SortItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.CallOptions;
import io.nyala.parser.ast.SqlExpression.Constant;
import io.nyala.parser.ast.SqlExpression.ConstantKind;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.parser.ast.SqlExpression.TypeCast;
import io.nyala.parser.ast.TypeName;
import io.nyala.parser.ast.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses function calls, including those that the SQL standard spells with keywords. */
final class CallParser {
    private static final Set<String> NORMAL_FORMS = Set.of("nfc", "nfd", "nfkc", "nfkd");

    private CallParser() {}

    /** Parses the parenthesized arguments and the aggregate and window clauses that follow the function's name. */
    static SqlExpression parseCall(TokenStream tokens, String name, int position) {
        tokens.expectTokens("(");
        boolean isStar = tokens.acceptToken("*");
        String quantifier = isStar ? null : tokens.acceptAny("distinct", "all");
        List<String> argumentNames = new ArrayList<>(0);
        boolean hasArguments = quantifier != null || (!isStar && !tokens.isAt(")"));
        List<SqlExpression> arguments =
                hasArguments ? tokens.parseList(_ -> parseArgument(tokens, argumentNames)) : List.of();
        List<SortItem> orderBy = hasArguments ? QueryParser.parseOrderBy(tokens) : List.of();
        boolean ignoresNulls = parseNullTreatment(tokens);
        tokens.expectTokens(")");
        if (tokens.isAtSequence("ignore", "nulls", "over") || tokens.isAtSequence("respect", "nulls", "over")) {
            ignoresNulls |= parseNullTreatment(tokens);
        }

        boolean isWithinGroup = tokens.acceptSequence("within", "group", "(");
        if (isWithinGroup) {
            if (!orderBy.isEmpty() || "distinct".equals(quantifier)) {
                throw tokens.createError(SqlState.SYNTAX_ERROR, "cannot use DISTINCT or ORDER BY with WITHIN GROUP");
            }
            tokens.expectTokens("order", "by");
            orderBy = tokens.parseList(QueryParser::parseSortItem);
            tokens.expectTokens(")");
        }
        SqlExpression filter = null;
        if (tokens.acceptToken("filter")) {
            tokens.expectTokens("(", "where");
            filter = parseExpression(tokens);
            tokens.expectTokens(")");
        }
        WindowDefinition window = tokens.acceptToken("over") ? WindowParser.parseOverClause(tokens) : null;
        CallOptions options = new CallOptions(
                isStar,
                "distinct".equals(quantifier),
                argumentNames,
                orderBy,
                isWithinGroup,
                ignoresNulls,
                filter,
                window);
        return new FunctionCall(name, arguments, options, position);
    }

    /** Returns whether IGNORE NULLS follows. RESPECT NULLS is the default. */
    private static boolean parseNullTreatment(TokenStream tokens) {
        return !tokens.acceptSequence("respect", "nulls") && tokens.acceptSequence("ignore", "nulls");
    }

    private static SqlExpression parseArgument(TokenStream tokens, List<String> argumentNames) {
        tokens.rejectFeature("VARIADIC", "variadic");
        String following = tokens.peekToken().isLabel() ? tokens.peekToken(1).getSyntax() : "";
        if (following.equals("=>") || following.equals(":=")) {
            argumentNames.add(tokens.readLabel());
            tokens.readToken();
        } else if (!argumentNames.isEmpty()) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
        }
        return parseExpression(tokens);
    }

    static boolean isAtKeywordCall(TokenStream tokens) {
        return switch (tokens.peekSyntax()) {
            case "current_date", "current_time", "current_timestamp", "localtime", "localtimestamp" -> true;
            case "current_user", "current_role", "session_user", "user", "current_catalog" -> true;
            case "current_schema" -> !tokens.peekToken(1).getSyntax().equals("(");
            case "extract", "position", "substring", "trim", "overlay", "normalize" ->
                tokens.peekToken(1).getSyntax().equals("(");
            default -> false;
        };
    }

    static SqlExpression parseKeywordCall(TokenStream tokens) {
        int position = tokens.getPosition();
        String name = tokens.readToken().text();
        if (!tokens.acceptToken("(")) {
            return new FunctionCall(name, List.of(), position);
        }
        SqlExpression call = switch (name) {
            case "extract" -> new FunctionCall(name, parseExtractArguments(tokens), position);
            case "position" -> new FunctionCall(name, parsePositionArguments(tokens), position);
            case "substring" -> new FunctionCall(name, parseSubstringArguments(tokens), position);
            case "overlay" -> new FunctionCall(name, parseOverlayArguments(tokens), position);
            case "normalize" -> new FunctionCall(name, parseNormalizeArguments(tokens), position);
            case "trim" -> parseTrim(tokens, position);
            case "current_timestamp" -> parseTimePrecision(tokens, name, "timestamptz", position);
            case "localtimestamp" -> parseTimePrecision(tokens, name, "timestamp", position);
            case "localtime" -> parseTimePrecision(tokens, name, "time", position);
            default -> throw tokens.createSyntaxError();
        };
        tokens.expectTokens(")");
        return call;
    }

    private static SqlExpression parseTimePrecision(TokenStream tokens, String name, String typeName, int position) {
        List<Integer> precision = List.of(Math.clamp(tokens.readInteger(), -1, Integer.MAX_VALUE));
        TypeName type = new TypeName(typeName, precision, List.of(), false, position);
        return new TypeCast(new FunctionCall(name, List.of(), position), type, position);
    }

    private static List<SqlExpression> parseExtractArguments(TokenStream tokens) {
        int position = tokens.getPosition();
        String field = tokens.isAt(Kind.STRING) ? tokens.readToken().text() : tokens.readIdentifier();
        tokens.expectTokens("from");
        return List.of(new Constant(ConstantKind.STRING, field, position), parseExpression(tokens));
    }

    private static List<SqlExpression> parsePositionArguments(TokenStream tokens) {
        SqlExpression substring = parseArithmetic(tokens);
        tokens.expectTokens("in");
        return List.of(parseArithmetic(tokens), substring);
    }

    private static List<SqlExpression> parseSubstringArguments(TokenStream tokens) {
        SqlExpression source = parseExpression(tokens);
        int position = tokens.getPosition();
        if (tokens.acceptToken("from")) {
            SqlExpression start = parseExpression(tokens);
            return tokens.acceptToken("for") ? List.of(source, start, parseExpression(tokens)) : List.of(source, start);
        }
        if (tokens.acceptToken("for")) {
            SqlExpression length = parseExpression(tokens);
            return tokens.acceptToken("from")
                    ? List.of(source, parseExpression(tokens), length)
                    : List.of(
                            source,
                            new Constant(ConstantKind.NUMBER, "1", position),
                            new TypeCast(length, new TypeName("int4", position), position));
        }
        if (tokens.acceptToken("similar")) {
            SqlExpression pattern = parseExpression(tokens);
            tokens.expectTokens("escape");
            return List.of(source, pattern, parseExpression(tokens));
        }
        return parseRemainingArguments(tokens, source);
    }

    private static List<SqlExpression> parseOverlayArguments(TokenStream tokens) {
        SqlExpression source = parseExpression(tokens);
        if (!tokens.acceptToken("placing")) {
            return parseRemainingArguments(tokens, source);
        }
        SqlExpression replacement = parseExpression(tokens);
        tokens.expectTokens("from");
        SqlExpression start = parseExpression(tokens);
        return tokens.acceptToken("for")
                ? List.of(source, replacement, start, parseExpression(tokens))
                : List.of(source, replacement, start);
    }

    private static List<SqlExpression> parseNormalizeArguments(TokenStream tokens) {
        SqlExpression source = parseExpression(tokens);
        if (!tokens.acceptToken(",")) {
            return List.of(source);
        }
        return List.of(source, isAtNormalForm(tokens) ? parseNormalForm(tokens) : parseExpression(tokens));
    }

    static boolean isAtNormalForm(TokenStream tokens) {
        return NORMAL_FORMS.contains(tokens.peekSyntax());
    }

    /** Parses the keyword of a Unicode normal form, which is NFC if omitted. */
    static Constant parseNormalForm(TokenStream tokens) {
        int position = tokens.getPosition();
        String form = isAtNormalForm(tokens) ? tokens.readToken().text().toUpperCase(Locale.ROOT) : "NFC";
        return new Constant(ConstantKind.STRING, form, position);
    }

    private static SqlExpression parseTrim(TokenStream tokens, int position) {
        String side = tokens.acceptAny("leading", "trailing", "both");
        String name = "leading".equals(side) ? "ltrim" : "trailing".equals(side) ? "rtrim" : "btrim";
        tokens.acceptToken("from");
        SqlExpression first = parseExpression(tokens);
        List<SqlExpression> arguments = tokens.acceptToken("from")
                ? List.of(parseExpression(tokens), first)
                : parseRemainingArguments(tokens, first);
        return new FunctionCall(name, arguments, position);
    }

    private static List<SqlExpression> parseRemainingArguments(TokenStream tokens, SqlExpression first) {
        List<SqlExpression> arguments = new ArrayList<>(List.of(first));
        while (tokens.acceptToken(",")) {
            arguments.add(parseExpression(tokens));
        }
        return arguments;
    }
}
