package io.nyala.function.column;

import java.util.Arrays;

/** Finds long runs of equal integers, many values per instruction. */
public final class Runs {
    /** Finding a run and starting a loop over it cost about as much as processing this many rows singly. */
    private static final int MIN_AVERAGE_LENGTH = 32;

    private static final int MIN_ROW_COUNT = 256;

    private Runs() {}

    /** Returns the first index after start whose value differs from that at start, or rowCount. */
    public static int findEnd(int[] values, int start, int rowCount) {
        int offset = Arrays.mismatch(values, start, rowCount - 1, values, start + 1, rowCount);
        return offset < 0 ? rowCount : start + offset + 1;
    }

    /** Whether to look for another run, after runCount runs have covered the rows before nextRow. The first may be cut short. */
    public static boolean shouldContinue(int runCount, int nextRow, int rowCount) {
        return rowCount >= MIN_ROW_COUNT && nextRow < rowCount && runCount <= 1 + nextRow / MIN_AVERAGE_LENGTH;
    }
}
