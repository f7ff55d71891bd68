package io.nyala.function.template;

import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.SYNTAX_ERROR;

import io.nyala.common.NyalaException;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.function.text.NumberText;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** A parsed template of to_char and to_number for numbers, in the C locale. */
public final class NumberTemplate {
    private static final List<String> KEYWORDS = List.of(
            "9", "0", ".", ",", "D", "G", "L", "FM", "MI", "PL", "PR", "SG", "S", "TH", "EEEE", "RN", "V", "B", "C");

    private static final int ROMAN_WIDTH = 15;

    /** keyword is in upper case, with D and G as . and , and 0 as 9. It is empty for a literal character. */
    record Element(String keyword, String text) {}

    private final List<Element> elements = new ArrayList<>();
    private final Set<String> keywords = new HashSet<>();
    private int integerDigits;
    private int fractionDigits;
    /** The index of the first digit that is printed even as a leading zero. */
    private int firstZeroIndex = Integer.MAX_VALUE;
    /** The number of digit patterns up to the last 0, which FM prints even as trailing zeros. */
    private int zeroCount;

    private int digitsBeforeSign = -1;

    /** The number of digits after V, each of which multiplies the value by ten. */
    private int shiftDigits;

    public NumberTemplate(String template) {
        DateTemplate.checkLength(template);
        for (int index = 0; index < template.length(); ) {
            int start = index;
            String keyword = KEYWORDS.stream()
                    .filter(candidate -> DateTemplate.startsWithKeyword(template, start, candidate))
                    .findFirst()
                    .orElse("");
            if (keyword.isEmpty()) {
                index = DateTemplate.readLiteral(template, index, text -> elements.add(new Element("", text)));
            } else {
                index += keyword.length();
                addKeyword(keyword.replace('D', '.').replace("0", "9"), template.substring(start, index));
            }
        }
        checkSyntax(
                !keywords.contains("S") || !(hasExplicitSign() || keywords.contains("PL") || keywords.contains("PR")),
                "cannot use \"S\" and \"PL\"/\"MI\"/\"SG\"/\"PR\" together");
        checkSyntax(
                !keywords.contains("PR") || !(hasExplicitSign() || keywords.contains("PL")),
                "cannot use \"PR\" and \"S\"/\"PL\"/\"MI\"/\"SG\" together");
    }

    /** PostgreSQL prints an integer in scientific notation through a float. */
    public String formatInteger(int value) {
        return keywords.contains("EEEE") ? formatFloat(value, false) : formatExact(BigDecimal.valueOf(value));
    }

    /** As in PostgreSQL, the product of value and the factor of V must be a bigint. */
    public String formatBigint(long value) {
        if (shiftDigits > 0) {
            Integers.roundNumeric(
                    BigDecimal.valueOf(value == 0 ? 1 : value).movePointRight(shiftDigits), TypeKind.BIGINT);
        }
        return formatExact(BigDecimal.valueOf(value));
    }

    public String formatExact(BigDecimal value) {
        if (keywords.contains("EEEE")) {
            return formatScientific(value, false, RoundingMode.HALF_UP);
        }
        if (keywords.contains("RN")) {
            return formatRoman((double) Integers.roundNumeric(value, TypeKind.INTEGER));
        }
        BigDecimal rounded = value.movePointRight(shiftDigits).setScale(fractionDigits, RoundingMode.HALF_UP);
        return new DigitWriter(this, rounded.abs(), rounded.signum() < 0).formatElements();
    }

    /** Prints at most the 6 or 15 significant digits of the type. A negative value keeps its sign if it rounds to zero. */
    public String formatFloat(double value, boolean isReal) {
        double factor = Math.pow(10, shiftDigits);
        double shifted = isReal ? (double) ((float) value * (float) factor) : value * factor;
        if (!Double.isFinite(shifted)) {
            throw Decimals.createNonFiniteError();
        }
        boolean isNegative = Math.copySign(1, value) < 0;
        if (keywords.contains("EEEE")) {
            return formatScientific(new BigDecimal(value), isNegative, RoundingMode.HALF_EVEN);
        }
        if (keywords.contains("RN")) {
            return formatRoman(Math.rint(value));
        }
        BigDecimal magnitude = new BigDecimal(Math.abs(shifted));
        int integerLength = magnitude.setScale(0, RoundingMode.HALF_EVEN).precision();
        int decimalCount = Math.clamp((isReal ? 6L : 15L) - integerLength, 0, fractionDigits);
        return new DigitWriter(this, magnitude.setScale(decimalCount, RoundingMode.HALF_EVEN), isNegative)
                .formatElements();
    }

    List<Element> getElements() {
        return elements;
    }

    boolean hasKeyword(String keyword) {
        return keywords.contains(keyword);
    }

    /** Returns the number of digit patterns before the decimal point, with those that follow V. */
    int getIntegerWidth() {
        return integerDigits + shiftDigits;
    }

    int getFractionWidth() {
        return fractionDigits;
    }

    int getFirstZeroIndex() {
        return firstZeroIndex;
    }

    int getZeroCount() {
        return zeroCount;
    }

    boolean hasTrailingSign() {
        return digitsBeforeSign == getIntegerWidth();
    }

    private String formatScientific(BigDecimal value, boolean hasMinusSign, RoundingMode rounding) {
        BigDecimal magnitude = rounding == RoundingMode.HALF_EVEN
                ? value.abs().round(new MathContext(fractionDigits + 1, rounding))
                : value.abs();
        int exponent = value.signum() == 0 ? 0 : magnitude.precision() - magnitude.scale() - 1;
        return (hasMinusSign || value.signum() < 0 ? "-" : " ")
                + magnitude
                        .movePointLeft(exponent)
                        .setScale(fractionDigits, rounding)
                        .toPlainString()
                + NumberText.formatExponent(exponent);
    }

    private String formatRoman(double number) {
        if (elements.stream()
                .anyMatch(element ->
                        !element.keyword().equals("RN") && !element.keyword().equals("FM"))) {
            throw new NyalaException(FEATURE_NOT_SUPPORTED, "\"RN\" can be combined only with \"FM\"");
        }

        String numeral =
                number >= 1 && number < 4000 ? RomanNumerals.formatNumber((int) number) : "#".repeat(ROMAN_WIDTH);
        String text = keywords.contains("FM") ? numeral : " ".repeat(ROMAN_WIDTH - numeral.length()) + numeral;
        return elements.contains(new Element("RN", "rn")) ? text.toLowerCase(Locale.ROOT) : text;
    }

    public BigDecimal parseNumber(String text) {
        if (keywords.contains("EEEE") || keywords.contains("RN") || keywords.contains("V")) {
            throw new NyalaException(FEATURE_NOT_SUPPORTED, "\"EEEE\", \"RN\" and \"V\" are not supported for input");
        }
        return new DigitReader(this, text).readNumber();
    }

    private void addKeyword(String keyword, String text) {
        checkSyntax(!keywords.contains("EEEE"), "\"EEEE\" must be the last pattern used");
        boolean isInFraction = keywords.contains(".");
        checkSyntax(
                !(keyword.equals("V") && isInFraction) && !(keyword.equals(".") && keywords.contains("V")),
                "cannot use \"V\" and decimal point together");
        switch (keyword) {
            case "9" -> addDigit(text, isInFraction);

            case "S" -> digitsBeforeSign = integerDigits;
            case "EEEE" ->
                checkSyntax(
                        keywords.stream()
                                .noneMatch(List.of("FM", "S", "MI", "PL", "PR", "SG", "V", "B", "RN")::contains),
                        "\"EEEE\" is incompatible with other formats");
            default -> {}
        }
        checkSyntax(
                keywords.add(keyword) || !(keyword.equals(".") || keyword.equals("S")),
                "cannot use \"" + text + "\" twice in a number template");
        elements.add(new Element(keyword.equals("G") ? "," : keyword, text));
    }

    private void addDigit(String pattern, boolean isInFraction) {
        checkSyntax(!keywords.contains("PR"), "\"" + pattern + "\" must be ahead of \"PR\"");
        if (pattern.equals("0")) {
            firstZeroIndex = isInFraction ? firstZeroIndex : Math.min(firstZeroIndex, integerDigits);
            zeroCount = integerDigits + fractionDigits + 1;
        }
        if (pattern.equals("9") && keywords.contains("V")) {
            shiftDigits++;
        } else if (isInFraction) {
            fractionDigits++;
        } else {
            integerDigits++;
        }
    }

    boolean hasExplicitSign() {
        return keywords.contains("MI") || keywords.contains("SG");
    }

    private static void checkSyntax(boolean isValid, String message) {
        if (!isValid) {
            throw new NyalaException(SYNTAX_ERROR, message);
        }
    }
}
