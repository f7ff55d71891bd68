package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** The records of a CSV file that are not blank, with their line numbers. */
final class CsvRecords implements Closeable {
    private static final int BUFFER_BYTES = 64 * 1024;

    /** @param lineNumber of the record's first line, from 1 */
    record Row(long lineNumber, String[] fields) {}

    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    /** Takes over content. */
    CsvRecords(InputFile file, InputStream content, char delimiter, CsvOptions options) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(file.name().endsWith(".gz") ? new GZIPInputStream(content, BUFFER_BYTES) : content)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = bytes.hasBOM()
                ? Charset.forName(bytes.getBOMCharsetName())
                : Objects.requireNonNullElse(options.encoding, StandardCharsets.UTF_8);
        parser = CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get()
                .parse(new InputStreamReader(bytes, charset));
        records = parser.iterator();
    }

    /** Returns null at the end of the file. */
    @Nullable
    Row readRow() throws IOException {
        while (true) {
            long lineNumber = parser.getCurrentLineNumber() + 1;
            try {
                if (!records.hasNext()) {
                    return null;
                }
            } catch (UncheckedIOException e) {
                if (e.getCause() instanceof CSVException) {
                    throw createError(lineNumber, "a quoted field is not closed, or is followed by other text");
                }
                throw e.getCause();
            }
            String[] fields = records.next().values();
            for (String field : fields) {
                if (!field.isEmpty()) {
                    return new Row(lineNumber, fields);
                }
            }
        }
    }

    static NyalaException createError(long lineNumber, String problem) {
        return new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, "line " + lineNumber + ": " + problem);
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
