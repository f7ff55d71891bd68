package io.nyala.function.number;

import static io.nyala.common.SqlState.INVALID_ARGUMENT_FOR_LOGARITHM;
import static io.nyala.common.SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION;
import static io.nyala.common.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationBudget;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.stream.LongStream;

/** Roots, powers and logarithms of numeric, correctly rounded at the result scale that PostgreSQL 15 chooses. */
public final class DecimalMath {
    private static final int GUARD_DIGITS = 20;
    private static final double LOG10_E = Math.log10(Math.E);
    /** exp of a larger magnitude overflows, or rounds to zero. */
    private static final double MAX_EXP_ARGUMENT = 6000;

    private static final int MAX_UNCANCELLABLE_GCD_BITS = 50_000;
    private static final int MAX_EXACT_POWER_DIGITS = 120;
    private static final int MAX_FACTORIAL_ARGUMENT = 32_177;

    private DecimalMath() {}

    public static BigDecimal computeSquareRoot(BigDecimal value) {
        if (value.signum() < 0) {
            throw new NyalaException(
                    INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
        return computeSquareRoot(value, Decimals.chooseResultScale(2 * Decimals.getWeight(value) + 1, value.scale()));
    }

    /** value is not negative. */
    public static BigDecimal computeSquareRoot(BigDecimal value, int scale) {
        Decimal128 unboxed = new Decimal128();
        if (scale >= value.scale() && unboxed.tryAssign(value) && unboxed.trySquareRoot(scale)) {
            return unboxed.toBigDecimal();
        }
        BigInteger root = value.setScale(2 * (scale + 1), RoundingMode.DOWN)
                .unscaledValue()
                .sqrt();
        return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal computeExponential(BigDecimal value) {
        int exponent = (int) Math.clamp(value.doubleValue() * LOG10_E, -MAX_EXP_ARGUMENT, MAX_EXP_ARGUMENT);
        return roundExponential(value, Decimals.chooseResultScale(exponent, value.scale()));
    }

    public static BigDecimal computeNaturalLogarithm(BigDecimal value) {
        checkLogarithmArgument(value.signum());
        return roundLogarithm(value, Decimals.chooseResultScale(estimateLogarithmExponent(value), value.scale()));
    }

    public static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
        checkLogarithmArgument(base.signum());
        checkLogarithmArgument(value.signum());
        int baseExponent = estimateLogarithmExponent(base);
        int scale = Decimals.chooseResultScale(
                estimateLogarithmExponent(value) - baseExponent, Math.max(base.scale(), value.scale()));
        int workingScale = scale + GUARD_DIGITS + 2 * Math.clamp(-baseExponent, 0, Decimals.MAX_RESULT_SCALE);
        return approximateLogarithm(value, workingScale)
                .divide(Decimals.checkDivisor(approximateLogarithm(base, workingScale)), scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
        boolean isIntegral =
                exponent.scale() == 0 || exponent.stripTrailingZeros().scale() <= 0;
        checkPowerArguments(base.signum(), exponent.signum(), isIntegral);
        int integralScale = Decimals.chooseResultScale(0, base.scale());
        boolean isSmallInteger = isIntegral && exponent.toBigInteger().bitLength() < Integer.SIZE;
        if (base.signum() == 0) {
            return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0)
                    .setScale(isSmallInteger ? integralScale : Decimals.MIN_SIGNIFICANT_DIGITS);
        }
        if (isSmallInteger) {
            return raiseToInteger(base, exponent.intValue(), integralScale);
        }
        int exponentDigits = Math.clamp(exponent.precision() - exponent.scale(), 0, Decimals.MAX_RESULT_SCALE);
        int estimateScale =
                Math.max(0, 8 - estimateLogarithmExponent(base.abs())); // The scale follows from an 8-digit estimate.
        BigDecimal estimate = roundLogarithm(base.abs(), estimateScale);
        double resultExponent = estimate.multiply(exponent)
                        .setScale(estimateScale, RoundingMode.HALF_UP)
                        .doubleValue()
                * LOG10_E;
        int clampedExponent = (int) Math.clamp(resultExponent, -MAX_EXP_ARGUMENT, MAX_EXP_ARGUMENT * LOG10_E);
        int scale = Decimals.chooseResultScale(clampedExponent, Math.max(base.scale(), exponent.scale()));
        BigDecimal logarithm =
                approximateLogarithm(base.abs(), scale + Math.max(0, clampedExponent) + exponentDigits + GUARD_DIGITS);
        BigDecimal magnitude = roundExponential(logarithm.multiply(exponent), scale);
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? magnitude.negate() : magnitude;
    }

    public static BigDecimal computeFactorial(long value) {
        if (value < 0) {
            throw new NyalaException(NUMERIC_VALUE_OUT_OF_RANGE, "factorial of a negative number is undefined");
        }
        if (value > MAX_FACTORIAL_ARGUMENT) {
            throw Decimals.createFormatOverflowError();
        }
        return new BigDecimal(LongStream.rangeClosed(2, value)
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.ONE, BigInteger::multiply));
    }

    public static BigDecimal computeGreatestCommonDivisor(BigDecimal left, BigDecimal right) {
        int scale = Math.max(left.scale(), right.scale());
        BigInteger dividend = left.setScale(scale).unscaledValue().abs();
        BigInteger divisor = right.setScale(scale).unscaledValue().abs();
        // BigInteger.gcd takes seconds on the longest values, and cannot be cancelled.
        while (divisor.bitLength() > MAX_UNCANCELLABLE_GCD_BITS) {
            EvaluationBudget.checkCancellation();
            BigInteger remainder = dividend.mod(divisor);
            dividend = divisor;
            divisor = remainder;
        }
        return new BigDecimal(dividend.gcd(divisor), scale);
    }

    public static BigDecimal computeLeastCommonMultiple(BigDecimal left, BigDecimal right) {
        BigDecimal divisor = computeGreatestCommonDivisor(left, right);
        return divisor.signum() == 0
                ? divisor
                : Decimals.normalizeValue(
                        left.multiply(right).abs().divide(divisor, divisor.scale(), RoundingMode.UNNECESSARY));
    }

    public static void checkLogarithmArgument(double value) {
        if (value <= 0) {
            throw new NyalaException(
                    INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
        }
    }

    public static void checkPowerArguments(double base, double exponent, boolean isExponentIntegral) {
        if (base == 0 && exponent < 0) {
            throw new NyalaException(
                    INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
        }
        if (base < 0 && !isExponentIntegral) {
            throw new NyalaException(
                    INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    private static BigDecimal raiseToInteger(BigDecimal base, int exponent, int scale) {
        if (Math.abs((long) exponent) * Math.max(base.precision(), base.scale()) <= MAX_EXACT_POWER_DIGITS) {
            BigDecimal power = BigDecimal.ONE;
            for (int count = 0; count < Math.abs(exponent); count++) {
                power = power.multiply(base);
            }
            return exponent < 0
                    ? BigDecimal.ONE.divide(power, scale, RoundingMode.HALF_UP)
                    : power.setScale(scale, RoundingMode.HALF_UP);
        }
        double resultExponent = estimateLogarithm(base.abs()) * LOG10_E * exponent;
        if (resultExponent > Decimals.MAX_INTEGER_DIGITS) {
            throw Decimals.createFormatOverflowError();
        }
        if (resultExponent < -scale - 2) {
            return BigDecimal.ZERO.setScale(scale);
        }
        MathContext precision = new MathContext((int) resultExponent + scale + GUARD_DIGITS);
        BigDecimal power = base.pow(exponent / 4, precision)
                .pow(4, precision)
                .multiply(base.pow(exponent % 4, precision)); // pow accepts nine digits.
        return Decimals.normalizeValue(power.setScale(scale, RoundingMode.HALF_UP));
    }

    private static BigDecimal roundLogarithm(BigDecimal value, int scale) {
        return approximateLogarithm(value, scale + GUARD_DIGITS).setScale(scale, RoundingMode.HALF_UP);
    }

    private static BigDecimal roundExponential(BigDecimal value, int scale) {
        if (value.doubleValue() >= MAX_EXP_ARGUMENT) {
            throw Decimals.createFormatOverflowError();
        }
        int digitCount = (int) (Math.max(value.doubleValue(), -MAX_EXP_ARGUMENT) * LOG10_E) + scale;
        return (digitCount < -2
                        ? BigDecimal.ZERO
                        : approximateExponential(value, new MathContext(digitCount + GUARD_DIGITS)))
                .setScale(scale, RoundingMode.HALF_UP);
    }

    /** Sums the Taylor series of value / 2^n, and squares the sum n times. */
    private static BigDecimal approximateExponential(BigDecimal value, MathContext precision) {
        int halvingCount = Math.max(0, Math.getExponent(value.doubleValue()) + 8);
        MathContext working = new MathContext(precision.getPrecision() + halvingCount);
        BigDecimal reduced = value.divide(BigDecimal.TWO.pow(halvingCount), working);
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = BigDecimal.ONE;
        for (int index = 1; term.signum() != 0; index++) {
            term = term.multiply(reduced).divide(BigDecimal.valueOf(index), working.getPrecision(), RoundingMode.DOWN);
            sum = sum.add(term);
        }
        for (int index = 0; index < halvingCount; index++) {
            sum = sum.multiply(sum, working);
        }
        return sum;
    }

    /** Refines a floating-point estimate by Halley's method, which triples the correct digits in each step. */
    private static BigDecimal approximateLogarithm(BigDecimal value, int scale) {
        BigDecimal result = new BigDecimal(estimateLogarithm(value));
        for (int correctDigits = 8; correctDigits < scale; ) {
            correctDigits = Math.min(3 * correctDigits, scale);
            MathContext precision = new MathContext(correctDigits + 8);
            BigDecimal power = approximateExponential(result, precision);
            BigDecimal correction = value.subtract(power, precision)
                    .divide(value.add(power, precision), correctDigits + 4, RoundingMode.HALF_UP);
            result = result.add(correction).add(correction);
        }
        return result;
    }

    private static double estimateLogarithm(BigDecimal value) {
        if (isNearOne(value)) {
            return Math.log1p(value.subtract(BigDecimal.ONE).doubleValue());
        }
        int exponent = value.precision() - value.scale() - 1;
        return Math.log(value.scaleByPowerOfTen(-exponent).doubleValue()) + exponent / LOG10_E;
    }

    /** Returns about the decimal exponent of the natural logarithm of value. */
    private static int estimateLogarithmExponent(BigDecimal value) {
        if (!isNearOne(value)) {
            return (int) Math.log10(Math.abs(estimateLogarithm(value)));
        }
        BigDecimal difference = value.subtract(BigDecimal.ONE);
        return difference.signum() == 0 ? 0 : difference.precision() - difference.scale() - 1;
    }

    private static boolean isNearOne(BigDecimal value) {
        return value.subtract(BigDecimal.ONE).abs().compareTo(BigDecimal.valueOf(1, 1)) <= 0;
    }
}
