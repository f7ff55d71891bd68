package io.nyala.function.aggregate;

import java.util.Arrays;

/** Finds the value of a rank in linear time, by histograms of ever narrower ranges. After many ranks it sorts instead. */
public final class RankSelector {
    private static final int BUCKET_BITS = 11;
    private static final int MAX_SORTED_COUNT = 2048;
    private static final int MAX_SELECTION_COUNT = 4;

    private final long[] values;
    private int selectionCount;
    /** The values of consecutive ranks from firstRank. */
    private long[] sortedValues = new long[0];

    private int firstRank;

    /** May reorder values. */
    public RankSelector(long[] values) {
        this.values = values;
    }

    /** @param rank an index into the ascending order of the values */
    public long selectValue(int rank) {
        if (rank < firstRank || rank >= firstRank + sortedValues.length) {
            sortedValues = values;
            firstRank = 0;
            boolean canNarrow = ++selectionCount <= MAX_SELECTION_COUNT;
            while (canNarrow && sortedValues.length > MAX_SORTED_COUNT) {
                canNarrow = retainBucket(rank);
            }
            Arrays.sort(sortedValues);
        }
        return sortedValues[rank - firstRank];
    }

    /** Keeps the values in the histogram bucket of rank. Returns false if all values are equal. */
    private boolean retainBucket(int rank) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (long value : sortedValues) {
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        if (minimum == maximum) {
            return false;
        }
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - BUCKET_BITS);
        int[] counts = new int[1 << BUCKET_BITS];
        for (long value : sortedValues) {
            counts[(int) ((value - minimum) >>> shift)]++;
        }
        int bucket = 0;
        while (firstRank + counts[bucket] <= rank) {
            firstRank += counts[bucket++];
        }
        long[] retainedValues = new long[counts[bucket]];
        int retainedCount = 0;
        for (int index = 0; retainedCount < retainedValues.length; index++) {
            long value = sortedValues[index];
            retainedValues[retainedCount] = value;
            retainedCount += (((int) ((value - minimum) >>> shift) ^ bucket) - 1) >>> 31;
        }
        sortedValues = retainedValues;
        return true;
    }
}
