package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Appends to one builder per field. */
final class StructVectorBuilder extends VectorBuilder {
    private final VectorBuilder[] fields;

    StructVectorBuilder(DataType type, int capacity) {
        super(type, capacity);
        fields = new VectorBuilder[type.children().size()];
        Arrays.setAll(fields, index -> create(type.children().get(index), capacity));
    }

    @Override
    public void appendNull() {
        super.appendNull();
        for (VectorBuilder field : fields) {
            field.appendNull();
        }
    }

    @Override
    public StructVector build() {
        FlatVector[] vectors = new FlatVector[fields.length];
        Arrays.setAll(vectors, index -> fields[index].build());
        return new StructVector(vectors, nulls, size);
    }

    @Override
    public long getRetainedBytes() {
        long byteCount = capacity;
        for (VectorBuilder field : fields) {
            byteCount += field.getRetainedBytes();
        }
        return byteCount;
    }

    @Override
    void appendBoxed(Object value) {
        reserveRows(1);
        for (int index = 0; index < fields.length; index++) {
            fields[index].appendValue(((List<?>) value).get(index));
        }
        size++;
    }

    @Override
    void copyValues(FlatVector source, int[] rows, int rowCount) {
        for (int index = 0; index < fields.length; index++) {
            fields[index].appendRows(((StructVector) source).fields()[index], rows, rowCount);
        }
    }

    /** The builders of the fields grow by themselves. */
    @Override
    void resizeArrays(int newCapacity) {}
}
