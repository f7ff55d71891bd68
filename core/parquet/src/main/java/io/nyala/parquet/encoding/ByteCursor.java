package io.nyala.parquet.encoding;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.ParquetFormatException;
import io.nyala.vector.LittleEndian;
import java.util.function.IntUnaryOperator;

/** A read position within a page. The array extends PADDING_BYTES past end, so that decoders can load whole words. */
public final class ByteCursor {
    public static final int PADDING_BYTES = 16;

    final byte[] bytes;
    final int end;
    int position;

    private final IntUnaryOperator producer;
    private int availableEnd;

    public ByteCursor(byte[] bytes, int position, int end) {
        this(bytes, position, end, IntUnaryOperator.identity());
        availableEnd = Integer.MAX_VALUE;
    }

    /** @param producer fills bytes at least up to the given index, and returns the index up to which they are filled */
    public ByteCursor(byte[] bytes, int position, int end, IntUnaryOperator producer) {
        this.producer = producer;
        this.bytes = bytes;
        this.position = position;
        this.end = end;
    }

    /** Returns a cursor over the next length bytes, and moves past them. */
    public ByteCursor readSection(int length) {
        int start = skipBytes(length);
        return new ByteCursor(bytes, start, position);
    }

    /** Like readSection, for a section that starts with its length in 4 bytes. */
    public ByteCursor readPrefixedSection() {
        return readSection(LittleEndian.getInt(bytes, skipBytes(Integer.BYTES)));
    }

    ByteCursor copyCursor() {
        produceBytes(end);
        return new ByteCursor(bytes, position, end);
    }

    int getRemainingBytes() {
        return end - position;
    }

    /** Returns the former position. */
    int skipBytes(long length) {
        checkFormat(length >= 0 && length <= end - position, "a page ends before its last value");
        int start = position;
        position += (int) length;
        produceBytes(position);
        return start;
    }

    /** Makes the bytes before requiredEnd readable, for a decoder that looks beyond position. */
    void produceBytes(int requiredEnd) {
        if (requiredEnd > availableEnd) {
            availableEnd = producer.applyAsInt(Math.min(requiredEnd, end));
        }
    }

    /** Returns the end of the bytes that can be read without produceBytes. */
    int getReadableEnd() {
        return Math.min(end, availableEnd);
    }

    int readByte() {
        return bytes[skipBytes(1)] & 0xFF;
    }

    long readVarint() {
        if (position < getReadableEnd() && bytes[position] >= 0) {
            return bytes[position++];
        }
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int nextByte = readByte();
            value |= (nextByte & 0x7FL) << shift;
            if (nextByte < 0x80) {
                return value;
            }
        }
        throw new ParquetFormatException("a variable-length integer exceeds 64 bits");
    }

    long readZigZag() {
        long encoded = readVarint();
        return (encoded >>> 1) ^ -(encoded & 1);
    }
}
