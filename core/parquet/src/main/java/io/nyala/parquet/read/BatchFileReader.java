package io.nyala.parquet.read;

import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads every row of some row groups in order, and verifies page CRCs. */
public final class BatchFileReader {
    private static final int MAX_BATCH_VALUE_COUNT = 128 * Batch.TARGET_ROW_COUNT;

    private final ParquetInput input;
    private final Iterator<RowGroup> rowGroups;
    private final List<ColumnReader> columns;
    private int nextRow;
    private int endRow;
    private int batchRowCount;

    public BatchFileReader(ParquetInput input, List<RowGroup> rowGroups, List<ColumnReader> columns) {
        this.input = input;
        this.rowGroups = rowGroups.iterator();
        this.columns = columns;
    }

    /** Returns the rows of one batch, which are fewer for many columns and for long values. */
    public static int computeBatchRowCount(RowGroup rowGroup, List<ColumnReader> columns) {
        int rowCount = Integer.highestOneBit(
                Math.clamp(MAX_BATCH_VALUE_COUNT / Math.max(1, columns.size()), 1, Batch.TARGET_ROW_COUNT));
        for (ColumnReader column : columns) {
            rowCount = Math.min(rowCount, column.getMaxBatchRowCount(rowGroup));
        }
        return rowCount;
    }

    /** Returns null after the last batch. */
    public @Nullable Batch readBatch() {
        if (nextRow == endRow) {
            if (!rowGroups.hasNext()) {
                return null;
            }
            RowGroup rowGroup = rowGroups.next();
            batchRowCount = computeBatchRowCount(rowGroup, columns);
            columns.forEach(column -> column.openRowGroup(input, rowGroup, true));
            nextRow = 0;
            endRow = rowGroup.rowCount();
        }
        int rowCount = Math.min(endRow - nextRow, batchRowCount);
        Vector[] vectors = new Vector[columns.size()];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = columns.get(index).readRows(nextRow, RowRanges.getSequence(rowCount), rowCount);
        }
        nextRow += rowCount;
        return new Batch(vectors, rowCount);
    }
}
