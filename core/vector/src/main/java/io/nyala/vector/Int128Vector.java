package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Unscaled numerics of 19 to 38 digits, in two's complement.
 *
 * @param high null if every value fits in 64 bits, which lets kernels run their long loops
 */
public record Int128Vector(long[] low, long @Nullable [] high, boolean @Nullable [] nulls, int size)
        implements FlatVector {
    public static BigInteger toBigInteger(long high, long low) {
        if (high == low >> 63) {
            return BigInteger.valueOf(low);
        }
        return new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array());
    }

    public static BigDecimal toBigDecimal(long high, long low, int scale) {
        return high == low >> 63 ? BigDecimal.valueOf(low, scale) : new BigDecimal(toBigInteger(high, low), scale);
    }

    public long getHigh(int row) {
        return high == null ? low[row] >> 63 : high[row];
    }

    @Override
    public Int128Vector gatherRows(int[] rows, int rowCount) {
        return new Int128Vector(
                ArrayGather.gatherLongs(low, rows, rowCount),
                high == null ? null : ArrayGather.gatherLongs(high, rows, rowCount),
                ArrayGather.gatherNulls(nulls, rows, rowCount),
                rowCount);
    }

    @Override
    public Int128Vector withNulls(boolean @Nullable [] newNulls) {
        return new Int128Vector(low, high, newNulls, size);
    }

    @Override
    public @Nullable Object getValue(DataType type, int row) {
        return isNull(row) ? null : toBigDecimal(getHigh(row), low[row], type.scale());
    }

    @Override
    public long getRetainedBytes() {
        return 64 + low.length * (high == null ? 9L : 17L);
    }
}
