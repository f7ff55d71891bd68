package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import java.util.Arrays;

/** Decodes the mix of repeated and bit-packed runs that holds levels, dictionary ids and booleans. */
public final class HybridDecoder {
    private static final int SHORT_RUN_COUNT = 16;

    private final ByteCursor input;
    private final int bitWidth;
    private int remainingCount;
    private boolean isPacked;
    private int repeatedValue;
    private int packedStart;
    private int packedIndex;

    public HybridDecoder(ByteCursor input, int bitWidth) {
        checkFormat(bitWidth <= Integer.SIZE, "a bit width exceeds 32");
        this.input = input;
        this.bitWidth = bitWidth;
    }

    /** Reads the rest of input as one bit-packed run of single bits without a header: the PLAIN form of booleans. */
    static HybridDecoder forPackedBits(ByteCursor input, int maxCount) {
        HybridDecoder decoder = new HybridDecoder(input, 1);
        decoder.isPacked = true;
        decoder.remainingCount = (int) Math.min(maxCount, 8L * input.getRemainingBytes());
        decoder.packedStart = input.skipBytes(input.getRemainingBytes());
        return decoder;
    }

    public void readValues(int[] target, int count) {
        for (int index = 0; index < count; ) {
            int runCount = Math.min(count - index, getRunRemainder());
            if (isPacked) {
                BitUnpacker.unpackValues(input.bytes, packedStart, bitWidth, packedIndex, runCount, target, index);
            } else if (runCount <= SHORT_RUN_COUNT && index <= count - SHORT_RUN_COUNT) {
                // Later runs overwrite the excess. A constant length needs no branch.
                for (int offset = 0; offset < SHORT_RUN_COUNT; offset++) {
                    target[index + offset] = repeatedValue;
                }
            } else {
                Arrays.fill(target, index, index + runCount, repeatedValue);
            }
            advanceInRun(runCount);
            index += runCount;
        }
    }

    /** Consumes count values, and unpacks only those at indexes[0..selectedCount), which must not decrease. */
    public void readSelectedValues(int[] target, int count, int[] indexes, int selectedCount) {
        int targetIndex = 0;
        for (int runStart = 0; runStart < count; ) {
            int runEnd = runStart + Math.min(count - runStart, getRunRemainder());
            int indexShift = packedIndex - runStart;
            for (; targetIndex < selectedCount && indexes[targetIndex] < runEnd; targetIndex++) {
                target[targetIndex] = isPacked
                        ? BitUnpacker.unpackValue(input.bytes, packedStart, bitWidth, indexes[targetIndex] + indexShift)
                        : repeatedValue;
            }
            advanceInRun(runEnd - runStart);
            runStart = runEnd;
        }
    }

    /** Consumes the next count values only if they are all in one repeated run of value. */
    public boolean skipRepeatedValue(int value, int count) {
        boolean isMatch = getRunRemainder() >= count && !isPacked && repeatedValue == value;
        if (isMatch) {
            advanceInRun(count);
        }
        return isMatch;
    }

    /** Consumes count values, and returns their sum. For definition levels of 0 and 1 that is the non-NULL count. */
    public int skipAndCountOnes(int count) {
        int sum = 0;
        for (int skippedCount = 0; skippedCount < count; ) {
            int runCount = Math.min(count - skippedCount, getRunRemainder());
            sum += isPacked ? countOnes(packedIndex, packedIndex + runCount) : runCount * repeatedValue;
            advanceInRun(runCount);
            skippedCount += runCount;
        }
        return sum;
    }

    /** Consumes count values, and returns how many equal value, which is positive. */
    public int skipAndCountValue(int value, int count) {
        if (bitWidth == 1) {
            return skipAndCountOnes(count);
        }
        int matchCount = 0;
        for (int skippedCount = 0; skippedCount < count; ) {
            int runCount = Math.min(count - skippedCount, getRunRemainder());
            matchCount += !isPacked && repeatedValue == value ? runCount : 0;
            for (int index = packedIndex; isPacked && index < packedIndex + runCount; index++) {
                matchCount += BitUnpacker.unpackValue(input.bytes, packedStart, bitWidth, index) == value ? 1 : 0;
            }
            advanceInRun(runCount);
            skippedCount += runCount;
        }
        return matchCount;
    }

    private int countOnes(int firstBit, int endBit) {
        int sum = 0;
        for (int bit = firstBit; bit < endBit; bit += 56) {
            long word = LittleEndian.getLong(input.bytes, packedStart + (bit >>> 3)) >>> (bit & 7);
            sum += Long.bitCount(word & ((1L << Math.min(56, endBit - bit)) - 1));
        }
        return sum;
    }

    private void advanceInRun(int count) {
        remainingCount -= count;
        packedIndex += count;
    }

    private int getRunRemainder() {
        while (remainingCount == 0) {
            readRunHeader();
        }
        return remainingCount;
    }

    private void readRunHeader() {
        long header = input.readVarint();
        checkFormat(header >>> Integer.SIZE == 0, "a run length exceeds 31 bits");
        long length = header >>> 1;
        isPacked = (header & 1) != 0 && bitWidth > 0;
        packedIndex = 0;
        if (isPacked) {
            // Some writers omit the padding of the last run.
            long byteCount = Math.min(length * bitWidth, input.getRemainingBytes());
            packedStart = input.skipBytes(byteCount);
            length = byteCount == length * bitWidth ? length * 8 : byteCount * 8 / bitWidth;
        } else {
            int start = input.skipBytes((bitWidth + 7) >>> 3);
            repeatedValue = BitUnpacker.unpackValue(input.bytes, start, bitWidth, 0);
            length *= (header & 1) != 0 ? 8 : 1;
        }
        remainingCount = (int) Math.min(length, Integer.MAX_VALUE);
    }
}
