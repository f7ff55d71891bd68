package io.nyala.vector.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Writes the integers of one column in blocks of up to BLOCK_SIZE. A block stores its values or, if they ascend, their
 * differences. Each of those terms is minimum + divisor * code, and the codes are bit-packed. The header has one byte
 * with the bit width and the flags, then variable-length integers: the block's base less that of the previous block,
 * the minimum if IS_DELTA, and the divisor if HAS_DIVISOR. The base is the minimum, or else the value before the first.
 */
final class IntegerBlockWriter {
    static final int BLOCK_SIZE = 128;
    static final int IS_DELTA = 0x80;
    static final int HAS_DIVISOR = 0x40;

    /** With up to 7 bits before it, a wider code does not fit one word. It takes 64 bits, and has this width plus one. */
    static final int MAX_PACKED_WIDTH = 56;

    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int MAX_HEADER_BYTES = 31;
    private static final int DIVISOR_SAMPLE_COUNT = 10;

    /** The search for a divisor skips this many blocks of values after it has failed. */
    private static final int DIVISOR_RETRY_INTERVAL = 15;

    private final long[] terms;
    private final long[] codes;
    private long previousBase;
    private int skippedSearchCount;
    private long minimum;
    private long maximum;

    IntegerBlockWriter(int valueCount) {
        terms = new long[Math.min(valueCount, BLOCK_SIZE)];
        codes = new long[terms.length];
    }

    /** Returns the room for the first block of count values: a header, the widest codes, and one word of padding. */
    static int getMaxBytes(int count) {
        return MAX_HEADER_BYTES + Long.BYTES * (Math.min(count, BLOCK_SIZE) + 1);
    }

    /** Writes count values from start to target at position, which has getMaxBytes of room. Returns the end position. */
    int writeBlock(long[] values, int start, int count, byte[] target, int position) {
        boolean isDelta = tryComputeDeltas(values, start, count);
        if (!isDelta) {
            System.arraycopy(values, start, terms, 0, count);
            findBounds(count);
        }
        long divisor = isDelta || --skippedSearchCount < 0 ? findDivisor(count) : 1;
        if (divisor == 1 || !tryDivideTerms(count, divisor)) {
            divisor = 1;
            skippedSearchCount = skippedSearchCount < 0 ? DIVISOR_RETRY_INTERVAL : skippedSearchCount;
            subtractMinimum(count);
        }
        long maxCode = divisor == 1 ? maximum - minimum : (maximum - minimum) / divisor;
        int width = Math.min(Long.SIZE - Long.numberOfLeadingZeros(maxCode), MAX_PACKED_WIDTH + 1);
        long base = isDelta ? values[start] - terms[0] : minimum;
        target[position] = (byte) (width | (isDelta ? IS_DELTA : 0) | (divisor > 1 ? HAS_DIVISOR : 0));
        int end = writeVarint(base - previousBase, target, position + 1);
        end = isDelta ? writeVarint(minimum, target, end) : end;
        end = divisor > 1 ? writeVarint(divisor, target, end) : end;
        previousBase = base;
        return packCodes(count, width, target, end);
    }

    private boolean tryComputeDeltas(long[] values, int start, int count) {
        int last = start + count - 1;
        if (count < 8
                || values[start] >= values[last]
                || values[start] > values[start + 1]
                || values[start + 1] > values[start + 2]
                || values[start + 2] > values[start + count / 2]
                || values[start + count / 2] > values[last]) {
            return false;
        }
        for (int index = 1; index < count; index++) {
            terms[index] = values[start + index] - values[start + index - 1];
        }
        terms[0] = terms[1];
        findBounds(count);
        return minimum >= 0;
    }

    private void findBounds(int count) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            least = Math.min(least, terms[index]);
            greatest = Math.max(greatest, terms[index]);
        }
        minimum = least;
        maximum = greatest;
    }

    /** Returns the greatest common divisor of the greatest offset from the minimum and of the first few. */
    private long findDivisor(int count) {
        long divisor = maximum - minimum;
        for (int index = 0; index < Math.min(count, DIVISOR_SAMPLE_COUNT) && divisor > 1; index++) {
            for (long remainder = (terms[index] - minimum) % divisor; remainder != 0; ) {
                long nextRemainder = divisor % remainder;
                divisor = remainder;
                remainder = nextRemainder;
            }
        }
        return Math.max(1, divisor);
    }

    /** Multiplies by the inverse of divisor modulo 2^64, which gives a code in range only for an exact multiple. */
    private boolean tryDivideTerms(int count, long divisor) {
        int shift = Long.numberOfTrailingZeros(divisor);
        long oddPart = divisor >>> shift;
        long inverse = oddPart;
        for (int correctBits = 3; correctBits < Long.SIZE; correctBits *= 2) {
            inverse *= 2 - oddPart * inverse;
        }
        long least = minimum;
        long maxCode = (maximum - least) / divisor;
        long signs = 0;
        for (int index = 0; index < count; index++) {
            long code = Long.rotateRight((terms[index] - least) * inverse, shift);
            codes[index] = code;
            signs |= code | (maxCode - code);
        }
        return signs >= 0;
    }

    private void subtractMinimum(int count) {
        long least = minimum;
        for (int index = 0; index < count; index++) {
            codes[index] = terms[index] - least;
        }
    }

    /** Stores the pending bits after each step, so that no branch depends on their count. */
    private int packCodes(int count, int width, byte[] target, int firstPosition) {
        long[] source = codes;
        int position = firstPosition;
        if (width > MAX_PACKED_WIDTH) {
            for (int index = 0; index < count; index++, position += Long.BYTES) {
                LONG_VIEW.set(target, position, source[index]);
            }
            return position;
        }
        long pendingBits = 0;
        int pendingCount = 0;
        for (int index = 0; width > 0 && index < count; ) {
            long bits = source[index];
            int stepCount = 1;
            if (width <= MAX_PACKED_WIDTH / 4 && index < count - 3) {
                bits |= (source[index + 1] | (source[index + 2] | source[index + 3] << width) << width) << width;
                stepCount = 4;
            }
            pendingBits |= bits << pendingCount;
            pendingCount += stepCount * width;
            LONG_VIEW.set(target, position, pendingBits);
            position += pendingCount >>> 3;
            pendingBits >>>= pendingCount & ~7;
            pendingCount &= 7;
            index += stepCount;
        }
        return pendingCount > 0 ? position + 1 : position;
    }

    /** Writes value in zigzag encoding, 7 bits per byte, and returns the end position. */
    private static int writeVarint(long value, byte[] target, int firstPosition) {
        int position = firstPosition;
        long bits = value << 1 ^ value >> 63;
        for (; bits >>> 7 != 0; bits >>>= 7) {
            target[position++] = (byte) (bits | 0x80);
        }
        target[position] = (byte) bits;
        return position + 1;
    }
}
