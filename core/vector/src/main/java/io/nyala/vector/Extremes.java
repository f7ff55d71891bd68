package io.nyala.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of a range that have its least and its greatest value, in the order of Values.compareRows.
 *
 * @param minimumRow -1 if all rows are NULL, as is maximumRow
 */
public record Extremes(int minimumRow, int maximumRow, boolean hasNull) {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public static Extremes findExtremes(FlatVector vector, int firstRow, int endRow) {
        boolean[] nulls = vector.nulls();
        boolean hasNull = false;
        for (int row = firstRow; nulls != null && !hasNull && row < endRow; row++) {
            hasNull = nulls[row];
        }
        int startRow = firstRow;
        while (nulls != null && startRow < endRow && nulls[startRow]) {
            startRow++;
        }
        if (startRow == endRow) {
            return new Extremes(-1, -1, hasNull);
        }
        nulls = hasNull ? nulls : null;
        return switch (vector) {
            case LongVector longs -> searchLongs(longs.values(), nulls, startRow, endRow);
            case DoubleVector doubles -> searchDoubles(doubles.values(), nulls, startRow, endRow);
            case BytesVector bytes -> searchBytes(bytes, nulls, startRow, endRow);
            default -> searchRows(vector, nulls, startRow, endRow);
        };
    }

    public boolean hasValue() {
        return minimumRow >= 0;
    }

    private static Extremes searchLongs(long[] values, boolean @Nullable [] nulls, int startRow, int endRow) {
        int minimumRow = startRow;
        int maximumRow = startRow;
        long minimum = values[startRow];
        long maximum = minimum;
        for (int row = startRow; row < endRow; row++) {
            long value = values[row];
            if (value > maximum && (nulls == null || !nulls[row])) {
                maximum = value;
                maximumRow = row;
            } else if (value < minimum && (nulls == null || !nulls[row])) {
                minimum = value;
                minimumRow = row;
            }
        }
        return new Extremes(minimumRow, maximumRow, nulls != null);
    }

    private static Extremes searchDoubles(double[] values, boolean @Nullable [] nulls, int startRow, int endRow) {
        int minimumRow = startRow;
        int maximumRow = startRow;
        for (int row = startRow; row < endRow; row++) {
            double value = values[row];
            // False if one of the three is NaN.
            boolean isInside = value >= values[minimumRow] && value <= values[maximumRow];
            if (!isInside && (nulls == null || !nulls[row])) {
                minimumRow = Values.compareDoubles(value, values[minimumRow]) < 0 ? row : minimumRow;
                maximumRow = Values.compareDoubles(value, values[maximumRow]) > 0 ? row : maximumRow;
            }
        }
        return new Extremes(minimumRow, maximumRow, nulls != null);
    }

    private static Extremes searchBytes(BytesVector vector, boolean @Nullable [] nulls, int startRow, int endRow) {
        int minimumRow = startRow;
        int maximumRow = startRow;
        long minimumPrefix = readPrefix(vector, startRow);
        long maximumPrefix = minimumPrefix;
        for (int row = startRow; row < endRow; row++) {
            if (nulls != null && nulls[row]) {
                continue;
            }
            long prefix = readPrefix(vector, row);
            if (prefix >= maximumPrefix && Values.compareRows(vector, row, vector, maximumRow) > 0) {
                maximumPrefix = prefix;
                maximumRow = row;
            } else if (prefix <= minimumPrefix && Values.compareRows(vector, row, vector, minimumRow) < 0) {
                minimumPrefix = prefix;
                minimumRow = row;
            }
        }
        return new Extremes(minimumRow, maximumRow, nulls != null);
    }

    /** Returns a number that orders the first 8 bytes of the value, padded with zeros. */
    private static long readPrefix(BytesVector vector, int row) {
        byte[] data = vector.data();
        int start = vector.starts()[row];
        int length = vector.lengths()[row];
        long word = start <= data.length - Long.BYTES
                ? (long) WORDS.get(data, start)
                : (long) WORDS.get(Arrays.copyOfRange(data, start, start + Long.BYTES), 0);
        return (length < Long.BYTES ? word & ~(-1L >>> (length * Byte.SIZE)) : word) ^ Long.MIN_VALUE;
    }

    private static Extremes searchRows(FlatVector vector, boolean @Nullable [] nulls, int startRow, int endRow) {
        int minimumRow = startRow;
        int maximumRow = startRow;
        for (int row = startRow; row < endRow; row++) {
            if (nulls != null && nulls[row]) {
                continue;
            }
            if (Values.compareRows(vector, row, vector, maximumRow) > 0) {
                maximumRow = row;
            } else if (Values.compareRows(vector, row, vector, minimumRow) < 0) {
                minimumRow = row;
            }
        }
        return new Extremes(minimumRow, maximumRow, nulls != null);
    }
}
