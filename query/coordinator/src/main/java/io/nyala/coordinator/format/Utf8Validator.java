package io.nyala.coordinator.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.LittleEndian;

/** Validation of text that arrives from clients. */
public final class Utf8Validator {
    private Utf8Validator() {}

    /** Decodes a range of bytes, refusing malformed sequences and the zero character as PostgreSQL does. */
    public static String decodeText(byte[] bytes, int start, int length) {
        checkText(bytes, start, length);
        return new String(bytes, start, length, UTF_8);
    }

    /** Whether every byte of the range is between 1 and 127. */
    public static boolean isAsciiText(byte[] bytes, int start, int length) {
        long signBits = 0;
        int index = start;
        for (; index <= start + length - Long.BYTES; index += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, index);
            signBits |= word | (word - 0x0101_0101_0101_0101L);
        }
        for (; index < start + length; index++) {
            signBits |= bytes[index] - 1;
        }
        return (signBits & 0x8080_8080_8080_8080L) == 0;
    }

    public static void checkText(byte[] bytes, int start, int length) {
        if (isAsciiText(bytes, start, length)) {
            return;
        }
        for (int index = start; index < start + length; index++) {
            if (bytes[index] == 0) {
                throw createEncodingError(": 0x00");
            }
        }
        if (!UnsafeByteOperations.unsafeWrap(bytes, start, length).isValidUtf8()) {
            throw createEncodingError("");
        }
    }

    private static NyalaException createEncodingError(String suffix) {
        return new NyalaException(
                SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"" + suffix);
    }
}
