package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.vector.LittleEndian;
import io.nyala.vector.RowBitmaps;
import io.nyala.vector.kernel.BitUnpacker;
import io.nyala.vector.kernel.IdMatcher;
import io.nyala.vector.kernel.Kernels;
import java.util.Arrays;

/** Decodes the mix of repeated and bit-packed runs that holds levels, dictionary ids and booleans. */
public final class HybridDecoder {
    private static final int SHORT_RUN_COUNT = 16;

    /** The bits that remain of a word that is loaded at any bit offset. */
    private static final int UNALIGNED_WORD_BITS = 56;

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

    /** May overwrite the entries of target after the first count. */
    public void readValues(int[] target, int count) {
        for (int index = 0; index < count; ) {
            if (remainingCount == 0) {
                index = readShortRuns(target, index, count);
            }
            int runCount = Math.min(count - index, getRunRemainder());
            if (isPacked) {
                Kernels.getActive()
                        .unpackInts(input.bytes, packedStart, bitWidth, packedIndex, runCount, target, index);
            } else if (runCount <= SHORT_RUN_COUNT && index <= count - SHORT_RUN_COUNT) {
                // Later runs overwrite the excess. A constant length needs no branch.
                storeEightCopies(repeatedValue, target, index);
                storeEightCopies(repeatedValue, target, index + 8);
            } else {
                Arrays.fill(target, index, index + runCount, repeatedValue);
            }
            advanceInRun(runCount);
            index += runCount;
        }
    }

    /** Consumes count values, and sets bit i of bits if value i equals expected. The other bits of their words become 0. */
    public void readMatches(int expected, long[] bits, int count) {
        Arrays.fill(bits, 0, RowBitmaps.getWordCount(count), 0);
        for (int index = 0; index < count; ) {
            int runCount = Math.min(count - index, getRunRemainder());
            if (isPacked && bitWidth == 1) {
                copyPackedBits(expected - 1L, bits, index, runCount);
            } else if (isPacked) {
                matchPackedValues(expected, bits, index, runCount);
            } else if (repeatedValue == expected) {
                RowBitmaps.appendOnes(bits, index, runCount);
            }
            advanceInRun(runCount);
            index += runCount;
        }
    }

    /** Like readMatches, for the values that matcher accepts. Returns false if one exceeds its dictionary. */
    boolean readMatches(IdMatcher matcher, long[] bits, int count) {
        Arrays.fill(bits, 0, RowBitmaps.getWordCount(count), 0);
        Kernels kernels = Kernels.getActive();
        boolean areValid = true;
        for (int index = 0; index < count; ) {
            int runCount = Math.min(count - index, getRunRemainder());
            if (isPacked) {
                areValid &= kernels.matchIds(matcher, input.bytes, packedStart, packedIndex, runCount, bits, index);
            } else {
                int match = matcher.matchId(repeatedValue);
                areValid &= match >= 0;
                if (runCount <= Long.SIZE) {
                    RowBitmaps.appendBits(bits, index, -match, runCount);
                } else if (match != 0) {
                    RowBitmaps.appendOnes(bits, index, runCount);
                }
            }
            advanceInRun(runCount);
            index += runCount;
        }
        return areValid;
    }

    /** Returns an independent decoder at the same position. */
    public HybridDecoder copyDecoder() {
        HybridDecoder copy = new HybridDecoder(input.copyCursor(), bitWidth);
        copy.remainingCount = remainingCount;
        copy.isPacked = isPacked;
        copy.repeatedValue = repeatedValue;
        copy.packedStart = packedStart;
        copy.packedIndex = packedIndex;
        return copy;
    }

    int getBitWidth() {
        return bitWidth;
    }

    /** Consumes count values, and unpacks only those at indexes[0..selectedCount), which must not decrease. */
    public void readSelectedValues(int[] target, int count, int[] indexes, int selectedCount) {
        int targetIndex = 0;
        for (int runStart = 0; runStart < count; ) {
            if (remainingCount == 0) {
                runStart += skipShortRuns((targetIndex < selectedCount ? indexes[targetIndex] : count - 1) - runStart);
            }
            int runEnd = runStart + Math.min(count - runStart, getRunRemainder());
            int indexShift = packedIndex - runStart;
            if (isPacked
                    && targetIndex + SHORT_RUN_COUNT < selectedCount
                    && indexes[targetIndex + SHORT_RUN_COUNT] < runEnd) {
                int endIndex = BitUnpacker.findFirstIndex(indexes, targetIndex, selectedCount, runEnd);
                BitUnpacker.unpackSelectedValues(
                        input.bytes, packedStart, bitWidth, indexes, indexShift, targetIndex, endIndex, target);
                targetIndex = endIndex;
            }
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

    /** Decodes whole repeated runs of up to SHORT_RUN_COUNT values from firstIndex, and returns their end, which is below count. */
    private int readShortRuns(int[] target, int firstIndex, int count) {
        int runBytes = getShortRunBytes();
        if (runBytes > Integer.BYTES) {
            return firstIndex;
        }
        byte[] bytes = input.bytes;
        int valueMask = (1 << bitWidth) - 1;
        int lastPosition = input.getReadableEnd() - runBytes;
        int position = input.position;
        int index = firstIndex;
        for (; position <= lastPosition && index < count - SHORT_RUN_COUNT; position += runBytes) {
            int word = LittleEndian.getInt(bytes, position);
            int runCount = (word & 0xFF) >>> 1;
            if ((word & 1) != 0 || runCount > SHORT_RUN_COUNT) {
                break;
            }
            int value = (word >>> 8) & valueMask;
            storeEightCopies(value, target, index);
            if (runCount > 8) {
                storeEightCopies(value, target, index + 8);
            }
            index += runCount;
        }
        input.position = position;
        return index;
    }

    /** Skips whole repeated runs with a header of one byte, and returns their value count, which is at most maxCount. */
    private int skipShortRuns(int maxCount) {
        int runBytes = getShortRunBytes();
        int lastPosition = input.getReadableEnd() - runBytes;
        int position = input.position;
        int skippedCount = 0;
        for (; position <= lastPosition; position += runBytes) {
            int header = input.bytes[position];
            if ((header & 0x81) != 0 || skippedCount + (header >>> 1) > maxCount) {
                break;
            }
            skippedCount += header >>> 1;
        }
        input.position = position;
        return skippedCount;
    }

    private int getShortRunBytes() {
        return 1 + ((bitWidth + 7) >>> 3);
    }

    private static void storeEightCopies(int value, int[] target, int index) {
        for (int offset = 0; offset < 8; offset++) {
            target[index + offset] = value;
        }
    }

    private void copyPackedBits(long flippedBits, long[] bits, int firstBit, int count) {
        byte[] bytes = input.bytes;
        int start = packedStart + (packedIndex >>> 3);
        int shift = packedIndex & 7;
        int wordIndex = firstBit >>> 6;
        long pendingBits = bits[wordIndex];
        for (int offset = 0; offset < count; offset += Long.SIZE) {
            int position = start + (offset >>> 3);
            long word = LittleEndian.getLong(bytes, position) >>> shift
                    | (long) bytes[position + Long.BYTES] << 1 << ~shift;
            word = (word ^ flippedBits) & (-1L >>> -Math.min(Long.SIZE, count - offset));
            bits[wordIndex++] = pendingBits | word << firstBit;
            pendingBits = word >>> 1 >>> ~firstBit;
        }
        bits[wordIndex] = pendingBits;
    }

    private void matchPackedValues(int expected, long[] bits, int firstBit, int count) {
        int valuesPerWord = UNALIGNED_WORD_BITS / bitWidth;
        long lowestBits = ((1L << (valuesPerWord * bitWidth)) - 1) / ((1L << bitWidth) - 1);
        for (int offset = 0; offset < count; offset += valuesPerWord) {
            long bitOffset = (long) (packedIndex + offset) * bitWidth;
            long word = LittleEndian.getLong(input.bytes, packedStart + (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
            long equalBits = ~(word ^ (lowestBits * expected));
            long matches = equalBits;
            for (int shift = 1; shift < bitWidth; shift++) {
                matches &= equalBits >>> shift;
            }
            RowBitmaps.appendBits(
                    bits,
                    firstBit + offset,
                    Long.compress(matches, lowestBits),
                    Math.min(valuesPerWord, count - offset));
        }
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
