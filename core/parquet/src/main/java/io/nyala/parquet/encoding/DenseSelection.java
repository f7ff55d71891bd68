package io.nyala.parquet.encoding;

import io.nyala.vector.RowRanges;
import java.util.Arrays;

/** Gathers a selection that omits few values, as a deletion vector does, by copying its runs of consecutive indexes. */
final class DenseSelection {
    /** With a shorter mean run, a gather of single values is faster. */
    private static final int MIN_RUN_LENGTH = 32;

    private DenseSelection() {}

    static boolean isDense(int count, int selectedCount) {
        return selectedCount <= count && count - selectedCount < count / MIN_RUN_LENGTH;
    }

    /**
     * Sets target[i] to source[indexes[i] - sourceStart] for i from firstIndex to endIndex - 1. Both are arrays of one type. The
     * indexes may repeat but not decrease.
     */
    static void copyRuns(Object source, int sourceStart, int[] indexes, int firstIndex, int endIndex, Object target) {
        if (firstIndex == endIndex) {
            return;
        }
        int sequenceEnd = indexes[endIndex - 1] + 1;
        int[] sequence = RowRanges.getSequence(sequenceEnd);
        for (int index = firstIndex; index < endIndex; ) {
            int mismatch = Arrays.mismatch(indexes, index, endIndex, sequence, indexes[index], sequenceEnd);
            int runLength = mismatch < 0 ? endIndex - index : mismatch;
            System.arraycopy(source, indexes[index] - sourceStart, target, index, runLength);
            index += runLength;
        }
    }
}
