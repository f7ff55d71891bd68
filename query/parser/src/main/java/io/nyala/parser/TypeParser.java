package io.nyala.parser;

import io.nyala.common.SqlState;
import io.nyala.parser.Token.Kind;
import io.nyala.parser.ast.TypeName;
import java.util.ArrayList;
import java.util.List;

/** Parses type names, and maps the keyword spellings to the names in pg_type. */
final class TypeParser {
    private static final int MAX_REAL_BITS = 24;
    private static final int MAX_DOUBLE_BITS = 53;

    private TypeParser() {}

    static TypeName parseType(TokenStream tokens) {
        if (tokens.isAtSequence("struct", "(")
                || tokens.isAtSequence("map", "(")
                || tokens.isAtSequence("array", "(")) {
            return parseNestedType(tokens);
        }
        TypeName type = parseElementType(tokens, false);
        boolean isArray = tokens.acceptToken("array");
        while (tokens.acceptToken("[")) {
            if (!tokens.isAt("]")) {
                tokens.readInteger();
            }
            tokens.expectTokens("]");
            isArray = true;
        }
        return new TypeName(type.name(), type.modifiers(), type.intervalFields(), isArray, type.position());
    }

    /** Each pair of brackets after a nested type adds a level. After any other type only the first does, as in PostgreSQL. */
    private static TypeName parseNestedType(TokenStream tokens) {
        int position = tokens.getPosition();
        String name = tokens.expectAny("struct", "map", "array");
        List<String> fieldNames = new ArrayList<>();
        List<TypeName> children = new ArrayList<>();
        tokens.enterNesting();
        tokens.expectTokens("(");
        if (name.equals("map")) {
            children.add(parseType(tokens));
            tokens.expectTokens(",");
        }
        do {
            if (name.equals("struct")) {
                fieldNames.add(tokens.readLabel());
            }
            children.add(parseType(tokens));
        } while (name.equals("struct") && tokens.acceptToken(","));
        tokens.expectTokens(")");
        tokens.leaveNesting();
        TypeName type = TypeName.ofNested(name, children, fieldNames, position);
        while (tokens.acceptSequence("[", "]")) {
            type = TypeName.ofNested("array", List.of(type), List.of(), position);
            tokens.checkLimit(computeDepth(type), ParserLimits.MAX_NESTING_DEPTH, "levels of nesting");
        }
        return type;
    }

    private static int computeDepth(TypeName type) {
        int childDepth = 0;
        for (TypeName child : type.children()) {
            childDepth = Math.max(childDepth, computeDepth(child));
        }
        return childDepth + 1;
    }

    /** Whether the next tokens are the type of a typed constant, such as DATE '2026-01-01'. */
    static boolean isAtTypedConstant(TokenStream tokens) {
        Token next = tokens.peekToken(1);
        String syntax = next.getSyntax();
        return next.kind() == Kind.STRING
                || switch (tokens.peekSyntax()) {
                    case "double" -> syntax.equals("precision");
                    case "char", "character" -> syntax.equals("(") || syntax.equals("varying");
                    case "varchar", "numeric", "decimal", "dec", "float", "interval" -> syntax.equals("(");
                    case "time", "timestamp" ->
                        syntax.equals("(")
                                || ((syntax.equals("with") || syntax.equals("without"))
                                        && tokens.peekToken(2).getSyntax().equals("time"));
                    default -> false;
                };
    }

    /** In a typed constant, CHAR without a length is unconstrained instead of char(1). */
    static TypeName parseElementType(TokenStream tokens, boolean isInConstant) {
        int position = tokens.getPosition();
        if (tokens.acceptSequence("double", "precision")) {
            return new TypeName("float8", position);
        }
        String keyword = tokens.peekSyntax();
        String name = parseName(tokens);
        boolean isCharacter = keyword.equals("char") || keyword.equals("character");
        boolean isVarying = isCharacter && tokens.acceptToken("varying");
        List<Integer> modifiers = parseModifiers(tokens);
        if (isCharacter && !isVarying && !isInConstant && modifiers.isEmpty()) {
            modifiers = List.of(1);
        }
        if (keyword.equals("float")) {
            return new TypeName(getFloatName(tokens, modifiers), position);
        }
        String catalogName = switch (keyword) {
            case "int", "integer" -> "int4";
            case "smallint" -> "int2";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "decimal", "dec" -> "numeric";
            case "boolean" -> "bool";
            case "char", "character" -> isVarying ? "varchar" : "bpchar";
            case "time", "timestamp" -> parseTimeZoneClause(tokens) ? keyword + "tz" : keyword;
            default -> name;
        };
        TypeName type = new TypeName(catalogName, modifiers, List.of(), false, position);
        return keyword.equals("interval") && !isInConstant ? parseIntervalFields(tokens, type) : type;
    }

    private static String parseName(TokenStream tokens) {
        if (Keywords.isReserved(tokens.peekSyntax())) {
            throw tokens.createSyntaxError();
        }
        String name = tokens.readLabel();
        if (!tokens.acceptToken(".")) {
            return name;
        }
        return name.equals("pg_catalog") ? tokens.readLabel() : name + "." + tokens.readLabel();
    }

    private static List<Integer> parseModifiers(TokenStream tokens) {
        return tokens.isAt("(")
                ? tokens.parseParenthesizedList(
                        _ -> Math.clamp(tokens.readInteger(), Integer.MIN_VALUE, Integer.MAX_VALUE))
                : List.of();
    }

    private static String getFloatName(TokenStream tokens, List<Integer> modifiers) {
        int bitCount = modifiers.isEmpty() ? MAX_DOUBLE_BITS : modifiers.getFirst();
        if (bitCount < 1 || bitCount > MAX_DOUBLE_BITS || modifiers.size() > 1) {
            throw tokens.createError(
                    SqlState.INVALID_PARAMETER_VALUE, "precision for type float must be between 1 and 53 bits");
        }
        return bitCount <= MAX_REAL_BITS ? "float4" : "float8";
    }

    private static boolean parseTimeZoneClause(TokenStream tokens) {
        return !tokens.acceptSequence("without", "time", "zone") && tokens.acceptSequence("with", "time", "zone");
    }

    /** Returns type with the field range that follows, such as DAY or MINUTE TO SECOND(2), if there is one. */
    static TypeName parseIntervalFields(TokenStream tokens, TypeName type) {
        String first = tokens.acceptAny("year", "month", "day", "hour", "minute", "second");
        if (first == null) {
            return type;
        }
        List<String> fields = List.of(first);
        if (tokens.acceptToken("to")) {
            String last = switch (first) {
                case "year" -> tokens.expectAny("month");
                case "day" -> tokens.expectAny("hour", "minute", "second");
                case "hour" -> tokens.expectAny("minute", "second");
                case "minute" -> tokens.expectAny("second");
                default -> throw tokens.createSyntaxError();
            };
            fields = List.of(first, last);
        }
        boolean hasPrecision = fields.getLast().equals("second") && tokens.isAt("(");
        return new TypeName(
                type.name(), hasPrecision ? parseModifiers(tokens) : type.modifiers(), fields, false, type.position());
    }
}
