package io.nyala.function.column;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.vector.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds a BytesVector whose values are written in pieces, within ValueLimits. */
public final class TextColumnWriter {
    private static final int INITIAL_BYTES_PER_ROW = 16;
    private static final long SCRATCH_COPY_COUNT = 4;

    private final int[] starts;
    private final int[] lengths;
    private final boolean isScratch;
    private byte[] data;
    private int end;
    private int rowStart;
    private int rowCount;

    public TextColumnWriter(int capacity) {
        this(capacity, capacity * INITIAL_BYTES_PER_ROW, false);
    }

    private TextColumnWriter(int capacity, int byteCapacity, boolean isScratch) {
        this.isScratch = isScratch;
        starts = new int[capacity];
        lengths = new int[capacity];
        data = new byte[byteCapacity];
    }

    /** Returns a writer of one value of about expectedLength bytes, which becomes garbage with the current row. */
    public static TextColumnWriter createScratch(int expectedLength) {
        EvaluationBudget.reserveScratchBytes(SCRATCH_COPY_COUNT * expectedLength);
        return new TextColumnWriter(1, expectedLength + expectedLength / 4, true);
    }

    public void appendBytes(byte[] source, int start, int length) {
        reserveBytes(length);
        System.arraycopy(source, start, data, end, length);
        end += length;
    }

    public void appendByte(int value) {
        reserveBytes(1);
        data[end++] = (byte) value;
    }

    public void appendString(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        appendBytes(bytes, 0, bytes.length);
    }

    public void appendEntry(BytesVector source, int row) {
        appendBytes(source.data(), source.starts()[row], source.lengths()[row]);
    }

    /** Appends what writer prints for value. */
    public void appendFormatted(LongWriter writer, long value) {
        reserveBytes(LongWriter.MAX_LENGTH);
        end = writer.writeValue(value, data, end);
    }

    /** Adds length bytes for the caller to fill in, and returns their index in the array that getData then returns. */
    public int allocateBytes(long length) {
        reserveBytes(ValueLimits.checkByteLength(length));
        end += (int) length;
        return end - (int) length;
    }

    public byte[] getData() {
        return data;
    }

    public void finishRow() {
        starts[rowCount] = rowStart;
        lengths[rowCount++] = ValueLimits.checkByteLength(end - rowStart);
        rowStart = end;
    }

    /** Adds a row that shares the bytes of the previous one. */
    public void repeatRow() {
        starts[rowCount] = starts[rowCount - 1];
        lengths[rowCount] = lengths[rowCount - 1];
        rowCount++;
    }

    public BytesVector buildVector(boolean @Nullable [] nulls) {
        return new BytesVector(data, starts, lengths, nulls, rowCount);
    }

    private void reserveBytes(int length) {
        if (length > data.length - end) {
            ValueLimits.checkByteLength(end - rowStart);
            data = isScratch
                    ? Arrays.copyOf(data, 2 * ValueLimits.checkTextLength((long) end + length))
                    : ValueLimits.growColumnData(data, (long) end + length);
        }
    }
}
