package io.nyala.parquet.write;

import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.FormatExtensions;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.JsonType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;
import org.jspecify.annotations.Nullable;

/** Maps SQL types to the Parquet types of written files. Everything but the key of a map is optional. */
final class FileSchemas {
    private static final int MAX_INT32_PRECISION = 9;
    private static final int FIXED_LENGTH = 16;

    private FileSchemas() {}

    /** Returns the leaves of one table column, in file order. */
    static List<StoredColumn> createColumns(String name, DataType type) {
        return createLeaves(name, type, List.of(name));
    }

    /** Leaves share the SchemaElement instances of their common ancestors. */
    static List<SchemaElement> createSchema(int topLevelCount, List<StoredColumn> columns) {
        List<SchemaElement> elements =
                new ArrayList<>(List.of(new SchemaElement("schema").setNum_children(topLevelCount)));
        Set<SchemaElement> addedElements = Collections.newSetFromMap(new IdentityHashMap<>());
        columns.forEach(
                column -> column.path().stream().filter(addedElements::add).forEach(elements::add));
        return elements;
    }

    private static List<StoredColumn> createLeaves(String name, DataType type, List<String> fieldPath) {
        if (type.kind().isInCatalog()) {
            return List.of(new StoredColumn(
                    type,
                    type,
                    List.of(),
                    fieldPath,
                    List.of(createPrimitive(type).setName(name))));
        }
        SchemaElement group = new SchemaElement(name)
                .setRepetition_type(OPTIONAL)
                .setNum_children(type.children().size());
        if (type.kind() == TypeKind.ARRAY) {
            group.setLogicalType(LogicalType.LIST(new ListType())).setConverted_type(ConvertedType.LIST);
            SchemaElement repeated =
                    new SchemaElement("list").setRepetition_type(REPEATED).setNum_children(1);
            return addParent(
                    type,
                    List.of(),
                    List.of(group, repeated),
                    createLeaves("element", type.getElementType(), fieldPath));
        } else if (type.kind() == TypeKind.MAP) {
            group.setLogicalType(LogicalType.MAP(new MapType())).setConverted_type(ConvertedType.MAP);
            List<StoredColumn> leaves = createLeaves("key_value", type.getElementType(), fieldPath);
            List<SchemaElement> keyPath = leaves.getFirst().path();
            keyPath.getFirst().setRepetition_type(REPEATED);
            keyPath.getLast().setRepetition_type(FieldRepetitionType.REQUIRED);
            return addParent(type, List.of(), List.of(group), leaves);
        }
        List<StoredColumn> leaves = new ArrayList<>();
        for (int index = 0; index < type.children().size(); index++) {
            String fieldName = type.getFieldName(index);
            leaves.addAll(addParent(
                    type,
                    List.of(index),
                    List.of(group),
                    createLeaves(
                            fieldName, type.getChildType(index), concatenateLists(fieldPath, List.of(fieldName)))));
        }
        return leaves;
    }

    /** @param fieldIndexes the index of the field that has leaves if parentType is a struct, and otherwise empty */
    private static List<StoredColumn> addParent(
            DataType parentType,
            List<Integer> fieldIndexes,
            List<SchemaElement> parentElements,
            List<StoredColumn> leaves) {
        return leaves.stream()
                .map(leaf -> new StoredColumn(
                        leaf.leafType(),
                        new DataType(parentType.kind(), 0, 0, List.of(leaf.pathType())),
                        concatenateLists(fieldIndexes, leaf.fieldIndexes()),
                        leaf.fieldPath(),
                        concatenateLists(parentElements, leaf.path())))
                .toList();
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    static List<KeyValue> createFooterMetadata(List<StoredColumn> columns, Set<Integer> unconstrainedChunkIndexes) {
        List<KeyValue> metadata = new ArrayList<>();
        metadata.add(new KeyValue(FormatExtensions.VERSION_KEY).setValue(FormatExtensions.VERSION));
        for (int chunkIndex = 0; chunkIndex < columns.size(); chunkIndex++) {
            StoredColumn column = columns.get(chunkIndex);
            KeyValue entry = new KeyValue(FormatExtensions.getEncodingKey(column.fieldPath()));
            if (column.leafType().equals(DataType.NUMERIC)) {
                metadata.add(entry.setValue(FormatExtensions.NUMERIC_TEXT));
            } else if (unconstrainedChunkIndexes.contains(chunkIndex)) {
                metadata.add(entry.setValue(FormatExtensions.NUMERIC_DECIMAL));
            } else if (column.leafType().kind() == TypeKind.INTERVAL) {
                metadata.add(entry.setValue(FormatExtensions.INTERVAL_16));
            } else if (column.leafType().kind() == TypeKind.JSONB) {
                metadata.add(entry.setValue(FormatExtensions.JSONB));
            }
        }
        return metadata;
    }

    private static SchemaElement createPrimitive(DataType type) {
        TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
        return switch (type.kind()) {
            case BOOLEAN -> createElement(Type.BOOLEAN, null, null);
            case SMALLINT ->
                createElement(Type.INT32, LogicalType.INTEGER(new IntType((byte) 16, true)), ConvertedType.INT_16);
            case INTEGER -> createElement(Type.INT32, null, null);
            case BIGINT, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> createElement(Type.INT64, null, null);
            case REAL -> createElement(Type.FLOAT, null, null);
            case DOUBLE -> createElement(Type.DOUBLE, null, null);
            case NUMERIC -> type.isFixedNumeric() ? createDecimal(type) : createPrimitive(DataType.TEXT);
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR, UNKNOWN ->
                createElement(Type.BYTE_ARRAY, LogicalType.STRING(new StringType()), ConvertedType.UTF8);
            case JSON, JSONB -> createElement(Type.BYTE_ARRAY, LogicalType.JSON(new JsonType()), ConvertedType.JSON);
            case BYTEA -> createElement(Type.BYTE_ARRAY, null, null);
            case DATE -> createElement(Type.INT32, LogicalType.DATE(new DateType()), ConvertedType.DATE);
            case TIME ->
                createElement(Type.INT64, LogicalType.TIME(new TimeType(false, micros)), ConvertedType.TIME_MICROS);
            case TIMESTAMP, TIMESTAMPTZ ->
                createElement(
                        Type.INT64,
                        LogicalType.TIMESTAMP(new TimestampType(type.kind() == TypeKind.TIMESTAMPTZ, micros)),
                        ConvertedType.TIMESTAMP_MICROS);
            case INTERVAL -> createElement(Type.FIXED_LEN_BYTE_ARRAY, null, null);
            case UUID -> createElement(Type.FIXED_LEN_BYTE_ARRAY, LogicalType.UUID(new UUIDType()), null);
            case ARRAY, RECORD, STRUCT, MAP ->
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED, "values of type " + type + " cannot be stored in a table");
        };
    }

    private static SchemaElement createDecimal(DataType type) {
        Type narrowType = type.precision() <= MAX_INT32_PRECISION ? Type.INT32 : Type.INT64;
        return createElement(
                        type.precision() > DataType.MAX_LONG_PRECISION ? Type.FIXED_LEN_BYTE_ARRAY : narrowType,
                        LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())),
                        ConvertedType.DECIMAL)
                .setPrecision(type.precision())
                .setScale(type.scale());
    }

    private static SchemaElement createElement(
            Type type, @Nullable LogicalType logicalType, @Nullable ConvertedType convertedType) {
        SchemaElement element = new SchemaElement()
                .setType(type)
                .setRepetition_type(OPTIONAL)
                .setLogicalType(logicalType)
                .setConverted_type(convertedType);
        return type == Type.FIXED_LEN_BYTE_ARRAY ? element.setType_length(FIXED_LENGTH) : element;
    }
}
