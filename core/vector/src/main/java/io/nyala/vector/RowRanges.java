package io.nyala.vector;

/** Selection vectors that select every row. */
public final class RowRanges {
    private static final int[] SHARED_SEQUENCE = getRange(0, 4 * Batch.TARGET_ROW_COUNT);

    private RowRanges() {}

    /** Returns an array that starts with 0, 1, ..., rowCount - 1. The caller must not modify it. */
    public static int[] getSequence(int rowCount) {
        return rowCount <= SHARED_SEQUENCE.length ? SHARED_SEQUENCE : getRange(0, rowCount);
    }

    /** Whether rows is the shared result of getSequence, so that a gather by it may be a plain copy. */
    public static boolean isSequence(int[] rows) {
        return rows == SHARED_SEQUENCE;
    }

    /** Returns a new array of the rowCount indexes from firstRow. */
    public static int[] getRange(int firstRow, int rowCount) {
        int[] rows = new int[rowCount];
        for (int index = 0; index < rowCount; index++) {
            rows[index] = firstRow + index;
        }
        return rows;
    }
}
