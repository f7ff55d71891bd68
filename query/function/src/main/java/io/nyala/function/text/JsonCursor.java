package io.nyala.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** Iterates over the members of an object or the elements of an array in valid UTF-8 JSON, as ranges of its bytes. */
final class JsonCursor {
    private final byte[] data;
    private final int end;
    private final boolean isObject;

    /** The current member's key, without its quotes. */
    int keyStart;

    int keyEnd;
    boolean isKeyEscaped;
    int valueStart;
    int valueEnd;

    /** @param start the index of the opening bracket. The container ends at or before end */
    JsonCursor(byte[] data, int start, int end) {
        this.data = data;
        this.end = end;
        isObject = data[start] == '{';
        valueEnd = start + 1;
    }

    static boolean isContainer(byte firstByte) {
        return firstByte == '{' || firstByte == '[';
    }

    static int skipWhitespace(byte[] data, int start, int end) {
        int index = start;
        while (index < end && isWhitespace(data[index])) {
            index++;
        }
        return index;
    }

    /** Returns the index after the value that begins at start. */
    static int skipValue(byte[] data, int start, int end) {
        if (getByte(data, start, end) == '"') {
            return findClosingQuote(data, start + 1, end) + 1;
        }
        int index = start + 1;
        if (!isContainer(data[start])) {
            while (index < end && data[index] > ' ' && data[index] != ',' && !isClosingBracket(data[index])) {
                index++;
            }
            return index;
        }
        for (int depth = 1; depth > 0; index++) {
            byte character = getByte(data, index, end);
            if (character == '"') {
                index = findClosingQuote(data, index + 1, end);
            } else {
                depth += isContainer(character) ? 1 : isClosingBracket(character) ? -1 : 0;
            }
        }
        return index;
    }

    /** Returns false after the last member. */
    boolean moveToNext() {
        int index = skipWhitespace(data, valueEnd, end);
        if (isClosingBracket(getByte(data, index, end))) {
            return false;
        } else if (data[index] == ',') {
            index = skipWhitespace(data, index + 1, end);
        }
        if (isObject) {
            keyStart = index + 1;
            keyEnd = Utf8.findJsonStringBreak(data, keyStart, end);
            isKeyEscaped = getByte(data, keyEnd, end) != '"';
            if (isKeyEscaped) {
                keyEnd = findClosingQuote(data, keyEnd, end);
            }
            index = skipWhitespace(data, skipWhitespace(data, keyEnd + 1, end) + 1, end);
        }
        valueStart = index;
        valueEnd = skipValue(data, index, end);
        return true;
    }

    String getKey() {
        return JsonText.decodeString(new String(data, keyStart - 1, keyEnd - keyStart + 2, UTF_8));
    }

    String getValue() {
        return new String(data, valueStart, valueEnd - valueStart, UTF_8);
    }

    private static int findClosingQuote(byte[] data, int start, int end) {
        int index = Utf8.findJsonStringBreak(data, start, end);
        while (getByte(data, index, end) != '"') {
            index = Utf8.findJsonStringBreak(data, index + 2, end);
        }
        return index;
    }

    /** Early releases imported json without validating it. Such a value must not extend into the next row. */
    static byte getByte(byte[] data, int index, int end) {
        if (index >= end) {
            throw new NyalaException(SqlState.INVALID_TEXT_REPRESENTATION, "a stored json value is incomplete");
        }
        return data[index];
    }

    private static boolean isClosingBracket(byte character) {
        return character == '}' || character == ']';
    }

    private static boolean isWhitespace(byte character) {
        return character <= ' ' && (character == ' ' || character == '\n' || character == '\t' || character == '\r');
    }
}
