package io.nyala.coordinator.inference;

import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Finds out whether the trailing zeros of a column's numbers carry meaning, as in the versions 1.1 and 1.10. */
final class DecimalSpellings {
    private static final int MAX_REMEMBERED_COUNT = 8192;

    /** Added to a remembered scale, so that +1 and 1 are two spellings. */
    private static final int PLUS_SIGN_OFFSET = 1 << 24;

    /** The number of fractional digits with which each value was written, by a hash of the value. */
    private final Long2IntMap scalesByValue = new Long2IntOpenHashMap();

    private int integerDigitCount;
    private int minScale = Integer.MAX_VALUE;
    private int maxScale;

    /** Whether a fraction other than the .0 of a printed float ends with a zero. */
    private boolean hasPaddedFraction;

    private boolean hasTwoSpellings;
    private boolean ignoresSpellings;

    /** The scale range of the values with an exponent. A value that is not written like 1.50E-7 counts as -1. */
    private int minExponentScale = Integer.MAX_VALUE;

    private int maxExponentScale = Integer.MIN_VALUE;

    /** Whether a zero is written like 0E-18, which no printed float is. */
    private boolean hasScaledZero;

    /** Returns false if text has an exponent or is no finite number. */
    boolean addNumber(String text) {
        int pointIndex = text.length();
        long hash = 0;
        long valueHash = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character > '9') {
                addExponent(text, index, Math.max(0, index - pointIndex - 1));
                return false;
            }
            pointIndex = character == '.' ? index : pointIndex;
            hash = character == '+' ? hash : hash * 1_000_003 + character;
            valueHash = index < pointIndex || character > '0' ? hash : valueHash;
        }
        int scale = Math.max(0, text.length() - pointIndex - 1);
        integerDigitCount = Math.max(integerDigitCount, pointIndex);
        minScale = Math.min(minScale, scale);
        maxScale = Math.max(maxScale, scale);
        hasPaddedFraction |= scale > 1 && text.endsWith("0");
        rememberScale(valueHash, text.startsWith("+") ? scale + PLUS_SIGN_OFFSET : scale, true);
        return true;
    }

    void mergeSpellings(DecimalSpellings other, boolean isSameFile) {
        integerDigitCount = Math.max(integerDigitCount, other.integerDigitCount);
        minScale = Math.min(minScale, other.minScale);
        maxScale = Math.max(maxScale, other.maxScale);
        hasPaddedFraction |= other.hasPaddedFraction;
        minExponentScale = Math.min(minExponentScale, other.minExponentScale);
        maxExponentScale = Math.max(maxExponentScale, other.maxExponentScale);
        hasScaledZero |= other.hasScaledZero;
        hasTwoSpellings |= other.hasTwoSpellings;
        if (!isFull()) {
            other.scalesByValue
                    .long2IntEntrySet()
                    .forEach(entry -> rememberScale(entry.getLongKey(), entry.getIntValue(), isSameFile));
        }
    }

    /** Later numbers may be spelled in any number of ways. */
    void ignoreSpellings() {
        ignoresSpellings = true;
    }

    boolean hasMixedScales() {
        return minScale < maxScale;
    }

    /** Whether one number has two spellings, or may have among more values than are remembered. */
    boolean mayMerge() {
        return hasTwoSpellings || (isFull() && hasPaddedFraction && hasMixedScales());
    }

    /** Whether some values have an exponent, although the spellings show that the column holds decimals and not floats. */
    boolean hasDecimalExponents() {
        return hasExponents() && (hasScaledZero || hasPaddedFraction || (minScale == maxScale && hasOneScale()));
    }

    /** Only unconstrained numeric keeps the trailing zeros of each value. */
    DataType getNumericType() {
        int scale = Math.max(maxScale, maxExponentScale);
        int precision = Math.max(integerDigitCount, hasExponents() ? 1 : 0) + scale;
        if (precision > DataType.MAX_PRECISION
                || (hasExponents() && !hasOneScale())
                || (hasPaddedFraction && hasMixedScales())) {
            return DataType.NUMERIC;
        }
        return DataType.ofNumeric(
                precision <= DataType.MAX_LONG_PRECISION ? DataType.MAX_LONG_PRECISION : DataType.MAX_PRECISION, scale);
    }

    private void addExponent(String text, int letterIndex, int fractionDigitCount) {
        int integerLength =
                letterIndex - (fractionDigitCount > 0 ? fractionDigitCount + 1 : 0) - (text.startsWith("-") ? 1 : 0);
        int scale = integerLength == 1 && text.startsWith("E-", letterIndex)
                ? fractionDigitCount + Integer.parseInt(text, letterIndex + 2, text.length(), 10)
                : -1;
        minExponentScale = Math.min(minExponentScale, scale);
        maxExponentScale = Math.max(maxExponentScale, scale);
        hasScaledZero |= text.startsWith("0E-");
    }

    private boolean hasExponents() {
        return minExponentScale <= maxExponentScale;
    }

    private boolean hasOneScale() {
        return Math.min(minScale, minExponentScale) == Math.max(maxScale, maxExponentScale);
    }

    private boolean isFull() {
        return scalesByValue.size() == MAX_REMEMBERED_COUNT;
    }

    /** 7 in one file and 7.0 in another are one number: pandas writes floats if the file has a missing value. */
    private void rememberScale(long valueHash, int scale, boolean isSameFile) {
        if (!isFull() && !ignoresSpellings) {
            int knownScale = scalesByValue.getOrDefault(valueHash, scale);
            hasTwoSpellings |= knownScale != scale && (isSameFile || knownScale + scale > 1);
            scalesByValue.put(valueHash, scale);
        }
    }
}
