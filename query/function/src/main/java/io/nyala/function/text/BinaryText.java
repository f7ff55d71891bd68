package io.nyala.function.text;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.vector.type.TypeKind;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** The text input of bytea and uuid. */
public final class BinaryText {
    private static final int UUID_DIGIT_COUNT = 32;

    private BinaryText() {}

    static ByteString parseBytes(String text) {
        return text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscaped(text);
    }

    public static ByteString parseHex(String text) {
        try {
            return ByteString.copyFrom(HexFormat.of().parseHex(text.replaceAll("[ \\t\\r\\n]", "")));
        } catch (IllegalArgumentException e) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "invalid hexadecimal data: " + e.getMessage(), e);
        }
    }

    /** Parses the format in which a backslash precedes another backslash or three octal digits. */
    public static ByteString parseEscaped(String text) {
        String source = new String(text.getBytes(UTF_8), StandardCharsets.ISO_8859_1);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (int index = 0; index < source.length(); index++) {
            if (source.charAt(index) != '\\') {
                output.write(source.charAt(index));
            } else if (source.startsWith("\\", index + 1)) {
                output.write(source.charAt(++index));
            } else if (index + 4 <= source.length()
                    && source.substring(index + 1, index + 4).matches("[0-3][0-7][0-7]")) {
                output.write(Integer.parseInt(source, index + 1, index + 4, 8));
                index += 3;
            } else {
                throw ValueText.createSyntaxError(TypeKind.BYTEA, text);
            }
        }
        return ByteString.copyFrom(output.toByteArray());
    }

    /** Accepts optional braces, and a hyphen after any group of four digits. */
    static String parseUuid(String text) {
        String body = text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
        StringBuilder digits = new StringBuilder();
        for (int index = 0; index < body.length(); index++) {
            char character = body.charAt(index);
            if (HexFormat.isHexDigit(character)) {
                digits.append(Character.toLowerCase(character));
            } else if (character != '-'
                    || digits.length() % 4 != 0
                    || digits.length() % UUID_DIGIT_COUNT == 0
                    || body.charAt(index - 1) == '-') {
                throw ValueText.createSyntaxError(TypeKind.UUID, text);
            }
        }
        if (digits.length() != UUID_DIGIT_COUNT) {
            throw ValueText.createSyntaxError(TypeKind.UUID, text);
        }
        return digits.insert(20, '-')
                .insert(16, '-')
                .insert(12, '-')
                .insert(8, '-')
                .toString();
    }
}
