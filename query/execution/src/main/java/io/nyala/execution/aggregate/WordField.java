package io.nyala.execution.aggregate;

import io.nyala.function.StateFold;

/**
 * A part of the words of a WordPlane. Counts and sums are signed numbers of width bits from bit shift. A minimum or maximum
 * takes the whole word, which is its key less base, or 0 for no value. The key of a maximum is the value, and that of a
 * minimum its complement. Immutable.
 *
 * @param totalIndexes the totals of DenseReader to which the field contributes
 */
@SuppressWarnings("ArrayRecordComponent")
record WordField(StateFold fold, int shift, int width, long base, int[] totalIndexes) {
    /** The total of a minimum or maximum without values. It is not the key of any word. */
    static final long NO_KEY = Long.MIN_VALUE;

    /** Combines this field of each of wordCount words with the entry of totals at its element of groups. */
    void addWords(long[] words, int[] groups, int wordCount, long[] totals) {
        if (fold.isExtreme()) {
            for (int index = 0; index < wordCount; index++) {
                long word = words[index];
                totals[groups[index]] = Math.max(totals[groups[index]], word == 0 ? NO_KEY : base + word);
            }
            return;
        }
        // Negative fields below this one have borrowed from it.
        long borrow = (1L << shift) >>> 1;
        int leftShift = Long.SIZE - shift - width;
        int rightShift = Long.SIZE - width;
        for (int index = 0; index < wordCount; index++) {
            totals[groups[index]] += (words[index] + borrow) << leftShift >> rightShift;
        }
    }
}
