package io.nyala.vector.type;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * SQL type families with their PostgreSQL identity. Each comment names the boxed Java value and the flat encoding.
 * Stored formats refer to a kind by its OID.
 */
public enum TypeKind {
    /** Boolean; 0 or 1 in a LongVector. */
    BOOLEAN("boolean", "bool", 16, 1000, PhysicalType.LONG),
    /** Long, as are INTEGER and BIGINT. */
    SMALLINT("smallint", "int2", 21, 1005, PhysicalType.LONG),
    INTEGER("integer", "int4", 23, 1007, PhysicalType.LONG),
    BIGINT("bigint", "int8", 20, 1016, PhysicalType.LONG),
    /** Double that is exactly representable as a float. */
    REAL("real", "float4", 700, 1021, PhysicalType.DOUBLE),
    DOUBLE("double precision", "float8", 701, 1022, PhysicalType.DOUBLE),
    /** BigDecimal. See DataType.getPhysicalType for the three encodings. */
    NUMERIC("numeric", "numeric", 1700, 1231, PhysicalType.OBJECT),
    /** String; UTF-8 in a BytesVector, as for every other BYTES kind except BYTEA. */
    TEXT("text", "text", 25, 1009, PhysicalType.BYTES),
    VARCHAR("character varying", "varchar", 1043, 1015, PhysicalType.BYTES),
    /** Held without trailing spaces, and padded on output only. */
    CHAR("character", "bpchar", 1042, 1014, PhysicalType.BYTES),
    /** ByteString. */
    BYTEA("bytea", "bytea", 17, 1001, PhysicalType.BYTES),
    /** Long: days since 1970-01-01. */
    DATE("date", "date", 1082, 1182, PhysicalType.LONG),
    /** Long: microseconds since midnight. */
    TIME("time without time zone", "time", 1083, 1183, PhysicalType.LONG),
    /** Long: microseconds since 1970-01-01 00:00. */
    TIMESTAMP("timestamp without time zone", "timestamp", 1114, 1115, PhysicalType.LONG),
    /** Long: microseconds since 1970-01-01 00:00 UTC. */
    TIMESTAMPTZ("timestamp with time zone", "timestamptz", 1184, 1185, PhysicalType.LONG),
    /** Interval. */
    INTERVAL("interval", "interval", 1186, 1187, PhysicalType.OBJECT),
    /** String in the canonical lower-case form. */
    UUID("uuid", "uuid", 2950, 2951, PhysicalType.BYTES),
    JSON("json", "json", 114, 199, PhysicalType.BYTES),
    /** String in the form that PostgreSQL prints. It cannot be compared. */
    JSONB("jsonb", "jsonb", 3802, 3807, PhysicalType.BYTES),
    /** List of nullable boxed elements; one dimension, with lower bound 1. */
    ARRAY("anyarray", "anyarray", 2277, 0, PhysicalType.LIST),
    /** List of nullable boxed fields. */
    RECORD("record", "record", 2249, 2287, PhysicalType.STRUCT),
    /** An untyped string literal or NULL, before coercion. */
    UNKNOWN("unknown", "unknown", 705, 0, PhysicalType.BYTES),
    NAME("name", "name", 19, 1003, PhysicalType.BYTES),
    INTERNAL_CHAR("\"char\"", "char", 18, 1002, PhysicalType.BYTES),
    /** Long, as are the four REG kinds. */
    OID("oid", "oid", 26, 1028, PhysicalType.LONG),
    REGCLASS("regclass", "regclass", 2205, 2210, PhysicalType.LONG),
    REGTYPE("regtype", "regtype", 2206, 2211, PhysicalType.LONG),
    REGNAMESPACE("regnamespace", "regnamespace", 4089, 4090, PhysicalType.LONG),
    REGPROC("regproc", "regproc", 24, 1008, PhysicalType.LONG),
    /** List of nullable boxed fields. PostgreSQL has neither this kind nor MAP, and clients never see their OIDs. */
    STRUCT("struct", "struct", 9901, 0, PhysicalType.STRUCT),
    /** List of entries in stored order. An entry is a List of a key other than NULL and a nullable value. */
    MAP("map", "map", 9902, 0, PhysicalType.LIST);

    private static final Map<Integer, TypeKind> KINDS_BY_OID =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(TypeKind::getOid, kind -> kind));

    private final String sqlName;
    private final String catalogName;
    private final int oid;
    private final int arrayOid;
    public final PhysicalType physicalType;

    TypeKind(String sqlName, String catalogName, int oid, int arrayOid, PhysicalType physicalType) {
        this.sqlName = sqlName;
        this.catalogName = catalogName;
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.physicalType = physicalType;
    }

    public static Optional<TypeKind> findByOid(int oid) {
        return Optional.ofNullable(KINDS_BY_OID.get(oid));
    }

    public String getSqlName() {
        return sqlName;
    }

    /** Returns the name in pg_type.typname. */
    public String getCatalogName() {
        return catalogName;
    }

    public int getOid() {
        return oid;
    }

    /** Returns the OID of an array of this kind, or 0 if there is none. */
    public int getArrayOid() {
        return arrayOid;
    }

    public boolean isInteger() {
        return this == SMALLINT || this == INTEGER || this == BIGINT;
    }

    public boolean isFloatingPoint() {
        return this == REAL || this == DOUBLE;
    }

    public boolean isJson() {
        return this == JSON || this == JSONB;
    }

    public boolean isCharacter() {
        return this == TEXT || this == VARCHAR || this == CHAR || this == NAME;
    }

    /** Whether pg_type has a row for a single value of this kind. */
    public boolean isInCatalog() {
        return this != ARRAY && this != STRUCT && this != MAP;
    }
}
