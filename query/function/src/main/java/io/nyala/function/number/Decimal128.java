package io.nyala.function.number;

import static io.nyala.vector.UnboxedDecimals.MAX_BIT_COUNT;
import static io.nyala.vector.UnboxedDecimals.MAX_SCALE;

import io.nyala.vector.Int128Vector;
import io.nyala.vector.UnboxedDecimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * A mutable numeric whose unscaled value has at most MAX_BIT_COUNT bits, so that a kernel allocates nothing per row. A method
 * whose name starts with "try" returns false if it cannot compute the exact result, and leaves its operands unspecified.
 * Confined to one thread.
 */
public final class Decimal128 {
    /** The bits of a base-10000 digit. */
    private static final int DIGIT_BITS = 14;
    /** Doubles find the leading digits of a magnitude of this many bits exactly, and it leaves a remainder that fits a long. */
    private static final int SHORT_BIT_COUNT = 45;
    /** Bounds the error of a first estimate, so that its correction is off by 1 at most. */
    private static final double MAX_QUOTIENT = 0x1p96;
    /** Bounds the remainder of a first estimate to less than 2^126. */
    private static final double MAX_DIVIDEND = 0x1p173;

    /** The powers of ten modulo 2^128, their bit counts and their nearest doubles. */
    private static final long[] POWER_LOWS = new long[2 * MAX_SCALE + 1];

    private static final long[] POWER_HIGHS = new long[POWER_LOWS.length];
    private static final int[] POWER_BIT_COUNTS = new int[POWER_LOWS.length];
    private static final double[] POWER_DOUBLES = new double[POWER_LOWS.length];
    private static final double[] INVERSE_POWER_DOUBLES = new double[POWER_LOWS.length];
    /** A value whose high word has a smaller magnitude can be multiplied by the power of ten. 0 for powers above 2^60. */
    private static final long[] MAX_FACTOR_HIGHS = new long[POWER_LOWS.length];

    static {
        for (int exponent = 0; exponent < POWER_LOWS.length; exponent++) {
            BigInteger power = BigInteger.TEN.pow(exponent);
            POWER_LOWS[exponent] = power.longValue();
            POWER_HIGHS[exponent] = power.shiftRight(Long.SIZE).longValue();
            POWER_BIT_COUNTS[exponent] = power.subtract(BigInteger.ONE).bitLength();
            POWER_DOUBLES[exponent] = power.doubleValue();
            INVERSE_POWER_DOUBLES[exponent] = BigDecimal.valueOf(1, exponent).doubleValue();
            MAX_FACTOR_HIGHS[exponent] = BigInteger.ONE
                    .shiftLeft(MAX_BIT_COUNT - Long.SIZE)
                    .divide(power)
                    .longValue();
        }
    }

    long high;
    long low;
    int scale;

    /**
     * Adds the values from firstRow on to the sums of their groups. Returns endRow, or else the first row that is not added, because
     * it has a larger scale than its sum or the sum would not fit.
     */
    public static int accumulateRows(
            UnboxedDecimals sums, int[] groupIds, UnboxedDecimals values, int firstRow, int endRow) {
        long[] sumLows = sums.low();
        long[] sumHighs = sums.high();
        for (int row = firstRow; row < endRow; row++) {
            int group = groupIds[row];
            int exponent = sums.scales()[group] - values.scales()[row];
            long valueHigh = values.high()[row];
            long valueLow = values.low()[row];
            if (exponent < 0 || (valueHigh ^ (valueHigh >> 63)) >= MAX_FACTOR_HIGHS[exponent]) {
                return row;
            }
            long factor = POWER_LOWS[exponent];
            long productLow = valueLow * factor;
            long sumLow = sumLows[group] + productLow;
            long sumHigh = sumHighs[group]
                    + (Math.unsignedMultiplyHigh(valueLow, factor)
                            + valueHigh * factor
                            + getBorrow(sumLow, productLow));
            if (!isWithinMaxBitCount(sumHigh)) {
                return row;
            }
            sumLows[group] = sumLow;
            sumHighs[group] = sumHigh;
        }
        return endRow;
    }

    /** Returns the entry of values at row, with a relative error of at most 2^-51. */
    public static double approximateValue(UnboxedDecimals values, int row) {
        return approximateWords(values.high()[row], values.low()[row]) * INVERSE_POWER_DOUBLES[values.scales()[row]];
    }

    public void loadValue(UnboxedDecimals source, int row) {
        high = source.high()[row];
        low = source.low()[row];
        scale = source.scales()[row];
    }

    public void storeValue(UnboxedDecimals target, int row) {
        target.high()[row] = high;
        target.low()[row] = low;
        target.scales()[row] = (byte) scale;
    }

    public boolean tryAssign(long newHigh, long newLow, int newScale) {
        high = newHigh;
        low = newLow;
        scale = newScale;
        return newScale >= 0 && newScale <= MAX_SCALE && isWithinMaxBitCount(newHigh);
    }

    boolean tryAssign(BigDecimal value) {
        UnboxedDecimals decimals = UnboxedDecimals.unboxValues(new Object[] {value}, 1);
        return decimals != null && tryAssign(decimals.high()[0], decimals.low()[0], value.scale());
    }

    public BigDecimal toBigDecimal() {
        return Int128Vector.toBigDecimal(high, low, scale);
    }

    /** Whether the unscaled value fits a long. */
    public boolean isNarrow() {
        return high == low >> 63;
    }

    public long getLow() {
        return low;
    }

    public int getSign() {
        return (int) (high >> 63) | ((high | low) == 0 ? 0 : 1);
    }

    public void negateValue() {
        negateIf(-1);
    }

    public void removeSign() {
        negateIf(high >> 63);
    }

    public boolean tryAdd(Decimal128 other) {
        int commonScale = Math.max(scale, other.scale);
        if (!tryRaiseScale(commonScale) || !other.tryRaiseScale(commonScale)) {
            return false;
        }
        addWords(other.high, other.low);
        return tryAssign(high, low, scale);
    }

    public boolean trySubtract(Decimal128 other) {
        other.negateValue();
        return tryAdd(other);
    }

    public boolean tryMultiply(Decimal128 other) {
        boolean fits = countBits() + other.countBits() <= MAX_BIT_COUNT;
        multiplyWords(other.high, other.low);
        return fits && tryAssign(high, low, scale + other.scale);
    }

    /** Computes DecimalDivision.divideValues. Fails for a divisor of zero. */
    public boolean tryDivide(Decimal128 divisor) {
        long signMask = (high ^ divisor.high) >> 63;
        if ((high | divisor.high) < 0) {
            removeSign();
            divisor.removeSign();
        }
        // The difference of the weights, less 1 unless the dividend has the greater leading digit.
        int weight = (getWeightAndDigit() - divisor.getWeightAndDigit() - 1) >> DIGIT_BITS;
        int quotientScale = Math.max(Decimals.MIN_SIGNIFICANT_DIGITS - 4 * weight, Math.max(scale, divisor.scale));
        if (quotientScale > MAX_SCALE
                || !tryDivideMagnitude(quotientScale - scale + divisor.scale, divisor.high, divisor.low)) {
            return false;
        }
        scale = quotientScale;
        if (signMask != 0) {
            negateValue();
        }
        return true;
    }

    /** Changes the scale to newScale, rounding half away from zero. */
    public boolean tryRound(long newScale) {
        return tryRound(newScale, RoundingMode.HALF_UP);
    }

    /** mode is HALF_UP, DOWN, FLOOR or CEILING. */
    public boolean tryRound(long newScale, RoundingMode mode) {
        if (newScale >= scale) {
            return newScale <= MAX_SCALE && tryRaiseScale((int) newScale);
        }
        int digitCount = (int) (scale - newScale);
        if (newScale < 0 || POWER_BIT_COUNTS[digitCount] > MAX_BIT_COUNT) {
            return false;
        }
        long signMask = high >> 63;
        removeSign();
        if (mode != RoundingMode.HALF_UP) {
            // Moving the magnitude by half a unit, or by 1 less, makes HALF_UP round it down or up.
            boolean roundsUp = mode == (signMask < 0 ? RoundingMode.FLOOR : RoundingMode.CEILING);
            long mask = roundsUp ? -1 : 0;
            subtractProduct(mask, roundsUp ? -5 : 5, POWER_HIGHS[digitCount - 1], POWER_LOWS[digitCount - 1]);
            addWords(mask, mask);
            low &= ~(high >> 63);
            high &= ~(high >> 63);
        }
        boolean isExact = tryDivideMagnitude(0, POWER_HIGHS[digitCount], POWER_LOWS[digitCount]);
        negateIf(signMask);
        scale = (int) newScale;
        return isExact;
    }

    /** Computes DecimalMath.computeSquareRoot. Fails unless this value is positive. */
    public boolean trySquareRoot() {
        return getSign() > 0
                && trySquareRoot(Decimals.chooseResultScale(2 * (getWeightAndDigit() >> DIGIT_BITS) + 1, scale));
    }

    /** Rounds the root to rootScale, which is at least the current scale. */
    boolean trySquareRoot(int rootScale) {
        if (getSign() <= 0 || rootScale > MAX_SCALE) {
            return false;
        }
        int exponent = 2 * rootScale - scale;
        double square = approximateWords(high, low) * POWER_DOUBLES[exponent];
        if (square >= MAX_DIVIDEND) {
            return false;
        }
        multiplyWords(POWER_HIGHS[exponent], POWER_LOWS[exponent]);
        long squareHigh = high;
        long squareLow = low;
        Decimal128 root = new Decimal128();
        root.assignWords(Math.sqrt(square));
        subtractProduct(root.high, root.low, root.high, root.low);
        long correction = (long) Math.floor(approximateWords(high, low) / (2 * Math.sqrt(square)));
        root.addWords(correction >> 63, correction);
        // The next integer is nearer if the remainder exceeds the root.
        high = squareHigh;
        low = squareLow;
        subtractProduct(root.high, root.low, root.high, root.low);
        root.addWords(0, -getLessMask(root.high, root.low, high, low));
        return tryAssign(root.high, root.low, rootScale);
    }

    /** Returns the number of decimal digits of the unscaled value, which is not negative. */
    private int countDigits() {
        int digitCount = (countBits() * 1233) >>> 12; // 1233 / 4096 is log10(2).
        return digitCount + 1 + (int) getLessMask(high, low, POWER_HIGHS[digitCount], POWER_LOWS[digitCount]);
    }

    void addWords(long otherHigh, long otherLow) {
        long sum = low + otherLow;
        high += otherHigh + (((low & otherLow) | ((low | otherLow) & ~sum)) >>> 63);
        low = sum;
    }

    /** Sets the unscaled value to the integer part of value, whose magnitude is below 2^124. */
    void assignWords(double value) {
        int shift = Math.max(0, Math.getExponent(value) - 61);
        long significand = (long) Double.longBitsToDouble(Double.doubleToRawLongBits(value) - ((long) shift << 52));
        low = significand << shift;
        high = significand >> 1 >> (63 - shift);
    }

    private boolean tryRaiseScale(int newScale) {
        int exponent = newScale - scale;
        if (exponent == 0) {
            return true;
        }
        boolean fits = countBits() + POWER_BIT_COUNTS[exponent] <= MAX_BIT_COUNT;
        multiplyWords(POWER_HIGHS[exponent], POWER_LOWS[exponent]);
        scale = newScale;
        return fits;
    }

    /**
     * Sets the unscaled value to itself times 10^exponent over the divisor, rounded half up. Neither is negative. A floating-point
     * quotient leaves a remainder so small that arithmetic modulo 2^128 finds it exactly, and a second one divides that.
     */
    private boolean tryDivideMagnitude(int exponent, long divisorHigh, long divisorLow) {
        return (isShort(high, low) && isShort(divisorHigh, divisorLow) && tryDivideShort(exponent, divisorLow))
                || tryDivideWide(exponent, divisorHigh, divisorLow);
    }

    private boolean tryDivideShort(int exponent, long divisor) {
        double reciprocal = 1.0 / (double) divisor;
        double estimate = (double) low * POWER_DOUBLES[exponent] * reciprocal;
        if (!(estimate < 0x1p67)) {
            return false;
        }
        long upperBits = (long) (estimate * 0x1p-8);
        long remainder = low * POWER_LOWS[exponent] - (upperBits << 8) * divisor;
        long correction = (long) Math.floor((double) remainder * reciprocal);
        correction += 1 + ((2 * (remainder - correction * divisor) - divisor) >> 63);
        high = (upperBits + (correction >> 8)) >> (Long.SIZE - 8);
        low = (upperBits << 8) + correction;
        return true;
    }

    private boolean tryDivideWide(int exponent, long divisorHigh, long divisorLow) {
        double dividend = approximateWords(high, low) * POWER_DOUBLES[exponent];
        double reciprocal = 1 / approximateWords(divisorHigh, divisorLow);
        double estimate = dividend * reciprocal;
        if (!(estimate < MAX_QUOTIENT && dividend < MAX_DIVIDEND)) {
            return false;
        }
        multiplyWords(POWER_HIGHS[exponent], POWER_LOWS[exponent]);
        long dividendHigh = high;
        long dividendLow = low;
        assignWords(estimate);
        long quotientHigh = high;
        long quotientLow = low;
        high = dividendHigh;
        low = dividendLow;
        subtractProduct(quotientHigh, quotientLow, divisorHigh, divisorLow);
        // The rounded correction is this one or the next integer, even if the error of the product crosses an integer.
        long correction = (long) Math.floor(approximateWords(high, low) * reciprocal);
        subtractProduct(correction >> 63, correction, divisorHigh, divisorLow);
        correction += 1 + getLessMask(high << 1 | low >>> 63, low << 1, divisorHigh, divisorLow);
        high = quotientHigh;
        low = quotientLow;
        addWords(correction >> 63, correction);
        return true;
    }

    /** Returns the exponent of the leading base-10000 digit, above the DIGIT_BITS of that digit. This value is not negative. */
    private int getWeightAndDigit() {
        boolean isShort = isShort(high, low);
        int digitCount = isShort ? Decimals.countDigits(low) : countDigits();
        int weight = (digitCount - scale - 1) >> 2;
        int exponent = scale + 4 * weight;
        // exponent is at least -4. The excess over 10,000 outweighs the rounding errors, and is less than a unit of
        // low.
        long digit = isShort
                ? (long) ((double) low * (10_000 + 0x1p-36) * INVERSE_POWER_DOUBLES[exponent + 4])
                : getWideLeadingDigit(exponent);
        return digitCount == 0 ? 0 : weight << DIGIT_BITS | (int) digit;
    }

    private long getWideLeadingDigit(int exponent) {
        long digit = (long) (approximateWords(high, low) * INVERSE_POWER_DOUBLES[exponent] + 0.5);
        long productHigh = Math.unsignedMultiplyHigh(digit, POWER_LOWS[exponent]) + digit * POWER_HIGHS[exponent];
        return digit + getLessMask(high, low, productHigh, digit * POWER_LOWS[exponent]);
    }

    private static boolean isShort(long high, long low) {
        return (high | low >>> SHORT_BIT_COUNT) == 0;
    }

    private int countBits() {
        return countMagnitudeBits(high, low);
    }

    /** Returns the bit count of a 128-bit integer without its sign. */
    public static int countMagnitudeBits(long high, long low) {
        long sign = high >> 63;
        int highZeroCount = Long.numberOfLeadingZeros(high ^ sign);
        return 2 * Long.SIZE - highZeroCount - (Long.numberOfLeadingZeros(low ^ sign) & -(highZeroCount >>> 6));
    }

    /** signMask is -1 or 0. */
    private void negateIf(long signMask) {
        high ^= signMask;
        low ^= signMask;
        addWords(0, -signMask);
    }

    private void multiplyWords(long otherHigh, long otherLow) {
        high = Math.unsignedMultiplyHigh(low, otherLow) + low * otherHigh + high * otherLow;
        low *= otherLow;
    }

    private void subtractProduct(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        long productLow = leftLow * rightLow;
        high -= Math.unsignedMultiplyHigh(leftLow, rightLow)
                + leftLow * rightHigh
                + leftHigh * rightLow
                + getBorrow(low, productLow);
        low -= productLow;
    }

    /** Returns -1 if left is less than right, and otherwise 0. Their difference must fit 128 bits. */
    private static long getLessMask(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return (leftHigh - rightHigh - getBorrow(leftLow, rightLow)) >> 63;
    }

    private static boolean isWithinMaxBitCount(long high) {
        return (high ^ (high >> 63)) >>> (MAX_BIT_COUNT - Long.SIZE) == 0;
    }

    private static long getBorrow(long left, long right) {
        return ((~left & right) | ((~left | right) & (left - right))) >>> 63;
    }

    /** Returns a 128-bit integer with a relative error of at most 2^-52. */
    private static double approximateWords(long high, long low) {
        return (double) (high + (low >>> 63)) * 0x1p64 + (double) low;
    }
}
