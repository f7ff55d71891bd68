package io.nyala.function;

import io.nyala.vector.Batch;

/** A compiled condition. Confined to one thread at a time. Columns that the condition does not use may be null. */
public interface RowFilter {
    /**
     * Writes to selectedRows those of rows[0..rowCount) for which the condition is true, and returns their count.
     *
     * @param rows strictly ascending row indexes; RowRanges.getSequence selects every row
     * @param selectedRows at least rowCount entries; may be the same array as rows
     */
    int filterRows(Batch input, int[] rows, int rowCount, int[] selectedRows);
}
