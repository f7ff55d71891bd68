package io.nyala.coordinator.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.LittleEndian;
import java.util.Arrays;
import java.util.List;

/**
 * Parses COPY's text and CSV formats by PostgreSQL's rules, which CSV libraries cannot express: a quoted empty field
 * differs from NULL, quotes may start inside a field, and text has its own escapes. Fields are unescaped in place.
 */
final class TextFieldParser implements FieldParser {
    private static final int MAX_QUOTED_BYTES = 4096;

    private final byte[] unquotedBytes = new byte[MAX_QUOTED_BYTES + Long.BYTES];
    private final List<String> columnNames;
    private final boolean isCsv;
    private final byte delimiter;
    private final byte quote;
    private final byte escape;
    private final byte[] nullText;
    private final boolean[] isNotNullForced;
    private final boolean[] isNullForced;
    private byte[] bytes = new byte[0];

    /** The unparsed part of the current row in bytes. */
    private int offset;

    private int rowEnd;

    TextFieldParser(CopyOptions options, List<String> columnNames) {
        this.columnNames = columnNames;
        isCsv = options.format() == CopyOptions.Format.CSV;
        delimiter = options.delimiter();
        quote = options.quote();
        escape = options.escape();
        nullText = options.nullText().getBytes(UTF_8);
        isNotNullForced = new boolean[columnNames.size()];
        isNullForced = new boolean[columnNames.size()];
        options.forcedNotNulls().forEach(index -> isNotNullForced[index] = true);
        options.forcedNulls().forEach(index -> isNullForced[index] = true);
    }

    @Override
    public void parseFields(byte[] rowBytes, int start, int end, BytesVectorBuilder[] fields) {
        bytes = rowBytes;
        offset = start;
        rowEnd = end;
        for (int index = 0; index < fields.length; index++) {
            if (offset > rowEnd) {
                throw RowSplitter.createFormatError("missing data for column \"" + columnNames.get(index) + "\"");
            }
            parseField(index, fields[index]);
            offset++;
        }
        if (offset <= rowEnd) {
            throw RowSplitter.createFormatError("extra data after last expected column");
        }
    }

    private void parseField(int columnIndex, BytesVectorBuilder field) {
        int start = offset;
        if (isCsv && start < rowEnd && bytes[start] == quote && !isNullForced[columnIndex] && tryAppendQuoted(field)) {
            return;
        }
        int end = skipOrdinaryBytes(start);
        while (end < rowEnd && bytes[end] != delimiter && bytes[end] != quote) {
            end++;
        }
        offset = end;
        boolean isNull;
        if (end == rowEnd || bytes[end] == delimiter) {
            isNull = isNullText(start, end) && !isNotNullForced[columnIndex];
        } else if (isCsv) {
            end = removeQuotes();
            isNull = isNullForced[columnIndex] && isNullText(start, end);
        } else {
            int nullEnd = start + nullText.length;
            isNull = nullEnd <= rowEnd
                    && (nullEnd == rowEnd || bytes[nullEnd] == delimiter)
                    && isNullText(start, nullEnd);
            end = removeBackslashes();
        }
        if (isNull) {
            field.appendNull();
        } else {
            field.appendBytes(bytes, start, end - start);
        }
    }

    /**
     * Appends a CSV field that starts with a quote at offset, 8 bytes at a time. Returns false, and changes neither offset
     * nor field, unless the field ends with its closing quote, fits unquotedBytes, and has no escapes but doubled quotes.
     */
    private boolean tryAppendQuoted(BytesVectorBuilder field) {
        int index = offset + 1;
        int length = 0;
        int indexLimit = Math.min(Math.min(rowEnd, index + MAX_QUOTED_BYTES), bytes.length - Long.BYTES);
        while (escape == quote && index < indexLimit) {
            long word = LittleEndian.getLong(bytes, index);
            LittleEndian.putLong(unquotedBytes, length, word);
            int ordinaryCount = Long.numberOfTrailingZeros(TextRowSplitter.markBytes(word, quote)) / Byte.SIZE;
            index += ordinaryCount;
            length += ordinaryCount;
            if (ordinaryCount == Long.BYTES || index >= rowEnd) {
                continue;
            }
            index++;
            if (index == rowEnd || bytes[index] == delimiter) {
                offset = index;
                field.appendBytes(unquotedBytes, 0, length);
                return true;
            } else if (bytes[index] != quote) {
                return false;
            }
            index++;
            length++;
        }
        return false;
    }

    /** Returns an index up to rowEnd, with no delimiter or quote between start and it. Tests 8 bytes at a time. */
    private int skipOrdinaryBytes(int start) {
        int index = start;
        for (; index < rowEnd && index <= bytes.length - Long.BYTES; index += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, index);
            long matches = TextRowSplitter.markBytes(word, delimiter) | TextRowSplitter.markBytes(word, quote);
            if (matches != 0) {
                return Math.min(rowEnd, index + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
            }
        }
        return Math.min(rowEnd, index);
    }

    private boolean isNullText(int start, int end) {
        return end - start == nullText.length && Arrays.equals(bytes, start, end, nullText, 0, nullText.length);
    }

    /** Advances offset to the end of a CSV field, and returns the end of its unquoted bytes. */
    private int removeQuotes() {
        int end = offset;
        boolean isQuoted = false;
        while (offset < rowEnd && (isQuoted || bytes[offset] != delimiter)) {
            byte character = bytes[offset++];
            if (isQuoted
                    && character == escape
                    && offset < rowEnd
                    && (bytes[offset] == quote || bytes[offset] == escape)) {
                bytes[end++] = bytes[offset++];
            } else if (character == quote) {
                isQuoted = !isQuoted;
            } else {
                bytes[end++] = character;
            }
        }
        return end;
    }

    /** Advances offset to the end of a text field, and returns the end of its unescaped bytes. */
    private int removeBackslashes() {
        int end = offset;
        while (offset < rowEnd && bytes[offset] != delimiter) {
            byte character = bytes[offset++];
            if (character != '\\') {
                bytes[end++] = character;
            } else if (offset < rowEnd) {
                bytes[end++] = (byte) parseEscape();
            }
        }
        return end;
    }

    private int parseEscape() {
        if (Character.digit(bytes[offset], 8) >= 0) {
            return parseDigits(8, 3);
        }
        byte character = bytes[offset++];
        if (character == 'x' && offset < rowEnd && Character.digit(bytes[offset], 16) >= 0) {
            return parseDigits(16, 2);
        }
        int controlIndex = CopyWriter.CONTROL_ESCAPES.indexOf(character);
        return controlIndex < 0 ? character : CopyWriter.CONTROL_CHARACTERS.charAt(controlIndex);
    }

    private int parseDigits(int radix, int maxDigitCount) {
        int value = 0;
        int end = Math.min(rowEnd, offset + maxDigitCount);
        while (offset < end && Character.digit(bytes[offset], radix) >= 0) {
            value = value * radix + Character.digit(bytes[offset++], radix);
        }
        return value;
    }
}
