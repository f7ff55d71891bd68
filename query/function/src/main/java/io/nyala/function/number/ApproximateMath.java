package io.nyala.function.number;

import io.nyala.vector.UnboxedDecimals;
import java.math.BigDecimal;
import org.apache.commons.numbers.core.DD;

/**
 * Powers and logarithms of Decimal128 values in double-double arithmetic. Each "try" method replaces its first argument by the
 * result of DecimalMath, or returns false if that precision cannot decide the result's scale or its last digit.
 */
public final class ApproximateMath {
    /** Bounds the absolute error of computeLogarithm, and the relative error of computeExponential. */
    private static final double MAX_ERROR = 1e-23;
    /** A decimal exponent that is nearer than this to an integer is left to DecimalMath's own estimate. */
    private static final double EXPONENT_MARGIN = 1e-5;

    private static final double MAX_EXPONENT = 50;
    private static final int MAX_OPERAND_BITS = 104;
    private static final int MAX_INTEGER_EXPONENT = 16;
    private static final double LOG10_E = Math.log10(Math.E);
    private static final DD LOG_2 = DD.from(new BigDecimal("0.693147180559945309417232121458176568"));
    private static final DD LOG_10 = DD.from(new BigDecimal("2.302585092994045684017991454684364208"));
    private static final DD INVERSE_LOG_10 = LOG_10.reciprocal();
    private static final DD[] POWERS_OF_TEN = new DD[UnboxedDecimals.MAX_SCALE + 1];
    private static final DD[] INVERSE_POWERS_OF_TEN = new DD[POWERS_OF_TEN.length];

    private static final int TABLE_BITS = 8;
    private static final int TABLE_SIZE = 1 << TABLE_BITS;
    /** For each of TABLE_SIZE equal parts of the range from 1 to 2, about the reciprocal of its middle, and minus its logarithm. */
    private static final double[] RECIPROCALS = new double[TABLE_SIZE];

    private static final DD[] LOGARITHMS = new DD[TABLE_SIZE];
    /** 2^(index / TABLE_SIZE). */
    private static final DD[] ROOTS_OF_TWO = new DD[TABLE_SIZE];

    static {
        for (int exponent = 0; exponent < POWERS_OF_TEN.length; exponent++) {
            POWERS_OF_TEN[exponent] = DD.from(BigDecimal.TEN.pow(exponent));
            INVERSE_POWERS_OF_TEN[exponent] = POWERS_OF_TEN[exponent].reciprocal();
        }
        for (int index = 0; index < TABLE_SIZE; index++) {
            ROOTS_OF_TWO[index] = sumExponentialSeries(LOG_2.multiply((double) index / TABLE_SIZE));
            RECIPROCALS[index] = 1 / (1 + (index + 0.5) / TABLE_SIZE);
            // One Newton step doubles the digits of the floating-point logarithm.
            double estimate = -Math.log(RECIPROCALS[index]);
            LOGARITHMS[index] = DD.ONE
                    .subtract(sumExponentialSeries(DD.of(estimate)).multiply(RECIPROCALS[index]))
                    .add(estimate);
        }
    }

    private ApproximateMath() {}

    /** Returns the nearest double to the entry of decimals at row. */
    public static double convertToDouble(UnboxedDecimals decimals, int row) {
        Decimal128 value = new Decimal128();
        value.loadValue(decimals, row);
        DD result = convertOperand(value);
        return isConvertible(value) && result.hi() + result.lo() * 1.000001 == result.hi()
                ? result.hi()
                : decimals.getValue(row).doubleValue();
    }

    public static boolean tryExponential(Decimal128 value) {
        return isConvertible(value) && tryRoundExponential(convertOperand(value), MAX_ERROR, value.scale, value);
    }

    public static boolean tryNaturalLogarithm(Decimal128 value) {
        return tryScaledLogarithm(value, DD.ONE, 0, 0);
    }

    public static boolean tryDecimalLogarithm(Decimal128 value) {
        return tryScaledLogarithm(value, INVERSE_LOG_10, 0, 0);
    }

    public static boolean tryLogarithm(Decimal128 base, Decimal128 value) {
        if (!hasLogarithm(base)) {
            return false;
        }
        DD baseLogarithm = computeLogarithm(convertOperand(base));
        double magnitude = baseLogarithm.hi();
        return magnitude > 0.5
                && magnitude < 9.9
                && tryScaledLogarithm(value, baseLogarithm.reciprocal(), MAX_ERROR / magnitude, base.scale)
                && base.tryAssign(value.high, value.low, value.scale);
    }

    public static boolean tryPower(Decimal128 base, Decimal128 exponent) {
        if (!isConvertible(exponent) || base.getSign() == 0) {
            return false;
        }
        if (exponent.isNarrow() && exponent.scale <= 1 && exponent.low % Decimals.getPowerOfTen(exponent.scale) == 0) {
            return tryIntegerPower(base, exponent.low / Decimals.getPowerOfTen(exponent.scale), exponent);
        }
        DD factor = convertOperand(exponent);
        return hasLogarithm(base)
                && Math.rint(factor.hi()) != factor.hi()
                && Math.abs(factor.hi()) <= MAX_EXPONENT
                && tryRoundExponential(
                        multiplyValues(computeLogarithm(convertOperand(base)), factor),
                        MAX_ERROR * (1 + Math.abs(factor.hi())),
                        Math.max(base.scale, exponent.scale),
                        base);
    }

    private static boolean tryIntegerPower(Decimal128 base, long exponent, Decimal128 scratch) {
        int scale = Decimals.chooseResultScale(0, base.scale);
        boolean isExact =
                exponent > 0 && exponent <= MAX_INTEGER_EXPONENT && scratch.tryAssign(base.high, base.low, base.scale);
        for (int factorCount = 1; isExact && factorCount < exponent; factorCount++) {
            isExact = base.tryMultiply(scratch);
        }
        return isExact && base.tryRound(scale);
    }

    /** Computes ln(value) * factor. factor has the relative error factorError, and is the reciprocal of a number from 0.5 to 10. */
    private static boolean tryScaledLogarithm(Decimal128 value, DD factor, double factorError, int minScale) {
        if (!hasLogarithm(value)) {
            return false;
        }
        DD operand = convertOperand(value);
        DD logarithm = computeLogarithm(operand);
        double distance = Math.abs(operand.hi() - 1);
        double magnitude = Math.abs(logarithm.hi());
        int decimalExponent = 0;
        if (distance < 0.11 || magnitude > 9.9) {
            double exactExponent = Math.log10(distance < 0.1 ? distance : magnitude);
            if (distance < 1e-6 || Math.abs(distance - 0.1) < EXPONENT_MARGIN || isNearInteger(exactExponent)) {
                return false;
            }
            decimalExponent = (int) (distance < 0.1 ? Math.floor(exactExponent) : exactExponent);
        }
        return tryRoundResult(
                multiplyValues(logarithm, factor),
                (MAX_ERROR + magnitude * factorError) * factor.hi(),
                Decimals.chooseResultScale(decimalExponent, Math.max(value.scale, minScale)),
                value);
    }

    private static boolean tryRoundExponential(DD operand, double relativeError, int minScale, Decimal128 target) {
        double decimalExponent = operand.hi() * LOG10_E;
        if (Math.abs(operand.hi()) > MAX_EXPONENT
                || (Math.abs(decimalExponent) > 0.5 && isNearInteger(decimalExponent))) {
            return false;
        }
        DD result = computeExponential(operand);
        return tryRoundResult(
                result,
                result.hi() * relativeError,
                Decimals.chooseResultScale((int) decimalExponent, minScale),
                target);
    }

    private static boolean tryRoundResult(DD value, double maxError, int scale, Decimal128 target) {
        if (scale > UnboxedDecimals.MAX_SCALE) {
            return false;
        }
        DD scaled = multiplyValues(value, POWERS_OF_TEN[scale]);
        double upper = Math.rint(scaled.hi());
        double rest = (scaled.hi() - upper) + scaled.lo();
        double lower = Math.rint(rest);
        if (0.5 - Math.abs(rest - lower) <= maxError * POWERS_OF_TEN[scale].hi() + 1e-9) {
            return false;
        }
        target.assignWords(upper);
        target.addWords((long) lower >> 63, (long) lower);
        target.scale = scale;
        return true;
    }

    private static boolean isNearInteger(double value) {
        return Math.abs(value - Math.rint(value)) < EXPONENT_MARGIN;
    }

    private static boolean hasLogarithm(Decimal128 value) {
        return value.getSign() > 0 && isConvertible(value);
    }

    private static boolean isConvertible(Decimal128 value) {
        return Decimal128.countMagnitudeBits(value.high, value.low) <= MAX_OPERAND_BITS;
    }

    private static DD convertOperand(Decimal128 value) {
        DD unscaled =
                DD.ofSum((double) (value.high << 12 | value.low >>> 52) * 0x1p52, (double) (value.low << 12 >>> 12));
        return multiplyValues(unscaled, INVERSE_POWERS_OF_TEN[value.scale]);
    }

    /** DD.multiply does not use the fused instruction, and takes three times as long. */
    private static DD multiplyValues(DD left, DD right) {
        double product = left.hi() * right.hi();
        return DD.ofSum(
                product, Math.fma(left.hi(), right.hi(), -product) + (left.hi() * right.lo() + left.lo() * right.hi()));
    }

    /** Reduces value to 1 + x with x below 2^-9, where only two terms of the series need more than a double. */
    private static DD computeLogarithm(DD value) {
        int binaryExponent = Math.getExponent(value.hi());
        int index = (int) (Double.doubleToRawLongBits(value.hi()) >>> (52 - TABLE_BITS)) & (TABLE_SIZE - 1);
        double reciprocal = RECIPROCALS[index] * getPowerOfTwo(-binaryExponent);
        double product = value.hi() * reciprocal;
        double x = product - 1;
        double xError = Math.fma(value.hi(), reciprocal, -product) + value.lo() * reciprocal;
        double square = x * x;
        double tail = x * square * (1.0 / 3 - x / 4 + square * (1.0 / 5 - x * (1.0 / 6) + square * (1.0 / 7 - x / 8)));
        double octaves = binaryExponent * LOG_2.hi();
        DD base = DD.ofSum(octaves, LOGARITHMS[index].hi());
        DD series = DD.ofSum(x, -square / 2);
        DD sum = DD.ofSum(base.hi(), series.hi());
        double errors = Math.fma(binaryExponent, LOG_2.hi(), -octaves)
                + binaryExponent * LOG_2.lo()
                + LOGARITHMS[index].lo()
                + (xError / product - Math.fma(x, x, -square) / 2)
                + (base.lo() + series.lo() + sum.lo());
        return DD.ofSum(sum.hi(), errors + tail);
    }

    /** Reduces value to an x below 2^-9, where only two terms of the series of e^x - 1 need more than a double. */
    private static DD computeExponential(DD value) {
        int stepCount = (int) Math.rint(value.hi() * (TABLE_SIZE / LOG_2.hi()));
        DD reduced = value.subtract(multiplyValues(LOG_2, DD.of((double) stepCount / TABLE_SIZE)));
        double x = reduced.hi();
        double square = x * x;
        double tail = x
                * square
                * (1.0 / 6 + x * (1.0 / 24) + square * (1.0 / 120 + x * (1.0 / 720) + square * (1.0 / 5040)));
        DD series = DD.ofSum(x, square / 2);
        DD sum = DD.ofSum(1, series.hi());
        double errors = sum.lo() + series.lo() + Math.fma(x, x, -square) / 2 + reduced.lo() * sum.hi();
        return multiplyValues(DD.ofSum(sum.hi(), errors + tail), ROOTS_OF_TWO[stepCount & (TABLE_SIZE - 1)])
                .scalb(stepCount >> TABLE_BITS);
    }

    private static double getPowerOfTwo(int exponent) {
        return Double.longBitsToDouble((long) (Double.MAX_EXPONENT + exponent) << 52);
    }

    /** value is between 0 and 1. */
    private static DD sumExponentialSeries(DD value) {
        DD sum = DD.ONE;
        for (int index = 30; index > 0; index--) {
            sum = sum.multiply(value).divide(index).add(1.0);
        }
        return sum;
    }
}
