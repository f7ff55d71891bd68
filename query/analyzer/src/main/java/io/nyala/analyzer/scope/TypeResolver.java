package io.nyala.analyzer.scope;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.expression.Expression;
import io.nyala.function.type.Padding;
import io.nyala.parser.ast.TypeName;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Resolves type names. */
public final class TypeResolver {
    public static final int MAX_TIME_PRECISION = 6;
    private static final int MAX_NUMERIC_MODIFIER = 1_000;
    private static final int MAX_CHARACTER_LENGTH = 10_485_760;
    private static final Set<String> UNSUPPORTED_TYPES = Set.of(
            "serial",
            "bigserial",
            "smallserial",
            "serial4",
            "serial8",
            "xml",
            "money",
            "timetz",
            "bit",
            "varbit",
            "inet",
            "cidr",
            "macaddr",
            "point",
            "tsvector",
            "tsquery",
            "int4range",
            "int8range",
            "numrange",
            "daterange",
            "tsrange",
            "tstzrange",
            "record",
            "anyarray",
            "unknown");
    private static final Map<String, DataType> TYPES_BY_NAME = createTypesByName();

    private TypeResolver() {}

    private static Map<String, DataType> createTypesByName() {
        Map<String, DataType> types = new HashMap<>();
        for (TypeKind kind : TypeKind.values()) {
            if (kind.isInCatalog() && !UNSUPPORTED_TYPES.contains(kind.getCatalogName())) {
                types.put(kind.getCatalogName(), DataType.of(kind));
                types.put("_" + kind.getCatalogName(), DataType.ofArray(DataType.of(kind)));
            }
        }
        types.put("int2vector", DataType.ofArray(DataType.SMALLINT));
        types.put("oidvector", DataType.ofArray(DataType.OID));
        return Map.copyOf(types);
    }

    public static boolean isTypeName(String name) {
        return TYPES_BY_NAME.containsKey(name);
    }

    /** Refuses a precision or an interval field range, since a DataType cannot hold one. */
    public static DataType resolveExactType(TypeName name) {
        DataType type = resolveType(name);
        if (getTimePrecision(name) < MAX_TIME_PRECISION
                || !name.intervalFields().isEmpty()) {
            throw createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    name.position(),
                    "type " + type + " with a reduced precision is not supported here: values keep microseconds");
        }
        return type;
    }

    /** Ignores a time precision and an interval field range. */
    public static DataType resolveType(TypeName name) {
        if (!name.children().isEmpty()) {
            return Errors.runAtPosition(name.position(), () -> resolveNestedType(name));
        }
        DataType baseType = TYPES_BY_NAME.get(name.name());
        if (baseType == null) {
            throw UNSUPPORTED_TYPES.contains(name.name())
                    ? createError(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            name.position(),
                            "type " + name.name() + " is not supported")
                    : createError(
                                    SqlState.UNDEFINED_OBJECT,
                                    name.position(),
                                    "type \"" + name.name() + "\" does not exist")
                            .withHint(suggestType(name.name()));
        }
        DataType type = name.modifiers().isEmpty()
                ? baseType
                : Errors.runAtPosition(name.position(), () -> applyModifiers(baseType, name.modifiers()));
        return name.isArray() && type.kind() != TypeKind.ARRAY ? DataType.ofArray(type) : type;
    }

    private static DataType resolveNestedType(TypeName name) {
        List<DataType> children = new ArrayList<>();
        for (TypeName child : name.children()) {
            children.add(resolveExactType(child));
        }
        return switch (name.name()) {
            case "struct" -> DataType.ofStruct(name.fieldNames(), children);
            case "map" -> DataType.ofMap(children.getFirst(), children.getLast());
            default -> DataType.ofArray(children.getFirst());
        };
    }

    /** Returns the count of fractional second digits that a resolvable name asks for. */
    public static int getTimePrecision(TypeName name) {
        boolean isTemporal = name.name().startsWith("time") || name.name().equals("interval");
        return isTemporal && !name.modifiers().isEmpty() ? name.modifiers().getFirst() : MAX_TIME_PRECISION;
    }

    /** Whether modifiers are a precision and a scale that PostgreSQL accepts and a DataType cannot hold. */
    public static boolean exceedsFixedNumeric(List<Integer> modifiers) {
        int precision = modifiers.isEmpty() || modifiers.size() > 2 ? 0 : modifiers.getFirst();
        int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
        return precision >= 1
                && precision <= MAX_NUMERIC_MODIFIER
                && Math.abs((long) scale) <= MAX_NUMERIC_MODIFIER
                && (precision > DataType.MAX_PRECISION || scale < 0 || scale > precision);
    }

    /** Names the equivalent of another dialect's type, or else a type of similar spelling. */
    private static @Nullable String suggestType(String name) {
        return switch (name) {
            case "string" -> "Use text.";
            case "double" -> "Use double precision.";
            case "tinyint" -> "Use smallint.";
            case "long", "uinteger" -> "Use bigint.";
            case "hugeint", "ubigint" -> "Use numeric(38).";
            case "datetime" -> "Use timestamp.";
            case "blob", "varbinary" -> "Use bytea.";
            default -> Errors.suggestName("type", name, new TreeSet<>(TYPES_BY_NAME.keySet()));
        };
    }

    private static DataType applyModifiers(DataType type, List<Integer> modifiers) {
        int first = modifiers.getFirst();
        if (modifiers.size() > (type.kind() == TypeKind.NUMERIC ? 2 : 1) || first < 0) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier " + modifiers + " for type " + type);
        }
        return switch (type.kind()) {
            case NUMERIC -> {
                if (exceedsFixedNumeric(modifiers)) {
                    throw new NyalaException(
                                    SqlState.FEATURE_NOT_SUPPORTED,
                                    "numeric with a precision above " + DataType.MAX_PRECISION
                                            + ", or a scale that is negative or above the precision, is supported only in a cast")
                            .withHint("Use numeric without a precision.");
                }
                yield DataType.ofNumeric(first, modifiers.size() == 2 ? modifiers.getLast() : 0);
            }
            case VARCHAR, CHAR -> {
                if (first < 1 || first > MAX_CHARACTER_LENGTH) {
                    throw new NyalaException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "length for type " + type + " must be between 1 and " + MAX_CHARACTER_LENGTH);
                }
                yield DataType.ofLength(type.kind(), first);
            }
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> type;
            default -> throw new NyalaException(SqlState.SYNTAX_ERROR, "type modifier is not allowed for type " + type);
        };
    }

    public static DataType removeModifiers(DataType type) {
        return CommonTypes.removeAllModifiers(type);
    }

    /** Throws unless values of the type of key can be grouped and sorted. */
    public static void checkComparable(Expression key) {
        CommonTypes.rejectJsonbComparison(key.type());
        if (key.type().kind() == TypeKind.JSON) {
            throw new NyalaException(
                    SqlState.UNDEFINED_FUNCTION, "could not identify an equality operator for type json");
        }
    }

    /** Throws if construct, which must both compare and return value, cannot do so because value holds padding. */
    public static void rejectPadding(Expression value, String construct) {
        if (Padding.holdsPadding(value.type())) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            construct + " is not supported for type character without a length")
                    .withHint("Cast the value to text or to character(n).");
        }
    }
}
