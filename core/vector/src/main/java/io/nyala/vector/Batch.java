package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Immutable columns of rowCount rows each. Producers aim for TARGET_ROW_COUNT rows; consumers accept any count. */
public record Batch(Vector[] columns, int rowCount) {
    public static final int TARGET_ROW_COUNT = 4096;

    /** Builds a batch from rows of boxed values. */
    public static Batch fromRows(List<DataType> types, List<? extends List<?>> rows) {
        Vector[] columns = new Vector[types.size()];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            VectorBuilder builder = VectorBuilder.create(types.get(columnIndex), rows.size());
            for (List<?> row : rows) {
                builder.appendValue(row.get(columnIndex));
            }
            columns[columnIndex] = builder.build();
        }
        return new Batch(columns, rows.size());
    }

    public Vector getColumn(int columnIndex) {
        return columns[columnIndex];
    }

    /** Returns the boxed values of one row; an entry is null where the value is NULL. */
    public List<Object> getRow(List<DataType> types, int row) {
        Object[] values = new Object[columns.length];
        Arrays.setAll(values, columnIndex -> columns[columnIndex].getValue(types.get(columnIndex), row));
        return Arrays.asList(values);
    }

    public Batch gatherRows(int[] rows, int selectedCount) {
        Vector[] result = new Vector[columns.length];
        Arrays.setAll(result, columnIndex -> columns[columnIndex].gatherRows(rows, selectedCount));
        return new Batch(result, selectedCount);
    }

    public Batch sliceRows(int firstRow, int selectedCount) {
        if (selectedCount == rowCount) {
            return this;
        }
        return gatherRows(RowRanges.getRange(firstRow, selectedCount), selectedCount);
    }

    public long getRetainedBytes() {
        long byteCount = 32;
        for (Vector column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }
}
