package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.Arrays;

public final class LongVectorBuilder extends VectorBuilder {
    private long[] values;

    public LongVectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        values = new long[capacity];
    }

    public void appendLong(long value) {
        reserveRows(1);
        values[size++] = value;
    }

    @Override
    public LongVector build() {
        return new LongVector(values, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        return capacity * 9L;
    }

    @Override
    void appendBoxed(Object value) {
        appendLong(
                switch (value) {
                    case Boolean flag -> flag ? 1 : 0;
                    case BigDecimal number ->
                        number.movePointRight(type.scale()).longValueExact();
                    default -> ((Number) value).longValue();
                });
    }

    @Override
    void copyValues(FlatVector source, int[] rows, int rowCount) {
        long[] sourceValues = ((LongVector) source).values();
        if (RowRanges.isSequence(rows)) {
            System.arraycopy(sourceValues, 0, values, size, rowCount);
            return;
        }
        for (int index = 0; index < rowCount; index++) {
            values[size + index] = sourceValues[rows[index]];
        }
    }

    @Override
    void resizeArrays(int newCapacity) {
        values = Arrays.copyOf(values, newCapacity);
    }
}
