package io.nyala.vector.kernel;

import io.nyala.vector.LittleEndian;
import java.util.Arrays;

/** The reference for SimdKernels. Its static methods continue a result from a row that is a multiple of 64. */
final class ScalarKernels implements Kernels {
    static final ScalarKernels INSTANCE = new ScalarKernels();

    /** With up to 7 bits before it, a wider value does not fit one word. */
    private static final int MAX_SINGLE_LOAD_WIDTH = 56;

    private ScalarKernels() {}

    @Override
    public int getRandomAccessCost() {
        return 2;
    }

    @Override
    public void unpackInts(
            byte[] bytes, int start, int bitWidth, int firstIndex, int count, int[] target, int targetIndex) {
        BitUnpacker.unpackValues(bytes, start, bitWidth, firstIndex, count, target, targetIndex);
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
        long firstBit = 8L * start + (long) firstIndex * bitWidth;
        int groupedCount = 0;
        if (bitWidth == 0) {
            groupedCount = count;
            fillSequence(minDelta, lastValue, target, targetIndex, targetIndex + count);
        } else if (bitWidth <= MAX_SINGLE_LOAD_WIDTH / 2) {
            groupedCount = count & -2;
            sumDeltaPairs(
                    bytes, firstBit, bitWidth, minDelta, lastValue, target, targetIndex, targetIndex + groupedCount);
        }
        long value = groupedCount == 0 ? lastValue : target[targetIndex + groupedCount - 1];
        for (int index = groupedCount; index < count; index++) {
            value += minDelta + BitUnpacker.unpackLong(bytes, start, bitWidth, firstIndex + index);
            target[targetIndex + index] = value;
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
        int mask = (int) ((1L << bitWidth) - 1);
        int value = lastValue;
        int index = 0;
        long bit = 8L * start + (long) firstIndex * bitWidth;
        for (int end = bitWidth <= MAX_SINGLE_LOAD_WIDTH / 2 ? count - 1 : 0;
                index < end;
                index += 2, bit += 2L * bitWidth) {
            long word = LittleEndian.getLong(bytes, (int) (bit >>> 3)) >>> (bit & 7);
            value += minDelta + ((int) word & mask);
            target[targetIndex + index] = value;
            value += minDelta + ((int) (word >>> bitWidth) & mask);
            target[targetIndex + index + 1] = value;
        }
        for (; index < count; index++) {
            value += minDelta + BitUnpacker.unpackValue(bytes, start, bitWidth, firstIndex + index);
            target[targetIndex + index] = value;
        }
    }

    @Override
    public boolean matchIds(
            IdMatcher matcher, byte[] bytes, int start, int firstIndex, int count, long[] bits, int firstBit) {
        return matcher.matchPackedIds(bytes, start, firstIndex, count, bits, firstBit);
    }

    @Override
    public void matchRange(long[] values, int rowCount, long start, long width, long[] bits) {
        matchRange(values, 0, rowCount, start, width, bits);
    }

    static void matchRange(long[] values, int fromRow, int toRow, long start, long width, long[] bits) {
        // The loop needs a width below 2^63. If the range is wider, its complement modulo 2^64 is not.
        long complementMask = width >> 63;
        long testedStart = width < 0 ? start + width + 1 : start;
        long testedWidth = width < 0 ? -2 - width : width;
        for (int firstRow = fromRow; firstRow < toRow; firstRow += Long.SIZE) {
            int endRow = Math.min(toRow, firstRow + Long.SIZE);
            long outsideBits = 0;
            for (int row = endRow - 1; row >= firstRow; row--) {
                long offset = values[row] - testedStart;
                outsideBits = outsideBits << 1 | (offset | (testedWidth - offset)) >>> 63;
            }
            bits[firstRow >>> 6] = ~(outsideBits ^ complementMask) & -1L >>> (firstRow - endRow);
        }
    }

    @Override
    public int selectRows(long[] bits, int rowCount, int[] selectedRows) {
        return selectRows(bits, 0, rowCount, selectedRows, 0);
    }

    /** Writes four rows per iteration, so that fewer branches are mispredicted. */
    static int selectRows(long[] bits, int fromRow, int toRow, int[] selectedRows, int earlierCount) {
        int count = earlierCount;
        int firstRow = fromRow;
        for (; firstRow + Long.SIZE <= toRow; firstRow += Long.SIZE) {
            long word = bits[firstRow >>> 6];
            int index = count;
            count += Long.bitCount(word);
            for (; word != 0; index += 4) {
                selectedRows[index] = firstRow + Long.numberOfTrailingZeros(word);
                word &= word - 1;
                selectedRows[index + 1] = firstRow + Long.numberOfTrailingZeros(word);
                word &= word - 1;
                selectedRows[index + 2] = firstRow + Long.numberOfTrailingZeros(word);
                word &= word - 1;
                selectedRows[index + 3] = firstRow + Long.numberOfTrailingZeros(word);
                word &= word - 1;
            }
        }
        for (long word = getWord(bits, firstRow, toRow - firstRow); word != 0; word &= word - 1) {
            selectedRows[count++] = firstRow + Long.numberOfTrailingZeros(word);
        }
        return count;
    }

    @Override
    public int compressInts(int[] values, long[] bits, int firstRow, int rowCount, int[] target, int targetCount) {
        return compressInts(values, bits, firstRow, 0, rowCount, target, targetCount);
    }

    static int compressInts(int[] values, long[] bits, int firstRow, int from, int to, int[] target, int targetCount) {
        int count = targetCount;
        for (int index = from; index < to; index += Long.SIZE) {
            for (long word = getWord(bits, firstRow + index, to - index); word != 0; word &= word - 1) {
                target[count++] = values[index + Long.numberOfTrailingZeros(word)];
            }
        }
        return count;
    }

    @Override
    public int compressLongs(long[] values, long[] bits, int firstRow, int rowCount, long[] target, int targetCount) {
        return compressLongs(values, bits, firstRow, 0, rowCount, target, targetCount);
    }

    static int compressLongs(
            long[] values, long[] bits, int firstRow, int from, int to, long[] target, int targetCount) {
        int count = targetCount;
        for (int index = from; index < to; index += Long.SIZE) {
            for (long word = getWord(bits, firstRow + index, to - index); word != 0; word &= word - 1) {
                target[count++] = values[index + Long.numberOfTrailingZeros(word)];
            }
        }
        return count;
    }

    @Override
    public void expandInts(int[] values, long[] bits, int rowCount, int filler, int[] target) {
        expandInts(values, 0, bits, 0, rowCount, filler, target);
    }

    static void expandInts(int[] values, int usedCount, long[] bits, int fromRow, int toRow, int filler, int[] target) {
        Arrays.fill(target, fromRow, toRow, filler);
        for (int row = fromRow, index = usedCount; row < toRow; row += Long.SIZE) {
            for (long word = getWord(bits, row, toRow - row); word != 0; word &= word - 1) {
                target[row + Long.numberOfTrailingZeros(word)] = values[index++];
            }
        }
    }

    /** Returns the word that starts at firstRow, with at most rowCount of its bits. */
    private static long getWord(long[] bits, int firstRow, int rowCount) {
        return bits[firstRow >>> 6] & (rowCount < Long.SIZE ? ~(-1L << rowCount) : -1L);
    }

    private static void fillSequence(long delta, long lastValue, long[] target, int from, int to) {
        long value = lastValue;
        for (int index = from; index < to; index++) {
            value += delta;
            target[index] = value;
        }
    }

    /** Takes two deltas from each word. */
    private static void sumDeltaPairs(
            byte[] bytes, long firstBit, int bitWidth, long minDelta, long lastValue, long[] target, int from, int to) {
        long mask = (1L << bitWidth) - 1;
        long value = lastValue;
        long bit = firstBit;
        for (int index = from; index < to; index += 2, bit += 2L * bitWidth) {
            long word = LittleEndian.getLong(bytes, (int) (bit >>> 3)) >>> (bit & 7);
            value += minDelta + (word & mask);
            target[index] = value;
            value += minDelta + ((word >>> bitWidth) & mask);
            target[index + 1] = value;
        }
    }
}
