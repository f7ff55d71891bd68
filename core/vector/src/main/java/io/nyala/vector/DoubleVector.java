package io.nyala.vector;

import io.nyala.vector.type.DataType;
import org.jspecify.annotations.Nullable;

/** Values of real and double precision. */
public record DoubleVector(double[] values, boolean @Nullable [] nulls, int size) implements FlatVector {
    @Override
    public DoubleVector gatherRows(int[] rows, int rowCount) {
        double[] result = new double[rowCount];
        for (int index = 0; index < rowCount; index++) {
            result[index] = values[rows[index]];
        }
        return new DoubleVector(result, ArrayGather.gatherNulls(nulls, rows, rowCount), rowCount);
    }

    @Override
    public DoubleVector withNulls(boolean @Nullable [] newNulls) {
        return new DoubleVector(values, newNulls, size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        return isNull(row) ? null : values[row];
    }

    @Override
    public long getRetainedBytes() {
        return 48 + values.length * 9L;
    }
}
