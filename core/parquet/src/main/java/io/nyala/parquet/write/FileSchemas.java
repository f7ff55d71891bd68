package io.nyala.parquet.write;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.FormatExtensions;
import io.nyala.vector.DataType;
import io.nyala.vector.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Maps SQL types to the Parquet types of written files. Every column and list element is optional. */
final class FileSchemas {
    private static final int MAX_INT32_PRECISION = 9;

    private FileSchemas() {}

    static MessageType createSchema(List<String> columnNames, List<DataType> types) {
        List<Type> fields = new ArrayList<>();
        for (int index = 0; index < types.size(); index++) {
            DataType type = types.get(index);
            String name = columnNames.get(index);
            fields.add(
                    type.kind() == TypeKind.ARRAY
                            ? Types.optionalList()
                                    .element(createPrimitive(type.getElementType())
                                            .named("element"))
                                    .named(name)
                            : createPrimitive(type).named(name));
        }
        return new MessageType("schema", fields);
    }

    static Map<String, String> createFooterMetadata(List<String> columnNames, List<DataType> types) {
        Map<String, String> metadata = new TreeMap<>();
        metadata.put(FormatExtensions.VERSION_KEY, FormatExtensions.VERSION);
        for (int index = 0; index < types.size(); index++) {
            DataType type = types.get(index);
            DataType leafType = type.kind() == TypeKind.ARRAY ? type.getElementType() : type;
            String key = FormatExtensions.ENCODING_KEY_PREFIX + columnNames.get(index);
            if (leafType.equals(DataType.NUMERIC)) {
                metadata.put(key, FormatExtensions.NUMERIC_TEXT);
            } else if (leafType.kind() == TypeKind.INTERVAL) {
                metadata.put(key, FormatExtensions.INTERVAL_16);
            }
        }
        return metadata;
    }

    private static Types.PrimitiveBuilder<PrimitiveType> createPrimitive(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
            case SMALLINT -> Types.optional(INT32).as(LogicalTypeAnnotation.intType(16, true));
            case INTEGER -> Types.optional(INT32);
            case BIGINT, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> Types.optional(INT64);
            case REAL -> Types.optional(PrimitiveTypeName.FLOAT);
            case DOUBLE -> Types.optional(PrimitiveTypeName.DOUBLE);
            case NUMERIC -> createNumeric(type);
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR, UNKNOWN ->
                Types.optional(BINARY).as(LogicalTypeAnnotation.stringType());
            case JSON -> Types.optional(BINARY).as(LogicalTypeAnnotation.jsonType());
            case BYTEA -> Types.optional(BINARY);
            case DATE -> Types.optional(INT32).as(LogicalTypeAnnotation.dateType());
            case TIME -> Types.optional(INT64).as(LogicalTypeAnnotation.timeType(false, TimeUnit.MICROS));
            case TIMESTAMP, TIMESTAMPTZ ->
                Types.optional(INT64)
                        .as(LogicalTypeAnnotation.timestampType(type.kind() == TypeKind.TIMESTAMPTZ, TimeUnit.MICROS));
            case INTERVAL -> Types.optional(FIXED_LEN_BYTE_ARRAY).length(16);
            case UUID -> Types.optional(FIXED_LEN_BYTE_ARRAY).length(16).as(LogicalTypeAnnotation.uuidType());
            case ARRAY, RECORD ->
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED, "values of type " + type + " cannot be stored in a table");
        };
    }

    private static Types.PrimitiveBuilder<PrimitiveType> createNumeric(DataType type) {
        if (!type.isFixedNumeric()) {
            return Types.optional(BINARY).as(LogicalTypeAnnotation.stringType());
        }
        LogicalTypeAnnotation decimal = LogicalTypeAnnotation.decimalType(type.scale(), type.precision());
        if (type.precision() > DataType.MAX_LONG_PRECISION) {
            return Types.optional(FIXED_LEN_BYTE_ARRAY).length(16).as(decimal);
        }
        return Types.optional(type.precision() <= MAX_INT32_PRECISION ? INT32 : INT64)
                .as(decimal);
    }
}
