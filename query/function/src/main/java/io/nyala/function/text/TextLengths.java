package io.nyala.function.text;

import static io.nyala.common.SqlState.STRING_DATA_RIGHT_TRUNCATION;

import io.nyala.common.NyalaException;
import io.nyala.function.type.Padding;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;

/** The length limits of the character types, for input functions and casts. */
public final class TextLengths {
    private static final int MAX_NAME_BYTES = 63;

    private TextLengths() {}

    /** Applies the maximum length of a character type to text. */
    public static String applyLength(String text, DataType type, boolean truncatesText) {
        if (type.kind() == TypeKind.NAME) {
            return Utf8.truncateToBytes(text, MAX_NAME_BYTES);
        }
        String result = text;
        int maxLength = type.precision();
        if (maxLength > 0 && text.length() > maxLength && text.codePointCount(0, text.length()) > maxLength) {
            int end = text.offsetByCodePoints(0, maxLength);
            if (!truncatesText && Padding.stripTrailingSpaces(text).length() > end) {
                throw new NyalaException(STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
            }
            result = text.substring(0, end);
        }
        return type.kind() == TypeKind.CHAR && maxLength > 0 ? Padding.stripTrailingSpaces(result) : result;
    }
}
