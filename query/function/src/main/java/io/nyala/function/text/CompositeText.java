package io.nyala.function.text;

import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.INVALID_TEXT_REPRESENTATION;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.function.ValueLimits;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The text input of arrays, and the output of arrays and records. */
final class CompositeText {
    private static final String WHITESPACE = " \t\n\r\u000B\f";

    private final String text;
    private int index;

    private CompositeText(String text) {
        this.text = text;
    }

    static List<Object> parseArray(String text, Function<String, Object> elementParser) {
        List<Object> elements = new ArrayList<>();
        for (String element : new CompositeText(text).readElements()) {
            elements.add(element == null ? null : elementParser.apply(element));
        }
        return elements;
    }

    static String formatElements(DataType type, List<?> elements, EvaluationContext context) {
        boolean isArray = type.kind() == TypeKind.ARRAY;
        StringBuilder output = new StringBuilder(isArray ? "{" : "(");
        for (int elementIndex = 0; elementIndex < elements.size(); elementIndex++) {
            Object element = elements.get(elementIndex);
            output.append(elementIndex > 0 ? "," : "");
            if (element == null) {
                output.append(isArray ? "NULL" : "");
            } else {
                appendElement(
                        output,
                        ValueText.formatValue(type.children().get(isArray ? 0 : elementIndex), element, context),
                        isArray);
            }
            ValueLimits.checkTextLength(output.length());
        }
        return output.append(isArray ? '}' : ')').toString();
    }

    private static void appendElement(StringBuilder output, String element, boolean isArray) {
        String specialCharacters = (isArray ? "{},\"\\" : "(),\"\\") + WHITESPACE;
        boolean needsQuotes = element.isEmpty()
                || (isArray && element.equalsIgnoreCase("NULL"))
                || element.chars().anyMatch(character -> specialCharacters.indexOf(character) >= 0);
        if (needsQuotes) {
            output.append('"')
                    .append(element.replace("\\", "\\\\").replace("\"", isArray ? "\\\"" : "\"\""))
                    .append('"');
        } else {
            output.append(element);
        }
    }

    private List<String> readElements() {
        List<String> elements = new ArrayList<>();
        if (acceptCharacter('[')) {
            throw new NyalaException(FEATURE_NOT_SUPPORTED, "array literals with explicit bounds are not supported");
        }
        checkSyntax(acceptCharacter('{'));
        if (acceptCharacter('{')) {
            throw new NyalaException(FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
        }
        if (!acceptCharacter('}')) {
            do {
                elements.add(acceptCharacter('"') ? readQuotedElement() : readUnquotedElement());
                ValueLimits.checkArrayLength(elements.size());
            } while (acceptCharacter(','));
            checkSyntax(acceptCharacter('}'));
        }
        checkSyntax(text.substring(index).isBlank());
        return elements;
    }

    private String readQuotedElement() {
        StringBuilder element = new StringBuilder();
        for (char character = readCharacter(); character != '"'; character = readCharacter()) {
            element.append(character == '\\' ? readCharacter() : character);
        }
        return element.toString();
    }

    /** Returns null for the word NULL. */
    private @Nullable String readUnquotedElement() {
        StringBuilder element = new StringBuilder();
        int significantLength = 0;
        boolean hasEscape = false;
        while (index < text.length() && "{},\"".indexOf(text.charAt(index)) < 0) {
            char character = readCharacter();
            hasEscape |= character == '\\';
            element.append(character == '\\' ? readCharacter() : character);
            significantLength = WHITESPACE.indexOf(character) < 0 ? element.length() : significantLength;
        }
        checkSyntax(significantLength > 0);
        String result = element.substring(0, significantLength);
        return !hasEscape && result.equalsIgnoreCase("NULL") ? null : result;
    }

    private char readCharacter() {
        checkSyntax(index < text.length());
        return text.charAt(index++);
    }

    /** Skips whitespace, and then expected if it is next. */
    private boolean acceptCharacter(char expected) {
        while (index < text.length() && WHITESPACE.indexOf(text.charAt(index)) >= 0) {
            index++;
        }
        boolean isNext = index < text.length() && text.charAt(index) == expected;
        index += isNext ? 1 : 0;
        return isNext;
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw new NyalaException(INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
        }
    }
}
