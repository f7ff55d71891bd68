package io.nyala.vector;

import java.util.stream.IntStream;

/** Selection vectors that select every row. */
public final class RowRanges {
    private static final int[] SHARED_SEQUENCE =
            IntStream.range(0, 4 * Batch.TARGET_ROW_COUNT).toArray();

    private RowRanges() {}

    /** Returns an array that starts with 0, 1, ..., rowCount - 1. The caller must not modify it. */
    public static int[] getSequence(int rowCount) {
        return rowCount <= SHARED_SEQUENCE.length
                ? SHARED_SEQUENCE
                : IntStream.range(0, rowCount).toArray();
    }
}
