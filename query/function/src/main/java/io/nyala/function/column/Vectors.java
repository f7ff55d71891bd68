package io.nyala.function.column;

import io.nyala.vector.ArrayGather;
import io.nyala.vector.BytesVector;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Vector operations that many kernels share. */
public final class Vectors {
    private static final int MIN_PREFETCHED_BYTES = 128 * 1024;

    @SuppressWarnings({"UnusedVariable", "NonFinalStaticField"
    }) // Keeps the compiler from removing the loads of prefetchStrings.
    private static int prefetchedBits;

    private Vectors() {}

    /** Returns a mask of the rows that are NULL in any of vectors, or null if none has a mask. Do not modify it. */
    public static boolean @Nullable [] mergeNulls(FlatVector[] vectors, int rowCount) {
        boolean[] result = null;
        for (FlatVector vector : vectors) {
            boolean[] nulls = vector.nulls();
            if (nulls != null) {
                result = result == null ? nulls : ArrayGather.combineMasks(result, nulls, rowCount);
            }
        }
        return result;
    }

    /** Returns the flat vector that holds the values of vector. */
    public static FlatVector getEntries(Vector vector) {
        if (vector instanceof DictionaryVector encoded) {
            return encoded.dictionary();
        }
        return vector instanceof ConstantVector constant ? constant.value() : (FlatVector) vector;
    }

    /** Writes those of rows at which vector.isNull equals expectsNull to selectedRows, and returns their count. canHaveNulls must be true. */
    public static int selectByNulls(Vector vector, boolean expectsNull, int[] rows, int rowCount, int[] selectedRows) {
        boolean[] nulls = Objects.requireNonNull(getEntries(vector).nulls());
        if (!(vector instanceof DictionaryVector encoded)) {
            return selectByMask(
                    Objects.requireNonNull(vector.toFlat().nulls()), expectsNull, rows, rowCount, selectedRows);
        }
        int[] ids = encoded.ids();
        int flip = expectsNull ? 0 : 1;
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            selectedRows[selectedCount] = row;
            selectedCount += (nulls[ids[row]] ? 1 : 0) ^ flip;
        }
        return selectedCount;
    }

    public static boolean canHaveNulls(Vector values) {
        if (values instanceof DictionaryVector encoded) {
            return encoded.dictionary().nulls() != null;
        }
        return values instanceof FlatVector flat ? flat.nulls() != null : values.isNull(0);
    }

    /** Returns the values of a LongVector, or of an Int128Vector without high words; null for any other vector. */
    public static long @Nullable [] findLongs(FlatVector vector) {
        if (vector instanceof LongVector longs) {
            return longs.values();
        }
        return vector instanceof Int128Vector wide && wide.high() == null ? wide.low() : null;
    }

    public static long[] getLongs(FlatVector vector) {
        return ((LongVector) vector).values();
    }

    public static double[] getDoubles(FlatVector vector) {
        return ((DoubleVector) vector).values();
    }

    /** Returns the value at row of a LongVector, or the bits of that of a DoubleVector. */
    public static long getWord(FlatVector values, int row) {
        return values instanceof DoubleVector doubles
                ? Double.doubleToRawLongBits(doubles.values()[row])
                : getLongs(values)[row];
    }

    /** Wraps 64-bit values in the vector class of type, which is LONG or INT128. */
    public static FlatVector wrapLongs(DataType type, long[] values, boolean @Nullable [] nulls, int rowCount) {
        return type.getPhysicalType() == PhysicalType.LONG
                ? new LongVector(values, nulls, rowCount)
                : new Int128Vector(values, null, nulls, rowCount);
    }

    /** Returns the boxed values of vector, with null for NULL. */
    public static List<Object> listValues(Vector vector, DataType type) {
        List<Object> values = new ArrayList<>(vector.size());
        for (int row = 0; row < vector.size(); row++) {
            values.add(vector.getValue(type, row));
        }
        return values;
    }

    /** Returns the first rowCount rows of vector without copying. */
    public static FlatVector truncateVector(FlatVector vector, int rowCount) {
        if (vector.size() == rowCount) {
            return vector;
        }
        return switch (vector) {
            case LongVector longs -> new LongVector(longs.values(), longs.nulls(), rowCount);
            case DoubleVector doubles -> new DoubleVector(doubles.values(), doubles.nulls(), rowCount);
            case Int128Vector wide -> new Int128Vector(wide.low(), wide.high(), wide.nulls(), rowCount);
            case BytesVector bytes ->
                new BytesVector(bytes.data(), bytes.starts(), bytes.lengths(), bytes.nulls(), rowCount);
            case ObjectVector objects -> objects.truncateRows(rowCount);
            case ListVector lists ->
                new ListVector(lists.elements(), lists.starts(), lists.lengths(), lists.nulls(), rowCount);
            case StructVector structs -> {
                FlatVector[] fields = new FlatVector[structs.fields().length];
                Arrays.setAll(fields, index -> truncateVector(structs.fields()[index], rowCount));
                yield new StructVector(fields, structs.nulls(), rowCount);
            }
        };
    }

    /** Returns the smallest b for which every value is at least -2^b and less than 2^b. */
    public static int countMagnitudeBits(long[] values, int rowCount) {
        long magnitudes = 0;
        for (int row = 0; row < rowCount; row++) {
            magnitudes |= values[row] ^ (values[row] >> 63);
        }
        return Long.SIZE - Long.numberOfLeadingZeros(magnitudes);
    }

    /** Writes to selectedRows, which may be rows, those of rows at which mask equals expected. Returns their count. */
    public static int selectByMask(boolean[] mask, boolean expected, int[] rows, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        int flip = expected ? 0 : 1;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            selectedRows[selectedCount] = row;
            selectedCount += (mask[row] ? 1 : 0) ^ flip;
        }
        return selectedCount;
    }

    /** Removes from rows those at which nulls is true, and returns the remaining count. */
    public static int removeNulls(boolean @Nullable [] nulls, int[] rows, int rowCount) {
        return nulls == null ? rowCount : selectByMask(nulls, false, rows, rowCount, rows);
    }

    /** Loads the values at rows into the processor's cache. No load depends on another row, so the misses overlap. */
    public static void prefetchStrings(BytesVector strings, int[] rows, int rowCount) {
        byte[] data = strings.data();
        if (data.length < MIN_PREFETCHED_BYTES) {
            return;
        }
        int bits = 0;
        for (int index = 0; index < rowCount; index++) {
            int start = Math.min(strings.starts()[rows[index]], data.length - 1);
            bits |= data[start] | data[Math.min(start + strings.lengths()[rows[index]], data.length - 1)];
        }
        prefetchedBits = bits;
    }
}
