package io.nyala.parquet.footer;

import io.nyala.parquet.footer.FileColumn.Leaf;
import io.nyala.parquet.footer.FileColumn.Repeated;
import io.nyala.parquet.footer.FileColumn.ScalarType;
import io.nyala.parquet.footer.FileColumn.Struct;
import io.nyala.parquet.footer.FileColumn.Supported;
import io.nyala.vector.type.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Spark writes a day-time interval as a plain INT64 of microseconds, and a year-month interval as an INT32 of months. It
 * states their types only in the JSON schema that it adds to the footer.
 */
final class SparkIntervals {
    private static final String SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";

    private SparkIntervals() {}

    /** Returns columns with durationUnit or isMonthCount set where they apply. A malformed schema marks nothing. */
    static List<FileColumn> markIntervals(List<FileColumn> columns, Map<String, String> metadata) {
        String schema = metadata.get(SCHEMA_KEY);
        if (schema == null || !schema.contains("\"interval ")) {
            return columns;
        }
        try {
            Map<String, JsonNode> types = getFieldTypes(JsonMapper.shared().readTree(schema));
            return columns.stream()
                    .map(column -> column instanceof Supported supported ? markField(supported, types) : column)
                    .toList();
        } catch (JacksonException _) {
            return columns;
        }
    }

    private static Map<String, JsonNode> getFieldTypes(JsonNode structType) {
        Map<String, JsonNode> types = new HashMap<>();
        structType.path("fields").forEach(field -> types.put(field.path("name").asString(""), field.path("type")));
        return types;
    }

    private static Supported markField(Supported field, Map<String, JsonNode> fieldTypes) {
        JsonNode type = fieldTypes.get(field.name());
        return type == null ? field : markColumn(field, type);
    }

    private static Supported markColumn(Supported column, JsonNode type) {
        return switch (column) {
            case Leaf leaf
            when type.isString() ->
                new Leaf(
                        leaf.name(),
                        leaf.chunkIndex(),
                        markScalar(leaf.scalar(), type.asString()),
                        leaf.valueLevel(),
                        leaf.repetitionLevel());
            case Repeated(String name, int presentLevel, boolean isMap, Struct entry)
            when isMap ->
                new Repeated(
                        name,
                        presentLevel,
                        true,
                        replaceFields(
                                entry,
                                List.of(
                                        markColumn(entry.fields().getFirst(), type.path("keyType")),
                                        markColumn(entry.fields().getLast(), type.path("valueType")))));
            case Repeated list ->
                new Repeated(
                        list.name(),
                        list.presentLevel(),
                        list.isMap(),
                        markColumn(list.element(), type.path("elementType")));
            case Struct struct -> {
                Map<String, JsonNode> types = getFieldTypes(type);
                yield replaceFields(
                        struct,
                        struct.fields().stream()
                                .map(field -> markField(field, types))
                                .toList());
            }
            default -> column;
        };
    }

    private static Struct replaceFields(Struct struct, List<Supported> fields) {
        return new Struct(struct.name(), struct.presentLevel(), struct.fieldNames(), fields);
    }

    /** A program that has rewritten the file may have kept Spark's schema, so the unit of an Arrow schema takes precedence. */
    private static ScalarType markScalar(ScalarType scalar, String typeName) {
        if (typeName.matches("interval (year|month).*")) {
            return scalar.type().equals(DataType.INTEGER) ? scalar.markAsMonthCount() : scalar;
        }
        return typeName.startsWith("interval ")
                        && scalar.type().equals(DataType.BIGINT)
                        && scalar.durationUnit() == null
                ? scalar.withArrowMeaning(TimeUnit.MICROSECONDS, scalar.isPandasPeriod())
                : scalar;
    }
}
