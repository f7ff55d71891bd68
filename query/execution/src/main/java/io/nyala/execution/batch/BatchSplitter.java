package io.nyala.execution.batch;

import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * Iterates over slices of a batch whose strings and arrays take about MAX_SLICE_BYTES when copied. A batch can refer to
 * one long value thousands of times, and consumers charge a copy to the query's memory only after they have made it.
 * Likewise, constants and the build side of a join take no memory until they are copied, so a wide batch gets fewer rows.
 */
public final class BatchSplitter implements Iterator<Batch> {
    private static final long MAX_SLICE_BYTES = 4 << 20;
    /** Nested rows are measured in steps, since each may refer to the same long array. */
    private static final int MEASURED_ROW_COUNT = 128;

    /** With up to this many columns, the fixed-width values of TARGET_ROW_COUNT rows take about MAX_SLICE_BYTES. */
    private static final int MAX_NARROW_COLUMN_COUNT = 128;

    private final Batch batch;
    private final List<Vector> wideColumns = new ArrayList<>();
    private int nextRow;

    public BatchSplitter(Batch batch) {
        this.batch = batch;
        for (Vector column : batch.columns()) {
            if (Batches.getValues(column) instanceof BytesVector || isNested(column)) {
                wideColumns.add(column);
            }
        }
    }

    /** Returns batch itself unless it is oversized. */
    public static Iterable<Batch> splitBatch(Batch batch) {
        return isOversized(batch) ? () -> new BatchSplitter(batch) : List.of(batch);
    }

    /** Whether batch has to be split. This reads no row of a column with a small dictionary. */
    public static boolean isOversized(Batch batch) {
        // The factor spares a scan's batch that has gained a few columns.
        if (batch.rowCount() > 2L * getMaxRowCount(batch)) {
            return true;
        }
        long byteCount = 0;
        for (int index = 0; batch.rowCount() > 1 && index < batch.columns().length; index++) {
            Vector column = batch.getColumn(index);
            if (Batches.getValues(column) instanceof BytesVector strings) {
                long maxBytes = (long) strings.data().length * batch.rowCount();
                byteCount += maxBytes <= MAX_SLICE_BYTES / batch.columns().length
                        ? maxBytes
                        : Batches.getStringBytes(column);
            } else if (isNested(column)) {
                int stepRowCount = column instanceof NestedVector ? MEASURED_ROW_COUNT : 1;
                for (int row = 0; row < batch.rowCount() && byteCount <= MAX_SLICE_BYTES; row += stepRowCount) {
                    byteCount += ((NestedVector) Batches.getValues(column))
                            .estimateCopyBytes(
                                    Batches.getValueIndex(column, row), Math.min(stepRowCount, batch.rowCount() - row));
                }
            }
        }
        return byteCount > MAX_SLICE_BYTES;
    }

    @Override
    public boolean hasNext() {
        return nextRow < batch.rowCount();
    }

    @Override
    public Batch next() {
        if (!hasNext()) {
            throw new NoSuchElementException("all " + batch.rowCount() + " rows have been returned");
        }
        int firstRow = nextRow;
        int endRow = firstRow + Math.min(batch.rowCount() - firstRow, getMaxRowCount(batch));
        for (long byteCount = 0; byteCount < MAX_SLICE_BYTES && nextRow < endRow; nextRow++) {
            for (Vector column : wideColumns) {
                byteCount += getValueBytes(column, nextRow);
            }
        }
        return batch.sliceRows(firstRow, nextRow - firstRow);
    }

    private static int getMaxRowCount(Batch batch) {
        int columnCount = batch.columns().length;
        return columnCount <= MAX_NARROW_COLUMN_COUNT ? Integer.MAX_VALUE : Batches.chooseMaxRowCount(columnCount);
    }

    private static boolean isNested(Vector column) {
        return Batches.getValues(column) instanceof NestedVector;
    }

    private static long getValueBytes(Vector column, int row) {
        FlatVector values = Batches.getValues(column);
        int index = Batches.getValueIndex(column, row);
        return values instanceof BytesVector strings
                ? strings.lengths()[index]
                : ((NestedVector) values).estimateCopyBytes(index, 1);
    }
}
