package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.util.Arrays;

public final class ObjectVectorBuilder extends VectorBuilder {
    private Object[] values;
    private long valueBytes;

    public ObjectVectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        values = new Object[capacity];
    }

    @Override
    public ObjectVector build() {
        return new ObjectVector(values, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        return capacity * 5L + valueBytes;
    }

    @Override
    void appendBoxed(Object value) {
        reserveRows(1);
        values[size++] = value;
        valueBytes += ObjectVector.estimateValueBytes(value);
    }

    @Override
    void copyValues(FlatVector source, int[] rows, int rowCount) {
        Object[] sourceValues = ((ObjectVector) source).values();
        for (int index = 0; index < rowCount; index++) {
            values[size + index] = sourceValues[rows[index]];
            valueBytes += ObjectVector.estimateValueBytes(values[size + index]);
        }
    }

    @Override
    void resizeArrays(int newCapacity) {
        values = Arrays.copyOf(values, newCapacity);
    }
}
