package io.nyala.vector;

import com.google.protobuf.ByteString;
import io.nyala.vector.type.DataType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Copies the bytes of each value, so the result does not keep its sources reachable. */
public final class BytesVectorBuilder extends VectorBuilder {
    private static final int MAX_EXTRAPOLATED_BYTES = 256 * 1024;

    /** Copies of one length have predictable branches, so shorter values are copied with the bytes after them, which later values overwrite. */
    private static final int PADDED_COPY_BYTES = 128;

    private static final int SHORT_COPY_BYTES = 24;
    private static final int MAX_SHORT_AVERAGE_BYTES = 20;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private byte[] data = new byte[0];
    private int dataLength;
    private int[] starts;
    private int[] lengths;

    public BytesVectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        starts = new int[capacity];
        lengths = new int[capacity];
    }

    public void appendBytes(byte[] source, int start, int length) {
        reserveRows(1);
        reserveBytes(length);
        setValue(size++, source, start, length);
    }

    @Override
    public BytesVector build() {
        return new BytesVector(data, starts, lengths, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        return data.length + capacity * 9L;
    }

    @Override
    void appendBoxed(Object value) {
        byte[] bytes = value instanceof ByteString binary
                ? binary.toByteArray()
                : ((String) value).getBytes(StandardCharsets.UTF_8);
        appendBytes(bytes, 0, bytes.length);
    }

    @Override
    void copyValues(FlatVector source, int[] rows, int rowCount) {
        BytesVector vector = (BytesVector) source;
        long byteCount = 0;
        for (int index = 0; index < rowCount; index++) {
            byteCount += vector.lengths()[rows[index]];
        }
        if (data.length == 0 && rowCount > 0) {
            // The remaining rows probably have the same average length; one allocation then replaces several copies.
            reserveBytes(Math.min(byteCount * capacity / rowCount * 9 / 8, MAX_EXTRAPOLATED_BYTES));
        }
        reserveBytes(byteCount);
        int position = dataLength;
        for (int index = 0; index < rowCount; index++) {
            int length = vector.lengths()[rows[index]];
            starts[size + index] = position;
            lengths[size + index] = length;
            position += length;
        }
        dataLength = position;
        boolean hasShortValues = byteCount <= (long) MAX_SHORT_AVERAGE_BYTES * rowCount;
        byte[] sourceData = vector.data();
        for (int index = 0; index < rowCount; index++) {
            int from = Math.clamp(vector.starts()[rows[index]], 0, sourceData.length);
            int to = starts[size + index];
            int maxLength = Math.min(sourceData.length - from, dataLength - to);
            if (hasShortValues && lengths[size + index] <= SHORT_COPY_BYTES && maxLength >= SHORT_COPY_BYTES) {
                copyShortValue(sourceData, from, data, to);
            } else {
                System.arraycopy(
                        sourceData,
                        from,
                        data,
                        to,
                        Math.max(lengths[size + index], Math.min(PADDED_COPY_BYTES, maxLength)));
            }
        }
    }

    @Override
    void resizeArrays(int newCapacity) {
        starts = Arrays.copyOf(starts, newCapacity);
        lengths = Arrays.copyOf(lengths, newCapacity);
    }

    /** Makes room for byteCount more bytes of values. */
    public void reserveBytes(long byteCount) {
        if (byteCount > data.length - dataLength) {
            data = Arrays.copyOf(data, getGrownCapacity(data.length, dataLength + byteCount));
        }
    }

    private static void copyShortValue(byte[] source, int from, byte[] target, int to) {
        for (int offset = 0; offset < SHORT_COPY_BYTES; offset += Long.BYTES) {
            WORDS.set(target, to + offset, (long) WORDS.get(source, from + offset));
        }
    }

    private void setValue(int row, byte[] source, int start, int length) {
        if (length <= SHORT_COPY_BYTES
                && start <= source.length - SHORT_COPY_BYTES
                && dataLength <= data.length - SHORT_COPY_BYTES) {
            copyShortValue(source, start, data, dataLength);
        } else {
            System.arraycopy(source, start, data, dataLength, length);
        }
        starts[row] = dataLength;
        lengths[row] = length;
        dataLength += length;
    }
}
