package io.nyala.execution.batch;

import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Coalesces selected rows of many batches into one compact batch. Confined to one thread at a time. */
public final class BatchBuffer {
    private final ColumnBuffer[] columns;
    private int rowCount;

    public BatchBuffer(List<DataType> types, int expectedRowCount) {
        columns = new ColumnBuffer[types.size()];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = new ColumnBuffer(types.get(index), expectedRowCount, () -> 0);
        }
    }

    /** Allocates the strings of expectedRowCount rows like those of sample at once. */
    public BatchBuffer(List<DataType> types, int expectedRowCount, Batch sample) {
        columns = new ColumnBuffer[types.size()];
        for (int index = 0; index < columns.length; index++) {
            long stringBytes = Batches.getStringBytes(sample.getColumn(index)) * expectedRowCount / sample.rowCount();
            columns[index] = new ColumnBuffer(types.get(index), expectedRowCount, () -> stringBytes * 9 / 8);
        }
    }

    public void appendRows(Batch batch, int[] rows, int selectedCount) {
        for (int index = 0; index < columns.length; index++) {
            columns[index].appendRows(batch.getColumn(index), rows, selectedCount);
        }
        rowCount += selectedCount;
    }

    /** Like appendRows, but a column stays a ConstantVector while all its batches have the same constant integer. */
    public void appendKeepingConstants(Batch batch, int[] rows, int selectedCount) {
        for (int index = 0; index < columns.length; index++) {
            Vector column = batch.getColumn(index);
            if (Batches.isConstantInteger(column)) {
                columns[index].appendConstant(((LongVector) Batches.getValues(column)).values()[0], selectedCount);
            } else {
                columns[index].appendRows(column, rows, selectedCount);
            }
        }
        rowCount += selectedCount;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        long byteCount = 0;
        for (ColumnBuffer column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    public Batch build() {
        Vector[] vectors = new Vector[columns.length];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = columns[index].build();
        }
        return new Batch(vectors, rowCount);
    }
}
