package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.ArrayPool;
import io.nyala.vector.LongVector;

/** DELTA_BINARY_PACKED: blocks of a minimum delta, and of miniblocks that each have their own bit width. */
final class DeltaIntegerDecoder implements ValueDecoder {
    private static final int MAX_BLOCK_SIZE = 1 << 24;
    private static final int STEP_COUNT = 1024;

    /** With up to 7 bits before it, a wider value does not fit one word. */
    private static final int MAX_SINGLE_LOAD_WIDTH = 56;

    private final ByteCursor input;
    private final ArrayPool pool;
    private final int unusedBits;
    private final int miniblockCount;
    private final int miniblockSize;

    private int remainingCount;
    private boolean isAtFirstValue = true;
    private long lastValue;
    private long minDelta;
    private int nextWidthPosition;
    private int widthsEnd;
    private int bitWidth;
    private int miniblockStart;
    private int miniblockIndex;

    /** @param maxCount the page's value count including NULLs */
    DeltaIntegerDecoder(ByteCursor input, int maxCount, boolean isInt32, ArrayPool pool) {
        this.pool = pool;
        this.input = input;
        unusedBits = isInt32 ? Integer.SIZE : 0;
        long blockSize = input.readVarint();
        long miniblocks = input.readVarint();
        long count = input.readVarint();
        checkFormat(
                miniblocks > 0
                        && miniblocks <= blockSize
                        && blockSize <= MAX_BLOCK_SIZE
                        && blockSize % (8 * miniblocks) == 0,
                "a delta block has an invalid size");
        checkFormat(count >= 0 && count <= maxCount, "a delta page has too many values");
        miniblockCount = (int) miniblocks;
        miniblockSize = (int) (blockSize / miniblocks);
        miniblockIndex = miniblockSize;
        remainingCount = (int) count;
        lastValue = input.readZigZag() << unusedBits >> unusedBits;
    }

    int getRemainingCount() {
        return remainingCount;
    }

    @Override
    public LongVector readValues(int count) {
        long[] values = pool.takeLongs(count);
        decodeValues(values, count);
        return createVector(values, count);
    }

    @Override
    public LongVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        long[] values = pool.takeLongs(selectedCount);
        long[] stepValues = pool.takeLongs(Math.min(STEP_COUNT, count));
        int firstIndex = 0;
        for (int start = 0; start < count; start += STEP_COUNT) {
            int stepCount = Math.min(STEP_COUNT, count - start);
            decodeValues(stepValues, stepCount);
            int endIndex = BitUnpacker.findFirstIndex(indexes, firstIndex, selectedCount, start + stepCount);
            if (DenseSelection.isDense(count, selectedCount)) {
                DenseSelection.copyRuns(stepValues, start, indexes, firstIndex, endIndex, values);
            } else {
                gatherStep(stepValues, start, indexes, firstIndex, endIndex, values);
            }
            firstIndex = endIndex;
        }
        return createVector(values, selectedCount);
    }

    @Override
    public void skipValues(int count) {
        readSelectedValues(count, new int[0], 0);
    }

    private void decodeValues(long[] target, int count) {
        checkFormat(count <= remainingCount, "a page ends before its last value");
        int index = 0;
        if (isAtFirstValue && count > 0) {
            isAtFirstValue = false;
            target[index++] = lastValue;
            remainingCount--;
        }
        while (index < count) {
            if (miniblockIndex == miniblockSize) {
                startMiniblock();
            }
            int runCount = Math.min(count - index, miniblockSize - miniblockIndex);
            if (bitWidth == 0) {
                addEqualDeltas(target, index, index + runCount);
            } else if (bitWidth <= MAX_SINGLE_LOAD_WIDTH / 4 && runCount >= 4) {
                runCount &= ~3;
                addDeltaQuadruples(target, index, index + runCount);
            } else if (bitWidth <= MAX_SINGLE_LOAD_WIDTH / 2) {
                addDeltaPairs(target, index, index + runCount);
            } else if (bitWidth <= MAX_SINGLE_LOAD_WIDTH) {
                addNarrowDeltas(target, index, index + runCount);
            } else {
                addWideDeltas(target, index, index + runCount);
            }
            miniblockIndex += runCount;
            remainingCount -= runCount;
            index += runCount;
        }
    }

    /** The deltas of INT32 wrap around at 32 bits. AVX2 has no arithmetic shift of longs. */
    private LongVector createVector(long[] values, int count) {
        if (unusedBits > 0) {
            for (int index = 0; index < count; index++) {
                values[index] = ((values[index] - Integer.MIN_VALUE) & 0xFFFF_FFFFL) + Integer.MIN_VALUE;
            }
        }
        return new LongVector(values, null, count);
    }

    private static void gatherStep(long[] step, int start, int[] indexes, int firstIndex, int endIndex, long[] target) {

        for (int index = firstIndex; index < endIndex; index++) {
            target[index] = step[indexes[index] - start];
        }
    }

    private void addEqualDeltas(long[] target, int from, int to) {
        long delta = minDelta;
        long value = lastValue;
        for (int index = from; index < to; index++) {
            value += delta;
            target[index] = value;
        }
        lastValue = value;
    }

    /** Takes four deltas from each word. Their count is a multiple of 4. */
    private void addDeltaQuadruples(long[] target, int from, int to) {
        byte[] bytes = input.bytes;
        int width = bitWidth;
        long base = minDelta;
        long mask = (1L << width) - 1;
        long value = lastValue;
        long bit = 8L * miniblockStart + (long) miniblockIndex * width;
        for (int index = from; index < to; index += 4, bit += 4L * width) {
            long word = LittleEndian.getLong(bytes, (int) (bit >>> 3)) >>> (bit & 7);
            value += base + (word & mask);
            target[index] = value;
            word >>>= width;
            value += base + (word & mask);
            target[index + 1] = value;
            word >>>= width;
            value += base + (word & mask);
            target[index + 2] = value;
            word >>>= width;
            value += base + (word & mask);
            target[index + 3] = value;
        }
        lastValue = value;
    }

    /** Takes two deltas from each word. */
    private void addDeltaPairs(long[] target, int from, int to) {
        byte[] bytes = input.bytes;
        int start = miniblockStart;
        int width = bitWidth;
        long base = minDelta;
        long mask = (1L << width) - 1;
        long value = lastValue;
        int bit = miniblockIndex * width;
        int index = from;
        for (; index < to - 1; index += 2, bit += 2 * width) {
            long word = LittleEndian.getLong(bytes, start + (bit >>> 3)) >>> (bit & 7);
            value += base + (word & mask);
            target[index] = value;
            value += base + ((word >>> width) & mask);
            target[index + 1] = value;
        }
        if (index < to) {
            value += base + ((LittleEndian.getLong(bytes, start + (bit >>> 3)) >>> (bit & 7)) & mask);
            target[index] = value;
        }
        lastValue = value;
    }

    private void addNarrowDeltas(long[] target, int from, int to) {
        byte[] bytes = input.bytes;
        int start = miniblockStart;
        int width = bitWidth;
        long base = minDelta;
        long mask = (1L << width) - 1;
        long value = lastValue;
        for (int index = from, bit = miniblockIndex * width; index < to; index++, bit += width) {
            value += base + ((LittleEndian.getLong(bytes, start + (bit >>> 3)) >>> (bit & 7)) & mask);
            target[index] = value;
        }
        lastValue = value;
    }

    private void addWideDeltas(long[] target, int from, int to) {
        for (int index = from; index < to; index++) {
            lastValue += minDelta
                    + BitUnpacker.unpackLong(input.bytes, miniblockStart, bitWidth, miniblockIndex + index - from);
            target[index] = lastValue;
        }
    }

    private void startMiniblock() {
        if (nextWidthPosition == widthsEnd) {
            minDelta = input.readZigZag();
            nextWidthPosition = input.skipBytes(miniblockCount);
            widthsEnd = nextWidthPosition + miniblockCount;
        }
        bitWidth = input.bytes[nextWidthPosition++] & 0xFF;
        checkFormat(bitWidth <= Long.SIZE, "a bit width exceeds 64");
        // Some writers omit the padding of the last miniblock.
        long paddedBytes = Math.min((long) miniblockSize / 8 * bitWidth, input.getRemainingBytes());
        long usedBytes = Math.ceilDiv((long) Math.min(miniblockSize, remainingCount) * bitWidth, 8);
        miniblockStart = input.skipBytes(Math.max(paddedBytes, usedBytes));
        miniblockIndex = 0;
    }
}
