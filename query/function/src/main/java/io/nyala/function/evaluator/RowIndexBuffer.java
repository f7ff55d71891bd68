package io.nyala.function.evaluator;

import io.nyala.vector.Batch;

/** A reusable array of row indexes. */
final class RowIndexBuffer {
    private int[] rows = new int[0];

    /** Returns an array of at least rowCount entries with arbitrary contents. */
    int[] reserveRows(int rowCount) {
        if (rows.length < rowCount) {
            rows = new int[Math.max(rowCount, Math.min(2 * rows.length, Batch.TARGET_ROW_COUNT))];
        }
        return rows;
    }
}
