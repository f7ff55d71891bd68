package io.nyala.parser;

import io.nyala.common.NyalaException;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.parser.ast.Statement.Routine;
import io.nyala.parser.ast.TypeName;
import java.util.List;
import java.util.Set;

/** Parses CREATE, ALTER and DROP FUNCTION, and SHOW FUNCTIONS. */
final class FunctionParser {
    private static final int MAX_PARAMETER_COUNT = 100;

    /** The words that can continue the name of a type. */
    private static final Set<String> TYPE_CONTINUATIONS =
            Set.of("precision", "varying", "with", "without", "array", "default");

    private FunctionParser() {}

    static boolean isAtStatement(TokenStream tokens) {
        return tokens.isAtSequence("create", "function")
                || tokens.isAtSequence("create", "or", "replace", "function")
                || tokens.isAtSequence("alter", "function")
                || tokens.isAtSequence("drop", "function")
                || tokens.isAtSequence("show", "functions");
    }

    static Statement parseStatement(TokenStream tokens) {
        if (tokens.acceptSequence("show", "functions")) {
            return new Statement.ShowFunctions();
        } else if (tokens.acceptSequence("alter", "function")) {
            QualifiedName name = tokens.readQualifiedName();
            List<Routine.Parameter> parameters = tokens.isAt("(") ? parseParameters(tokens) : null;
            if (!tokens.acceptSequence("owner", "to")) {
                throw tokens.createUnsupportedError("ALTER FUNCTION without OWNER TO");
            }
            return new Routine.SetFunctionOwner(name, parameters, tokens.readIdentifier());
        } else if (tokens.acceptSequence("drop", "function")) {
            boolean ifExists = tokens.acceptSequence("if", "exists");
            Statement drop = new Routine.DropFunction(
                    tokens.readQualifiedName(), tokens.isAt("(") ? parseParameters(tokens) : null, ifExists);
            tokens.rejectFeature("DROP FUNCTION with CASCADE", "cascade");
            tokens.acceptToken("restrict");
            return drop;
        }
        tokens.expectTokens("create");
        boolean isReplace = tokens.acceptSequence("or", "replace");
        tokens.expectTokens("function");
        QualifiedName name = tokens.readQualifiedName();
        List<Routine.Parameter> parameters = parseParameters(tokens);
        tokens.expectTokens("returns");
        tokens.rejectFeature("a function that returns a set or nothing", "setof", "table", "void", "trigger");
        TypeName returnType = TypeParser.parseType(tokens);
        boolean isStrict = false;
        String quotedBody = null;
        while (!tokens.isAtStatementEnd() && !tokens.isAt("return")) {
            if (tokens.acceptToken("strict") || tokens.acceptSequence("returns", "null", "on", "null", "input")) {
                isStrict = true;
            } else if (quotedBody == null && tokens.acceptToken("as")) {
                quotedBody = tokens.readText(Token.Kind.STRING);
            } else {
                skipAttribute(tokens);
            }
        }
        if (quotedBody == null) {
            tokens.expectTokens("return");
        }
        return new Routine.CreateFunction(
                name,
                isReplace,
                parameters,
                returnType,
                isStrict,
                quotedBody != null,
                quotedBody == null ? readExpression(tokens) : extractExpression(quotedBody));
    }

    /** A call is replaced by the body, whose own volatility then counts. */
    private static void skipAttribute(TokenStream tokens) {
        if (tokens.acceptToken("language")) {
            String language =
                    tokens.isAt(Token.Kind.STRING) ? tokens.readText(Token.Kind.STRING) : tokens.readIdentifier();
            if (!language.equals("sql")) {
                throw tokens.createUnsupportedError("a function in another language than sql");
            }
            return;
        } else if (tokens.acceptSequence("called", "on", "null", "input")
                || tokens.acceptSequence("security", "invoker")) {
            return;
        }
        tokens.rejectFeature(
                "a function with SECURITY DEFINER, SET, LEAKPROOF or BEGIN ATOMIC",
                "security",
                "set",
                "leakproof",
                "begin");
        switch (tokens.expectAny("immutable", "stable", "volatile", "parallel", "cost")) {
            case "parallel" -> tokens.expectAny("safe", "restricted", "unsafe");
            case "cost" -> tokens.readInteger();
            default -> {}
        }
    }

    private static String extractExpression(String body) {
        try {
            TokenStream tokens = new TokenStream(body);
            if (tokens.acceptToken("select")) {
                String expression = readExpression(tokens);
                if (tokens.acceptToken("as")) {
                    tokens.readLabel();
                }
                tokens.acceptToken(";");
                if (tokens.isAt(Token.Kind.END)) {
                    return expression;
                }
            }
            throw tokens.createUnsupportedError("anything but SELECT and one expression");
        } catch (NyalaException e) {
            // Drops the position, which refers to body.
            throw new NyalaException(e.getSqlState(), "in the body of the function: " + e.getMessage(), e)
                    .withHint(e.getHint());
        }
    }

    private static String readExpression(TokenStream tokens) {
        Token firstToken = tokens.peekToken();
        ExpressionParser.parseExpression(tokens);
        // $1 is a parameter of the function, not of the statement.
        tokens.takeParameterCount();
        return tokens.getTextFrom(firstToken);
    }

    private static List<Routine.Parameter> parseParameters(TokenStream tokens) {
        List<Routine.Parameter> parameters = tokens.acceptSequence("(", ")")
                ? List.of()
                : tokens.parseParenthesizedList(FunctionParser::parseParameter);
        tokens.checkLimit(parameters.size(), MAX_PARAMETER_COUNT, "parameters of a function");
        return parameters;
    }

    private static Routine.Parameter parseParameter(TokenStream tokens) {
        tokens.acceptToken("in");
        tokens.rejectFeature("an OUT, INOUT or VARIADIC parameter", "out", "inout", "variadic");
        boolean hasName = tokens.peekToken(1).isLabel()
                && !TYPE_CONTINUATIONS.contains(tokens.peekToken(1).getSyntax());
        String name = hasName ? tokens.readIdentifier() : "";
        tokens.rejectFeature(
                "a polymorphic parameter", "anyelement", "anyarray", "anycompatible", "anycompatiblearray");
        Routine.Parameter parameter = new Routine.Parameter(name, TypeParser.parseType(tokens));
        tokens.rejectFeature("a default of a parameter", "default", "=");
        return parameter;
    }
}
