package io.nyala.function.number;

import io.nyala.vector.Int128Vector;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Division of numeric at PostgreSQL's scale, which it estimates from the operands' leading base-10000 digits. */
public final class DecimalDivision {
    /** A longer divisor leaves too few digits per step of the long division. */
    private static final int MAX_DIVISOR_DIGITS = 15;

    private DecimalDivision() {}

    public static BigDecimal divideValues(BigDecimal dividend, BigDecimal divisor) {
        return Decimals.isNarrow(dividend) && Decimals.isNarrow(divisor)
                ? divideUnscaled(
                        Decimals.getUnscaledLong(dividend),
                        dividend.scale(),
                        Decimals.getUnscaledLong(divisor),
                        divisor.scale())
                : divideBoxed(dividend, divisor);
    }

    /** Divides two numerics that are given as unscaled values, by long division into 128 bits. */
    public static BigDecimal divideUnscaled(long dividend, int dividendScale, long divisor, int divisorScale) {
        long numerator = Math.abs(dividend);
        long denominator = Math.abs(divisor);
        int numeratorDigits = Decimals.countDigits(numerator);
        int denominatorDigits = Decimals.countDigits(denominator);
        if (numerator <= 0 || denominator <= 0 || denominatorDigits > MAX_DIVISOR_DIGITS) {
            return divideBoxed(BigDecimal.valueOf(dividend, dividendScale), BigDecimal.valueOf(divisor, divisorScale));
        }
        int dividendWeight = (numeratorDigits - dividendScale - 1) >> 2;
        int divisorWeight = (denominatorDigits - divisorScale - 1) >> 2;
        int scale = chooseScale(
                dividendWeight - divisorWeight,
                getLeadingDigit(numerator, dividendScale + 4 * dividendWeight)
                        <= getLeadingDigit(denominator, divisorScale + 4 * divisorWeight),
                Math.max(dividendScale, divisorScale));
        int remainingDigits = scale - dividendScale + divisorScale;
        if (remainingDigits < 0 || numeratorDigits + remainingDigits - denominatorDigits >= DataType.MAX_PRECISION) {
            return divideBoxed(BigDecimal.valueOf(dividend, dividendScale), BigDecimal.valueOf(divisor, divisorScale));
        }
        long high = 0;
        long low = 0;
        long remainder = numerator;
        int stepDigits = Math.max(0, DataType.MAX_LONG_PRECISION - numeratorDigits);
        do {
            long factor = Decimals.getPowerOfTen(Math.min(stepDigits, remainingDigits));
            long digits = remainder * factor / denominator;
            remainder = remainder * factor - digits * denominator;
            remainingDigits -= stepDigits;
            stepDigits = DataType.MAX_LONG_PRECISION - denominatorDigits;
            digits += remainingDigits <= 0 && 2 * remainder >= denominator ? 1 : 0;
            high = high * factor + Math.unsignedMultiplyHigh(low, factor);
            low = low * factor + digits;
            high += Long.compareUnsigned(low, digits) < 0 ? 1 : 0;
        } while (remainingDigits > 0);
        boolean isNegative = (dividend ^ divisor) < 0;
        if (high == 0 && low >= 0) {
            return BigDecimal.valueOf(isNegative ? -low : low, scale);
        }
        return new BigDecimal(
                isNegative
                        ? Int128Vector.toBigInteger(low == 0 ? -high : ~high, -low)
                        : Int128Vector.toBigInteger(high, low),
                scale);
    }

    /**
     * Returns the result of divideUnscaled, rounded to scale. That result has at least 16 digits, so with operands of
     * at most 15 its own rounding cannot reach a tie at scale, and one division gives the same value.
     */
    public static BigDecimal roundQuotient(
            long dividend, int dividendScale, long divisor, int divisorScale, int scale) {
        int dividendShift = Math.max(0, scale - dividendScale + divisorScale);
        int divisorShift = Math.max(0, dividendScale - divisorScale - scale);
        if (divisor == 0
                || Decimals.countDigits(Math.abs(dividend)) + dividendShift > MAX_DIVISOR_DIGITS
                || Decimals.countDigits(Math.abs(divisor)) + divisorShift > MAX_DIVISOR_DIGITS) {
            return divideUnscaled(dividend, dividendScale, divisor, divisorScale)
                    .setScale(scale, RoundingMode.HALF_UP);
        }
        long denominator = Math.abs(divisor) * Decimals.getPowerOfTen(divisorShift);
        long magnitude =
                (2 * Math.abs(dividend) * Decimals.getPowerOfTen(dividendShift) + denominator) / (2 * denominator);
        return BigDecimal.valueOf((dividend ^ divisor) < 0 ? -magnitude : magnitude, scale);
    }

    static BigDecimal divideBoxed(BigDecimal dividend, BigDecimal divisor) {
        int scale = chooseScale(
                Decimals.getWeight(dividend) - Decimals.getWeight(divisor),
                getLeadingDigit(dividend) <= getLeadingDigit(divisor),
                Math.max(dividend.scale(), divisor.scale()));
        return dividend.divide(Decimals.checkDivisor(divisor), scale, RoundingMode.HALF_UP);
    }

    private static int chooseScale(int weightDifference, boolean hasSmallerLeadingDigit, int operandScale) {
        return Decimals.chooseResultScale(4 * (weightDifference - (hasSmallerLeadingDigit ? 1 : 0)), operandScale);
    }

    /** droppedDigits follow the leading base-10000 digit in magnitude, or are missing from it if negative. */
    private static long getLeadingDigit(long magnitude, int droppedDigits) {
        return droppedDigits >= 0
                ? magnitude / Decimals.getPowerOfTen(droppedDigits)
                : magnitude * Decimals.getPowerOfTen(-droppedDigits);
    }

    private static int getLeadingDigit(BigDecimal value) {
        return Math.abs(value.scaleByPowerOfTen(-4 * Decimals.getWeight(value)).intValue());
    }
}
