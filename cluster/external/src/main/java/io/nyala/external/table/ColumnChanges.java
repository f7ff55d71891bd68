package io.nyala.external.table;

import io.nyala.metadata.Change;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.TypeWidening;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives the changes that give a table other columns. Columns correspond by id. */
public final class ColumnChanges {
    private ColumnChanges() {}

    /** Returns a widening of type that also holds the values of newType, as far as there is one. */
    static DataType widenType(DataType type, DataType newType) {
        if (type.kind() == TypeKind.STRUCT && newType.kind() == TypeKind.STRUCT) {
            List<String> names = new ArrayList<>(type.fieldNames());
            List<DataType> types = new ArrayList<>(type.children());
            for (int newIndex = 0; newIndex < newType.children().size(); newIndex++) {
                int index = Names.findFieldIndex(names, newType.getFieldName(newIndex));
                if (index < 0) {
                    names.add(newType.getFieldName(newIndex));
                    types.add(newType.getChildType(newIndex));
                } else {
                    types.set(index, widenType(types.get(index), newType.getChildType(newIndex)));
                }
            }
            return DataType.ofStruct(names, types);
        } else if (type.kind() == newType.kind() && (type.kind() == TypeKind.ARRAY || type.kind() == TypeKind.MAP)) {
            return type.withChildren(List.of(widenType(type.getElementType(), newType.getElementType())));
        } else if (type.isFixedNumeric() && newType.isFixedNumeric()) {
            int scale = Math.max(type.scale(), newType.scale());
            int precision = scale + Math.max(type.precision() - type.scale(), newType.precision() - newType.scale());
            return precision <= DataType.MAX_PRECISION ? DataType.ofNumeric(precision, scale) : type;
        } else if (type.isFixedNumeric() && newType.kind().isInteger()) {
            return widenType(type, convertToNumeric(newType));
        } else if (type.kind().isInteger() && newType.isFixedNumeric()) {
            DataType widened = widenType(convertToNumeric(type), newType);
            return widened.scale() == newType.scale() ? widened : type;
        } else if ((type.kind().isInteger() && newType.kind() == TypeKind.REAL)
                || (type.kind() == TypeKind.REAL && newType.kind() == TypeKind.INTEGER)) {
            return TypeWidening.isWidening(type, DataType.DOUBLE) ? DataType.DOUBLE : type;
        }
        return TypeWidening.isWidening(type, newType) ? newType : type;
    }

    private static DataType convertToNumeric(DataType integerType) {
        return DataType.ofNumeric(
                integerType.kind() == TypeKind.SMALLINT ? 5 : integerType.kind() == TypeKind.INTEGER ? 10 : 19, 0);
    }

    /** Whether type has a part of type text, as which one without values is inferred, where newType has a type that text cannot hold. */
    static boolean hasRetypedTextPart(DataType type, DataType newType) {
        if (type.equals(DataType.TEXT)) {
            return !newType.equals(DataType.TEXT)
                    && !newType.equals(DataType.BYTEA)
                    && !newType.kind().isJson();
        } else if (type.kind() != newType.kind()) {
            return false;
        }
        return IntStream.range(0, type.children().size()).anyMatch(index -> {
            int newIndex = type.kind() == TypeKind.STRUCT
                    ? Names.findFieldIndex(newType.fieldNames(), type.getFieldName(index))
                    : index;
            return newIndex >= 0 && hasRetypedTextPart(type.getChildType(index), newType.getChildType(newIndex));
        });
    }

    public static List<Change> listChanges(TableMetadata table, List<Column> newColumns) {
        int tableId = table.getId();
        Map<Integer, Column> newColumnsById =
                newColumns.stream().collect(Collectors.toMap(Column::id, column -> column));
        Set<String> newNames = newColumns.stream().map(Column::name).collect(Collectors.toSet());
        List<Change> changes = new ArrayList<>();
        List<Change> lastChanges = new ArrayList<>();
        for (Column column : table.getColumns()) {
            Column newColumn = newColumnsById.remove(column.id());
            boolean losesName = newColumn == null || !newColumn.name().equals(column.name());
            if (losesName && newNames.contains(column.name())) {
                changes.add(new Change.RenameColumn(tableId, column.id(), "former column " + column.id()));
            }
            if (newColumn == null) {
                lastChanges.add(new Change.DropColumn(tableId, column.id(), false));
                continue;
            }
            if (losesName) {
                lastChanges.add(new Change.RenameColumn(tableId, column.id(), newColumn.name()));
            }
            if (!newColumn.type().equals(column.type())) {
                lastChanges.add(new Change.AlterColumnType(tableId, column.id(), newColumn.type()));
            }
        }
        newColumns.stream()
                .filter(column -> newColumnsById.containsKey(column.id()))
                .forEach(column ->
                        changes.add(new Change.AddColumn(tableId, column.id(), column.name(), column.type(), false)));
        changes.addAll(lastChanges);
        return changes;
    }
}
