package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.ArrayPool;
import io.nyala.vector.LongVector;
import io.nyala.vector.kernel.BitUnpacker;
import io.nyala.vector.kernel.Kernels;
import io.nyala.vector.kernel.Selection;

/**
 * DELTA_BINARY_PACKED: blocks of a minimum delta, and of miniblocks that each have their own bit width. Values are decoded in steps,
 * as 32-bit offsets from a base for as long as those suffice, and only the selected ones are widened.
 */
final class DeltaIntegerDecoder implements ValueDecoder {
    private static final int MAX_BLOCK_SIZE = 1 << 24;
    private static final int STEP_COUNT = ArrayPool.SCRATCH_LENGTH;
    private static final int[] NO_INTS = new int[0];
    private static final long[] NO_LONGS = new long[0];

    /** If offsets and deltas stay below this magnitude, no sum of the two overflows an int. */
    private static final int MAX_OFFSET = 1 << 30;

    private final ByteCursor input;
    private final ArrayPool pool;
    private final boolean isInt32;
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

    /** The size of the current miniblock, together with those of the same width that follow it in its block. */
    private int runSize;

    private boolean isWide;

    /** The latest step: stepBase + stepOffsets[i], or stepValues[i] if isWide. */
    private int[] stepOffsets = NO_INTS;

    private long[] stepValues = NO_LONGS;
    private long stepBase;

    /** @param maxCount the page's value count including NULLs */
    DeltaIntegerDecoder(ByteCursor input, int maxCount, boolean isInt32, ArrayPool pool) {
        this.pool = pool;
        this.input = input;
        this.isInt32 = isInt32;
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
        remainingCount = (int) count;
        lastValue = input.readZigZag();
    }

    int getRemainingCount() {
        return remainingCount;
    }

    @Override
    public LongVector readValues(int count) {
        long[] values = pool.takeLongs(count);
        for (int start = 0; start < count; start += STEP_COUNT) {
            int stepCount = Math.min(STEP_COUNT, count - start);
            if (!isInt32 && (isWide || bitWidth == 0)) {
                decodeLongs(values, start, start + stepCount);
            } else if (decodeStep(stepCount)) {
                widenOffsets(stepOffsets, stepCount, values, start);
            } else {
                System.arraycopy(stepValues, 0, values, start, stepCount);
            }
        }
        return new LongVector(values, null, count);
    }

    @Override
    public LongVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        long[] values = pool.takeLongs(selectedCount);
        for (int start = 0, index = 0; start < count; start += STEP_COUNT) {
            int stepCount = Math.min(STEP_COUNT, count - start);
            boolean hasOffsets = decodeStep(stepCount);
            for (; index < selectedCount && indexes[index] < start + stepCount; index++) {
                int stepIndex = indexes[index] - start;
                values[index] = hasOffsets ? stepBase + stepOffsets[stepIndex] : stepValues[stepIndex];
            }
        }
        return new LongVector(values, null, selectedCount);
    }

    @Override
    public LongVector readDenseValues(Selection selection) {
        int count = selection.getRowCount();
        long[] bits = selection.getBits();
        long[] values = pool.takeLongs(selection.getSize() + Kernels.SPARE_COUNT);
        Kernels kernels = Kernels.getActive();
        for (int start = 0, valueCount = 0; start < count; start += STEP_COUNT) {
            int stepCount = Math.min(STEP_COUNT, count - start);
            if (decodeStep(stepCount)) {
                int addedCount = kernels.compressInts(stepOffsets, bits, start, stepCount, stepOffsets, 0);
                widenOffsets(stepOffsets, addedCount, values, valueCount);
                valueCount += addedCount;
            } else {
                valueCount = kernels.compressLongs(stepValues, bits, start, stepCount, values, valueCount);
            }
        }
        return new LongVector(values, null, selection.getSize());
    }

    @Override
    public void skipValues(int count) {
        for (int start = 0; start < count; start += STEP_COUNT) {
            decodeStep(Math.min(STEP_COUNT, count - start));
        }
    }

    /** Decodes count values to stepOffsets and returns true, or to stepValues. */
    private boolean decodeStep(int count) {
        int offsetCount = 0;
        if (!isWide) {
            stepOffsets = stepOffsets.length < count ? pool.getScratchInts(count) : stepOffsets;
            stepBase = isInt32 ? 0 : lastValue;
            offsetCount = decodeOffsets(count);
            if (isInt32 || (offsetCount == count && areOffsetsSmall(count))) {
                lastValue = stepBase + stepOffsets[count - 1];
                return true;
            }
            isWide = true;
        }
        stepValues = stepValues.length < count ? pool.getScratchLongs(count) : stepValues;
        for (int index = 0; index < offsetCount; index++) {
            // The difference is exact even if the offsets have overflowed.
            lastValue += stepOffsets[index] - (index == 0 ? 0 : stepOffsets[index - 1]);
            stepValues[index] = lastValue;
        }
        decodeLongs(stepValues, offsetCount, count);
        return false;
    }

    /** Returns the number of decoded offsets, which is below count if a miniblock of INT64 has large deltas. Leaves lastValue. */
    private int decodeOffsets(int count) {
        int[] offsets = stepOffsets;
        int offset = (int) (lastValue - stepBase);
        int index = 0;
        if (takeFirstValue(count)) {
            offsets[index++] = offset;
        }
        while (index < count) {
            int runCount = Math.min(count - index, getMiniblockRemainder());
            if (!isInt32 && (bitWidth > 30 || minDelta < -MAX_OFFSET || minDelta > MAX_OFFSET - (1L << bitWidth))) {
                break;
            } else if (bitWidth > Integer.SIZE) {
                // Some writers compute the deltas of INT32 with 64 bits.
                for (int runIndex = 0; runIndex < runCount; runIndex++) {
                    offset += (int) (minDelta
                            + BitUnpacker.unpackLong(input.bytes, miniblockStart, bitWidth, miniblockIndex + runIndex));
                    offsets[index + runIndex] = offset;
                }
            } else {
                Kernels.getActive()
                        .sumIntDeltas(
                                input.bytes,
                                miniblockStart,
                                bitWidth,
                                miniblockIndex,
                                runCount,
                                (int) minDelta,
                                offset,
                                offsets,
                                index);
            }
            index += advanceInMiniblock(runCount);
            offset = offsets[index - 1];
        }
        return index;
    }

    private void decodeLongs(long[] target, int from, int to) {
        int index = from;
        if (takeFirstValue(to - from)) {
            target[index++] = lastValue;
        }
        while (index < to) {
            int runCount = Math.min(to - index, getMiniblockRemainder());
            Kernels.getActive()
                    .sumDeltas(
                            input.bytes,
                            miniblockStart,
                            bitWidth,
                            miniblockIndex,
                            runCount,
                            minDelta,
                            lastValue,
                            target,
                            index);
            index += advanceInMiniblock(runCount);
            lastValue = target[index - 1];
        }
    }

    private boolean areOffsetsSmall(int count) {
        int[] offsets = stepOffsets;
        int signBits = 0;
        for (int index = 0; index < count; index++) {
            signBits |= offsets[index] + MAX_OFFSET;
        }
        return signBits >= 0;
    }

    private void widenOffsets(int[] offsets, int count, long[] target, int targetIndex) {
        long base = stepBase;
        for (int index = 0; index < count; index++) {
            target[targetIndex + index] = base + offsets[index];
        }
    }

    /** Prepares to decode count values. Returns true, and consumes the first, if that is the page's first, which has no delta. */
    private boolean takeFirstValue(int count) {
        checkFormat(count <= remainingCount, "a page ends before its last value");
        boolean isTaken = isAtFirstValue && count > 0;
        if (isTaken) {
            isAtFirstValue = false;
            remainingCount--;
        }
        return isTaken;
    }

    private int getMiniblockRemainder() {
        if (miniblockIndex == runSize) {
            startMiniblock();
        }
        return runSize - miniblockIndex;
    }

    /** Returns count. */
    private int advanceInMiniblock(int count) {
        miniblockIndex += count;
        remainingCount -= count;
        return count;
    }

    private void startMiniblock() {
        if (nextWidthPosition == widthsEnd) {
            minDelta = input.readZigZag();
            nextWidthPosition = input.skipBytes(miniblockCount);
            widthsEnd = nextWidthPosition + miniblockCount;
        }
        bitWidth = input.bytes[nextWidthPosition++] & 0xFF;
        checkFormat(bitWidth <= Long.SIZE, "a bit width exceeds 64");
        runSize = miniblockSize;
        while (runSize < remainingCount
                && nextWidthPosition < widthsEnd
                && input.bytes[nextWidthPosition] == bitWidth) {
            nextWidthPosition++;
            runSize += miniblockSize;
        }
        // Some writers omit the padding of the last miniblock.
        long paddedBytes = Math.min((long) runSize / 8 * bitWidth, input.getRemainingBytes());
        long usedBytes = Math.ceilDiv((long) Math.min(runSize, remainingCount) * bitWidth, 8);
        miniblockStart = input.skipBytes(Math.max(paddedBytes, usedBytes));
        miniblockIndex = 0;
    }
}
