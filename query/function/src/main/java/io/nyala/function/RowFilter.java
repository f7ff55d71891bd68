package io.nyala.function;

import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import org.jspecify.annotations.Nullable;

/** A compiled condition. Confined to one thread at a time. Columns that the condition does not use may be null. */
public interface RowFilter {
    /**
     * Writes to selectedRows those of rows[0..rowCount) for which the condition is true, and returns their count.
     *
     * @param rows strictly ascending row indexes; RowRanges.getSequence selects every row
     * @param selectedRows at least rowCount entries; may be the same array as rows
     */
    int filterRows(Batch input, int[] rows, int rowCount, int[] selectedRows);

    /** Fills a bitmap of RowBitmaps with the rows of input that pass, or returns false if the caller must use filterRows. */
    default boolean tryMatchRows(Batch input, long[] bits) {
        return false;
    }

    /**
     * Returns 1 for each entry of a dictionary of the condition's only column that passes, and 0 for the others; or null if the
     * caller must use filterRows. The caller must not modify the array.
     *
     * @param rowCount the number of rows that the caller is about to test
     */
    default byte @Nullable [] matchEntries(FlatVector dictionary, int rowCount) {
        return null;
    }
}
