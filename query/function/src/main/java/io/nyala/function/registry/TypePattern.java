package io.nyala.function.registry;

import io.nyala.function.CoercionContext;
import io.nyala.function.type.CastRules;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;

/**
 * The types that a parameter accepts, or the type of a result.
 *
 * @param type the required type if form is EXACT; its modifiers are ignored
 */
public record TypePattern(Form form, DataType type) {
    public enum Form {
        EXACT,
        /** Any type, without coercion. */
        ANY,
        /** Any type, even UNKNOWN, for a rewriter that coerces the argument itself. */
        UNRESOLVED,
        /** Any type other than an array, without coercion. */
        NON_ARRAY,
        /** T: all ELEMENT arguments and the elements of all ARRAY arguments are coerced to one type. */
        ELEMENT,
        /** T[]. */
        ARRAY,
        /** Any map, without coercion. */
        MAP
    }

    /** Parses a name from pg_type with an optional "[]", or one of any, anynonarray, anycomparable, anymap, T and T[]. */
    public static TypePattern parsePattern(String text) {
        return switch (text) {
            case "any" -> new TypePattern(Form.ANY, DataType.UNKNOWN);
            case "anynonarray" -> new TypePattern(Form.NON_ARRAY, DataType.UNKNOWN);
            case "anycomparable" -> new TypePattern(Form.UNRESOLVED, DataType.UNKNOWN);
            case "anymap" -> new TypePattern(Form.MAP, DataType.UNKNOWN);
            case "T" -> new TypePattern(Form.ELEMENT, DataType.UNKNOWN);
            case "T[]" -> new TypePattern(Form.ARRAY, DataType.UNKNOWN);
            default -> new TypePattern(Form.EXACT, parseType(text));
        };
    }

    /** Whether an argument of argumentType is passed without a cast to another kind. */
    boolean matchesType(DataType argumentType) {
        return switch (form) {
            case EXACT -> matchesExactly(argumentType);
            case ANY, UNRESOLVED, ELEMENT -> true;
            case NON_ARRAY -> argumentType.kind() != TypeKind.ARRAY;
            case ARRAY -> argumentType.kind() == TypeKind.ARRAY;
            case MAP -> argumentType.kind() == TypeKind.MAP;
        };
    }

    boolean matchesExactly(DataType argumentType) {
        return form == Form.EXACT && type.kind() == argumentType.kind() && type.getOid() == argumentType.getOid();
    }

    boolean acceptsType(DataType argumentType) {
        return (argumentType.kind() == TypeKind.UNKNOWN && form != Form.MAP)
                || matchesType(argumentType)
                || (form == Form.EXACT && CastRules.canCoerce(argumentType, type, CoercionContext.IMPLICIT));
    }

    private static DataType parseType(String text) {
        if (text.endsWith("[]")) {
            return DataType.ofArray(parseType(text.substring(0, text.length() - 2)));
        }
        for (TypeKind kind : TypeKind.values()) {
            if (kind.getCatalogName().equals(text)) {
                return DataType.of(kind);
            }
        }
        throw new IllegalArgumentException("unknown type " + text + " in a signature");
    }
}
