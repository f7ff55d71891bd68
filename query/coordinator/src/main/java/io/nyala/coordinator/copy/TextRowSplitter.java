package io.nyala.coordinator.copy;

import io.nyala.coordinator.copy.InputBuffer.IncompleteInputException;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.LittleEndian;

/** Finds the rows of COPY's text and CSV formats. A row is stored without its line break. */
final class TextRowSplitter implements RowSplitter {
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private final InputBuffer input;
    private final boolean isCsv;
    private final byte quote;
    private final byte escape;
    private long lineNumber;
    private long nextLineNumber = 1;
    private int innerLineBreakCount;
    private boolean hasEndMarker;

    /** The last byte of the first line break, or 0 before it. */
    private byte lineEnd;

    TextRowSplitter(InputBuffer input, CopyOptions options) {
        this.input = input;
        isCsv = options.format() == CopyOptions.Format.CSV;
        quote = options.quote();
        escape = options.escape();
    }

    @Override
    public boolean splitRow(BytesVectorBuilder rows) throws IncompleteInputException {
        lineNumber = nextLineNumber;
        if (hasEndMarker) {
            input.skipRemainingBytes();
        }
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
        int start = input.position;
        if (terminatorLength > 0) {
            checkLineEnd(input.bytes[start + length + terminatorLength - 1]);
        }
        input.position += length + terminatorLength;
        input.markPosition();
        nextLineNumber += 1 + innerLineBreakCount;
        if (length == 2 && input.bytes[start] == '\\' && input.bytes[start + 1] == '.') {
            hasEndMarker = true;
            input.skipRemainingBytes();
            return false;
        }
        rows.appendBytes(input.bytes, start, length);
        return true;
    }

    @Override
    public long getLineNumber() {
        return lineNumber;
    }

    /** Among rows that end with LF or CR LF, a lone CR is a part of a value that lacks its quotes or its escape. */
    private void checkLineEnd(byte lastByte) {
        if (lineEnd != 0 && lineEnd != lastByte) {
            throw RowSplitter.createFormatError("%s %s found in data"
                    .formatted(isCsv ? "unquoted" : "literal", lastByte == '\r' ? "carriage return" : "newline"));
        }
        lineEnd = lastByte;
    }

    /** Returns the distance to the first line break that is neither quoted nor escaped, or to the end of the input. */
    private int findLineLength() throws IncompleteInputException {
        boolean isQuoted = false;
        boolean isEscaped = false;
        int length = 0;
        innerLineBreakCount = 0;
        while (input.ensureBytes(length + 1)) {
            byte[] bytes = input.bytes;
            int start = input.position;
            for (int index = start + length; index < input.limit; index++) {
                if (isCsv && escape == quote) {
                    // Only the parity of the quotes matters, so words without a line break need no branch for each.
                    int quoteCount = 0;
                    for (; index + Long.BYTES < input.limit; index += Long.BYTES) {
                        long word = LittleEndian.getLong(bytes, index);
                        long lineBreaks = markBytes(word, '\n') | markBytes(word, '\r');
                        long earlierBits = (lineBreaks - 1) & ~lineBreaks;
                        quoteCount += Long.bitCount(markAllBytes(word, quote) & earlierBits);
                        if (lineBreaks != 0) {
                            index += Long.numberOfTrailingZeros(lineBreaks) / Byte.SIZE;
                            break;
                        }
                    }
                    isQuoted ^= quoteCount % 2 != 0;
                } else if (!isEscaped) {
                    index = skipOrdinaryBytes(bytes, index, input.limit);
                }
                byte character = bytes[index];
                if (character == '\n' || character == '\r') {
                    if (!isQuoted && !isEscaped) {
                        return index - start;
                    }
                    innerLineBreakCount += character == '\n' ? 1 : 0;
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
            throw RowSplitter.createFormatError("unterminated CSV quoted field");
        }
        return length;
    }

    /** Returns an index below limit, with no line break, quote or escape between start and it. Tests 8 bytes at a time. */
    private int skipOrdinaryBytes(byte[] bytes, int start, int limit) {
        int index = start;
        for (; index + Long.BYTES < limit; index += Long.BYTES) {
            long word = LittleEndian.getLong(bytes, index);
            long matches =
                    markBytes(word, '\n') | markBytes(word, '\r') | markBytes(word, quote) | markBytes(word, escape);
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        return index;
    }

    /** Sets the high bit of exactly those bytes of word that equal character, which is ASCII. */
    private static long markAllBytes(long word, int character) {
        long difference = word ^ (LOW_BITS * character);
        return ~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
    }

    /** Sets the high bit of the lowest byte of word that equals character, and of no lower byte. */
    static long markBytes(long word, int character) {
        long difference = word ^ (LOW_BITS * character);
        return (difference - LOW_BITS) & ~difference & HIGH_BITS;
    }
}
