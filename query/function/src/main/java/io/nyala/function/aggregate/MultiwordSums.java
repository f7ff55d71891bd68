package io.nyala.function.aggregate;

import java.math.BigInteger;
import java.util.Arrays;

/** One sum per group that cannot overflow. It is three signed words, with the weights 1, 2^64 and 2^128. */
final class MultiwordSums {
    static final int WORD_COUNT = 3;

    private long[] words = new long[0];

    void resizeState(int groupCapacity) {
        words = Arrays.copyOf(words, Math.multiplyExact(WORD_COUNT, groupCapacity));
    }

    /** Adds value times the weight of wordIndex. */
    void addWord(int group, int wordIndex, long value) {
        int index = WORD_COUNT * group + wordIndex;
        long oldWord = words[index];
        long word = oldWord + value;
        words[index] = word;
        if (((oldWord ^ word) & (value ^ word)) < 0) {
            addWord(group, wordIndex + 1, Long.signum(value));
        }
    }

    long getWord(int group, int wordIndex) {
        return words[WORD_COUNT * group + wordIndex];
    }

    boolean fitsLong(int group) {
        return getWord(group, 1) == 0 && getWord(group, 2) == 0;
    }

    BigInteger getSum(int group) {
        BigInteger sum = BigInteger.ZERO;
        for (int wordIndex = WORD_COUNT - 1; wordIndex >= 0; wordIndex--) {
            sum = sum.shiftLeft(Long.SIZE).add(BigInteger.valueOf(getWord(group, wordIndex)));
        }
        return sum;
    }

    long getRetainedBytes() {
        return (long) Long.BYTES * words.length;
    }
}
