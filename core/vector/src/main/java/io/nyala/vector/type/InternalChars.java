package io.nyala.vector.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.regex.Pattern;

/**
 * The one-byte type "char". A value is held as a string of no character for the byte 0, of the ASCII character, or of
 * one private-use character for a byte from 128, so that values sort like their bytes.
 */
public final class InternalChars {
    private static final int HIGH_BYTE_BASE = 0xF700;
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

    private InternalChars() {}

    public static String fromByte(byte value) {
        return value == 0 ? "" : Character.toString(value > 0 ? value : HIGH_BYTE_BASE + Byte.toUnsignedInt(value));
    }

    public static byte toByte(String value) {
        return value.isEmpty() ? 0 : (byte) value.charAt(0);
    }

    /** Whether value is the string that holds some byte. */
    public static boolean isValid(String value) {
        return fromByte(toByte(value)).equals(value);
    }

    /** PostgreSQL's cast to character copies the byte, which for 0 and from 128 is not valid text. */
    public static void checkCharacter(String value) {
        if (toByte(value) <= 0) {
            throw new NyalaException(
                            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                            "cannot cast the \"char\" byte 0x%02x to type character".formatted(toByte(value)))
                    .withHint("Cast it to text.");
        }
    }

    /** Reads an octal escape, or else the first byte of text. */
    public static String parseValue(String text) {
        if (OCTAL_ESCAPE.matcher(text).matches()) {
            return fromByte((byte) Integer.parseInt(text, 1, text.length(), 8));
        }
        return text.isEmpty()
                ? ""
                : fromByte(Character.toString(text.codePointAt(0)).getBytes(UTF_8)[0]);
    }

    public static String formatValue(String value) {
        boolean isHighByte = !value.isEmpty() && (value.charAt(0) & ~0xFF) == HIGH_BYTE_BASE;
        return isHighByte ? "\\" + Integer.toOctalString(value.charAt(0) - HIGH_BYTE_BASE) : value;
    }
}
