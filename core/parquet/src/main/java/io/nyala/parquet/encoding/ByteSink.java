package io.nyala.parquet.encoding;

import io.nyala.vector.LittleEndian;
import java.util.Arrays;

/** A growing array to which encoders append. */
public final class ByteSink {
    private byte[] bytes = new byte[256];
    private int size;

    public byte[] getBytes() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public void truncateTo(int newSize) {
        size = newSize;
    }

    public void writeBytes(byte[] source, int start, int length) {
        reserveBytes(length);
        System.arraycopy(source, start, bytes, size, length);
        size += length;
    }

    /** Appends the low byteCount bytes of value, least significant first. */
    public void writeNumber(long value, int byteCount) {
        reserveBytes(byteCount);
        LittleEndian.putLong(bytes, size, value);
        size += byteCount;
    }

    /** Fills the 4 bytes at index with the number of bytes that follow them. */
    public void patchLengthPrefix(int index) {
        LittleEndian.wrapBytes(bytes, index, Integer.BYTES).putInt(size - index - Integer.BYTES);
    }

    void writeVarint(long value) {
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            writeNumber(rest | 0x80, 1);
        }
        writeNumber(rest, 1);
    }

    void writeZigZag(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    /** Packs values[from..to), each of which fits bitWidth, and pads them with zeros to paddedCount values. */
    public void writePackedValues(long[] values, int from, int to, int bitWidth, int paddedCount) {
        int byteCount = (int) Math.ceilDiv((long) paddedCount * bitWidth, 8);
        reserveBytes(byteCount);
        byte[] target = bytes;
        int position = size;
        long word = 0;
        int bitCount = 0;
        for (int index = from; index < to; index++) {
            word |= values[index] << bitCount;
            bitCount += bitWidth;
            if (bitCount >= Long.SIZE) {
                LittleEndian.putLong(target, position, word);
                position += Long.BYTES;
                bitCount -= Long.SIZE;
                word = bitCount == 0 ? 0 : values[index] >>> (bitWidth - bitCount);
            }
        }
        size += byteCount;
        Arrays.fill(target, position, size, (byte) 0);
        LittleEndian.putLong(target, position, word);
    }

    /** Also leaves room for one more word. */
    public void reserveBytes(int count) {
        int requiredLength = Math.addExact(size + Long.BYTES, count);
        if (requiredLength > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(requiredLength, bytes.length + bytes.length / 2));
        }
    }
}
