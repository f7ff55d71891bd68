package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

public final class Int128VectorBuilder extends VectorBuilder {
    private long[] low;

    /** Null until a value that does not fit in 64 bits is appended. */
    private long @Nullable [] high;

    public Int128VectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        low = new long[capacity];
    }

    public void appendInt128(long highBits, long lowBits) {
        reserveRows(1);
        setValue(size++, highBits, lowBits);
    }

    @Override
    public Int128Vector build() {
        return new Int128Vector(low, high, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        return capacity * (high == null ? 9L : 17L);
    }

    @Override
    void appendBoxed(Object value) {
        BigInteger unscaledValue = ((BigDecimal) value)
                .setScale(type.scale(), RoundingMode.UNNECESSARY)
                .unscaledValue();
        appendInt128(unscaledValue.shiftRight(64).longValueExact(), unscaledValue.longValue());
    }

    @Override
    void copyValues(FlatVector source, int[] rows, int rowCount) {
        Int128Vector vector = (Int128Vector) source;
        if (high == null && vector.high() == null) {
            long[] sourceValues = vector.low();
            for (int index = 0; index < rowCount; index++) {
                low[size + index] = sourceValues[rows[index]];
            }
            return;
        }
        for (int index = 0; index < rowCount; index++) {
            setValue(size + index, vector.getHigh(rows[index]), vector.low()[rows[index]]);
        }
    }

    @Override
    void resizeArrays(int newCapacity) {
        low = Arrays.copyOf(low, newCapacity);
        high = high == null ? null : Arrays.copyOf(high, newCapacity);
    }

    private void setValue(int row, long highBits, long lowBits) {
        low[row] = lowBits;
        if (high == null && highBits != lowBits >> 63) {
            high = new long[capacity];
            Arrays.setAll(high, index -> low[index] >> 63);
        }
        if (high != null) {
            high[row] = highBits;
        }
    }
}
