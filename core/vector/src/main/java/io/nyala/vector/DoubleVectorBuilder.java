package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.util.Arrays;

public final class DoubleVectorBuilder extends VectorBuilder {
    private double[] values;

    public DoubleVectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        values = new double[capacity];
    }

    public void appendDouble(double value) {
        reserveRows(1);
        values[size++] = value;
    }

    @Override
    public DoubleVector build() {
        return new DoubleVector(values, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        return capacity * 9L;
    }

    @Override
    void appendBoxed(Object value) {
        appendDouble((Double) value);
    }

    @Override
    void copyValues(FlatVector source, int[] rows, int rowCount) {
        double[] sourceValues = ((DoubleVector) source).values();
        for (int index = 0; index < rowCount; index++) {
            values[size + index] = sourceValues[rows[index]];
        }
    }

    @Override
    void resizeArrays(int newCapacity) {
        values = Arrays.copyOf(values, newCapacity);
    }
}
