package io.nyala.function.number;

import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.UnboxedDecimals;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * The numerics of one batch, if they have one scale and fit a long. An operation returns the same values as that of
 * Decimal128, or null if it cannot do so for every row.
 */
public final class NarrowDecimals {
    /** The sum of two magnitudes of this many bits fits a long. */
    private static final int MAX_BIT_COUNT = 61;

    private static final int MAX_BITS_PER_DIGIT = 4;

    private final long[] values;
    private final int scale;
    private final int rowCount;

    /** No magnitude exceeds 2^bitCount, not even that of a NULL row. */
    private final int bitCount;

    private NarrowDecimals(long[] values, int scale, int rowCount) {
        this.values = values;
        this.scale = scale;
        this.rowCount = rowCount;
        long magnitudeBits = 0;
        for (int row = 0; row < rowCount; row++) {
            magnitudeBits |= values[row] ^ (values[row] >> 63);
        }
        bitCount = Long.SIZE - Long.numberOfLeadingZeros(magnitudeBits);
    }

    /**
     * Returns null unless the first rowCount numbers of vector are unboxed, fit a long and have one scale.
     *
     * @param fixedScale the scale of the vector's type. It is ignored for an ObjectVector
     */
    public static @Nullable NarrowDecimals findValues(FlatVector vector, int fixedScale, int rowCount) {
        if (vector instanceof LongVector longs) {
            return new NarrowDecimals(longs.values(), fixedScale, rowCount);
        } else if (vector instanceof Int128Vector wide && wide.high() == null) {
            return new NarrowDecimals(wide.low(), fixedScale, rowCount);
        }
        UnboxedDecimals decimals = vector instanceof ObjectVector objects ? objects.findDecimals() : null;
        if (decimals == null || rowCount == 0) {
            return null;
        }
        long[] low = decimals.low();
        long[] high = decimals.high();
        byte[] scales = decimals.scales();
        for (int row = 0; row < rowCount; row++) {
            if (scales[row] != scales[0] || high[row] != low[row] >> 63) {
                return null;
            }
        }
        return new NarrowDecimals(low, scales[0], rowCount);
    }

    public int getScale() {
        return scale;
    }

    /** Returns the unscaled values, without copying them. */
    public LongVector toVector(boolean @Nullable [] nulls) {
        return new LongVector(values, nulls, rowCount);
    }

    /** @param otherSign 1 to add other, or -1 to subtract it */
    public @Nullable NarrowDecimals addValues(NarrowDecimals other, int otherSign) {
        int resultScale = Math.max(scale, other.scale);
        if (bitCount + MAX_BITS_PER_DIGIT * (resultScale - scale) > MAX_BIT_COUNT
                || other.bitCount + MAX_BITS_PER_DIGIT * (resultScale - other.scale) > MAX_BIT_COUNT) {
            return null;
        }
        long factor = Decimals.getPowerOfTen(resultScale - scale);
        long otherFactor = otherSign * Decimals.getPowerOfTen(resultScale - other.scale);
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            results[row] = values[row] * factor + other.values[row] * otherFactor;
        }
        return new NarrowDecimals(results, resultScale, rowCount);
    }

    public @Nullable NarrowDecimals multiplyValues(NarrowDecimals other) {
        if (bitCount + other.bitCount > MAX_BIT_COUNT || scale + other.scale > UnboxedDecimals.MAX_SCALE) {
            return null;
        }
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            results[row] = values[row] * other.values[row];
        }
        return new NarrowDecimals(results, scale + other.scale, rowCount);
    }

    /** Computes DecimalDivision.tryRoundQuotient. Returns null if a row that is not among nulls has a divisor of zero. */
    public @Nullable NarrowDecimals roundQuotients(
            NarrowDecimals divisors, boolean @Nullable [] nulls, int resultScale, RoundingMode mode) {
        int dividendShift = Math.max(0, resultScale - scale + divisors.scale);
        int divisorShift = Math.max(0, scale - divisors.scale - resultScale);
        if (!hasFewDigits(dividendShift) || !divisors.hasFewDigits(divisorShift)) {
            return null;
        }
        long dividendFactor = Decimals.getPowerOfTen(dividendShift);
        long divisorFactor = Decimals.getPowerOfTen(divisorShift);
        long[] results = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            long divisor = divisors.values[row] * divisorFactor;
            if (divisor != 0) {
                results[row] = DecimalDivision.divideLongs(values[row] * dividendFactor, divisor, mode);
            } else if (nulls == null || !nulls[row]) {
                return null;
            }
        }
        return new NarrowDecimals(results, resultScale, rowCount);
    }

    private boolean hasFewDigits(int addedDigitCount) {
        return bitCount <= MAX_BIT_COUNT && DecimalDivision.hasFewDigits(1L << bitCount, addedDigitCount);
    }
}
