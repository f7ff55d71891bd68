package io.nyala.function.number;

import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import io.nyala.common.NyalaException;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The result types and the boxed arithmetic of numeric. A boxed numeric never has a negative scale. */
public final class Decimals {
    /** The limits of PostgreSQL's unconstrained numeric. */
    public static final int MAX_INTEGER_DIGITS = 131_072;

    public static final int MAX_SCALE = 16_383;
    /** Inexact operations return at least MIN_SIGNIFICANT_DIGITS digits, and a scale of at most MAX_RESULT_SCALE. */
    static final int MIN_SIGNIFICANT_DIGITS = 16;

    static final int MAX_RESULT_SCALE = 1000;
    /** A result whose type would exceed 38 digits stays fixed-scale only if this many integer digits remain. */
    private static final int MIN_CAPPED_INTEGER_DIGITS = 26;

    /** The same for + and -, whose result is at most twice an operand. It keeps numeric(38,18) fixed-scale. */
    private static final int MIN_CAPPED_ADDITION_DIGITS = 20;

    /** The integer digits that a sum may need beyond those of its values. */
    private static final int ROW_COUNT_DIGITS = 12;

    private static final long[] POWERS_OF_TEN = new long[DataType.MAX_LONG_PRECISION + 1];

    static {
        POWERS_OF_TEN[0] = 1;
        for (int exponent = 1; exponent < POWERS_OF_TEN.length; exponent++) {
            POWERS_OF_TEN[exponent] = POWERS_OF_TEN[exponent - 1] * 10;
        }
    }

    private Decimals() {}

    /** exponent is between 0 and 18. */
    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** Returns the number of decimal digits of magnitude, which is unsigned and at most 2^63, and 0 for 0. */
    public static int countDigits(long magnitude) {
        int digitCount = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12; // 1233 / 4096 is log10(2).
        return digitCount < POWERS_OF_TEN.length
                ? digitCount + (int) ((POWERS_OF_TEN[digitCount] - 1 - magnitude) >>> 63)
                : digitCount;
    }

    /** Whether the unscaled value has at most 18 digits. */
    public static boolean isNarrow(BigDecimal value) {
        return value.precision() <= DataType.MAX_LONG_PRECISION;
    }

    /** value is narrow. */
    public static long getUnscaledLong(BigDecimal value) {
        return value.scaleByPowerOfTen(value.scale()).longValue();
    }

    /** Whether vectors of type hold unscaled integers. */
    public static boolean isFixedPoint(DataType type) {
        return type.isFixedNumeric() || type.kind().isInteger();
    }

    /** Returns the maximum digit count before the decimal point of a fixed-point type. */
    public static int getIntegerDigits(DataType type) {
        return switch (type.kind()) {
            case SMALLINT -> 5;
            case INTEGER -> 10;
            case BIGINT -> 19;
            default -> type.precision() - type.scale();
        };
    }

    /** Returns numeric(p,s) with the given digits, or unconstrained numeric if p would exceed 38. */
    public static DataType getExactType(int integerDigits, int scale) {
        return integerDigits + scale > DataType.MAX_PRECISION
                ? DataType.NUMERIC
                : DataType.ofNumeric(Math.max(1, integerDigits + scale), scale);
    }

    /** Like getExactType, but prefers numeric(38,scale), on which a result beyond 38 digits is an error. */
    public static DataType getArithmeticType(int integerDigits, int scale) {
        return getCappedType(integerDigits, scale, MIN_CAPPED_INTEGER_DIGITS);
    }

    /** Returns the type of the sum or difference of two values of the fixed-scale operandType. */
    public static DataType getAdditionType(DataType operandType) {
        return getCappedType(getIntegerDigits(operandType) + 1, operandType.scale(), MIN_CAPPED_ADDITION_DIGITS);
    }

    /** Returns the digit count before the decimal point that holds the sum of 10^12 values of a fixed-point type. */
    public static int getSumIntegerDigits(DataType type) {
        return getIntegerDigits(type) + ROW_COUNT_DIGITS;
    }

    private static DataType getCappedType(int integerDigits, int scale, int minIntegerDigits) {
        return getExactType(Math.min(integerDigits, Math.max(minIntegerDigits, DataType.MAX_PRECISION - scale)), scale);
    }

    public static DataType getNarrowestType(BigDecimal value) {
        return getExactType(Math.max(0, value.precision() - value.scale()), value.scale());
    }

    /** Returns the numeric type that holds all values of two integer or numeric types. */
    public static DataType getCommonType(DataType left, DataType right) {
        if (!isFixedPoint(left) || !isFixedPoint(right)) {
            return DataType.NUMERIC;
        }
        return getExactType(
                Math.max(getIntegerDigits(left), getIntegerDigits(right)), Math.max(left.scale(), right.scale()));
    }

    /** Rounds value to the scale of type, and checks that it fits. */
    public static BigDecimal fitValue(BigDecimal value, DataType type) {
        if (!type.isFixedNumeric()) {
            return normalizeValue(value);
        }
        BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            throw createOverflowError(type);
        }
        return rounded;
    }

    /** Checks the limits of unconstrained numeric, and removes a negative scale. */
    public static BigDecimal normalizeValue(BigDecimal value) {
        if (value.signum() != 0 && (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS) {
            throw createFormatOverflowError();
        }
        return value.setScale(Math.clamp(value.scale(), 0, MAX_SCALE), RoundingMode.HALF_UP);
    }

    /** Rounds to significantDigits, which is at most 15, and removes trailing zeros. */
    public static BigDecimal convertDouble(double value, int significantDigits) {
        if (!Double.isFinite(value)) {
            throw createNonFiniteError();
        }
        int scale = significantDigits - 1 - (int) Math.floor(Math.log10(Math.abs(value)));
        if (value != 0 && scale >= 0 && scale < POWERS_OF_TEN.length) {
            double scaled = value * POWERS_OF_TEN[scale];
            double rounded = Math.rint(scaled);
            double error = Math.fma(value, (double) POWERS_OF_TEN[scale], -rounded);
            long digits = (long) rounded + (long) Math.rint(error);
            if (Math.abs(error) != 0.5
                    && Math.abs(scaled) > POWERS_OF_TEN[significantDigits - 1]
                    && countDigits(Math.abs(digits)) == significantDigits) {
                for (; scale > 0 && digits % 10 == 0; scale--) {
                    digits /= 10;
                }
                return BigDecimal.valueOf(digits, scale);
            }
        }
        return normalizeValue(
                new BigDecimal(value, new MathContext(significantDigits, RoundingMode.HALF_EVEN)).stripTrailingZeros());
    }

    public static BigDecimal getRemainder(BigDecimal dividend, BigDecimal divisor) {
        return dividend.subtract(
                dividend.divide(checkDivisor(divisor), 0, RoundingMode.DOWN).multiply(divisor));
    }

    public static BigDecimal checkDivisor(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw Integers.createDivisionByZeroError();
        }
        return divisor;
    }

    public static NyalaException createOverflowError(DataType type) {
        return new NyalaException(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "numeric field overflow: a value of type " + type + " must round to an absolute value less than 10^"
                        + getIntegerDigits(type));
    }

    public static NyalaException createFormatOverflowError() {
        return new NyalaException(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }

    public static NyalaException createNonFiniteError() {
        return new NyalaException(FEATURE_NOT_SUPPORTED, "NaN and infinity are not supported for type numeric");
    }

    /** Returns the scale of an inexact result whose leading digit has about the given decimal exponent. */
    static int chooseResultScale(int decimalExponent, int operandScale) {
        return Math.clamp(Math.max(MIN_SIGNIFICANT_DIGITS - decimalExponent, operandScale), 0, MAX_RESULT_SCALE);
    }

    /** Returns the exponent of the leading base-10000 digit. */
    static int getWeight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
    }
}
