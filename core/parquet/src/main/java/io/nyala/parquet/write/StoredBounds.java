package io.nyala.parquet.write;

import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.TypeKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** A lower and an upper bound of physical values, in the form that statistics and the page index hold. */
record StoredBounds(ByteBuffer minimum, ByteBuffer maximum) {
    /** Those of a page that has only NULLs. */
    static final StoredBounds EMPTY = new StoredBounds(ByteBuffer.allocate(0), ByteBuffer.allocate(0));

    private static final int MAX_BOUND_BYTES = 64;

    /** Returns the indexes of a least and a greatest of values, or none if there is no value or no defined order. */
    static int[] findExtremes(StoredColumn column, FlatVector values) {
        if (values.size() == 0) {
            return new int[0];
        }
        return switch (column.getPhysicalType()) {
            case BOOLEAN, INT32, INT64 -> findLongExtremes(((LongVector) values).values(), values.size());
            case FLOAT, DOUBLE -> findFloatExtremes(column.getPhysicalType(), (LongVector) values);
            case BYTE_ARRAY ->
                column.leafType().kind() == TypeKind.NUMERIC ? new int[0] : findBytesExtremes((BytesVector) values);
            default -> new int[0];
        };
    }

    /** Returns null if extremes, a result of findExtremes, is empty, or if no short upper bound exists. */
    static @Nullable StoredBounds createBounds(StoredColumn column, FlatVector values, int[] extremes) {
        if (extremes.length == 0) {
            return null;
        } else if (values instanceof BytesVector bytes) {
            ByteBuffer maximum = truncateBound(bytes, extremes[1], true);
            ByteBuffer minimum = truncateBound(bytes, extremes[0], false);
            return minimum == null || maximum == null ? null : new StoredBounds(minimum, maximum);
        }
        long minimum = ((LongVector) values).values()[extremes[0]];
        long maximum = ((LongVector) values).values()[extremes[1]];
        Type type = column.getPhysicalType();
        if (type == Type.FLOAT || type == Type.DOUBLE) {
            // The format requires -0 as a minimum and +0 as a maximum.
            minimum = toDouble(type, minimum) == 0 ? 1L << (8 * column.getNumberBytes() - 1) : minimum;
            maximum = toDouble(type, maximum) == 0 ? 0 : maximum;
        }
        return new StoredBounds(encodeNumber(column, minimum), encodeNumber(column, maximum));
    }

    private static int[] findLongExtremes(long[] values, int count) {
        long minimum = values[0];
        long maximum = values[0];
        int minimumIndex = 0;
        int maximumIndex = 0;
        for (int index = 1; index < count; index++) {
            if (values[index] < minimum) {
                minimum = values[index];
                minimumIndex = index;
            } else if (values[index] > maximum) {
                maximum = values[index];
                maximumIndex = index;
            }
        }
        return new int[] {minimumIndex, maximumIndex};
    }

    /** Readers disagree about bounds beside a NaN, so there are none. */
    private static int[] findFloatExtremes(Type type, LongVector vector) {
        long[] bits = vector.values();
        int[] extremes = {0, 0};
        for (int index = 0; index < vector.size(); index++) {
            double value = toDouble(type, bits[index]);
            if (Double.isNaN(value)) {
                return new int[0];
            } else if (value < toDouble(type, bits[extremes[0]])) {
                extremes[0] = index;
            } else if (value > toDouble(type, bits[extremes[1]])) {
                extremes[1] = index;
            }
        }
        return extremes;
    }

    private static int[] findBytesExtremes(BytesVector vector) {
        int[] extremes = {0, 0};
        for (int index = 1; index < vector.size(); index++) {
            if (compareBytes(vector, index, extremes[0]) < 0) {
                extremes[0] = index;
            } else if (compareBytes(vector, index, extremes[1]) > 0) {
                extremes[1] = index;
            }
        }
        return extremes;
    }

    private static int compareBytes(BytesVector vector, int left, int right) {
        int[] starts = vector.starts();
        int[] lengths = vector.lengths();
        return Arrays.compareUnsigned(
                vector.data(),
                starts[left],
                starts[left] + lengths[left],
                vector.data(),
                starts[right],
                starts[right] + lengths[right]);
    }

    /** Cuts a long value after an ASCII byte, which keeps it valid UTF-8. An upper bound increments that byte. */
    private static @Nullable ByteBuffer truncateBound(BytesVector vector, int index, boolean isUpper) {
        int start = vector.starts()[index];
        int length = Math.min(vector.lengths()[index], MAX_BOUND_BYTES);
        byte[] bound = Arrays.copyOfRange(vector.data(), start, start + length);
        if (length < vector.lengths()[index]) {
            while (length > 0 && (bound[length - 1] < 0 || bound[length - 1] == Byte.MAX_VALUE)) {
                length--;
            }
            if (isUpper && length == 0) {
                return null;
            } else if (isUpper) {
                bound[length - 1]++;
            }
        }
        return ByteBuffer.wrap(bound, 0, length);
    }

    private static double toDouble(Type type, long bits) {
        return type == Type.FLOAT ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
    }

    private static ByteBuffer encodeNumber(StoredColumn column, long value) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(0, value)
                .limit(column.getNumberBytes());
    }
}
