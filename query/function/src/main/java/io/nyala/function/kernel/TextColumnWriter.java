package io.nyala.function.kernel;

import io.nyala.function.text.LongWriter;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds a BytesVector whose values are written in pieces, within ValueLimits. */
public final class TextColumnWriter {
    private static final int INITIAL_BYTES_PER_ROW = 16;

    private final FlatVector[] arguments;
    private final int[] starts;
    private final int[] lengths;
    private byte[] data;
    private int end;
    private int rowStart;
    private int rowCount;

    /** The size of arguments raises the limit on the size of the result. */
    public TextColumnWriter(int capacity, FlatVector... arguments) {
        this.arguments = arguments;
        starts = new int[capacity];
        lengths = new int[capacity];
        data = new byte[capacity * INITIAL_BYTES_PER_ROW];
    }

    public void appendBytes(byte[] source, int start, int length) {
        reserveBytes(length);
        System.arraycopy(source, start, data, end, length);
        end += length;
    }

    /** Appends what writer prints for value. */
    public void appendFormatted(LongWriter writer, long value) {
        reserveBytes(LongWriter.MAX_LENGTH);
        end = writer.writeValue(value, data, end);
    }

    public void finishRow() {
        starts[rowCount] = rowStart;
        lengths[rowCount++] = ValueLimits.checkTextLength(end - rowStart);
        rowStart = end;
    }

    public BytesVector buildVector(boolean @Nullable [] nulls) {
        return new BytesVector(data, starts, lengths, nulls, rowCount);
    }

    private void reserveBytes(int length) {
        if (length > data.length - end) {
            long requiredLength = (long) end + length;
            long maxLength = ValueLimits.checkBatchBytes(requiredLength, arguments);
            data = Arrays.copyOf(data, Math.toIntExact(Math.clamp(2L * data.length, requiredLength, maxLength)));
        }
    }
}
