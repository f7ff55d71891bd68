package io.nyala.vector;

import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Unconstrained numerics as unscaled 128-bit integers in two's complement, each with its own scale. */
public record UnboxedDecimals(long[] low, long[] high, byte[] scales) {
    public static final int BYTES_PER_VALUE = 2 * Long.BYTES + 1;
    public static final int MAX_SCALE = 60;
    /** The bits of a magnitude. The sum of two values cannot overflow, and has at most 38 digits. */
    public static final int MAX_BIT_COUNT = 124;

    /** Creates valueCount zeros. */
    public UnboxedDecimals(int valueCount) {
        this(new long[valueCount], new long[valueCount], new byte[valueCount]);
    }

    /** Returns null if one of the first valueCount values is not a numeric, or exceeds MAX_SCALE or MAX_BIT_COUNT. A null becomes 0. */
    public static @Nullable UnboxedDecimals unboxValues(Object[] values, int valueCount) {
        UnboxedDecimals result = new UnboxedDecimals(valueCount);
        for (int row = 0; row < valueCount; row++) {
            if (values[row] != null && !(values[row] instanceof BigDecimal value && result.trySetValue(row, value))) {
                return null;
            }
        }
        return result;
    }

    /** Pads with zeros if endRow exceeds the length. */
    public UnboxedDecimals copyRange(int firstRow, int endRow) {
        return new UnboxedDecimals(
                Arrays.copyOfRange(low, firstRow, endRow),
                Arrays.copyOfRange(high, firstRow, endRow),
                Arrays.copyOfRange(scales, firstRow, endRow));
    }

    public BigDecimal getValue(int row) {
        return Int128Vector.toBigDecimal(high[row], low[row], scales[row]);
    }

    UnboxedDecimals gatherRows(int[] rows, int rowCount) {
        byte[] gatheredScales = new byte[rowCount];
        for (int index = 0; index < rowCount; index++) {
            gatheredScales[index] = scales[rows[index]];
        }
        return new UnboxedDecimals(
                ArrayGather.gatherLongs(low, rows, rowCount),
                ArrayGather.gatherLongs(high, rows, rowCount),
                gatheredScales);
    }

    private boolean trySetValue(int row, BigDecimal value) {
        if (value.scale() < 0 || value.scale() > MAX_SCALE) {
            return false;
        }
        scales[row] = (byte) value.scale();
        if (value.precision() <= DataType.MAX_LONG_PRECISION) {
            low[row] = value.scaleByPowerOfTen(value.scale()).longValue();
            high[row] = low[row] >> 63;
            return true;
        }
        BigInteger unscaled = value.unscaledValue();
        low[row] = unscaled.longValue();
        high[row] = unscaled.shiftRight(Long.SIZE).longValue();
        return unscaled.bitLength() <= MAX_BIT_COUNT;
    }
}
