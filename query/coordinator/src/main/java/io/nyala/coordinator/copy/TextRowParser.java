package io.nyala.coordinator.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.vector.BytesVectorBuilder;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Parses COPY's text and CSV formats by PostgreSQL's rules, which CSV libraries cannot express: a quoted empty field
 * differs from NULL, quotes may start inside a field, and text has its own escapes. Fields are unescaped in place.
 */
final class TextRowParser implements RowParser {
    private final InputBuffer input;
    private final List<String> columnNames;
    private final boolean isCsv;
    private final byte delimiter;
    private final byte quote;
    private final byte escape;
    private final byte[] nullText;
    private final boolean[] isNotNullForced;
    private final boolean[] isNullForced;
    private long lineNumber;
    private long nextLineNumber = 1;
    /** The unparsed part of the current row in the input's array. */
    private int offset;

    private int rowEnd;

    TextRowParser(InputBuffer input, CopyOptions options, List<String> columnNames) {
        this.input = input;
        this.columnNames = columnNames;
        isCsv = options.format() == CopyOptions.Format.CSV;
        delimiter = options.delimiter();
        quote = isCsv ? options.quote() : (byte) '\\';
        escape = isCsv ? options.escape() : (byte) '\\';
        nullText = options.nullText().getBytes(UTF_8);
        isNotNullForced = new boolean[columnNames.size()];
        isNullForced = new boolean[columnNames.size()];
        options.forcedNotNulls().forEach(index -> isNotNullForced[index] = true);
        options.forcedNulls().forEach(index -> isNullForced[index] = true);
    }

    @Override
    public boolean parseRow(BytesVectorBuilder[] fields) throws IOException {
        if (!readLine()) {
            return false;
        }
        for (int index = 0; index < fields.length; index++) {
            if (offset > rowEnd) {
                throw RowParser.createFormatError("missing data for column \"" + columnNames.get(index) + "\"");
            }
            parseField(index, fields[index]);
            offset++;
        }
        if (offset <= rowEnd) {
            throw RowParser.createFormatError("extra data after last expected column");
        }
        return true;
    }

    @Override
    public long getLineNumber() {
        return lineNumber;
    }

    /** Consumes the next row and sets offset and rowEnd to its bytes. Returns false at the end or the end marker. */
    boolean readLine() throws IOException {
        lineNumber = nextLineNumber++;
        if (!input.ensureBytes(1)) {
            return false;
        }
        int length = findLineLength();
        int terminatorLength = input.ensureBytes(length + 1) ? 1 : 0;
        if (terminatorLength == 1
                && input.bytes[input.position + length] == '\r'
                && input.ensureBytes(length + 2)
                && input.bytes[input.position + length + 1] == '\n') {
            terminatorLength = 2;
        }
        offset = input.position;
        rowEnd = offset + length;
        input.position = rowEnd + terminatorLength;
        if (length == 2 && input.bytes[offset] == '\\' && input.bytes[offset + 1] == '.') {
            input.skipRemainingBytes();
            return false;
        }
        return true;
    }

    /** Returns the distance to the first line break that is neither quoted nor escaped, or to the end of the input. */
    private int findLineLength() throws IOException {
        boolean isQuoted = false;
        boolean isEscaped = false;
        int length = 0;
        while (input.ensureBytes(length + 1)) {
            byte[] bytes = input.bytes;
            int start = input.position;
            for (int index = start + length; index < input.limit; index++) {
                byte character = bytes[index];
                if (character == '\n' || character == '\r') {
                    if (!isQuoted && !isEscaped) {
                        return index - start;
                    }
                    nextLineNumber += character == '\n' ? 1 : 0;
                    isEscaped = false;
                } else if (isEscaped) {
                    isEscaped = false;
                } else if (isCsv && character == quote) {
                    isQuoted = !isQuoted;
                } else if (character == escape) {
                    isEscaped = isQuoted || !isCsv;
                }
            }
            length = input.limit - start;
        }
        if (isQuoted) {
            throw RowParser.createFormatError("unterminated CSV quoted field");
        }
        return length;
    }

    private void parseField(int columnIndex, BytesVectorBuilder field) {
        byte[] bytes = input.bytes;
        int start = offset;
        int end = start;
        while (end < rowEnd && bytes[end] != delimiter && bytes[end] != quote) {
            end++;
        }
        offset = end;
        boolean isNull;
        if (end == rowEnd || bytes[end] == delimiter) {
            isNull = isNullText(start, end) && !isNotNullForced[columnIndex];
        } else if (isCsv) {
            end = removeQuotes(bytes);
            isNull = isNullForced[columnIndex] && isNullText(start, end);
        } else {
            int nullEnd = start + nullText.length;
            isNull = nullEnd <= rowEnd
                    && (nullEnd == rowEnd || bytes[nullEnd] == delimiter)
                    && isNullText(start, nullEnd);
            end = removeBackslashes(bytes);
        }
        if (isNull) {
            field.appendNull();
        } else {
            field.appendBytes(bytes, start, end - start);
        }
    }

    private boolean isNullText(int start, int end) {
        return end - start == nullText.length && Arrays.equals(input.bytes, start, end, nullText, 0, nullText.length);
    }

    /** Advances offset to the end of a CSV field, and returns the end of its unquoted bytes. */
    private int removeQuotes(byte[] bytes) {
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
    private int removeBackslashes(byte[] bytes) {
        int end = offset;
        while (offset < rowEnd && bytes[offset] != delimiter) {
            byte character = bytes[offset++];
            if (character != '\\') {
                bytes[end++] = character;
            } else if (offset < rowEnd) {
                bytes[end++] = (byte) parseEscape(bytes);
            }
        }
        return end;
    }

    private int parseEscape(byte[] bytes) {
        if (Character.digit(bytes[offset], 8) >= 0) {
            return parseDigits(bytes, 8, 3);
        }
        byte character = bytes[offset++];
        if (character == 'x' && offset < rowEnd && Character.digit(bytes[offset], 16) >= 0) {
            return parseDigits(bytes, 16, 2);
        }
        int controlIndex = CopyWriter.CONTROL_ESCAPES.indexOf(character);
        return controlIndex < 0 ? character : CopyWriter.CONTROL_CHARACTERS.charAt(controlIndex);
    }

    private int parseDigits(byte[] bytes, int radix, int maxDigitCount) {
        int value = 0;
        int end = Math.min(rowEnd, offset + maxDigitCount);
        while (offset < end && Character.digit(bytes[offset], radix) >= 0) {
            value = value * radix + Character.digit(bytes[offset++], radix);
        }
        return value;
    }
}
