package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Boxed intervals and unconstrained numerics. The entry of a NULL row may be null. */
public record ObjectVector(Object[] values, boolean @Nullable [] nulls, int size) implements FlatVector {
    private static final int ESTIMATED_VALUE_BYTES = 48;

    @Override
    public ObjectVector gatherRows(int[] rows, int rowCount) {
        Object[] result = new Object[rowCount];
        for (int index = 0; index < rowCount; index++) {
            result[index] = values[rows[index]];
        }
        return new ObjectVector(result, ArrayGather.gatherNulls(nulls, rows, rowCount), rowCount);
    }

    @Override
    public ObjectVector withNulls(boolean @Nullable [] newNulls) {
        return new ObjectVector(values, newNulls, size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        return isNull(row) ? null : values[row];
    }

    @Override
    public long getRetainedBytes() {
        long byteCount = 48 + values.length * 5L;
        for (int row = 0; row < size; row++) {
            byteCount += estimateValueBytes(values[row]);
        }
        return byteCount;
    }

    static long estimateValueBytes(@Nullable Object value) {
        return ESTIMATED_VALUE_BYTES + (value instanceof BigDecimal number ? number.precision() / 2L : 0);
    }
}
