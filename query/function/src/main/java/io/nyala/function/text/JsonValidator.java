package io.nyala.function.text;

import static io.nyala.common.SqlState.INVALID_TEXT_REPRESENTATION;
import static io.nyala.function.text.JsonCursor.skipWhitespace;

import io.nyala.common.NyalaException;
import java.util.HexFormat;

/** Checks the syntax of UTF-8 JSON without decoding it. Each check method returns the index after what it has checked. */
public final class JsonValidator {
    /** Bounds the recursion of all functions on JSON. */
    private static final int MAX_DEPTH = 500;

    private final byte[] data;
    private final int start;
    private final int end;

    private JsonValidator(byte[] data, int start, int end) {
        this.data = data;
        this.start = start;
        this.end = end;
    }

    /** Throws unless the bytes from start to end are exactly one JSON value. */
    public static void validateJson(byte[] data, int start, int end) {
        JsonValidator validator = new JsonValidator(data, start, end);
        int index = validator.checkValue(start, 0);
        if (index != end) {
            throw validator.createError(index, "the end of the input");
        }
    }

    /** Includes the white space around the value. */
    private int checkValue(int firstIndex, int depth) {
        int index = skipWhitespace(data, firstIndex, end);
        int valueEnd = switch (getByte(index)) {
            case '"' -> checkString(index + 1);
            case '{' -> checkMembers(index + 1, '}', depth + 1);
            case '[' -> checkMembers(index + 1, ']', depth + 1);
            case 't' -> checkWord(index, "true");
            case 'f' -> checkWord(index, "false");
            case 'n' -> checkWord(index, "null");
            case '-' -> checkNumber(index + 1);
            case '0', '1', '2', '3', '4', '5', '6', '7', '8', '9' -> checkNumber(index);
            default -> throw createError(index, "a value");
        };
        return skipWhitespace(data, valueEnd, end);
    }

    private int checkMembers(int firstIndex, char closingBracket, int depth) {
        if (depth > MAX_DEPTH) {
            throw createError(firstIndex - 1, "at most " + MAX_DEPTH + " levels of nesting");
        }
        int index = skipWhitespace(data, firstIndex, end);
        if (getByte(index) == closingBracket) {
            return index + 1;
        }
        while (true) {
            if (closingBracket == '}') {
                index = checkString(checkCharacter(skipWhitespace(data, index, end), '"'));
                index = checkCharacter(skipWhitespace(data, index, end), ':');
            }
            index = checkValue(index, depth);
            if (getByte(index) != ',') {
                return checkCharacter(index, closingBracket);
            }
            index++;
        }
    }

    private int checkString(int contentStart) {
        int index = Utf8.findJsonStringBreak(data, contentStart, end);
        while (getByte(index) == '\\') {
            index = Utf8.findJsonStringBreak(data, checkEscape(index + 1), end);
        }
        if (getByte(index) != '"') {
            throw createError(
                    index, index < end ? "an escape sequence in place of a control character" : "a closing quote");
        }
        return index + 1;
    }

    private int checkEscape(int index) {
        if (getByte(index) != 'u') {
            if ("\"\\/bfnrt".indexOf(getByte(index)) < 0) {
                throw createError(index, "an escape sequence");
            }
            return index + 1;
        }
        for (int digitIndex = index + 1; digitIndex <= index + 4; digitIndex++) {
            if (!HexFormat.isHexDigit(getByte(digitIndex))) {
                throw createError(digitIndex, "a hexadecimal digit");
            }
        }
        return index + 5;
    }

    private int checkNumber(int digitStart) {
        int index = getByte(digitStart) == '0' ? digitStart + 1 : checkDigits(digitStart);
        if (getByte(index) == '.') {
            index = checkDigits(index + 1);
        }
        if (getByte(index) == 'e' || getByte(index) == 'E') {
            boolean hasSign = getByte(index + 1) == '+' || getByte(index + 1) == '-';
            index = checkDigits(index + (hasSign ? 2 : 1));
        }
        return index;
    }

    private int checkDigits(int firstIndex) {
        int index = firstIndex;
        while (index < end && data[index] >= '0' && data[index] <= '9') {
            index++;
        }
        if (index == firstIndex) {
            throw createError(index, "a digit");
        }
        return index;
    }

    private int checkWord(int index, String word) {
        for (int offset = 1; offset < word.length(); offset++) {
            if (getByte(index + offset) != word.charAt(offset)) {
                throw createError(index, "a value");
            }
        }
        return index + word.length();
    }

    private int checkCharacter(int index, char expected) {
        if (getByte(index) != expected) {
            throw createError(index, "'" + expected + "'");
        }
        return index + 1;
    }

    private int getByte(int index) {
        return index < end ? data[index] & 0xFF : -1;
    }

    private NyalaException createError(int index, String expected) {
        return new NyalaException(
                INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type json: expected %s at character %d"
                        .formatted(expected, Utf8.countCharacters(data, start, Math.min(index, end)) + 1));
    }
}
