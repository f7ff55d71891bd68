package io.nyala.function.type;

import io.nyala.vector.type.TypeKind;
import java.util.UUID;

/** PostgreSQL's groups of types that can have a common type. */
public enum TypeCategory {
    BOOLEAN,
    NUMBER,
    STRING,
    DATETIME,
    TIMESPAN,
    ARRAY,
    OTHER;

    public static TypeCategory of(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN -> BOOLEAN;
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC ->
                NUMBER;
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR -> STRING;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DATETIME;
            case INTERVAL -> TIMESPAN;
            case ARRAY -> ARRAY;
            case BYTEA, UUID, JSON, JSONB, RECORD, STRUCT, MAP, UNKNOWN -> OTHER;
        };
    }

    /** Whether kind wins when several types of its category are possible. */
    public static boolean isPreferred(TypeKind kind) {
        return switch (kind) {
            case BOOLEAN, DOUBLE, OID, TEXT, TIMESTAMPTZ, INTERVAL -> true;
            default -> false;
        };
    }

    /** Whether kind is an object identifier that is printed as the object's name. */
    public static boolean isObjectName(TypeKind kind) {
        return kind == TypeKind.REGCLASS
                || kind == TypeKind.REGTYPE
                || kind == TypeKind.REGNAMESPACE
                || kind == TypeKind.REGPROC;
    }

    public static boolean isObjectIdentifier(TypeKind kind) {
        return kind == TypeKind.OID || isObjectName(kind);
    }
}
