package io.nyala.parquet.footer;

import static io.nyala.parquet.ParquetFormatException.checkFormat;
import static io.nyala.parquet.footer.PhysicalFormat.NATIVE;

import io.nyala.parquet.FormatExtensions;
import io.nyala.parquet.footer.FileColumn.ScalarType;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.UUID;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Maps the annotations of one primitive schema element to an SQL type. Methods return null for a misplaced one. */
final class LogicalTypes {
    private static final int MAX_DECIMAL_PRECISION = 1000;

    private final SchemaElement element;
    private final Type physicalType;
    private final int valueBytes;

    private LogicalTypes(SchemaElement element) {
        this.element = element;
        physicalType = element.getType();
        valueBytes = switch (physicalType) {
            case BOOLEAN, BYTE_ARRAY -> 0;
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case INT96 -> 12;
            case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
        };
        checkFormat(valueBytes > 0 || physicalType != Type.FIXED_LEN_BYTE_ARRAY, "a fixed length is not positive");
    }

    /** @param extension the column's value under FormatExtensions.getEncodingKey */
    static @Nullable ScalarType resolveType(SchemaElement element, @Nullable String extension) {
        LogicalTypes types = new LogicalTypes(element);
        if (FormatExtensions.NUMERIC_TEXT.equals(extension)) {
            return types.createType(Type.BYTE_ARRAY, PhysicalFormat.NUMERIC_TEXT, DataType.NUMERIC);
        } else if (FormatExtensions.INTERVAL_16.equals(extension)) {
            return types.createFixedType(16, PhysicalFormat.INTERVAL_16, DataType.INTERVAL);
        } else if (FormatExtensions.JSONB.equals(extension)) {
            return types.createType(Type.BYTE_ARRAY, NATIVE, DataType.of(TypeKind.JSONB));
        }
        ScalarType annotated = element.isSetLogicalType() ? types.resolveLogicalType(element.getLogicalType()) : null;
        if (annotated != null) {
            return FormatExtensions.NUMERIC_DECIMAL.equals(extension)
                            && annotated.type().isFixedNumeric()
                    ? annotated.markAsUnconstrainedNumeric()
                    : annotated;
        } else if (element.isSetConverted_type()) {
            return types.resolveConvertedType();
        }
        return types.resolvePhysicalType();
    }

    private @Nullable ScalarType resolvePhysicalType() {
        DataType type = switch (physicalType) {
            case BOOLEAN -> DataType.BOOLEAN;
            case INT32 -> DataType.INTEGER;
            case INT64 -> DataType.BIGINT;
            case INT96 -> DataType.TIMESTAMP;
            case FLOAT -> DataType.REAL;
            case DOUBLE -> DataType.DOUBLE;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> DataType.BYTEA;
        };
        return createType(physicalType, physicalType == Type.INT96 ? PhysicalFormat.INT96_TIMESTAMP : NATIVE, type);
    }

    private @Nullable ScalarType resolveLogicalType(LogicalType type) {
        return switch (type.getSetField()) {
            case STRING, ENUM -> createType(Type.BYTE_ARRAY, NATIVE, DataType.TEXT);
            case JSON -> createType(Type.BYTE_ARRAY, NATIVE, DataType.of(TypeKind.JSON));
            case DECIMAL ->
                createDecimal(
                        type.getDECIMAL().getPrecision(), type.getDECIMAL().getScale());
            case DATE -> createType(Type.INT32, NATIVE, DataType.DATE);
            case TIME -> createTime(getUnitFormat(type.getTIME().getUnit()));
            case TIMESTAMP ->
                createType(
                        Type.INT64,
                        getUnitFormat(type.getTIMESTAMP().getUnit()),
                        type.getTIMESTAMP().isIsAdjustedToUTC() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP);
            case INTEGER -> createInteger(type.getINTEGER());
            case UUID -> createFixedType(16, PhysicalFormat.UUID, DataType.of(TypeKind.UUID));
            case FLOAT16 -> createFixedType(2, PhysicalFormat.FLOAT_16, DataType.REAL);
            case UNKNOWN -> createType(physicalType, PhysicalFormat.ALWAYS_NULL, DataType.TEXT);
            case null, default -> null;
        };
    }

    private @Nullable ScalarType resolveConvertedType() {
        return switch (element.getConverted_type()) {
            case UTF8, ENUM -> createType(Type.BYTE_ARRAY, NATIVE, DataType.TEXT);
            case JSON -> createType(Type.BYTE_ARRAY, NATIVE, DataType.of(TypeKind.JSON));
            case BSON -> createType(Type.BYTE_ARRAY, NATIVE, DataType.BYTEA);
            case DECIMAL -> createDecimal(element.getPrecision(), element.getScale());
            case DATE -> createType(Type.INT32, NATIVE, DataType.DATE);
            case TIME_MILLIS -> createTime(PhysicalFormat.MILLISECONDS);
            case TIME_MICROS -> createTime(NATIVE);
            case TIMESTAMP_MILLIS -> createType(Type.INT64, PhysicalFormat.MILLISECONDS, DataType.TIMESTAMPTZ);
            case TIMESTAMP_MICROS -> createType(Type.INT64, NATIVE, DataType.TIMESTAMPTZ);
            case INT_8, INT_16 -> createInteger(new IntType((byte) 16, true));
            case UINT_8 -> createInteger(new IntType((byte) 8, false));
            case UINT_16 -> createInteger(new IntType((byte) 16, false));
            case INT_32 -> createInteger(new IntType((byte) 32, true));
            case UINT_32 -> createInteger(new IntType((byte) 32, false));
            case INT_64 -> createInteger(new IntType((byte) 64, true));
            case UINT_64 -> createInteger(new IntType((byte) 64, false));
            case INTERVAL -> createFixedType(12, PhysicalFormat.INTERVAL_12, DataType.INTERVAL);
            case MAP, MAP_KEY_VALUE, LIST -> null;
        };
    }

    private static PhysicalFormat getUnitFormat(TimeUnit unit) {
        checkFormat(unit.isSet(), "a time unit is unknown");
        if (unit.isSetMICROS()) {
            return NATIVE;
        }
        return unit.isSetMILLIS() ? PhysicalFormat.MILLISECONDS : PhysicalFormat.NANOSECONDS;
    }

    private @Nullable ScalarType createTime(PhysicalFormat format) {
        return createType(format == PhysicalFormat.MILLISECONDS ? Type.INT32 : Type.INT64, format, DataType.TIME);
    }

    private @Nullable ScalarType createInteger(IntType type) {
        boolean isSigned = type.isIsSigned();
        return switch (type.getBitWidth()) {
            case 8 -> createType(Type.INT32, isSigned ? NATIVE : PhysicalFormat.UNSIGNED_8, DataType.SMALLINT);
            case 16 ->
                isSigned
                        ? createType(Type.INT32, NATIVE, DataType.SMALLINT)
                        : createType(Type.INT32, PhysicalFormat.UNSIGNED_16, DataType.INTEGER);
            case 32 ->
                isSigned
                        ? createType(Type.INT32, NATIVE, DataType.INTEGER)
                        : createType(Type.INT32, PhysicalFormat.UNSIGNED_32, DataType.BIGINT);
            case 64 ->
                isSigned
                        ? createType(Type.INT64, NATIVE, DataType.BIGINT)
                        : createType(Type.INT64, PhysicalFormat.UNSIGNED_64, DataType.ofNumeric(20, 0));
            default -> null;
        };
    }

    private @Nullable ScalarType createDecimal(int precision, int scale) {
        checkFormat(
                precision >= 1 && precision <= MAX_DECIMAL_PRECISION && scale >= 0 && scale <= precision,
                "a DECIMAL has an invalid precision or scale");
        DataType type = precision <= DataType.MAX_PRECISION ? DataType.ofNumeric(precision, scale) : DataType.NUMERIC;
        return switch (physicalType) {
            case INT32, INT64 ->
                precision <= DataType.MAX_LONG_PRECISION
                        ? new ScalarType(physicalType, valueBytes, NATIVE, type, scale)
                        : null;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
                new ScalarType(physicalType, valueBytes, PhysicalFormat.BINARY_DECIMAL, type, scale);
            default -> null;
        };
    }

    private @Nullable ScalarType createFixedType(int expectedBytes, PhysicalFormat format, DataType type) {
        return valueBytes == expectedBytes ? createType(Type.FIXED_LEN_BYTE_ARRAY, format, type) : null;
    }

    private @Nullable ScalarType createType(Type expectedType, PhysicalFormat format, DataType type) {
        return physicalType == expectedType ? new ScalarType(physicalType, valueBytes, format, type, 0) : null;
    }
}
