package io.nyala.vector;

import static java.util.Objects.requireNonNull;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Intervals and unconstrained numerics. Numerics that a kernel has computed stay unboxed until a consumer calls values.
 * See journal/unboxed-numerics.md.
 */
public final class ObjectVector implements FlatVector {
    private static final int ESTIMATED_VALUE_BYTES = 48;
    /** Includes the box, so that the estimate does not change when values is called. */
    static final int UNBOXED_VALUE_BYTES = UnboxedDecimals.BYTES_PER_VALUE + 5 + ESTIMATED_VALUE_BYTES;

    private final Entries entries;
    private final boolean @Nullable [] nulls;
    private final int size;

    /** The values in one or both representations, shared by all views of a vector. Any thread may add the other representation. */
    private static final class Entries {
        final int count;
        final boolean wasCreatedUnboxed;

        @SuppressWarnings("VolatileArrayField") // The array is complete when it is assigned.
        volatile Object @Nullable [] values;

        volatile @Nullable UnboxedDecimals decimals;
        /** Updated without synchronization, because it only decides when to unbox. */
        long gatheredRowCount;

        Entries(Object @Nullable [] values, @Nullable UnboxedDecimals decimals, int count) {
            this.values = values;
            this.decimals = decimals;
            this.count = count;
            wasCreatedUnboxed = decimals != null;
        }

        synchronized Object[] boxValues() {
            Object[] boxedValues = values;
            if (boxedValues == null) {
                boxedValues = new Object[count];
                Arrays.setAll(boxedValues, requireNonNull(decimals)::getValue);
                values = boxedValues;
            }
            return boxedValues;
        }

        /** Unboxes a constant or a dictionary once, so that kernels need not unbox each row that refers to it. */
        void countGatheredRows(Object[] boxedValues, int rowCount) {
            gatheredRowCount += rowCount;
            if (gatheredRowCount > 2L * count) {
                gatheredRowCount = Long.MIN_VALUE;
                decimals = UnboxedDecimals.unboxValues(boxedValues, count);
            }
        }
    }

    public ObjectVector(Object[] values, boolean @Nullable [] nulls, int size) {
        this(new Entries(values, null, size), nulls, size);
    }

    public ObjectVector(UnboxedDecimals decimals, boolean @Nullable [] nulls, int size) {
        this(new Entries(null, decimals, size), nulls, size);
    }

    private ObjectVector(Entries entries, boolean @Nullable [] nulls, int size) {
        this.entries = entries;
        this.nulls = nulls;
        this.size = size;
    }

    /** Returns the boxed values. The entry of a NULL row may be null. */
    public Object[] values() {
        Object[] values = entries.values;
        return values != null ? values : entries.boxValues();
    }

    /** Returns the unboxed values if they exist already. */
    public @Nullable UnboxedDecimals findDecimals() {
        return entries.decimals;
    }

    /** Returns the unboxed values, or null if some value does not fit that representation. */
    public @Nullable UnboxedDecimals unboxValues() {
        UnboxedDecimals decimals = entries.decimals;
        return decimals != null ? decimals : UnboxedDecimals.unboxValues(values(), size);
    }

    @Override
    public boolean @Nullable [] nulls() {
        return nulls;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public ObjectVector gatherRows(int[] rows, int rowCount) {
        Object[] values = entries.values;
        Object[] result = null;
        if (values != null) {
            result = new Object[rowCount];
            for (int index = 0; index < rowCount; index++) {
                result[index] = values[rows[index]];
            }
            if (entries.decimals == null) {
                entries.countGatheredRows(values, rowCount);
            }
        }
        UnboxedDecimals decimals = entries.decimals;
        return new ObjectVector(
                new Entries(result, decimals == null ? null : decimals.gatherRows(rows, rowCount), rowCount),
                ArrayGather.gatherNulls(nulls, rows, rowCount),
                rowCount);
    }

    @Override
    public ObjectVector withNulls(boolean @Nullable [] newNulls) {
        return new ObjectVector(entries, newNulls, size);
    }

    /** Returns the first rowCount rows without copying. */
    public ObjectVector truncateRows(int rowCount) {
        return new ObjectVector(entries, nulls, rowCount);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        return isNull(row) ? null : values()[row];
    }

    @Override
    public long getRetainedBytes() {
        if (entries.wasCreatedUnboxed) {
            return 48
                    + (long) UNBOXED_VALUE_BYTES
                            * requireNonNull(entries.decimals).scales().length;
        }
        Object[] values = values();
        long byteCount = 48 + values.length * 5L;
        for (int row = 0; row < size; row++) {
            byteCount += estimateValueBytes(values[row]);
        }
        return byteCount;
    }

    /** Returns Values.hashValue of the entry at row. */
    public long hashRow(int row) {
        UnboxedDecimals decimals = entries.decimals;
        if (decimals == null || decimals.high()[row] != decimals.low()[row] >> 63) {
            return Values.hashValue(values()[row]);
        }
        long unscaled = decimals.low()[row];
        int scale = unscaled == 0 ? 0 : decimals.scales()[row];
        for (; unscaled != 0 && unscaled % 10 == 0; scale--) {
            unscaled /= 10;
        }
        return BigDecimal.valueOf(unscaled, scale).hashCode();
    }

    /** Has the contract of Values.compareRows. */
    public int compareRows(int row, ObjectVector other, int otherRow) {
        UnboxedDecimals left = entries.decimals;
        UnboxedDecimals right = other.entries.decimals;
        if (left == null || right == null || left.scales()[row] != right.scales()[otherRow]) {
            Object value = values()[row];
            Object otherValue = other.values()[otherRow];
            if (value instanceof BigDecimal number && otherValue instanceof BigDecimal otherNumber) {
                return number.compareTo(otherNumber);
            }
            return value instanceof Interval interval && otherValue instanceof Interval otherInterval
                    ? interval.compareTo(otherInterval)
                    : Values.compareValues(value, otherValue);
        }
        int order = Long.compare(left.high()[row], right.high()[otherRow]);
        return order != 0 ? order : Long.compareUnsigned(left.low()[row], right.low()[otherRow]);
    }

    static long estimateValueBytes(@Nullable Object value) {
        return ESTIMATED_VALUE_BYTES + (value instanceof BigDecimal number ? number.precision() / 2L : 0);
    }
}
