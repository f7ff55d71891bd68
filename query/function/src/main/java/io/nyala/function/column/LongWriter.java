package io.nyala.function.column;

import java.nio.charset.StandardCharsets;

/** Prints values that are held in a long, without allocation. */
@FunctionalInterface
public interface LongWriter {
    /** The most bytes that one value takes. */
    int MAX_LENGTH = 48;

    /** Writes ASCII text at offset, where output has room for MAX_LENGTH bytes, and returns the end of the text. */
    int writeValue(long value, byte[] output, int offset);

    default String formatValue(long value) {
        byte[] bytes = new byte[MAX_LENGTH];
        return new String(bytes, 0, writeValue(value, bytes, 0), StandardCharsets.ISO_8859_1);
    }
}
