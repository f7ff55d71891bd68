package io.nyala.external.export;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Derives the schema of an exported table, and evolves it. The table's properties map the source's column ids to field ids. */
final class ExportSchemas {
    private static final String FIELD_ID_PREFIX = "nyala.field-id.";

    /** The types that have bounds, and may be in the partitioning. */
    static final Set<Type.TypeID> ORDERED_TYPES = Set.of(
            Type.TypeID.BOOLEAN,
            Type.TypeID.INTEGER,
            Type.TypeID.LONG,
            Type.TypeID.DECIMAL,
            Type.TypeID.DATE,
            Type.TypeID.TIMESTAMP,
            Type.TypeID.STRING);

    private ExportSchemas() {}

    static TableMetadata createTable(String location, List<Column> columns, List<String> keyNames) {
        Schema schema = TypeUtil.assignIncreasingFreshIds(new Schema(convertColumns(columns, new AtomicInteger())));
        PartitionSpec.Builder spec = PartitionSpec.builderFor(schema);
        keyNames.stream()
                .filter(name -> ORDERED_TYPES.contains(schema.findType(name).typeId()))
                .forEach(spec::identity);
        return TableMetadata.newTableMetadata(
                schema, spec.build(), location, formatFieldIds(columns, schema.columns()));
    }

    /** Returns nothing if the files of table cannot be read with the schema of columns. */
    static Optional<TableMetadata> evolveTable(TableMetadata table, List<Column> columns) {
        AtomicInteger lastFieldId = new AtomicInteger(table.lastColumnId());
        List<Types.NestedField> fields = new ArrayList<>();
        for (Column column : columns) {
            int fieldId = table.propertyAsInt(FIELD_ID_PREFIX + column.id(), -1);
            if (fieldId < 0) {
                fields.addAll(convertColumns(List.of(column), lastFieldId));
                continue;
            }
            Type oldType = table.schema().findType(fieldId);
            Type newType = convertType(column.type(), new AtomicInteger());
            if (oldType != null && renumberFields(oldType).equals(renumberFields(newType))) {
                fields.add(Types.NestedField.optional(fieldId, column.name(), oldType));
            } else if (oldType != null
                    && newType.isPrimitiveType()
                    && TypeUtil.isPromotionAllowed(oldType, newType.asPrimitiveType())) {
                fields.add(Types.NestedField.optional(fieldId, column.name(), newType));
            } else {
                return Optional.empty();
            }
        }
        Schema schema = new Schema(fields);
        // Some readers expect an identity partition to keep the name and type of its column.
        if (table.spec().fields().stream()
                .anyMatch(key -> !table.schema().findField(key.sourceId()).equals(schema.findField(key.sourceId())))) {
            return Optional.empty();
        }
        return Optional.of(
                schema.sameSchema(table.schema())
                        ? table
                        : TableMetadata.buildFrom(table)
                                .setCurrentSchema(schema, lastFieldId.get())
                                .setProperties(formatFieldIds(columns, fields))
                                .build());
    }

    /** Returns the types of the leaves of a column of the source, or nothing if table lacks it. */
    static List<Type> listLeafTypes(TableMetadata table, int columnId) {
        Type type = table.schema().findType(table.propertyAsInt(FIELD_ID_PREFIX + columnId, -1));
        return type == null ? List.of() : streamLeafTypes(type).toList();
    }

    private static Stream<Type> streamLeafTypes(Type type) {
        return type.isNestedType()
                ? type.asNestedType().fields().stream().flatMap(field -> streamLeafTypes(field.type()))
                : Stream.of(type);
    }

    static boolean promotesInteger(Schema oldSchema, Schema newSchema) {
        return oldSchema.columns().stream()
                .anyMatch(field -> field.type() instanceof Types.IntegerType
                        && newSchema.findType(field.fieldId()) instanceof Types.LongType);
    }

    private static Map<String, String> formatFieldIds(List<Column> columns, List<Types.NestedField> fields) {
        return IntStream.range(0, columns.size())
                .boxed()
                .collect(Collectors.toMap(
                        index -> FIELD_ID_PREFIX + columns.get(index).id(),
                        index -> Integer.toString(fields.get(index).fieldId())));
    }

    private static Type renumberFields(Type type) {
        return TypeUtil.assignFreshIds(type, new AtomicInteger()::incrementAndGet);
    }

    private static List<Types.NestedField> convertColumns(List<Column> columns, AtomicInteger lastId) {
        return columns.stream()
                .map(column -> Types.NestedField.optional(
                        lastId.incrementAndGet(), column.name(), convertType(column.type(), lastId)))
                .toList();
    }

    /** @param type that of a column in an exported file */
    private static Type convertType(DataType type, AtomicInteger lastId) {
        return switch (type.kind()) {
            case BOOLEAN -> Types.BooleanType.get();
            case SMALLINT, INTEGER -> Types.IntegerType.get();
            case BIGINT -> Types.LongType.get();
            case REAL -> Types.FloatType.get();
            case DOUBLE -> Types.DoubleType.get();
            case NUMERIC ->
                type.isFixedNumeric() ? Types.DecimalType.of(type.precision(), type.scale()) : Types.StringType.get();
            case TEXT, JSON, JSONB -> Types.StringType.get();
            case BYTEA -> Types.BinaryType.get();
            case DATE -> Types.DateType.get();
            case TIMESTAMP -> Types.TimestampType.withoutZone();
            case TIMESTAMPTZ -> Types.TimestampType.withZone();
            case UUID -> Types.UUIDType.get();
            case ARRAY ->
                Types.ListType.ofOptional(lastId.incrementAndGet(), convertType(type.getElementType(), lastId));
            case MAP ->
                Types.MapType.ofOptional(
                        lastId.incrementAndGet(),
                        lastId.incrementAndGet(),
                        convertType(type.getKeyType(), lastId),
                        convertType(type.getValueType(), lastId));
            case STRUCT ->
                Types.StructType.of(convertColumns(
                        IntStream.range(0, type.children().size())
                                .mapToObj(index ->
                                        new Column(index, type.getFieldName(index), type.getChildType(index), false))
                                .toList(),
                        lastId));
            default ->
                throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "Iceberg has no equivalent of type " + type);
        };
    }
}
