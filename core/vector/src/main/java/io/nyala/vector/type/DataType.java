package io.nyala.vector.type;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An SQL type.
 *
 * @param precision the digit count of NUMERIC or the maximum length of VARCHAR and CHAR; 0 means unconstrained
 * @param children the element type of ARRAY, the entry type of MAP, or the field types of RECORD and STRUCT
 * @param fieldNames one name per field, or empty for a RECORD whose fields are anonymous
 */
public record DataType(TypeKind kind, int precision, int scale, List<DataType> children, List<String> fieldNames) {
    public static final int MAX_LONG_PRECISION = 18;
    public static final int MAX_PRECISION = 38;

    /** The most structs, arrays and maps that may enclose a scalar. */
    public static final int MAX_NESTING_DEPTH = 64;

    private static final int MAX_NODE_COUNT = 100_000;

    public static final int MAX_FIELD_COUNT = 1600;

    public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final DataType SMALLINT = of(TypeKind.SMALLINT);
    public static final DataType INTEGER = of(TypeKind.INTEGER);
    public static final DataType BIGINT = of(TypeKind.BIGINT);
    public static final DataType REAL = of(TypeKind.REAL);
    public static final DataType DOUBLE = of(TypeKind.DOUBLE);
    /** Unconstrained numeric: each value has its own scale, as in PostgreSQL. */
    public static final DataType NUMERIC = of(TypeKind.NUMERIC);

    public static final DataType TEXT = of(TypeKind.TEXT);
    public static final DataType BYTEA = of(TypeKind.BYTEA);
    public static final DataType DATE = of(TypeKind.DATE);
    public static final DataType TIME = of(TypeKind.TIME);
    public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final DataType INTERVAL = of(TypeKind.INTERVAL);
    public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);
    public static final DataType NAME = of(TypeKind.NAME);
    public static final DataType OID = of(TypeKind.OID);

    /** PostgreSQL's arrays with subscripts from 0 and the text "1 2". Only pg_catalog has them, and no table stores them. */
    public static final DataType INT2VECTOR = new DataType(TypeKind.ARRAY, 1, 0, List.of(SMALLINT));

    public static final DataType OIDVECTOR = new DataType(TypeKind.ARRAY, 1, 0, List.of(OID));

    private static final int INT2VECTOR_OID = 22;
    private static final int OIDVECTOR_OID = 30;

    public DataType(TypeKind kind, int precision, int scale, List<DataType> children) {
        this(kind, precision, scale, children, List.of());
    }

    public static DataType of(TypeKind kind) {
        return new DataType(kind, 0, 0, List.of());
    }

    public static DataType ofNumeric(int precision, int scale) {
        if (precision < 1 || precision > MAX_PRECISION || scale < 0 || scale > precision) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "numeric(%d,%d) is not supported: precision must be between 1 and %d, and scale between 0 and the precision"
                            .formatted(precision, scale, MAX_PRECISION));
        }
        return new DataType(TypeKind.NUMERIC, precision, scale, List.of());
    }

    public static DataType ofLength(TypeKind kind, int maxLength) {
        return new DataType(kind, maxLength, 0, List.of());
    }

    public static DataType ofArray(DataType elementType) {
        return new DataType(TypeKind.ARRAY, 0, 0, List.of(elementType)).checkSize();
    }

    public static DataType ofRecord(List<DataType> fieldTypes) {
        return new DataType(TypeKind.RECORD, 0, 0, List.copyOf(fieldTypes));
    }

    /** Throws unless there are 1 to MAX_FIELD_COUNT fields, whose names differ after Names.normalizeName. */
    public static DataType ofStruct(List<String> fieldNames, List<DataType> fieldTypes) {
        if (fieldNames.isEmpty() || fieldNames.size() > MAX_FIELD_COUNT) {
            throw new NyalaException(
                    SqlState.TOO_MANY_COLUMNS, "a struct must have between 1 and " + MAX_FIELD_COUNT + " fields");
        }
        String repeatedName = Names.findRepeatedName(fieldNames);
        if (repeatedName != null) {
            throw new NyalaException(
                    SqlState.DUPLICATE_COLUMN, "struct field \"" + repeatedName + "\" specified more than once");
        }
        return new DataType(TypeKind.STRUCT, 0, 0, List.copyOf(fieldTypes), List.copyOf(fieldNames)).checkSize();
    }

    /** Throws unless canBeMapKey(keyType). */
    public static DataType ofMap(DataType keyType, DataType valueType) {
        if (!keyType.canBeMapKey()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "the keys of a map cannot have type " + keyType);
        }
        DataType entryType = new DataType(TypeKind.STRUCT, 0, 0, List.of(keyType, valueType), List.of("key", "value"));
        return new DataType(TypeKind.MAP, 0, 0, List.of(entryType)).checkSize();
    }

    /** Returns this type with other element, entry or field types. */
    public DataType withChildren(List<DataType> newChildren) {
        return isCatalogVector() && newChildren.equals(children)
                ? this
                : new DataType(kind, 0, 0, List.copyOf(newChildren), fieldNames);
    }

    /** Anonymous fields are named f1, f2 and so on. */
    public String getFieldName(int fieldIndex) {
        return fieldNames.isEmpty() ? "f" + (fieldIndex + 1) : fieldNames.get(fieldIndex);
    }

    public DataType getElementType() {
        return children.getFirst();
    }

    public DataType getKeyType() {
        return getElementType().children.getFirst();
    }

    public DataType getValueType() {
        return getElementType().children.getLast();
    }

    /** Returns the type of the item at index in a boxed array, map, record or struct. */
    public DataType getChildType(int index) {
        return children.get(kind.physicalType == PhysicalType.LIST ? 0 : index);
    }

    /** Whether this is a struct, a map, or an array of those or of arrays. The text form of such a value is JSON. */
    public boolean isNested() {
        return kind == TypeKind.ARRAY ? !getElementType().kind.isInCatalog() : !kind.isInCatalog();
    }

    /** Returns this struct, or the struct that is reached through array elements and map values. */
    public @Nullable DataType findInnerStruct() {
        return switch (kind) {
            case STRUCT -> this;
            case ARRAY -> getElementType().findInnerStruct();
            case MAP -> getValueType().findInnerStruct();
            default -> null;
        };
    }

    /** Returns the type of a field of this record or of the inner struct, within the arrays and maps around that. */
    public DataType selectFieldType(int fieldIndex) {
        return switch (kind) {
            case ARRAY -> ofArray(getElementType().selectFieldType(fieldIndex));
            case MAP -> ofMap(getKeyType(), getValueType().selectFieldType(fieldIndex));
            default -> children.get(fieldIndex);
        };
    }

    public boolean canBeMapKey() {
        return children.isEmpty() && !kind.isJson() && kind != TypeKind.RECORD;
    }

    /** Whether this type, or an element or field at any depth, has a kind that satisfies predicate. */
    public boolean containsKind(Predicate<TypeKind> predicate) {
        boolean isFound = predicate.test(kind);
        for (DataType child : children) {
            isFound |= child.containsKind(predicate);
        }
        return isFound;
    }

    /** Whether this is INT2VECTOR or OIDVECTOR. */
    public boolean isCatalogVector() {
        return kind == TypeKind.ARRAY && precision > 0;
    }

    /** Whether this is numeric(p,s), whose vectors hold unscaled integers. */
    public boolean isFixedNumeric() {
        return kind == TypeKind.NUMERIC && precision > 0;
    }

    /** numeric(p,s) is LONG up to 18 digits and INT128 above; unconstrained numeric is OBJECT. */
    public PhysicalType getPhysicalType() {
        if (isFixedNumeric()) {
            return precision <= MAX_LONG_PRECISION ? PhysicalType.LONG : PhysicalType.INT128;
        }
        return kind.physicalType;
    }

    /** Returns the OID that clients see, which is that of json for a nested type. */
    public int getOid() {
        if (isNested()) {
            return TypeKind.JSON.getOid();
        } else if (isCatalogVector()) {
            return equals(INT2VECTOR) ? INT2VECTOR_OID : OIDVECTOR_OID;
        }
        return kind == TypeKind.ARRAY ? getElementType().kind.getArrayOid() : kind.getOid();
    }

    /** Returns the name that PostgreSQL's format_type prints, or the syntax of a nested type. */
    // The generated methods are slow until C2 has compiled them, and planning compares types constantly.
    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof DataType type
                        && kind == type.kind
                        && precision == type.precision
                        && scale == type.scale
                        && children.equals(type.children)
                        && fieldNames.equals(type.fieldNames));
    }

    @Override
    public int hashCode() {
        return ((kind.hashCode() * 31 + precision) * 31 + scale) * 31
                + (children.isEmpty() ? 0 : children.hashCode() + fieldNames.hashCode());
    }

    @Override
    public String toString() {
        if (isCatalogVector()) {
            return getElementType().kind.getCatalogName() + "vector";
        } else if (kind == TypeKind.ARRAY && !isNested()) {
            return getElementType() + "[]";
        }
        return children.isEmpty() && precision == 0 ? kind.getSqlName() : formatDeclaration();
    }

    /** Returns the SQL that declares exactly this type. Without a length, character would mean character(1). */
    public String formatDeclaration() {
        if (kind == TypeKind.ARRAY) {
            return getElementType().kind == TypeKind.ARRAY
                    ? "array(" + getElementType().formatDeclaration() + ")"
                    : getElementType().formatDeclaration() + "[]";
        } else if (kind == TypeKind.MAP) {
            return "map(" + getKeyType().formatDeclaration() + ", "
                    + getValueType().formatDeclaration() + ")";
        } else if (kind == TypeKind.STRUCT) {
            return IntStream.range(0, children.size())
                    .mapToObj(index -> Names.quoteFieldName(fieldNames.get(index)) + " "
                            + children.get(index).formatDeclaration())
                    .collect(Collectors.joining(", ", "struct(", ")"));
        }
        if (precision == 0) {
            return kind == TypeKind.CHAR ? kind.getCatalogName() : kind.getSqlName();
        }
        return kind.getSqlName() + "(" + precision + (kind == TypeKind.NUMERIC ? "," + scale : "") + ")";
    }

    private DataType checkSize() {
        if (countNodes() > MAX_NODE_COUNT) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a type has more than " + MAX_NODE_COUNT + " fields and elements on all its levels");
        }
        if (computeDepth() > MAX_NESTING_DEPTH) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a type is nested more than " + MAX_NESTING_DEPTH + " levels deep");
        }
        return this;
    }

    /** Returns the number of scalar types on all levels, which is the number of its column chunks in a Parquet file. */
    public int countLeaves() {
        int count = 0;
        for (DataType child : children) {
            count += child.countLeaves();
        }
        return Math.max(1, count);
    }

    /** Stops counting above MAX_NODE_COUNT. A type that repeats another can double in size at each level. */
    private int countNodes() {
        int count = 1;
        for (int index = 0; index < children.size() && count <= MAX_NODE_COUNT; index++) {
            count += children.get(index).countNodes();
        }
        return count;
    }

    private int computeDepth() {
        int depth = 0;
        for (DataType child : children) {
            depth = Math.max(depth, child.computeDepth() + (kind == TypeKind.MAP ? 0 : 1));
        }
        return depth;
    }

    /** Whether values that compare equal are identical, unlike 1.0 and 1.00. */
    public boolean hasExactEquality() {
        for (DataType child : children) {
            if (!child.hasExactEquality()) {
                return false;
            }
        }
        return !kind.isFloatingPoint() && !equals(NUMERIC) && !equals(INTERVAL);
    }
}
