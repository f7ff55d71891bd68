package io.nyala.vector;

import io.nyala.vector.type.DataType;
import org.jspecify.annotations.Nullable;

/** Row 0 of value, repeated size times. */
public record ConstantVector(FlatVector value, int size) implements Vector {
    public static ConstantVector of(DataType type, @Nullable Object boxedValue, int size) {
        VectorBuilder builder = VectorBuilder.create(type, 1);
        builder.appendValue(boxedValue);
        return new ConstantVector(builder.build(), size);
    }

    @Override
    public boolean isNull(int row) {
        return value.isNull(0);
    }

    @Override
    public ConstantVector gatherRows(int[] rows, int rowCount) {
        return new ConstantVector(value, rowCount);
    }

    @Override
    public FlatVector toFlat() {
        return value.gatherRows(new int[size], size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        return value.getValue(type, 0);
    }

    @Override
    public long getRetainedBytes() {
        return 24 + value.getRetainedBytes();
    }
}
