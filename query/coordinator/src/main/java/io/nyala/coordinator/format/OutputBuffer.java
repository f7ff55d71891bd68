package io.nyala.coordinator.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing byte array with big-endian writes. Confined to one thread. */
public final class OutputBuffer {
    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int INITIAL_CAPACITY = 1024;
    private static final int MAX_CAPACITY = 1 << 30;
    private static final int SHORT_VALUE_BYTES = 24;

    private byte[] bytes = new byte[INITIAL_CAPACITY];
    private int length;

    /** Returns the backing array, which any later write may replace. */
    public byte[] getArray() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    /** Truncates the content, or extends it over bytes that the caller wrote after reserveBytes. */
    public void setLength(int newLength) {
        length = newLength;
    }

    /** Empties the buffer and releases the memory of a large content. */
    public void releaseMemory() {
        length = 0;
        if (bytes.length > 16 * INITIAL_CAPACITY) {
            bytes = new byte[INITIAL_CAPACITY];
        }
    }

    /** Returns the backing array with room for byteCount more bytes. */
    public byte[] reserveBytes(int byteCount) {
        if (byteCount > bytes.length - length) {
            growArray(byteCount);
        }
        return bytes;
    }

    public void writeByte(int value) {
        reserveBytes(1)[length++] = (byte) value;
    }

    public void writeShort(int value) {
        SHORTS.set(reserveBytes(2), length, (short) value);
        length += 2;
    }

    public void writeInt(int value) {
        INTS.set(reserveBytes(4), length, value);
        length += 4;
    }

    public void writeLong(long value) {
        LONGS.set(reserveBytes(8), length, value);
        length += 8;
    }

    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeBytes(byte[] source, int start, int byteCount) {
        System.arraycopy(source, start, reserveBytes(byteCount), length, byteCount);
        length += byteCount;
    }

    /** Writes byteCount as an int, and then the bytes. */
    public void writeSizedBytes(byte[] source, int start, int byteCount) {
        int end = length + Integer.BYTES;
        if (byteCount > SHORT_VALUE_BYTES
                || start > source.length - SHORT_VALUE_BYTES
                || end > bytes.length - SHORT_VALUE_BYTES) {
            writeInt(byteCount);
            writeBytes(source, start, byteCount);
            return;
        }
        // A copy of a fixed length has no unpredictable branch.
        INTS.set(bytes, length, byteCount);
        for (int offset = 0; offset < SHORT_VALUE_BYTES; offset += Long.BYTES) {
            LONGS.set(bytes, end + offset, (long) LONGS.get(source, start + offset));
        }
        length = end + byteCount;
    }

    public void writeText(String text) {
        writeBytes(text.getBytes(UTF_8));
    }

    /** Reserves a 4-byte length field and returns its offset, for setInt. */
    public int reserveInt() {
        reserveBytes(4);
        length += 4;
        return length - 4;
    }

    public void setInt(int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    private void growArray(int byteCount) {
        long requiredCapacity = (long) length + byteCount;
        if (requiredCapacity > MAX_CAPACITY) {
            throw new NyalaException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a result row exceeds the limit of 1 GiB");
        }
        bytes = Arrays.copyOf(bytes, Math.clamp(bytes.length * 2L, (int) requiredCapacity, MAX_CAPACITY));
    }
}
