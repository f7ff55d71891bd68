package io.nyala.coordinator.format;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** How the protocol and pg_catalog identify types. */
public final class PgTypes {
    private static final int MODIFIER_OFFSET = 4;

    private PgTypes() {}

    public static Optional<DataType> findType(long oid) {
        if (oid <= 0 || oid > Integer.MAX_VALUE) {
            return Optional.empty();
        }
        return TypeKind.findByOid((int) oid)
                .filter(TypeKind::isInCatalog)
                .map(DataType::of)
                .or(() -> Arrays.stream(TypeKind.values())
                        .filter(kind -> kind.getArrayOid() == oid)
                        .findFirst()
                        .map(kind -> DataType.ofArray(DataType.of(kind))))
                .or(() -> Stream.of(DataType.INT2VECTOR, DataType.OIDVECTOR)
                        .filter(type -> type.getOid() == oid)
                        .findFirst());
    }

    /** Returns the value of pg_attribute.atttypmod. */
    public static int getModifier(DataType type) {
        if (type.kind() == TypeKind.ARRAY) {
            return getModifier(type.getElementType());
        }
        if (type.precision() == 0) {
            return -1;
        }
        return MODIFIER_OFFSET + (type.isFixedNumeric() ? type.precision() << 16 | type.scale() : type.precision());
    }

    /** The inverse of getModifier. A modifier that does not apply to type is ignored. */
    public static DataType applyModifier(DataType type, int modifier) {
        if (modifier < MODIFIER_OFFSET) {
            return type;
        }
        int value = modifier - MODIFIER_OFFSET;
        return switch (type.kind()) {
            case ARRAY -> DataType.ofArray(applyModifier(type.getElementType(), modifier));
            case NUMERIC -> DataType.ofNumeric(value >> 16, value & 0xFFFF);
            case VARCHAR, CHAR -> DataType.ofLength(type.kind(), value);
            default -> type;
        };
    }

    /** Returns the value of pg_type.typlen, which is negative for types of variable length. */
    public static int getLength(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN, INTERNAL_CHAR -> 1;
            case SMALLINT -> 2;
            case INTEGER, REAL, DATE, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> 4;
            case BIGINT, DOUBLE, TIME, TIMESTAMP, TIMESTAMPTZ -> 8;
            case INTERVAL, UUID -> 16;
            case NAME -> 64;
            case UNKNOWN -> -2;
            default -> -1;
        };
    }
}
