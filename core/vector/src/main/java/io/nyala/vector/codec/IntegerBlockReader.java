package io.nyala.vector.codec;

import static io.nyala.vector.codec.IntegerBlockWriter.HAS_DIVISOR;
import static io.nyala.vector.codec.IntegerBlockWriter.IS_DELTA;
import static io.nyala.vector.codec.IntegerBlockWriter.LONG_VIEW;
import static io.nyala.vector.codec.IntegerBlockWriter.MAX_PACKED_WIDTH;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads the blocks that one IntegerBlockWriter has written. Malformed input throws an unchecked exception. */
final class IntegerBlockReader {
    private final ByteBuffer input;
    private final byte[] packedCodes;
    private long base;

    /** @param packedCodes scratch space of IntegerBlockWriter.getMaxBytes */
    IntegerBlockReader(ByteBuffer input, byte[] packedCodes) {
        this.input = input;
        this.packedCodes = packedCodes;
    }

    /** Reads the next block into values[start..end). */
    void readBlock(long[] values, int start, int end) {
        int header = input.get();
        int width = header & (HAS_DIVISOR - 1);
        boolean isDelta = (header & IS_DELTA) != 0;
        base += readVarint();
        long minimum = isDelta ? readVarint() : base;
        long divisor = (header & HAS_DIVISOR) == 0 ? 1 : readVarint();
        if (width == 0) {
            Arrays.fill(values, start, end, minimum);
        } else {
            unpackTerms(width > MAX_PACKED_WIDTH ? Long.SIZE : width, minimum, divisor, values, start, end);
        }
        if (isDelta) {
            long value = base;
            for (int index = start; index < end; index++) {
                value += values[index];
                values[index] = value;
            }
        }
    }

    private void unpackTerms(int width, long minimum, long divisor, long[] terms, int start, int end) {
        byte[] bytes = packedCodes;
        input.get(bytes, 0, ((end - start) * width + 7) >>> 3);
        long mask = -1L >>> (Long.SIZE - width);
        int index = start;
        int bit = 0;
        for (; width <= MAX_PACKED_WIDTH / 4 && index < end - 3; index += 4, bit += 4 * width) {
            long word = (long) LONG_VIEW.get(bytes, bit >>> 3) >>> (bit & 7);
            terms[index] = minimum + divisor * (word & mask);
            terms[index + 1] = minimum + divisor * (word >>> width & mask);
            terms[index + 2] = minimum + divisor * (word >>> (2 * width) & mask);
            terms[index + 3] = minimum + divisor * (word >>> (3 * width) & mask);
        }
        for (; index < end; index++, bit += width) {
            terms[index] = minimum + divisor * ((long) LONG_VIEW.get(bytes, bit >>> 3) >>> (bit & 7) & mask);
        }
    }

    private long readVarint() {
        long bits = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte nextByte = input.get();
            bits |= (nextByte & 0x7FL) << shift;
            if (nextByte >= 0) {
                return bits >>> 1 ^ -(bits & 1);
            }
        }
        throw new IllegalArgumentException("a variable-length integer exceeds 64 bits");
    }
}
