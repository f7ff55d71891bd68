package io.nyala.function.text;

import static io.nyala.common.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import io.nyala.common.NyalaException;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The text input of numbers, and the output of floats. */
public final class NumberText {
    private static final int MAX_EXPONENT_DIGITS = 9;

    private NumberText() {}

    public static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    /** Returns the index of the first character from start that is not a digit. */
    public static int skipDigits(String text, int start) {
        int index = start;
        while (index < text.length() && isDigit(text.charAt(index))) {
            index++;
        }
        return index;
    }

    public static long parseInteger(String text, TypeKind kind) {
        String number = text.trim();
        int digitStart = skipSign(number, 0);
        int digitEnd = skipDigits(number, digitStart);
        if (digitEnd == digitStart) {
            throw ValueText.createSyntaxError(kind, text);
        }
        // As in PostgreSQL, an overflow of the leading digits is reported before an invalid character after them.
        long value;
        try {
            value = Long.parseLong(number, 0, digitEnd, 10);
        } catch (NumberFormatException _) {
            throw createRangeError(text, kind);
        }
        if (!Integers.isInRange(value, kind)) {
            throw createRangeError(text, kind);
        } else if (digitEnd < number.length()) {
            throw ValueText.createSyntaxError(kind, text);
        }
        return value;
    }

    static long parseOid(String text) {
        long value = parseInteger(text, TypeKind.OID);
        if (value < Integer.MIN_VALUE || value > Integer.toUnsignedLong(-1)) {
            throw createRangeError(text, TypeKind.OID);
        }
        return Integer.toUnsignedLong((int) value);
    }

    public static BigDecimal parseNumeric(String text) {
        String number = text.trim();
        int significandEnd = findSignificandEnd(number);
        if (significandEnd < 0) {
            throw findNonFinite(number) != null
                    ? Decimals.createNonFiniteError()
                    : ValueText.createSyntaxError(TypeKind.NUMERIC, text);
        }
        if (significandEnd > Decimals.MAX_INTEGER_DIGITS + Decimals.MAX_SCALE + 2
                || number.length() - skipSign(number, significandEnd + 1) > MAX_EXPONENT_DIGITS) {
            throw Decimals.createFormatOverflowError();
        }
        BigDecimal value = new BigDecimal(number);
        if (value.scale() > Decimals.MAX_SCALE) {
            throw Decimals.createFormatOverflowError();
        }
        return Decimals.normalizeValue(value);
    }

    public static double parseFloat(String text, TypeKind kind) {
        String number = text.trim();
        int significandEnd = findSignificandEnd(number);
        if (significandEnd < 0) {
            Double value = findNonFinite(number);
            if (value == null) {
                throw ValueText.createSyntaxError(kind, text);
            }
            return value;
        }
        double value = kind == TypeKind.REAL ? (double) Float.parseFloat(number) : Double.parseDouble(number);
        if (Double.isInfinite(value)
                || (value == 0 && number.chars().limit(significandEnd).anyMatch(character -> character > '0'))) {
            throw createRangeError(text, kind);
        }
        return value;
    }

    /** Prints the shortest digits that identify value, with an exponent if it is below -4 or above the type's precision. */
    public static String formatFloat(double value, TypeKind kind) {
        String text = kind == TypeKind.REAL ? Float.toString((float) value) : Double.toString(value);
        int maxPlainExponent = kind == TypeKind.REAL ? 5 : 14;
        if (text.indexOf('E') < 0 && (kind != TypeKind.REAL || !(Math.abs(value) >= 1e6) || Double.isInfinite(value))) {
            return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
        }
        BigDecimal number = new BigDecimal(text).stripTrailingZeros();
        if (number.precision() == 2) { // Java prints two digits even where one identifies a subnormal value.
            BigDecimal shorter = number.round(new MathContext(1));
            number = (kind == TypeKind.REAL ? (double) shorter.floatValue() : shorter.doubleValue()) == value
                    ? shorter
                    : number;
        }
        if (number.scale() < 0) { // Unlike Java, PostgreSQL never prints the midpoint of two adjacent values.
            BigDecimal exact = new BigDecimal(value);
            BigDecimal halfUlp =
                    new BigDecimal(kind == TypeKind.REAL ? Math.ulp((float) value) / 2 : Math.ulp(value) / 2);
            for (int digitCount = number.precision() + 1;
                    number.subtract(exact).abs().compareTo(halfUlp) == 0;
                    digitCount++) {
                number = exact.round(new MathContext(digitCount, RoundingMode.HALF_EVEN))
                        .stripTrailingZeros();
            }
        }
        int exponent = number.precision() - number.scale() - 1;
        if (exponent >= -4 && exponent <= maxPlainExponent) {
            return number.toPlainString();
        }
        return number.scaleByPowerOfTen(-exponent).toPlainString() + formatExponent(exponent);
    }

    /** Returns the suffix of scientific notation, such as e+03. */
    public static String formatExponent(int exponent) {
        return (exponent < 0 ? "e-" : "e+") + (Math.abs(exponent) < 10 ? "0" : "") + Math.abs(exponent);
    }

    /** Returns the end of the part before the exponent, or -1 if text is not a decimal number. */
    private static int findSignificandEnd(String text) {
        int start = skipSign(text, 0);
        int end = skipDigits(text, start);
        boolean hasPoint = text.startsWith(".", end);
        end = hasPoint ? skipDigits(text, end + 1) : end;
        if (end - start <= (hasPoint ? 1 : 0)) {
            return -1;
        }
        if (end == text.length()) {
            return end;
        }
        int exponentStart = skipSign(text, end + 1);
        boolean hasExponent = Character.toLowerCase(text.charAt(end)) == 'e'
                && exponentStart < text.length()
                && skipDigits(text, exponentStart) == text.length();
        return hasExponent ? end : -1;
    }

    private static int skipSign(String text, int index) {
        return text.startsWith("-", index) || text.startsWith("+", index) ? index + 1 : index;
    }

    private static @Nullable Double findNonFinite(String text) {
        return switch (text.substring(skipSign(text, 0)).toLowerCase(Locale.ROOT)) {
            case "nan" -> Double.NaN;
            case "inf", "infinity" -> text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
            default -> null;
        };
    }

    private static NyalaException createRangeError(String text, TypeKind kind) {
        return new NyalaException(
                NUMERIC_VALUE_OUT_OF_RANGE, "value \"" + text + "\" is out of range for type " + kind.getSqlName());
    }
}
