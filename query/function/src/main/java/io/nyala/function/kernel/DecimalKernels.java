package io.nyala.function.kernel;

import io.nyala.function.column.Vectors;
import io.nyala.function.number.Decimal128;
import io.nyala.function.number.DecimalDivision;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.function.type.CastRules;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Fixed-scale arithmetic: in 64 bits if the batch's values allow it, else in 128 bits, else on BigDecimal. */
public final class DecimalKernels {
    /** The high word of 10^38: a result whose high word has a smaller magnitude has at most 38 digits. */
    private static final long MAX_PRECISION_HIGH_WORD = 5_421_010_862_427_522_170L;

    private static final int DOUBLE_SIGNIFICAND_BITS = 53;

    private DecimalKernels() {}

    /** If the result is fixed-scale, the operands of ADD and SUBTRACT have its scale. */
    public static ScalarKernel bindArithmetic(ArithmeticOperator operator, CallSite site) {
        DataType type = site.resultType();
        RowFunction boxedFunction =
                row -> Decimals.fitValue(operator.applyBoxed(row.getNumeric(0), row.getNumeric(1)), type);
        if (!type.isFixedNumeric()) {
            ScalarKernel generalKernel = UnboxedDecimalKernels.bindOperation(
                    site,
                    switch (operator) {
                        case ADD -> Decimal128::tryAdd;
                        case SUBTRACT -> Decimal128::trySubtract;
                        case MULTIPLY -> Decimal128::tryMultiply;
                    },
                    boxedFunction);
            return UnboxedDecimalKernels.addNarrowPath(
                    site,
                    (left, right, _) -> switch (operator) {
                        case ADD -> left.addValues(right, 1);
                        case SUBTRACT -> left.addValues(right, -1);
                        case MULTIPLY -> left.multiplyValues(right);
                    },
                    generalKernel);
        }
        ScalarKernel boxedKernel = new RowKernel(site, true, boxedFunction);
        return (arguments, rowCount) -> {
            long[] left = Vectors.findLongs(arguments[0]);
            long[] right = Vectors.findLongs(arguments[1]);
            boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
            long[] low = new long[rowCount];
            if (left != null && right != null) {
                int bitCount = operator.applyWrapping(left, right, low, rowCount);
                if (bitCount < Long.SIZE || type.getPhysicalType() == PhysicalType.LONG) {
                    return Vectors.wrapLongs(type, low, nulls, rowCount);
                }
            }
            long[] high = new long[rowCount];
            boolean isExact = operator == ArithmeticOperator.MULTIPLY
                    ? multiplyWide(widenVector(arguments[0]), widenVector(arguments[1]), low, high, rowCount)
                    : addWide(
                            widenVector(arguments[0]),
                            widenVector(arguments[1]),
                            operator == ArithmeticOperator.SUBTRACT,
                            low,
                            high,
                            rowCount);
            return isExact
                    ? new Int128Vector(low, hasWideValue(low, high, rowCount) ? high : null, nulls, rowCount)
                    : boxedKernel.evaluateRows(arguments, rowCount);
        };
    }

    /** Rounds each quotient to roundedScale unless that is negative. */
    public static ScalarKernel bindDivision(CallSite site, int roundedScale, RoundingMode mode) {
        ScalarKernel generalKernel = UnboxedDecimalKernels.bindOperation(
                site,
                roundedScale < 0
                        ? Decimal128::tryDivide
                        : (dividend, divisor) ->
                                DecimalDivision.tryRoundQuotient(dividend, divisor, roundedScale, mode),
                row -> {
                    BigDecimal quotient =
                            Decimals.normalizeValue(DecimalDivision.divideValues(row.getNumeric(0), row.getNumeric(1)));
                    return roundedScale < 0 ? quotient : quotient.setScale(roundedScale, mode);
                });
        return roundedScale < 0
                ? generalKernel
                : UnboxedDecimalKernels.addNarrowPath(
                        site,
                        (dividends, divisors, nulls) -> dividends.roundQuotients(divisors, nulls, roundedScale, mode),
                        generalKernel);
    }

    /** If the result is fixed-scale, the operands have its type. */
    public static ScalarKernel bindRemainder(CallSite site) {
        return site.resultType().getPhysicalType() == PhysicalType.LONG
                ? IntegerKernels.bindDivision(TypeKind.BIGINT, true)
                : new RowKernel(site, true, row -> Decimals.getRemainder(row.getNumeric(0), row.getNumeric(1)));
    }

    /** Casts between fixed-point types, rounding half away from zero. Returns null if some value may not fit. */
    public static @Nullable FlatVector rescaleNarrowValues(
            FlatVector input, DataType source, DataType target, int rowCount) {
        long[] values = Vectors.findLongs(input);
        int scaleChange = target.scale() - source.scale();
        if (values == null || Math.abs(scaleChange) > DataType.MAX_LONG_PRECISION) {
            return null;
        }
        if (scaleChange == 0 && CastRules.isLossless(source, target)) {
            return Vectors.wrapLongs(target, values, input.nulls(), rowCount);
        }
        long factor = Decimals.getPowerOfTen(Math.abs(scaleChange));
        long[] result = scaleChange < 0 ? divideRounding(values, factor, RoundingMode.HALF_UP, rowCount) : values;
        long maxValue = getMaxUnscaledValue(target) / (scaleChange > 0 ? factor : 1);
        if (!isWithinLimit(result, maxValue, rowCount)) {
            return null;
        }
        return Vectors.wrapLongs(
                target, scaleChange > 0 ? multiplyByFactor(values, factor, rowCount) : result, input.nulls(), rowCount);
    }

    /** Divides by a power of ten. roundingMode is HALF_UP, DOWN, FLOOR or CEILING. */
    public static long[] divideRounding(long[] values, long divisor, RoundingMode roundingMode, int rowCount) {
        long positiveOffset = switch (roundingMode) {
            case HALF_UP -> divisor / 2;
            case CEILING -> divisor - 1;
            default -> 0;
        };
        long negativeOffset = switch (roundingMode) {
            case HALF_UP -> divisor / 2;
            case FLOOR -> divisor - 1;
            default -> 0;
        };
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            long quotient = values[row] / divisor;
            long remainder = values[row] - quotient * divisor;
            result[row] = quotient
                    + ((divisor - 1 - remainder - positiveOffset) >>> 63)
                    - ((divisor - 1 + remainder - negativeOffset) >>> 63);
        }
        return result;
    }

    /** Returns null unless one division gives the correctly rounded double for every value. */
    public static @Nullable FlatVector convertToDoubles(FlatVector input, int scale, int rowCount) {
        long[] values = Vectors.findLongs(input);
        if (values == null
                || scale > DataType.MAX_LONG_PRECISION
                || (scale > 0 && Vectors.countMagnitudeBits(values, rowCount) > DOUBLE_SIGNIFICAND_BITS)) {
            return null;
        }
        double divisor = (double) Decimals.getPowerOfTen(scale);
        double[] result = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            result[row] = values[row] / divisor;
        }
        return new DoubleVector(result, input.nulls(), rowCount);
    }

    /** Whether a 128-bit value certainly has at most 38 digits. */
    public static boolean isWithinMaxPrecision(long high) {
        return (high ^ (high >> 63)) < MAX_PRECISION_HIGH_WORD;
    }

    /** Returns a vector of LONG or INT128 values as an Int128Vector. */
    public static Int128Vector widenVector(FlatVector vector) {
        return vector instanceof Int128Vector wide
                ? wide
                : new Int128Vector(Vectors.getLongs(vector), null, vector.nulls(), vector.size());
    }

    private static long getMaxUnscaledValue(DataType type) {
        if (type.kind().isInteger()) {
            return -1L >>> (Long.SIZE - Integers.getMagnitudeBits(type.kind()));
        }
        return type.precision() > DataType.MAX_LONG_PRECISION
                ? Long.MAX_VALUE
                : Decimals.getPowerOfTen(type.precision()) - 1;
    }

    private static boolean isWithinLimit(long[] values, long maxValue, int rowCount) {
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            signs |= (maxValue - Math.abs(values[row])) | Math.abs(values[row]);
        }
        return signs >= 0;
    }

    private static long[] multiplyByFactor(long[] values, long factor, int rowCount) {
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            result[row] = values[row] * factor;
        }
        return result;
    }

    private static boolean hasWideValue(long[] low, long[] high, int rowCount) {
        long wideBits = 0;
        for (int row = 0; row < rowCount; row++) {
            wideBits |= high[row] ^ (low[row] >> 63);
        }
        return wideBits != 0;
    }

    /** Returns false if some result may exceed 38 digits. */
    private static boolean addWide(
            Int128Vector left, Int128Vector right, boolean isSubtraction, long[] low, long[] high, int rowCount) {
        long inversion = isSubtraction ? -1 : 0;
        boolean isExact = true;
        for (int row = 0; row < rowCount; row++) {
            long leftLow = left.low()[row];
            long rightLow = right.low()[row] ^ inversion;
            long leftHigh = left.getHigh(row);
            long rightHigh = right.getHigh(row) ^ inversion;
            low[row] = leftLow + rightLow - inversion;
            high[row] = leftHigh + rightHigh + (((leftLow & rightLow) | ((leftLow | rightLow) & ~low[row])) >>> 63);
            isExact &= ((leftHigh ^ high[row]) & (rightHigh ^ high[row])) >= 0 && isWithinMaxPrecision(high[row]);
        }
        return isExact;
    }

    /** Returns false if some result may exceed 38 digits. */
    private static boolean multiplyWide(Int128Vector left, Int128Vector right, long[] low, long[] high, int rowCount) {
        int maxBitCount = 0;
        for (int row = 0; row < rowCount; row++) {
            long leftLow = left.low()[row];
            long rightLow = right.low()[row];
            long leftHigh = left.getHigh(row);
            long rightHigh = right.getHigh(row);
            low[row] = leftLow * rightLow;
            high[row] = Math.unsignedMultiplyHigh(leftLow, rightLow) + leftLow * rightHigh + leftHigh * rightLow;
            maxBitCount = Math.max(
                    maxBitCount,
                    Decimal128.countMagnitudeBits(leftHigh, leftLow)
                            + Decimal128.countMagnitudeBits(rightHigh, rightLow));
        }
        return maxBitCount <= 126; // 2^126 < 10^38
    }
}
