package io.nyala.function.template;

import io.nyala.function.text.NumberText;
import java.math.BigDecimal;

/** Prints one number by the digit, separator and sign patterns of a NumberTemplate. */
final class DigitWriter {
    private final NumberTemplate template;
    private final boolean isNegative;
    private final boolean isFilled;
    /** The digits and the decimal point, or number signs if the template is too narrow. */
    private final String digits;
    /** The count of digit patterns before the first of digits. */
    private final int leadingCount;
    /** Under FM, the index in digits after which the pattern 9 prints nothing. Otherwise -1. */
    private final int lastSignificantIndex;
    /** Whether the integer part is a zero that the template does not print, as in ".5". */
    private final boolean omitsZero;
    /** The index of the digit pattern that a trailing sign follows. */
    private final int lastPatternIndex;

    private final StringBuilder output = new StringBuilder();
    private boolean needsSign;
    private boolean followsDigit;
    private int patternIndex;

    /** @param magnitude the absolute value, rounded to the decimals to print */
    DigitWriter(NumberTemplate template, BigDecimal magnitude, boolean isNegative) {
        this.template = template;
        this.isNegative = isNegative;
        isFilled = !template.hasKeyword("FM");
        String text = magnitude.toPlainString();
        int decimalCount = magnitude.scale();
        int width = template.getIntegerWidth();
        int integerLength = decimalCount == 0 ? text.length() : text.indexOf('.');
        digits = integerLength > width ? "#".repeat(width) + "." + "#".repeat(decimalCount) : text;
        leadingCount = Math.max(0, width - integerLength);
        lastSignificantIndex = !isFilled && template.hasKeyword(".") ? findLastSignificantIndex() : -1;
        omitsZero = template.getFirstZeroIndex() == Integer.MAX_VALUE && decimalCount > 0 && digits.startsWith("0");
        needsSign = !template.hasExplicitSign()
                && (isNegative || isFilled || template.hasKeyword("S") || template.hasKeyword("PL"));
        lastPatternIndex =
                width + decimalCount + (template.hasKeyword(".") ? 1 : 0) - (needsSign || leadingCount > 0 ? 1 : 2);
    }

    /** As in PostgreSQL, the output ends at a digit pattern for which no digit is left. */
    String formatElements() {
        for (NumberTemplate.Element element : template.getElements()) {
            if (!element.keyword().equals("9") && !element.keyword().equals(".")) {
                output.append(formatSymbol(element));
            } else if (!appendDigit(element.text().equals("0"))) {
                break;
            }
        }
        return output.toString();
    }

    private int findLastSignificantIndex() {
        if (!digits.contains(".")) {
            return -1;
        }
        int index = digits.length() - 1;
        while (digits.charAt(index) == '0' && index > template.getZeroCount() - leadingCount) {
            index--;
        }
        return index;
    }

    private String formatSymbol(NumberTemplate.Element element) {
        String filler = isFilled ? " " : "";
        return switch (element.keyword()) {
            case "," -> followsDigit ? "," : filler;
            case "L" -> " ";
            case "MI" -> isNegative ? "-" : filler;
            case "PL" -> isNegative ? filler : "+";
            case "SG" -> isNegative ? "-" : "+";
            case "TH" ->
                isNegative || template.hasKeyword(".") || !NumberText.isDigit(digits.charAt(0))
                        ? ""
                        : DateTemplate.getOrdinalSuffix(digits, element.text());
            case "" -> element.text();
            default -> "";
        };
    }

    /** Returns false if no digit is left for the pattern. */
    private boolean appendDigit(boolean isZeroPattern) {
        int index = Math.min(patternIndex - leadingCount, digits.length());
        boolean isVisible = index >= 0 || patternIndex >= template.getFirstZeroIndex();
        boolean isOmittedZero =
                omitsZero && index <= 0 && !(lastSignificantIndex >= 0 && digits.charAt(lastSignificantIndex) == '.');
        if (needsSign && isVisible && !isOmittedZero && !template.hasTrailingSign()) {
            output.append(getLeadingSign());
            needsSign = false;
        }

        followsDigit = false;
        if (!isVisible || isOmittedZero) {
            output.append(isFilled ? " " : "");
        } else if (index < 0) {
            output.append('0');
            followsDigit = true;
        } else if (lastSignificantIndex < 0 || index <= lastSignificantIndex || isZeroPattern) {
            if (index == digits.length()) {
                return false;
            }
            output.append(digits.charAt(index));
            followsDigit = digits.charAt(index) != '.' && !(omitsZero && index == 0);
        }

        if (patternIndex++ == lastPatternIndex && lastSignificantIndex != Math.max(0, index + 1)) {
            output.append(getTrailingSign());
        }
        return true;
    }

    private String getLeadingSign() {
        if (isNegative) {
            return template.hasKeyword("PR") ? "<" : "-";
        }
        return template.hasKeyword("S") ? "+" : isFilled ? " " : "";
    }

    private String getTrailingSign() {
        if (template.hasKeyword("PR") && !needsSign) {
            return isNegative ? ">" : isFilled ? " " : "";
        }
        return !template.hasTrailingSign() ? "" : isNegative ? "-" : "+";
    }
}
