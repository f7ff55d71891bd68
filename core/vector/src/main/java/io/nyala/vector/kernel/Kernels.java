package io.nyala.vector.kernel;

/**
 * The innermost loops of a scan. Bitmaps are those of RowBitmaps. Packed values are stored from the least significant bit of
 * bytes[start], and 16 more bytes must follow them. Thread-safe. See journal/simd-kernels.md.
 */
public sealed interface Kernels permits ScalarKernels, SimdKernels {
    /** The number of entries after its input or result that a kernel may access, where its description says so. */
    int SPARE_COUNT = 16;

    /** Returns the SIMD kernels while they are compiled, and otherwise the scalar ones. */
    static Kernels getActive() {
        return KernelSwitch.activeKernels;
    }

    /** Returns how many values can be unpacked and compressed in the time that it takes to unpack one by its index. */
    int getRandomAccessCost();

    /** Writes count values of up to 32 bits, from firstIndex, to target from targetIndex. May overwrite later entries. */
    void unpackInts(byte[] bytes, int start, int bitWidth, int firstIndex, int count, int[] target, int targetIndex);

    /**
     * Like unpackInts, for values of up to 64 bits, of which it writes the running sum. May overwrite later entries.
     *
     * @param minDelta is added to each packed value
     * @param lastValue the sum before the first value
     */
    void sumDeltas(
            byte[] bytes,
            int start,
            int bitWidth,
            int firstIndex,
            int count,
            long minDelta,
            long lastValue,
            long[] target,
            int targetIndex);

    /** Like sumDeltas, for values of up to 32 bits and sums modulo 2^32, at twice the speed. */
    void sumIntDeltas(
            byte[] bytes,
            int start,
            int bitWidth,
            int firstIndex,
            int count,
            int minDelta,
            int lastValue,
            int[] target,
            int targetIndex);

    /**
     * Appends the result of matcher for each of count packed ids, from firstIndex, to a bitmap of firstBit bits. Returns false if
     * one of them exceeds the dictionary.
     */
    boolean matchIds(IdMatcher matcher, byte[] bytes, int start, int firstIndex, int count, long[] bits, int firstBit);

    /** Fills bits with whether value - start, as an unsigned number, is at most width, which is not -1. */
    void matchRange(long[] values, int rowCount, long start, long width, long[] bits);

    /**
     * Writes the rows whose bits are set to selectedRows, and returns their count.
     *
     * @param selectedRows has rowCount entries, or SPARE_COUNT after the result
     */
    int selectRows(long[] bits, int rowCount, int[] selectedRows);

    /**
     * Appends values[i] to the first targetCount entries of target, for each i below rowCount for which bit firstRow + i is set.
     * Returns the new count.
     *
     * @param firstRow a multiple of 64
     * @param target has SPARE_COUNT entries after the result, or is values with a targetCount of 0
     */
    int compressInts(int[] values, long[] bits, int firstRow, int rowCount, int[] target, int targetCount);

    /** As compressInts. */
    int compressLongs(long[] values, long[] bits, int firstRow, int rowCount, long[] target, int targetCount);

    /**
     * Writes the next one of values to each row of target whose bit is set, and filler to the others.
     *
     * @param values has SPARE_COUNT entries after those that are used
     */
    void expandInts(int[] values, long[] bits, int rowCount, int filler, int[] target);
}
