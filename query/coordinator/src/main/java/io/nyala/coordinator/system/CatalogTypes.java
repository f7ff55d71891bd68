package io.nyala.coordinator.system;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** The contents of pg_type. */
final class CatalogTypes {
    static final int DEFAULT_COLLATION_OID = 100;

    static final List<DataType> TYPES = Stream.of(
                    Arrays.stream(TypeKind.values())
                            .filter(TypeKind::isInCatalog)
                            .map(DataType::of),
                    Arrays.stream(TypeKind.values())
                            .filter(kind -> kind.getArrayOid() != 0)
                            .map(kind -> DataType.ofArray(DataType.of(kind))),
                    Stream.of(DataType.INT2VECTOR, DataType.OIDVECTOR))
            .flatMap(types -> types)
            .toList();

    private static final Set<TypeKind> UNDERSCORED_KINDS = EnumSet.of(
            TypeKind.NUMERIC,
            TypeKind.DATE,
            TypeKind.TIME,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.INTERVAL,
            TypeKind.UUID,
            TypeKind.JSON,
            TypeKind.JSONB,
            TypeKind.RECORD);
    private static final int FIRST_FUNCTION_OID = 14_000;

    /** Drivers recognize types by the names of their input and output functions, which are all that regproc knows. */
    static final List<String> FUNCTION_NAMES = TYPES.stream()
            .flatMap(type -> Stream.of("in", "out", "recv", "send").map(suffix -> getFunctionName(type, suffix)))
            .distinct()
            .toList();

    private CatalogTypes() {}

    static String getName(DataType type) {
        if (type.isNested()) {
            return TypeKind.JSON.getCatalogName();
        } else if (type.isCatalogVector()) {
            return type.toString();
        }
        return type.kind() == TypeKind.ARRAY
                ? "_" + getName(type.getElementType())
                : type.kind().getCatalogName();
    }

    static String getCategory(DataType type) {
        return switch (type.kind()) {
            case ARRAY -> "A";
            case BOOLEAN -> "B";
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
            case RECORD -> "P";
            case TEXT, VARCHAR, CHAR, NAME -> "S";
            case INTERVAL -> "T";
            case BYTEA, UUID, JSON, JSONB -> "U";
            case UNKNOWN -> "X";
            case INTERNAL_CHAR -> "Z";
            default -> "N";
        };
    }

    static int getCollationOid(DataType type) {
        return (type.kind() == TypeKind.ARRAY ? type.getElementType() : type)
                        .kind()
                        .isCharacter()
                ? DEFAULT_COLLATION_OID
                : 0;
    }

    static long getFunctionOid(DataType type, String suffix) {
        return findFunctionOid(getFunctionName(type, suffix)).orElseThrow();
    }

    static Optional<Long> findFunctionOid(String name) {
        int index = FUNCTION_NAMES.indexOf(name);
        return index < 0 ? Optional.empty() : Optional.of((long) FIRST_FUNCTION_OID + index);
    }

    static Optional<String> findFunctionName(long oid) {
        long index = oid - FIRST_FUNCTION_OID;
        return index < 0 || index >= FUNCTION_NAMES.size()
                ? Optional.empty()
                : Optional.of(FUNCTION_NAMES.get((int) index));
    }

    private static String getFunctionName(DataType type, String suffix) {
        return type.kind() == TypeKind.ARRAY && !type.isCatalogVector()
                ? "array_" + suffix
                : getName(type) + (UNDERSCORED_KINDS.contains(type.kind()) ? "_" : "") + suffix;
    }
}
