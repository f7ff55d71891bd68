package io.nyala.vector;

import org.jspecify.annotations.Nullable;

/** Copies selected array entries. */
public final class ArrayGather {
    private ArrayGather() {}

    public static long[] gatherLongs(long[] source, int[] rows, int rowCount) {
        return gatherLongs(source, rows, rowCount, new long[rowCount]);
    }

    /** Fills and returns result. */
    public static long[] gatherLongs(long[] source, int[] rows, int rowCount, long[] result) {
        for (int index = 0; index < rowCount; index++) {
            result[index] = source[rows[index]];
        }
        return result;
    }

    public static int[] gatherInts(int[] source, int[] rows, int rowCount) {
        return gatherInts(source, rows, rowCount, new int[rowCount]);
    }

    /** Fills and returns result. */
    public static int[] gatherInts(int[] source, int[] rows, int rowCount, int[] result) {
        for (int index = 0; index < rowCount; index++) {
            result[index] = source[rows[index]];
        }
        return result;
    }

    /** Returns null if no selected row is NULL. */
    public static boolean @Nullable [] gatherNulls(boolean @Nullable [] source, int[] rows, int rowCount) {
        if (source == null) {
            return null;
        }
        boolean[] result = new boolean[rowCount];
        boolean hasNull = false;
        for (int index = 0; index < rowCount; index++) {
            boolean isNull = source[rows[index]];
            result[index] = isNull;
            hasNull |= isNull;
        }
        return hasNull ? result : null;
    }

    /** Returns a new mask of the rows that are true in left or in right. */
    public static boolean[] combineMasks(boolean[] left, boolean[] right, int rowCount) {
        boolean[] result = new boolean[rowCount];
        for (int row = 0; row < rowCount; row++) {
            result[row] = left[row];
            result[row] |= right[row];
        }
        return result;
    }
}
