package io.nyala.function.template;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.text.NumberText;
import java.math.BigDecimal;

/** Reads one number by a NumberTemplate. Each digit pattern consumes one character, after an optional space and sign. */
final class DigitReader {
    private static final String NUMBER_CHARACTERS = "0123456789.,+-";

    private final NumberTemplate template;
    private final String text;
    private final StringBuilder digits = new StringBuilder();
    private int index;
    private int digitCount;
    /** The count of digits after the decimal point, or -1 before it. */
    private int decimalCount = -1;
    /** A space until a sign is read. */
    private char sign = ' ';

    DigitReader(NumberTemplate template, String text) {
        this.template = template;
        this.text = text;
    }

    BigDecimal readNumber() {
        for (NumberTemplate.Element element : template.getElements()) {
            if (index < text.length()) {
                readElement(element);
            }
        }
        BigDecimal value = NumberText.parseNumeric(digits.toString());
        if (value.signum() != 0 && value.precision() - value.scale() > template.getIntegerWidth()) {
            throw new NyalaException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "numeric field overflow: \"" + text + "\" has more digits than its template");
        }
        return sign == '-' ? value.negate() : value;
    }

    private void readElement(NumberTemplate.Element element) {
        switch (element.keyword()) {
            case "9", "." -> readDigit(element.keyword().equals("9"));
            case "" -> index = text.offsetByCodePoints(index, 1);
            case "," -> index += !template.hasKeyword("FM") && text.charAt(index) == ',' ? 1 : 0;
            case "MI" -> readSignPattern("-");
            case "PL" -> readSignPattern("+");
            case "SG" -> readSignPattern("+-");
            case "L" -> skipSymbols(1);
            case "TH" -> skipSymbols(template.hasKeyword(".") ? 0 : 2);
            default -> {}
        }
    }

    private void readDigit(boolean canHaveSign) {
        index += getCharacter() == ' ' ? 1 : 0;
        if (canHaveSign && sign == ' ' && digitCount == 0) {
            acceptSign(template.hasKeyword("PR") ? "+-<" : "+-");
        }
        char character = getCharacter();
        index++;
        boolean isDigit = NumberText.isDigit(character);
        if (isDigit && decimalCount == template.getFractionWidth()) {
            return;
        }

        boolean isPoint = character == '.' && decimalCount < 0 && template.hasKeyword(".");
        if (isDigit || isPoint) {
            digits.append(character);
            digitCount += isDigit ? 1 : 0;
            decimalCount += isPoint || decimalCount >= 0 ? 1 : 0;
        }
        if (sign != ' ' || digitCount == 0) {
            return;
        }
        if ((isDigit || isPoint) && template.hasKeyword("S")) {
            acceptSign("+-");
        } else if ((character == '+' || character == '-')
                && (template.hasExplicitSign() || template.hasKeyword("PL"))) {
            sign = character;
        }
    }

    private void readSignPattern(String signs) {
        if (!acceptSign(signs)) {
            skipSymbols(1);
        }
    }

    private boolean acceptSign(String signs) {
        boolean isSign = signs.indexOf(getCharacter()) >= 0;
        if (isSign) {
            sign = text.charAt(index++) == '+' ? '+' : '-';
        }
        return isSign;
    }

    private void skipSymbols(int maxCount) {
        for (int count = 0;
                count < maxCount && index < text.length() && NUMBER_CHARACTERS.indexOf(getCharacter()) < 0;
                count++) {
            index = text.offsetByCodePoints(index, 1);
        }
    }

    private char getCharacter() {
        return index < text.length() ? text.charAt(index) : '\0';
    }
}
