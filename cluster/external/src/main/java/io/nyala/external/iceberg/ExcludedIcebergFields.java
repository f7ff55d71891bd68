package io.nyala.external.iceberg;

import io.nyala.metadata.column.Column;
import io.nyala.storage.importing.ColumnCoverage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Applies the option exclude_columns to an Iceberg schema. A field stays excluded after it is renamed. */
record ExcludedIcebergFields(TableMetadata metadata, ColumnCoverage coverage) {
    /**
     * Returns the current columns, without the excluded ones and without their excluded fields.
     *
     * @param tableColumns those of the external table
     * @param isShown whether the external table has a column for a field, or is being created from the current schema
     * @param wasOmitted whether the last refresh has seen a field and omitted it
     */
    List<Types.NestedField> selectColumns(
            List<Column> tableColumns, Predicate<Types.NestedField> isShown, Predicate<Types.NestedField> wasOmitted) {
        if (coverage.excludedNames().isEmpty()) {
            return metadata.schema().columns();
        }
        Set<Integer> formerIds = new HashSet<>();
        Set<Integer> nestedIds = new HashSet<>();
        for (Schema schema : metadata.schemas()) {
            formerIds.addAll(findColumnIds(schema, tableColumns));
            schema.columns().forEach(column -> addNestedIds(column.name(), column.type(), nestedIds));
        }
        Set<Integer> currentIds = findColumnIds(metadata.schema(), tableColumns);
        Schema schema = new Schema(metadata.schema().columns().stream()
                .filter(column -> !currentIds.contains(column.fieldId())
                        && (isShown.test(column) || !(formerIds.contains(column.fieldId()) || wasOmitted.test(column))))
                .toList());
        for (int fieldId : List.copyOf(nestedIds)) {
            Type type = schema.findType(fieldId);
            if (type != null && type.isNestedType()) {
                nestedIds.addAll(TypeUtil.indexById(Types.StructType.of(schema.findField(fieldId)))
                        .keySet());
            }
        }
        return (nestedIds.isEmpty() ? schema : TypeUtil.selectNot(schema, nestedIds)).columns();
    }

    private Set<Integer> findColumnIds(Schema schema, List<Column> tableColumns) {
        Set<String> names = coverage.findExcludedNames(
                schema.columns().stream().map(Types.NestedField::name).toList(),
                name -> tableColumns.stream().anyMatch(column -> column.name().equals(name)));
        return schema.columns().stream()
                .filter(column -> names.contains(column.name()))
                .map(Types.NestedField::fieldId)
                .collect(Collectors.toSet());
    }

    /** @param path the dotted path of a value of type, as in ColumnCoverage */
    private void addNestedIds(String path, Type type, Set<Integer> fieldIds) {
        if (type.isListType()) {
            addNestedIds(path, type.asListType().elementType(), fieldIds);
        } else if (type.isMapType()) {
            addNestedIds(path + ".value", type.asMapType().valueType(), fieldIds);
        } else if (type.isStructType()) {
            for (Types.NestedField field : type.asStructType().fields()) {
                if (coverage.isListed(path + "." + field.name())) {
                    fieldIds.add(field.fieldId());
                }
                addNestedIds(path + "." + field.name(), field.type(), fieldIds);
            }
        }
    }
}
