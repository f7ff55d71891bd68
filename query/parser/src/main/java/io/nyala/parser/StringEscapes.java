package io.nyala.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Decodes the escapes of E'...' and U&amp;'...' constants. Doubled quotes are already undone. */
final class StringEscapes {
    private static final String CONTROL_LETTERS = "bfnrt";
    private static final String CONTROL_CHARACTERS = "\b\f\n\r\t";

    private final String text;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private int index;

    private StringEscapes(String text) {
        this.text = text;
    }

    static String decodeBackslashEscapes(String text) {
        StringEscapes decoder = new StringEscapes(text);
        while (decoder.copyUntil('\\')) {
            decoder.decodeBackslashEscape();
        }
        return decoder.buildString();
    }

    static String decodeUnicodeEscapes(String text) {
        StringEscapes decoder = new StringEscapes(text);
        while (decoder.copyUntil('\\')) {
            if (decoder.skipPrefix("\\")) {
                decoder.bytes.write('\\');
            } else {
                decoder.decodeCodePoint(decoder.skipPrefix("+") ? 6 : 4, "\\");
            }
        }
        return decoder.buildString();
    }

    /** Copies the text before the next escapeCharacter and skips it. Returns false if there is none. */
    private boolean copyUntil(char escapeCharacter) {
        int escapeIndex = text.indexOf(escapeCharacter, index);
        bytes.writeBytes(text.substring(index, escapeIndex < 0 ? text.length() : escapeIndex)
                .getBytes(UTF_8));
        index = escapeIndex + 1;
        return escapeIndex >= 0;
    }

    private void decodeBackslashEscape() {
        int codePoint = text.codePointAt(index);
        if (countDigits(8, 3) > 0) {
            bytes.write((int) readDigits(8, countDigits(8, 3)));
            return;
        }
        index += Character.charCount(codePoint);
        if (codePoint == 'x' && countDigits(16, 2) > 0) {
            bytes.write((int) readDigits(16, countDigits(16, 2)));
        } else if (codePoint == 'u' || codePoint == 'U') {
            decodeCodePoint(codePoint == 'u' ? 4 : 8, "\\u");
        } else {
            int controlIndex = CONTROL_LETTERS.indexOf(codePoint);
            writeCodePoint(controlIndex < 0 ? codePoint : CONTROL_CHARACTERS.charAt(controlIndex));
        }
    }

    private void decodeCodePoint(int digitCount, String lowSurrogatePrefix) {
        long codePoint = readHexDigits(digitCount);
        if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
            char low = skipPrefix(lowSurrogatePrefix) ? (char) readHexDigits(4) : 0;
            if (!Character.isSurrogatePair((char) codePoint, low)) {
                throw new NyalaException(SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair");
            }
            codePoint = Character.toCodePoint((char) codePoint, low);
        }
        if (codePoint == 0 || codePoint > Character.MAX_CODE_POINT) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
        }
        writeCodePoint((int) codePoint);
    }

    private long readHexDigits(int digitCount) {
        if (countDigits(16, digitCount) < digitCount) {
            throw new NyalaException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
        }
        return readDigits(16, digitCount);
    }

    private int countDigits(int radix, int maxCount) {
        int count = 0;
        while (count < maxCount
                && index + count < text.length()
                && text.charAt(index + count) < 128
                && Character.digit(text.charAt(index + count), radix) >= 0) {
            count++;
        }
        return count;
    }

    private long readDigits(int radix, int digitCount) {
        index += digitCount;
        return Long.parseLong(text, index - digitCount, index, radix);
    }

    private boolean skipPrefix(String prefix) {
        boolean isPresent = text.startsWith(prefix, index);
        index += isPresent ? prefix.length() : 0;
        return isPresent;
    }

    private void writeCodePoint(int codePoint) {
        bytes.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
    }

    private String buildString() {
        String message = "invalid byte sequence for encoding \"UTF8\"";
        try {
            String value = UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes.toByteArray()))
                    .toString();
            if (value.indexOf(0) >= 0) {
                throw new NyalaException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, message + ": 0x00");
            }
            return value;
        } catch (CharacterCodingException exception) {
            throw new NyalaException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, message, exception);
        }
    }
}
