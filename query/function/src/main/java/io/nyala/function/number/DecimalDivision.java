package io.nyala.function.number;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Division of numeric at PostgreSQL's scale, which it estimates from the operands' leading base-10000 digits. */
public final class DecimalDivision {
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

    /** Divides two numerics that are given as unscaled values. */
    public static BigDecimal divideUnscaled(long dividend, int dividendScale, long divisor, int divisorScale) {
        Decimal128 quotient = new Decimal128();
        Decimal128 operand = new Decimal128();
        return quotient.tryAssign(dividend >> 63, dividend, dividendScale)
                        && operand.tryAssign(divisor >> 63, divisor, divisorScale)
                        && quotient.tryDivide(operand)
                ? quotient.toBigDecimal()
                : divideBoxed(BigDecimal.valueOf(dividend, dividendScale), BigDecimal.valueOf(divisor, divisorScale));
    }

    /**
     * Replaces dividend by the quotient, rounded to scale. The unrounded quotient has at least 17 digits, so for a dividend of
     * at most 16 its own rounding cannot reach a multiple of half a unit at scale, and one division gives the same value.
     */
    public static boolean tryRoundQuotient(Decimal128 dividend, Decimal128 divisor, int scale, RoundingMode mode) {
        int dividendShift = Math.max(0, scale - dividend.scale + divisor.scale);
        int divisorShift = Math.max(0, dividend.scale - divisor.scale - scale);
        if (!hasFewDigits(dividend, dividendShift) || !hasFewDigits(divisor, divisorShift) || divisor.low == 0) {
            return dividend.tryDivide(divisor) && dividend.tryRound(scale, mode);
        }
        long quotient = divideLongs(
                dividend.low * Decimals.getPowerOfTen(dividendShift),
                divisor.low * Decimals.getPowerOfTen(divisorShift),
                mode);
        return dividend.tryAssign(quotient >> 63, quotient, scale);
    }

    /** Both operands have few digits, and divisor is not zero. mode is HALF_UP, DOWN, FLOOR or CEILING. */
    static long divideLongs(long dividend, long divisor, RoundingMode mode) {
        boolean isNegative = (dividend ^ divisor) < 0;
        long denominator = Math.abs(divisor);
        long offset = mode == RoundingMode.HALF_UP
                ? denominator / 2
                : mode == (isNegative ? RoundingMode.FLOOR : RoundingMode.CEILING) ? denominator - 1 : 0;
        long magnitude = (Math.abs(dividend) + offset) / denominator;
        return isNegative ? -magnitude : magnitude;
    }

    private static boolean hasFewDigits(Decimal128 value, int addedDigitCount) {
        return value.isNarrow() && hasFewDigits(value.low, addedDigitCount);
    }

    static boolean hasFewDigits(long value, int addedDigitCount) {
        long limit = Decimals.getPowerOfTen(Math.max(0, Decimals.MIN_SIGNIFICANT_DIGITS - addedDigitCount));
        return addedDigitCount < Decimals.MIN_SIGNIFICANT_DIGITS && value < limit && value > -limit;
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

    private static int getLeadingDigit(BigDecimal value) {
        return Math.abs(value.scaleByPowerOfTen(-4 * Decimals.getWeight(value)).intValue());
    }
}
