package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Booleans, integers, dates, times, timestamps, and unscaled numerics of up to 18 digits. */
public record LongVector(long[] values, boolean @Nullable [] nulls, int size) implements FlatVector {
    @Override
    public LongVector gatherRows(int[] rows, int rowCount) {
        return new LongVector(
                ArrayGather.gatherLongs(values, rows, rowCount),
                ArrayGather.gatherNulls(nulls, rows, rowCount),
                rowCount);
    }

    @Override
    public LongVector withNulls(boolean @Nullable [] newNulls) {
        return new LongVector(values, newNulls, size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        if (isNull(row)) {
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> values[row] != 0;
            case NUMERIC -> BigDecimal.valueOf(values[row], type.scale());
            default -> values[row];
        };
    }

    @Override
    public long getRetainedBytes() {
        return 48 + values.length * 9L;
    }
}
