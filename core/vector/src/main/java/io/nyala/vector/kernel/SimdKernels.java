package io.nyala.vector.kernel;

import static io.nyala.vector.kernel.SimdLoops.LANE_COUNT;
import static io.nyala.vector.kernel.SimdLoops.VECTOR_BYTES;

/** Divides each input between SimdLoops and ScalarKernels, which take the rest that fills no vector. */
final class SimdKernels implements Kernels {
    /** A vector of wider values, with up to 7 bits before them, does not fit one load. */
    private static final int MAX_BIT_WIDTH = 31;

    private static final int SMALL_SET_SIZE = Byte.SIZE * VECTOR_BYTES;
    private static final int LARGE_SET_SIZE = 8 * SMALL_SET_SIZE;
    private static final int PROBE_ROW_COUNT = 2 * Long.SIZE;
    private static final ScalarKernels SCALAR = ScalarKernels.INSTANCE;

    /** The input of runEachLoop, which stays zero, and its output, which nothing reads. */
    private final byte[] probeBytes = new byte[PROBE_ROW_COUNT + VECTOR_BYTES];

    private final long[] probeLongs = new long[PROBE_ROW_COUNT];
    private final int[] probeInts = new int[PROBE_ROW_COUNT];
    private final long[] discardedLongs = new long[PROBE_ROW_COUNT];
    private final int[] discardedInts = new int[PROBE_ROW_COUNT];

    /** Whether vectors have 256 or 512 bits. */
    static boolean isSupported() {
        return LANE_COUNT == 8 || LANE_COUNT == 16;
    }

    void runEachLoop() {
        int count = PROBE_ROW_COUNT;
        SimdLoops.unpackInts(probeBytes, 0, 0, 1, discardedInts, 0, count);
        SimdLoops.sumDeltas(probeBytes, 0, 0, 1, 0, 0, discardedLongs, 0, count);
        SimdLoops.sumIntDeltas(probeBytes, 0, 0, 1, 0, 0, discardedInts, 0, count);
        SimdLoops.fillSequence(0, 0, discardedLongs, 0, count);
        SimdLoops.matchPackedIds(probeBytes, 0, 0, 1, count, probeInts, 0, discardedLongs, 0);
        SimdLoops.matchPackedIdsInLargeSet(probeBytes, 0, 0, 1, count, probeInts, 0, discardedLongs, 0);
        SimdLoops.matchRange(probeLongs, count, 0, 0, discardedLongs);
        SimdLoops.selectRows(probeLongs, count, discardedInts);
        SimdLoops.compressInts(probeInts, probeLongs, 0, count, discardedInts, 0);
        SimdLoops.compressLongs(probeLongs, probeLongs, 0, count, discardedLongs, 0);
        SimdLoops.expandInts(probeInts, probeLongs, count, 0, discardedInts);
    }

    @Override
    public int getRandomAccessCost() {
        return LANE_COUNT;
    }

    @Override
    public void unpackInts(
            byte[] bytes, int start, int bitWidth, int firstIndex, int count, int[] target, int targetIndex) {
        long bit = (long) firstIndex * bitWidth;
        int position = start + (int) (bit >>> 3);
        int simdCount = countLoadable(bytes, position, bitWidth, roundToVectors(count, target.length - targetIndex));
        if (simdCount > 0) {
            SimdLoops.unpackInts(
                    bytes, position, (int) bit & 7, bitWidth, target, targetIndex, targetIndex + simdCount);
        }
        if (simdCount < count) {
            SCALAR.unpackInts(
                    bytes, start, bitWidth, firstIndex + simdCount, count - simdCount, target, targetIndex + simdCount);
        }
    }

    @Override
    public void sumDeltas(
            byte[] bytes,
            int start,
            int bitWidth,
            int firstIndex,
            int count,
            long minDelta,
            long lastValue,
            long[] target,
            int targetIndex) {
        long bit = (long) firstIndex * bitWidth;
        int position = start + (int) (bit >>> 3);
        int simdCount = roundToVectors(count, target.length - targetIndex);
        simdCount = bitWidth == 0 ? simdCount : countLoadable(bytes, position, bitWidth, simdCount);
        int end = targetIndex + simdCount;
        if (simdCount > 0 && bitWidth == 0) {
            SimdLoops.fillSequence(minDelta, lastValue, target, targetIndex, end);
        } else if (simdCount > 0) {
            SimdLoops.sumDeltas(
                    bytes, position, (int) bit & 7, bitWidth, minDelta, lastValue, target, targetIndex, end);
        }
        if (simdCount < count) {
            long lastSum = simdCount == 0 ? lastValue : target[end - 1];
            SCALAR.sumDeltas(
                    bytes, start, bitWidth, firstIndex + simdCount, count - simdCount, minDelta, lastSum, target, end);
        }
    }

    @Override
    public void sumIntDeltas(
            byte[] bytes,
            int start,
            int bitWidth,
            int firstIndex,
            int count,
            int minDelta,
            int lastValue,
            int[] target,
            int targetIndex) {
        long bit = (long) firstIndex * bitWidth;
        int position = start + (int) (bit >>> 3);
        int simdCount = countLoadable(bytes, position, bitWidth, roundToVectors(count, target.length - targetIndex));
        int end = targetIndex + simdCount;
        if (simdCount > 0) {
            SimdLoops.sumIntDeltas(
                    bytes, position, (int) bit & 7, bitWidth, minDelta, lastValue, target, targetIndex, end);
        }
        if (simdCount < count) {
            int lastSum = simdCount == 0 ? lastValue : target[end - 1];
            SCALAR.sumIntDeltas(
                    bytes, start, bitWidth, firstIndex + simdCount, count - simdCount, minDelta, lastSum, target, end);
        }
    }

    @Override
    public boolean matchIds(
            IdMatcher matcher, byte[] bytes, int start, int firstIndex, int count, long[] bits, int firstBit) {
        int bitWidth = matcher.bitWidth;
        long bit = (long) firstIndex * bitWidth;
        int position = start + (int) (bit >>> 3);
        int simdCount =
                matcher.entryCount > LARGE_SET_SIZE ? 0 : countLoadable(bytes, position, bitWidth, count) & -Long.SIZE;
        int maxId = matcher.entryCount - 1;
        long excessBits = 0;
        if (simdCount > 0 && matcher.entryCount <= SMALL_SET_SIZE) {
            int[] set = matcher.getSetWords(SMALL_SET_SIZE);
            excessBits = SimdLoops.matchPackedIds(
                    bytes, position, (int) bit & 7, bitWidth, simdCount, set, maxId, bits, firstBit);
        } else if (simdCount > 0) {
            int[] set = matcher.getSetWords(LARGE_SET_SIZE);
            excessBits = SimdLoops.matchPackedIdsInLargeSet(
                    bytes, position, (int) bit & 7, bitWidth, simdCount, set, maxId, bits, firstBit);
        }
        return excessBits == 0
                && matcher.matchPackedIds(
                        bytes, start, firstIndex + simdCount, count - simdCount, bits, firstBit + simdCount);
    }

    @Override
    public void matchRange(long[] values, int rowCount, long start, long width, long[] bits) {
        int simdCount = rowCount & -Long.SIZE;
        if (simdCount > 0) {
            SimdLoops.matchRange(values, simdCount, start, width, bits);
        }
        ScalarKernels.matchRange(values, simdCount, rowCount, start, width, bits);
    }

    @Override
    public int selectRows(long[] bits, int rowCount, int[] selectedRows) {
        int simdCount = rowCount & -Long.SIZE;
        int count = simdCount == 0 ? 0 : SimdLoops.selectRows(bits, simdCount, selectedRows);
        return ScalarKernels.selectRows(bits, simdCount, rowCount, selectedRows, count);
    }

    @Override
    public int compressInts(int[] values, long[] bits, int firstRow, int rowCount, int[] target, int targetCount) {
        int simdCount = rowCount & -Long.SIZE;
        int count = simdCount == 0
                ? targetCount
                : SimdLoops.compressInts(values, bits, firstRow >>> 6, simdCount, target, targetCount);
        return ScalarKernels.compressInts(values, bits, firstRow, simdCount, rowCount, target, count);
    }

    @Override
    public int compressLongs(long[] values, long[] bits, int firstRow, int rowCount, long[] target, int targetCount) {
        int simdCount = rowCount & -Long.SIZE;
        int count = simdCount == 0
                ? targetCount
                : SimdLoops.compressLongs(values, bits, firstRow >>> 6, simdCount, target, targetCount);
        return ScalarKernels.compressLongs(values, bits, firstRow, simdCount, rowCount, target, count);
    }

    @Override
    public void expandInts(int[] values, long[] bits, int rowCount, int filler, int[] target) {
        int simdCount = rowCount & -Long.SIZE;
        int usedCount = simdCount == 0 ? 0 : SimdLoops.expandInts(values, bits, simdCount, filler, target);
        ScalarKernels.expandInts(values, usedCount, bits, simdCount, rowCount, filler, target);
    }

    /** Rounds count up, or down if that would exceed capacity. */
    private static int roundToVectors(int count, int capacity) {
        return Math.min(count + LANE_COUNT - 1, capacity) & -LANE_COUNT;
    }

    /** Returns how many of count values from bytes[position] can be loaded in vectors that end within bytes. */
    private static int countLoadable(byte[] bytes, int position, int bitWidth, int count) {
        long availableBits = 8L * (bytes.length - position - VECTOR_BYTES - 1);
        if (bitWidth > MAX_BIT_WIDTH || availableBits < 0) {
            return 0;
        }
        return (long) count * bitWidth <= availableBits ? count : (int) (availableBits / bitWidth) & -LANE_COUNT;
    }
}
