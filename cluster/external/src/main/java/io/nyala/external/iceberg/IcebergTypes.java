package io.nyala.external.iceberg;

import com.google.protobuf.ByteString;
import io.nyala.parquet.footer.FieldProjection;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Converts Iceberg's types and values. */
final class IcebergTypes {
    private static final int NANOS_PER_MICRO = 1000;

    /** The names of a field that no file without field ids has. */
    private static final List<String> NO_NAMES = List.of("\0");

    private IcebergTypes() {}

    static DataType convertType(Types.NestedField field) {
        Type type = field.type();
        return switch (type.typeId()) {
            case BOOLEAN -> DataType.BOOLEAN;
            case INTEGER -> DataType.INTEGER;
            case LONG -> DataType.BIGINT;
            case FLOAT -> DataType.REAL;
            case DOUBLE -> DataType.DOUBLE;
            case DATE -> DataType.DATE;
            case TIME -> DataType.TIME;
            case TIMESTAMP ->
                ((Types.TimestampType) type).shouldAdjustToUTC() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
            case TIMESTAMP_NANO ->
                ((Types.TimestampNanoType) type).shouldAdjustToUTC() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
            case STRING, UNKNOWN -> DataType.TEXT;
            case UUID -> DataType.of(TypeKind.UUID);
            case FIXED, BINARY -> DataType.BYTEA;
            case DECIMAL ->
                DataType.ofNumeric(((Types.DecimalType) type).precision(), ((Types.DecimalType) type).scale());
            case STRUCT -> convertFields(type.asNestedType());
            case LIST -> DataType.ofArray(convertType(type.asListType().fields().getFirst()));
            case MAP -> {
                DataType entry = convertFields(type.asNestedType());
                yield entry.getChildType(0).canBeMapKey()
                        ? DataType.ofMap(entry.getChildType(0), entry.getChildType(1))
                        : DataType.ofArray(entry);
            }
            default ->
                throw IcebergErrors.createUnsupportedError("Iceberg type %s, of \"%s\",".formatted(type, field.name()))
                        .withHint("The option exclude_columns omits its column.");
        };
    }

    /** Returns the boxed value for a value in Iceberg's internal representation. Nanoseconds are truncated. */
    static Object convertValue(Type type, Object value) {
        return switch (value) {
            case Long nanos when type.typeId() == Type.TypeID.TIMESTAMP_NANO -> Math.floorDiv(nanos, NANOS_PER_MICRO);
            case ByteBuffer bytes
            when type.typeId() == Type.TypeID.UUID ->
                UUIDUtil.convert(bytes.duplicate()).toString();
            case byte[] bytes
            when type.typeId() == Type.TypeID.UUID -> UUIDUtil.convert(bytes).toString();
            case Integer number -> number.longValue();
            case Float number -> number.doubleValue();
            case CharSequence text -> text.toString();
            case ByteBuffer bytes -> ByteString.copyFrom(bytes.duplicate());
            case byte[] bytes -> ByteString.copyFrom(bytes);
            case UUID uuid -> uuid.toString();
            default -> value;
        };
    }

    /** Whether convertValue truncates value. */
    static boolean hasNanoseconds(Type type, @Nullable Object value) {
        return type.typeId() == Type.TypeID.TIMESTAMP_NANO
                && value instanceof Long nanos
                && nanos % NANOS_PER_MICRO != 0;
    }

    /**
     * Returns the read options that find column in any data file of spec. They omit its name, so that a rename changes no
     * mapping. An identity partition takes precedence over the name mapping.
     *
     * @param schemas the schemas that the table has had, oldest first
     */
    static String formatReadOptions(
            Types.NestedField column, NameMapping nameMapping, List<Schema> schemas, PartitionSpec spec) {
        List<FieldProjection.Field> fields = new ArrayList<>();
        addField(-1, column, "", nameMapping, schemas, fields);
        fields.replaceAll(
                field -> IcebergFiles.findIdentityIndex(spec, field.id()) >= 0 && nameMapping.find(field.id()) != null
                        ? new FieldProjection.Field(field.parentId(), field.id(), field.name(), NO_NAMES)
                        : field);
        return ReadOptions.formatProjection(new FieldProjection(fields));
    }

    private static void addField(
            int parentId,
            Types.NestedField field,
            String name,
            NameMapping nameMapping,
            List<Schema> schemas,
            List<FieldProjection.Field> fields) {
        MappedField mapped = nameMapping.find(field.fieldId());
        // A field that the mapping omits is absent from files without ids. Only the lack of any mapping makes them
        // unreadable.
        List<String> unmappedNames = nameMapping.asMappedFields().size() == 0 ? List.of() : NO_NAMES;
        fields.add(new FieldProjection.Field(
                parentId,
                field.fieldId(),
                name,
                mapped == null
                        ? unmappedNames
                        : mapped.names().stream()
                                .sorted(Comparator.<String, Boolean>comparing(
                                                fileName -> wasNameOfSibling(schemas, field.fieldId(), fileName))
                                        .thenComparing(field.name()::equals)
                                        .thenComparingInt(
                                                fileName -> findLastSchemaIndex(schemas, field.fieldId(), fileName))
                                        .thenComparing(Comparator.naturalOrder()))
                                .toList()));
        Type type = field.type();
        while (type.isListType()) {
            type = type.asListType().elementType();
        }
        if (type.isNestedType()) {
            type.asNestedType()
                    .fields()
                    .forEach(child -> addField(field.fieldId(), child, child.name(), nameMapping, schemas, fields));
        }
    }

    /** Whether another field of the same struct has had name while fieldId existed. */
    private static boolean wasNameOfSibling(List<Schema> schemas, int fieldId, String name) {
        return schemas.stream()
                .filter(schema -> schema.findField(fieldId) != null)
                .anyMatch(schema -> {
                    String path = schema.findColumnName(fieldId);
                    String parentPath = path.substring(
                            0, path.length() - schema.findField(fieldId).name().length());
                    Types.NestedField namedField = name.isEmpty() ? null : schema.findField(parentPath + name);
                    return namedField != null && namedField.fieldId() != fieldId;
                });
    }

    /** Returns the index of the last of schemas in which fieldId has name, or -1. */
    private static int findLastSchemaIndex(List<Schema> schemas, int fieldId, String name) {
        return schemas.stream()
                .map(schema -> schema.findField(fieldId))
                .map(field -> field != null && field.name().equals(name))
                .toList()
                .lastIndexOf(true);
    }

    private static DataType convertFields(Type.NestedType type) {
        for (Types.NestedField field : type.fields()) {
            if (field.initialDefault() != null) {
                throw IcebergErrors.createUnsupportedError(
                        "the initial default of nested Iceberg field \"" + field.name() + "\"");
            }
        }
        return DataType.ofStruct(
                type.fields().stream().map(Types.NestedField::name).toList(),
                type.fields().stream().map(IcebergTypes::convertType).toList());
    }
}
