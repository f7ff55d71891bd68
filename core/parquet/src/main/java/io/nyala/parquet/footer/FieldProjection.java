package io.nyala.parquet.footer;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.vector.type.DataType;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a column and its nested fields by their Parquet field ids, as Iceberg does, and gives them their current names.
 *
 * @param fields the column, and then the fields of its structs and the keys and values of its maps
 */
public record FieldProjection(List<Field> fields) {
    private static final int UUID_BYTES = 16;
    /**
     * @param parentId the enclosing field; the element of a list is no field
     * @param fileNames the names that identify the field in a file without field ids, with the current one last. A file
     *     that also has a former one was written while the current name belonged to another field
     */
    public record Field(int parentId, int id, String name, List<String> fileNames) {}

    static FieldProjection parseProjection(String text) {
        List<Field> fields = new ArrayList<>();
        for (String fieldText : text.split(";", -1)) {
            List<String> parts = Arrays.stream(fieldText.split(":", -1))
                    .map(part -> URLDecoder.decode(part, StandardCharsets.UTF_8))
                    .toList();
            fields.add(new Field(
                    Integer.parseInt(parts.get(0)),
                    Integer.parseInt(parts.get(1)),
                    parts.get(2),
                    parts.subList(3, parts.size())));
        }
        return new FieldProjection(fields);
    }

    String formatProjection() {
        return fields.stream()
                .map(field -> Stream.concat(
                                Stream.of(Integer.toString(field.parentId), Integer.toString(field.id), field.name),
                                field.fileNames.stream())
                        .map(part -> URLEncoder.encode(part, StandardCharsets.UTF_8))
                        .collect(Collectors.joining(":")))
                .collect(Collectors.joining(";"));
    }

    /**
     * Returns null if the file lacks the column, and constants has no value for any of its fields.
     *
     * @param constants as in ReadOptions.resolveColumn
     */
    FileColumn.@Nullable Supported findColumn(FileSchema schema, IntFunction<@Nullable Object> constants) {
        return switch (findChild(schema, List.of(), schema.columns(), fields.getFirst())) {
            case null ->
                schema.columns().stream()
                        .filter(FileColumn.Supported.class::isInstance)
                        .findFirst()
                        .map(sibling -> describeMissingField(
                                fields.getFirst(),
                                ((FileColumn.Supported) sibling).listLeaves().getFirst(),
                                0,
                                constants))
                        .filter(FileColumn.Struct.class::isInstance)
                        .orElse(null);
            case FileColumn.Supported column ->
                projectColumn(schema, List.of(column.name()), column, fields.getFirst().id, constants);
            case FileColumn.Unsupported column ->
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "column \"" + column.name() + "\" is " + column.description() + ", which is not supported");
        };
    }

    private FileColumn.Supported projectColumn(
            FileSchema schema,
            List<String> path,
            FileColumn.Supported column,
            int fieldId,
            IntFunction<@Nullable Object> constants) {
        if (column instanceof FileColumn.Repeated list) {
            return new FileColumn.Repeated(
                    list.name(),
                    list.presentLevel(),
                    list.isMap(),
                    projectColumn(schema, path, list.element(), fieldId, constants));
        } else if (column instanceof FileColumn.Struct struct) {
            List<Field> children = listChildren(fieldId);
            List<FileColumn.Supported> projected = new ArrayList<>();
            for (Field child : children) {
                int index = findIndex(schema, path, struct.fieldNames(), child);
                projected.add(
                        index < 0
                                ? describeMissingField(
                                        child, struct.listLeaves().getFirst(), struct.presentLevel(), constants)
                                : projectColumn(
                                        schema,
                                        appendName(path, struct.fieldNames().get(index)),
                                        struct.fields().get(index),
                                        child.id,
                                        constants));
            }
            return new FileColumn.Struct(
                    struct.name(),
                    struct.presentLevel(),
                    children.stream().map(Field::name).toList(),
                    projected);
        }
        return column.replaceScalars(leaf ->
                leaf.scalar().type().equals(DataType.BYTEA) && leaf.scalar().valueBytes() == UUID_BYTES
                        ? leaf.scalar().withFormat(PhysicalFormat.FIXED_16, DataType.BYTEA)
                        : leaf.scalar());
    }

    /** A missing struct is NULL unless constants has a value for one of its fields. */
    private FileColumn.Supported describeMissingField(
            Field field, FileColumn.Leaf sibling, int presentLevel, IntFunction<@Nullable Object> constants) {
        List<Field> children = listChildren(field.id);
        List<FileColumn.Supported> columns = children.stream()
                .map(child -> describeMissingField(child, sibling, presentLevel, constants))
                .toList();
        return columns.stream().allMatch(FileColumn.Supported::isAlwaysNull)
                ? new FileColumn.Absent(field.name, sibling, constants.apply(field.id), presentLevel)
                : new FileColumn.Struct(
                        field.name,
                        presentLevel,
                        children.stream().map(Field::name).toList(),
                        columns);
    }

    private List<Field> listChildren(int fieldId) {
        return fields.stream().filter(field -> field.parentId == fieldId).toList();
    }

    private static @Nullable FileColumn findChild(
            FileSchema schema, List<String> path, List<FileColumn> columns, Field field) {
        int index =
                findIndex(schema, path, columns.stream().map(FileColumn::name).toList(), field);
        return index < 0 ? null : columns.get(index);
    }

    /** Returns the index of field among the children of path, which have names, or -1. */
    private static int findIndex(FileSchema schema, List<String> path, List<String> names, Field field) {
        boolean hasIds = !schema.fieldIdsByPath().isEmpty();
        ParquetFormatException.checkFormat(
                hasIds || !field.fileNames.isEmpty(),
                "it has no field ids, and its table has no name mapping for field " + field.id);
        if (!hasIds) {
            return field.fileNames.stream()
                    .filter(names::contains)
                    .findFirst()
                    .map(names::indexOf)
                    .orElse(-1);
        }
        for (int index = 0; index < names.size(); index++) {
            if (Objects.equals(schema.fieldIdsByPath().get(appendName(path, names.get(index))), field.id)) {
                return index;
            }
        }
        return -1;
    }

    private static List<String> appendName(List<String> path, String name) {
        List<String> result = new ArrayList<>(path);
        result.add(name);
        return result;
    }
}
