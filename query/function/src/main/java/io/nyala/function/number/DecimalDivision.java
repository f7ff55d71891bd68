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
     * Replaces dividend by the quotient, rounded to scale. The unrounded quotient has at least 16 digits, so with operands of
     * at most 15 its own rounding cannot reach a tie at scale, and one division gives the same value.
     */
    public static boolean tryRoundQuotient(Decimal128 dividend, Decimal128 divisor, int scale) {
        int dividendShift = Math.max(0, scale - dividend.scale + divisor.scale);
        int divisorShift = Math.max(0, dividend.scale - divisor.scale - scale);
        if (!dividend.isNarrow()
                || !divisor.isNarrow()
                || divisor.low == 0
                || Decimals.countDigits(Math.abs(dividend.low)) + dividendShift >= Decimals.MIN_SIGNIFICANT_DIGITS
                || Decimals.countDigits(Math.abs(divisor.low)) + divisorShift >= Decimals.MIN_SIGNIFICANT_DIGITS) {
            return dividend.tryDivide(divisor) && dividend.tryRound(scale);
        }
        long denominator = Math.abs(divisor.low) * Decimals.getPowerOfTen(divisorShift);
        long magnitude =
                (2 * Math.abs(dividend.low) * Decimals.getPowerOfTen(dividendShift) + denominator) / (2 * denominator);
        long quotient = (dividend.low ^ divisor.low) < 0 ? -magnitude : magnitude;
        return dividend.tryAssign(quotient >> 63, quotient, scale);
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
