package io.nyala.parquet.footer;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The struct fields that a file has and its table lacked at the import. They stay NULL if the table gains their names.
 * A field is written as the indexes that lead to it through the file's structs, each after a dot.
 */
public final class ExcludedFields {
    private ExcludedFields() {}

    /** Returns the fields of column that a reader of type does not read. */
    static List<String> listUnreadFields(FileColumn.Supported column, DataType type) {
        List<String> paths = new ArrayList<>();
        addUnreadFields(column, type, "", paths);
        return paths;
    }

    /** Returns the index in type of the field that reads the one at fieldIndex of struct, or -1. */
    public static int findReadingField(FileColumn.Struct struct, int fieldIndex, DataType type) {
        int index = Names.findFieldIndex(type.fieldNames(), struct.fieldNames().get(fieldIndex));
        return index >= 0 && Names.findFieldIndex(struct.fieldNames(), type.getFieldName(index)) == fieldIndex
                ? index
                : -1;
    }

    /** @param paths includes the result of listUnreadFields */
    static FileColumn.Supported hideFields(FileColumn.Supported column, Set<String> paths) {
        return hideFields(column, "", paths);
    }

    private static void addUnreadFields(FileColumn.Supported column, DataType type, String path, List<String> paths) {
        if (column instanceof FileColumn.Repeated list && type.getPhysicalType() == PhysicalType.LIST) {
            addUnreadFields(list.element(), type.getElementType(), path, paths);
        } else if (column instanceof FileColumn.Struct struct && type.kind() == TypeKind.STRUCT) {
            for (int index = 0; index < struct.fields().size(); index++) {
                int typeIndex = findReadingField(struct, index, type);
                if (typeIndex < 0) {
                    paths.add(path + "." + index);
                } else {
                    addUnreadFields(
                            struct.fields().get(index), type.getChildType(typeIndex), path + "." + index, paths);
                }
            }
        }
    }

    private static FileColumn.Supported hideFields(FileColumn.Supported column, String path, Set<String> paths) {
        if (column instanceof FileColumn.Repeated list) {
            return new FileColumn.Repeated(
                    list.name(), list.presentLevel(), list.isMap(), hideFields(list.element(), path, paths));
        } else if (column instanceof FileColumn.Struct struct) {
            List<FileColumn.Supported> fields = new ArrayList<>();
            for (FileColumn.Supported field : struct.fields()) {
                String fieldPath = path + "." + fields.size();
                fields.add(
                        paths.contains(fieldPath)
                                ? new FileColumn.Absent(
                                        field.name(), struct.listLeaves().getFirst())
                                : hideFields(field, fieldPath, paths));
            }
            return new FileColumn.Struct(struct.name(), struct.presentLevel(), struct.fieldNames(), fields);
        }
        return column;
    }
}
