package io.nyala.parser;

import static io.nyala.parser.ExpressionParser.parseExpression;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ArrayConstructor;
import io.nyala.parser.ast.SqlExpression.ArraySubquery;
import io.nyala.parser.ast.SqlExpression.CaseWhen;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.Constant;
import io.nyala.parser.ast.SqlExpression.ConstantKind;
import io.nyala.parser.ast.SqlExpression.DefaultValue;
import io.nyala.parser.ast.SqlExpression.Exists;
import io.nyala.parser.ast.SqlExpression.FieldAccess;
import io.nyala.parser.ast.SqlExpression.Parameter;
import io.nyala.parser.ast.SqlExpression.RowConstructor;
import io.nyala.parser.ast.SqlExpression.ScalarSubquery;
import io.nyala.parser.ast.SqlExpression.Slice;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.parser.ast.SqlExpression.Subscript;
import io.nyala.parser.ast.SqlExpression.TypeCast;
import io.nyala.parser.ast.SqlExpression.WhenClause;
import io.nyala.parser.ast.TypeName;
import java.util.ArrayList;
import java.util.List;

/** Parses the operands of operators: constants, names, parenthesized forms, and their casts and subscripts. */
final class PrimaryParser {
    private PrimaryParser() {}

    static SqlExpression parsePrimary(TokenStream tokens) {
        SqlExpression operand = parseAtom(tokens);
        for (int chainLength = 0; ; chainLength++) {
            tokens.checkLimit(chainLength, ParserLimits.MAX_CHAIN_LENGTH, "consecutive operators");
            int position = tokens.getPosition();
            if (tokens.acceptToken("::")) {
                operand = new TypeCast(operand, TypeParser.parseType(tokens), position);
            } else if (tokens.acceptToken("[")) {
                operand = parseSubscript(tokens, operand, position);
            } else if (tokens.acceptToken(".")) {
                operand = new FieldAccess(operand, tokens.acceptToken("*") ? null : tokens.readLabel(), position);
            } else {
                return operand;
            }
        }
    }

    /**
     * Parses what follows an opening parenthesis. A query that itself starts with a parenthesis is first read as a
     * scalar subquery, and continued if a set operator or a query clause follows.
     */
    static SqlExpression parseExpressionOrQuery(TokenStream tokens) {
        Token firstToken = tokens.peekToken();
        if (QueryParser.isAtQueryKeyword(tokens)) {
            return createSubquery(tokens, firstToken, QueryParser.parseQuery(tokens));
        }
        SqlExpression expression = parseExpression(tokens);
        return expression instanceof ScalarSubquery subquery
                ? createSubquery(tokens, firstToken, QueryParser.continueQuery(tokens, subquery.query()))
                : expression;
    }

    private static ScalarSubquery parseSubquery(TokenStream tokens) {
        return createSubquery(tokens, tokens.peekToken(), QueryParser.parseParenthesizedQuery(tokens));
    }

    private static ScalarSubquery createSubquery(TokenStream tokens, Token firstToken, Query query) {
        return new ScalarSubquery(query, tokens.getViewFrom(firstToken), firstToken.position());
    }

    /** Parses a parenthesized list of expressions, or a parenthesized query as one ScalarSubquery. */
    static List<SqlExpression> parseParenthesizedOperands(TokenStream tokens) {
        tokens.expectTokens("(");
        boolean isQuery = QueryParser.isAtQueryKeyword(tokens);
        List<SqlExpression> operands = new ArrayList<>(List.of(parseExpressionOrQuery(tokens)));
        while (!isQuery && tokens.acceptToken(",")) {
            operands.add(parseExpression(tokens));
        }
        tokens.expectTokens(")");
        return operands;
    }

    private static SqlExpression parseAtom(TokenStream tokens) {
        int position = tokens.getPosition();
        return switch (tokens.peekToken().kind()) {
            case NUMBER -> new Constant(ConstantKind.NUMBER, tokens.readToken().text(), position);
            case STRING -> parseString(tokens);
            case PARAMETER -> parseParameter(tokens);
            case WORD, QUOTED_IDENTIFIER -> parseWord(tokens, position);
            case OPERATOR, PUNCTUATION, END -> {
                List<SqlExpression> operands = parseParenthesizedOperands(tokens);
                yield operands.size() == 1 ? operands.getFirst() : new RowConstructor(operands, position);
            }
        };
    }

    private static Constant parseString(TokenStream tokens) {
        int position = tokens.getPosition();
        return new Constant(ConstantKind.STRING, tokens.readText(Kind.STRING), position);
    }

    private static SqlExpression parseParameter(TokenStream tokens) {
        Token token = tokens.readToken();
        long number = token.text().length() > 18 ? 0 : Long.parseLong(token.text());
        if (number < 1 || number > ParserLimits.MAX_PARAMETER_NUMBER) {
            throw new NyalaException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + token.text())
                    .withPosition(token.position());
        }
        tokens.recordParameter((int) number);
        return new Parameter((int) number, token.position());
    }

    private static SqlExpression parseWord(TokenStream tokens, int position) {
        String keyword = tokens.peekSyntax();
        if (tokens.acceptAny("null", "true", "false") != null) {
            return new Constant(keyword.equals("null") ? ConstantKind.NULL : ConstantKind.BOOLEAN, keyword, position);
        } else if (tokens.acceptToken("default")) {
            return new DefaultValue(position);
        } else if (tokens.acceptToken("case")) {
            return parseCase(tokens, position);
        } else if (tokens.isAt("cast") || tokens.isAtSequence("try_cast", "(")) {
            return parseCast(tokens, position);
        } else if (tokens.acceptToken("array")) {
            return tokens.isAt("(") ? new ArraySubquery(parseSubquery(tokens), position) : parseArrayElements(tokens);
        } else if (tokens.isAtSequence("exists", "(")) {
            tokens.readToken();
            return new Exists(parseSubquery(tokens), position);
        } else if (tokens.acceptSequence("row", "(")) {
            return new RowConstructor(parseExpressionsUntil(tokens, ")"), position);
        } else if (CallParser.isAtKeywordCall(tokens)) {
            return CallParser.parseKeywordCall(tokens);
        } else if (TypeParser.isAtTypedConstant(tokens)) {
            return parseTypedConstant(tokens);
        }
        return parseNameOrCall(tokens, position);
    }

    /** Parses zero or more comma-separated expressions, and then closingSymbol. */
    static List<SqlExpression> parseExpressionsUntil(TokenStream tokens, String closingSymbol) {
        List<SqlExpression> expressions =
                tokens.isAt(closingSymbol) ? List.of() : tokens.parseList(ExpressionParser::parseExpression);
        tokens.expectTokens(closingSymbol);
        return expressions;
    }

    private static SqlExpression parseNameOrCall(TokenStream tokens, int position) {
        boolean isKeywordFunction = Keywords.isFunctionNameOnly(tokens.peekSyntax())
                && tokens.peekToken(1).getSyntax().equals("(");
        List<String> parts = new ArrayList<>(2);
        parts.add(isKeywordFunction ? tokens.readLabel() : tokens.readIdentifier());
        while (tokens.acceptToken(".")) {
            if (tokens.acceptToken("*")) {
                return new Star(parts, position);
            }
            parts.add(tokens.readLabel());
        }
        if (tokens.isAt(Kind.STRING)) {
            return new TypeCast(parseString(tokens), new TypeName(getSystemName(parts), position), position);
        }
        return tokens.isAt("(")
                ? CallParser.parseCall(tokens, getSystemName(parts), position)
                : new ColumnReference(parts, position);
    }

    /** Removes a system schema from a name. Any other schema is kept, so that the lookup of the name fails. */
    private static String getSystemName(List<String> parts) {
        return switch (parts.size() == 2 ? parts.getFirst() : "") {
            case "pg_catalog", "information_schema", "system" -> parts.getLast();
            default -> String.join(".", parts);
        };
    }

    private static SqlExpression parseTypedConstant(TokenStream tokens) {
        TypeName type = TypeParser.parseElementType(tokens, true);
        Constant value = parseString(tokens);
        if (type.name().equals("interval")) {
            type = TypeParser.parseIntervalFields(tokens, type);
        }
        return new TypeCast(value, type, type.position());
    }

    private static SqlExpression parseCast(TokenStream tokens, int position) {
        boolean isTry = tokens.readToken().text().equals("try_cast");
        tokens.expectTokens("(");
        SqlExpression operand = parseExpression(tokens);
        tokens.expectTokens("as");
        TypeName type = TypeParser.parseType(tokens);
        tokens.expectTokens(")");
        return new TypeCast(operand, type, isTry, position);
    }

    private static SqlExpression parseCase(TokenStream tokens, int position) {
        SqlExpression operand = tokens.isAt("when") ? null : parseExpression(tokens);
        List<WhenClause> clauses = new ArrayList<>();
        do {
            tokens.expectTokens("when");
            SqlExpression condition = parseExpression(tokens);
            tokens.expectTokens("then");
            clauses.add(new WhenClause(condition, parseExpression(tokens)));
        } while (tokens.isAt("when"));
        SqlExpression defaultResult = tokens.acceptToken("else") ? parseExpression(tokens) : null;
        tokens.expectTokens("end");
        return new CaseWhen(operand, clauses, defaultResult, position);
    }

    private static SqlExpression parseArrayElements(TokenStream tokens) {
        int position = tokens.getPosition();
        tokens.expectTokens("[");
        tokens.rejectFeature("a multidimensional array", "[");
        return new ArrayConstructor(parseExpressionsUntil(tokens, "]"), position);
    }

    private static SqlExpression parseSubscript(TokenStream tokens, SqlExpression array, int position) {
        SqlExpression lower = tokens.isAt(":") ? null : parseExpression(tokens);
        if (lower != null && tokens.acceptToken("]")) {
            return new Subscript(array, lower, position);
        }
        tokens.expectTokens(":");
        SqlExpression upper = tokens.isAt("]") ? null : parseExpression(tokens);
        tokens.expectTokens("]");
        return new Slice(array, lower, upper, position);
    }
}
