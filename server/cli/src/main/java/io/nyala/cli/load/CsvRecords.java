package io.nyala.cli.load;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The records of a CSV text, with their line numbers. */
final class CsvRecords implements Closeable {
    /** Stands for bytes that the encoding does not allow. No text may contain it. */
    static final char INVALID_CHARACTER = 0;

    /** The quote character under --no-quotes, since the parser needs one. It is a Unicode noncharacter. */
    static final char NO_QUOTE = 0xFFFF;

    /** @param lineNumber of the record's first line, from 1 */
    record Row(long lineNumber, String[] fields, boolean[] isQuoted) {
        /** Returns the number of fields up to the last one that has more than unquoted spaces. */
        int getWidth() {
            int width = fields.length;
            while (width > 0 && (isQuoted[width - 1] ? fields[width - 1].isEmpty() : fields[width - 1].isBlank())) {
                width--;
            }
            return width;
        }

        boolean isEmpty() {
            return getWidth() == 0;
        }

        boolean isFullyQuoted() {
            return IntStream.range(0, isQuoted.length).allMatch(index -> isQuoted[index]);
        }
    }

    private final RowHandler handler;
    private final CsvReader<Row> reader;
    private final Iterator<Row> rows;

    CsvRecords(CsvChunks.Chunk chunk, char delimiter, char quote) {
        this(Reader.of(chunk.text()), delimiter, quote, chunk.firstLineNumber());
    }

    /** Takes over text, which starts at line firstLineNumber of its file. */
    CsvRecords(Reader text, char delimiter, char quote, long firstLineNumber) {
        handler = new RowHandler(firstLineNumber);
        reader = CsvReader.builder()
                .fieldSeparator(delimiter)
                .quoteCharacter(quote)
                .trimWhitespacesAroundQuotes(true)
                .allowUnclosedQuote(false)
                .skipEmptyLines(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .build(handler, text);
        rows = reader.iterator();
    }

    /** Returns null at the end of the file. */
    @Nullable
    Row readRow() throws IOException {
        try {
            return rows.hasNext() ? rows.next() : null;
        } catch (CsvParseException e) {
            throw createError(handler.lineNumber, "a quoted field is not closed, or is followed by other text")
                    .withHint("Use --no-quotes if quotes are ordinary characters in this file.");
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    static NyalaException createError(long lineNumber, String problem) {
        return new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, "line " + lineNumber + ": " + problem);
    }

    static NyalaException addPosition(long lineNumber, String columnName, NyalaException error) {
        return new NyalaException(
                        error.getSqlState(),
                        "line %d, column %s: %s".formatted(lineNumber, columnName, error.getMessage()))
                .withHint(error.getHint());
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private static final class RowHandler extends AbstractBaseCsvCallbackHandler<Row> {
        private final List<String> fields = new ArrayList<>();
        private boolean[] quotedFlags = new boolean[16];
        private final long firstLineNumber;
        private long lineNumber;

        RowHandler(long firstLineNumber) {
            this.firstLineNumber = firstLineNumber;
        }

        @Override
        protected void handleBegin(long startingLineNumber) {
            lineNumber = firstLineNumber + startingLineNumber - 1;
            fields.clear();
        }

        @Override
        protected void handleField(int fieldIndex, char[] buffer, int offset, int length, boolean isQuoted) {
            fields.add(new String(buffer, offset, length));
            quotedFlags = fieldIndex < quotedFlags.length ? quotedFlags : Arrays.copyOf(quotedFlags, 2 * fieldIndex);
            quotedFlags[fieldIndex] = isQuoted;
        }

        @Override
        protected void handleEmpty() {
            handleField(0, new char[0], 0, 0, false);
        }

        @Override
        protected Row buildRecord() {
            return new Row(lineNumber, fields.toArray(String[]::new), Arrays.copyOf(quotedFlags, fields.size()));
        }
    }
}
