package io.nyala.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Unaligned little-endian access to byte arrays. */
public final class LittleEndian {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LittleEndian() {}

    public static int getInt(byte[] bytes, int index) {
        return (int) INTS.get(bytes, index);
    }

    public static long getLong(byte[] bytes, int index) {
        return (long) LONGS.get(bytes, index);
    }

    public static void putLong(byte[] bytes, int index, long value) {
        LONGS.set(bytes, index, value);
    }

    public static ByteBuffer wrapBytes(byte[] bytes, int start, int length) {
        return ByteBuffer.wrap(bytes, start, length).order(ByteOrder.LITTLE_ENDIAN);
    }
}
