package io.nyala.vector;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;

public final class Int128VectorBuilder extends VectorBuilder {
    private long[] low;
    private long[] high;
    /** Nonzero once a value that does not fit in 64 bits has been appended. */
    private long wideBits;

    public Int128VectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        low = new long[capacity];
        high = new long[capacity];
    }

    public void appendInt128(long highBits, long lowBits) {
        reserveRows(1);
        setValue(size++, highBits, lowBits);
    }

    @Override
    public Int128Vector build() {
        return new Int128Vector(low, wideBits == 0 ? null : high, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        return capacity * 17L;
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
        for (int index = 0; index < rowCount; index++) {
            setValue(size + index, vector.getHigh(rows[index]), vector.low()[rows[index]]);
        }
    }

    @Override
    void resizeArrays(int newCapacity) {
        low = Arrays.copyOf(low, newCapacity);
        high = Arrays.copyOf(high, newCapacity);
    }

    private void setValue(int row, long highBits, long lowBits) {
        low[row] = lowBits;
        high[row] = highBits;
        wideBits |= highBits ^ (lowBits >> 63);
    }
}
