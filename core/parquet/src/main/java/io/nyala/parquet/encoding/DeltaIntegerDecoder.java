package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.ArrayPool;
import io.nyala.vector.LongVector;
import io.nyala.vector.kernel.BitUnpacker;
import io.nyala.vector.kernel.Kernels;
import io.nyala.vector.kernel.Selection;

/** DELTA_BINARY_PACKED: blocks of a minimum delta, and of miniblocks that each have their own bit width. */
final class DeltaIntegerDecoder implements ValueDecoder {
    private static final int MAX_BLOCK_SIZE = 1 << 24;
    private static final int STEP_COUNT = ArrayPool.SCRATCH_LENGTH;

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
        long[] stepValues = pool.getScratchLongs(Math.min(STEP_COUNT, count));
        int firstIndex = 0;
        for (int start = 0; start < count; start += STEP_COUNT) {
            int stepCount = Math.min(STEP_COUNT, count - start);
            decodeValues(stepValues, stepCount);
            int endIndex = BitUnpacker.findFirstIndex(indexes, firstIndex, selectedCount, start + stepCount);
            gatherStep(stepValues, start, indexes, firstIndex, endIndex, values);
            firstIndex = endIndex;
        }
        return createVector(values, selectedCount);
    }

    @Override
    public LongVector readDenseValues(Selection selection) {
        int count = selection.getRowCount();
        long[] values = pool.takeLongs(selection.getSize() + Kernels.SPARE_COUNT);
        long[] stepValues = pool.getScratchLongs(Math.min(STEP_COUNT, count));
        for (int start = 0, valueCount = 0; start < count; start += STEP_COUNT) {
            int stepCount = Math.min(STEP_COUNT, count - start);
            decodeValues(stepValues, stepCount);
            valueCount = Kernels.getActive()
                    .compressLongs(stepValues, selection.getBits(), start, stepCount, values, valueCount);
        }
        return createVector(values, selection.getSize());
    }

    @Override
    public void skipValues(int count) {
        readSelectedValues(count, new int[0], 0);
    }

    private void decodeValues(long[] target, int count) {
        checkFormat(count <= remainingCount, "a page ends before its last value");
        Kernels kernels = Kernels.getActive();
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
            kernels.sumDeltas(
                    input.bytes,
                    miniblockStart,
                    bitWidth,
                    miniblockIndex,
                    runCount,
                    minDelta,
                    lastValue,
                    target,
                    index);
            lastValue = target[index + runCount - 1];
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
