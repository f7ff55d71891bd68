package io.nyala.metadata.manifest;

import io.nyala.metadata.codec.BinaryWriter;
import java.nio.ByteBuffer;

/** Integers stored as their distance from the least one, each in the same number of little-endian bytes, from 0 to 8. */
record PackedColumn(ManifestContent content, int offset, long base, int width) {
    /** Appends the base and width of values to header, and their distances to body. Returns their maximum. */
    static long writeColumn(long[] values, BinaryWriter header, ByteBuffer body) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (long value : values) {
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum), Byte.SIZE);
        header.writeFields(minimum, width);
        int offset = body.position();
        for (int index = 0; width > 0 && index < values.length; index++) {
            body.putLong(offset + index * width, values[index] - minimum);
        }
        body.position(offset + values.length * width);
        return maximum;
    }

    /** Loads the 8 bytes that end with the value; the manifest's header guarantees that they exist. */
    long getValue(int index) {
        return width == 0
                ? base
                : base
                        + (content.getBuffer().getLong(offset + (index + 1) * width - Long.BYTES)
                                >>> (Long.SIZE - width * Byte.SIZE));
    }

    long[] getValues(int count) {
        long[] values = new long[count];
        for (int index = 0; index < count; index++) {
            values[index] = getValue(index);
        }
        return values;
    }

    long[] getValues(int[] indexes) {
        long[] values = new long[indexes.length];
        for (int index = 0; index < indexes.length; index++) {
            values[index] = getValue(indexes[index]);
        }
        return values;
    }
}
