package io.nyala.function.evaluator;

import io.nyala.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Operations on ascending arrays of row indexes. */
final class Selections {
    private Selections() {}

    /** Returns a boolean vector that is true at trueRows. */
    static LongVector toBooleans(int[] trueRows, int trueCount, boolean @Nullable [] nulls, int rowCount) {
        long[] values = new long[rowCount];
        for (int index = 0; index < trueCount; index++) {
            values[trueRows[index]] = 1;
        }
        return new LongVector(values, nulls, rowCount);
    }

    static void markRows(int[] rows, int rowCount, boolean[] marks) {
        for (int index = 0; index < rowCount; index++) {
            marks[rows[index]] = true;
        }
    }
}
