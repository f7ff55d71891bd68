package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.format.OutputBuffer;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.postgresql.util.PSQLException;

/** Sends one CSV file as COPY text, one line per record, and translates the line numbers of errors back. */
final class CsvUpload {
    private static final int FLUSH_BYTES = 32 * 1024;
    private static final Pattern SERVER_LINE = Pattern.compile("COPY .*?, line (\\d+)");

    private final InputFile file;
    private final TargetTable table;
    private final CsvOptions options;
    private final CsvLayout layout;
    private final CsvRowEncoder encoder;

    /** From each of these lines of the COPY data on, the file's line number is greater by the value. */
    private final NavigableMap<Long, Long> lineOffsets = new TreeMap<>();

    CsvUpload(InputFile file, TargetTable table, CsvOptions options) throws IOException {
        this.file = file;
        this.table = table;
        this.options = options;
        Map<Column, Object> directoryTexts = table.getDirectoryTexts(file, options);
        List<Column> fieldColumns = table.columns().stream()
                .filter(column -> !options.hasNoHeader || !directoryTexts.containsKey(column))
                .toList();
        layout = CsvLayout.detectLayout(file, fieldColumns, options);
        encoder = new CsvRowEncoder(layout, table, directoryTexts, options);
    }

    /** Returns the number of rows. */
    long sendRows(Connection connection, ProgressBar progress) throws IOException, SQLException {
        String columnList = encoder.getColumns().stream()
                .map(column -> SqlQuoting.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        try (CsvRecords records = layout.openRecords(file, progress.openFile(file.path()), options)) {
            return CopyStream.copyData(
                    connection,
                    "COPY %s (%s) FROM STDIN (ALLOW_ROUNDING %b)"
                            .formatted(table.sqlName(), columnList, table.allowsRounding()),
                    output -> writeRows(records, output));
        } catch (PSQLException e) {
            throw translateError(CopyStream.unwrapServerError(e));
        }
    }

    private void writeRows(CsvRecords records, OutputStream output) throws IOException {
        OutputBuffer text = new OutputBuffer();
        long copyLine = 0;
        long offset = -1;
        for (Row row = records.readRow(); row != null; row = records.readRow()) {
            if (!layout.acceptRow(row, options)) {
                continue;
            } else if (row.isEmpty()) {
                table.coverage()
                        .warningSink()
                        .accept("a record with only empty fields is loaded as a row; see --skip-empty-rows");
            }
            if (row.lineNumber() - ++copyLine != offset) {
                offset = row.lineNumber() - copyLine;
                lineOffsets.put(copyLine, offset);
            }
            encoder.appendRow(text, row);
            if (text.getLength() >= FLUSH_BYTES) {
                output.write(text.getArray(), 0, text.getLength());
                text.setLength(0);
            }
        }
        output.write(text.getArray(), 0, text.getLength());
    }

    private NyalaException translateError(NyalaException error) {
        Matcher position = SERVER_LINE.matcher(error.getMessage());
        Map.Entry<Long, Long> offset = position.find() ? lineOffsets.floorEntry(Long.valueOf(position.group(1))) : null;
        if (offset == null) {
            return error;
        }
        SqlState state = error.getSqlState();
        return new NyalaException(
                        state,
                        position.replaceFirst("line " + (Long.parseLong(position.group(1)) + offset.getValue())),
                        error)
                .withHint(
                        state == SqlState.INVALID_TEXT_REPRESENTATION
                                ? "--decimal-comma reads numbers such as 1,5, and --null names a marker of missing values."
                                : error.getHint());
    }
}
