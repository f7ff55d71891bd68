package io.nyala.cli.load;

import com.github.luben.zstd.ZstdInputStream;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** The records of a CSV file after the skipped lines, with their line numbers. */
final class CsvRecords implements Closeable {
    /** Stands for bytes that the encoding does not allow. No text may contain it. */
    static final char INVALID_CHARACTER = 0;

    private static final int BUFFER_BYTES = 64 * 1024;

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

    private final RowHandler handler = new RowHandler();
    private final CsvReader<Row> reader;
    private final Iterator<Row> rows;

    /** Takes over content. */
    CsvRecords(InputFile file, InputStream content, char delimiter, CsvOptions options) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(decompressContent(file.name(), content))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : options.getEncoding();
        CharsetDecoder decoder = charset.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(INVALID_CHARACTER));
        BufferedReader text = new BufferedReader(new InputStreamReader(bytes, decoder));
        for (int count = 0; count < options.skippedLineCount && text.readLine() != null; count++) {
            handler.skippedLineCount++;
        }
        reader = CsvReader.builder()
                .fieldSeparator(delimiter)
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
            throw createError(handler.lineNumber, "a quoted field is not closed, or is followed by other text");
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

    private static InputStream decompressContent(String fileName, InputStream content) throws IOException {
        if (fileName.endsWith(".zst")) {
            return new ZstdInputStream(content);
        }
        return fileName.endsWith(".gz") ? new GZIPInputStream(content, BUFFER_BYTES) : content;
    }

    private static final class RowHandler extends AbstractBaseCsvCallbackHandler<Row> {
        private final List<String> fields = new ArrayList<>();
        private boolean[] quotedFlags = new boolean[16];
        private long skippedLineCount;
        private long lineNumber;

        @Override
        protected void handleBegin(long startingLineNumber) {
            lineNumber = skippedLineCount + startingLineNumber;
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
