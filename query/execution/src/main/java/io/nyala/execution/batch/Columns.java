package io.nyala.execution.batch;

import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Lookups in the column list of a batch. */
public final class Columns {
    private Columns() {}

    public static int getIndex(List<Column> layout, Column column) {
        for (int index = 0; index < layout.size(); index++) {
            if (layout.get(index).id() == column.id()) {
                return index;
            }
        }
        throw new IllegalArgumentException("column " + column + " is not among " + layout);
    }

    public static int[] getIndexes(List<Column> layout, List<Column> columns) {
        int[] indexes = new int[columns.size()];
        for (int index = 0; index < indexes.length; index++) {
            indexes[index] = getIndex(layout, columns.get(index));
        }
        return indexes;
    }

    public static List<DataType> getTypes(List<Column> columns) {
        List<DataType> types = new ArrayList<>(columns.size());
        for (Column column : columns) {
            types.add(column.type());
        }
        return types;
    }

    /** Returns the entries of layout that are in required, in the order of layout. */
    public static List<Column> retainColumns(List<Column> layout, Set<Column> required) {
        List<Column> columns = new ArrayList<>(layout);
        columns.retainAll(required);
        return columns;
    }
}
