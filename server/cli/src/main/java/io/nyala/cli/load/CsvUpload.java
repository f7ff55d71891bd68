package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.format.OutputBuffer;
import io.nyala.metadata.column.Column;
import io.nyala.storage.disk.StorageErrors;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;

/**
 * Sends CSV files as the text of one COPY, with one line per record, and translates the line numbers of errors back.
 * Chunks of the files are converted in parallel.
 */
final class CsvUpload {

    private record OpenFile(InputFile file, CsvLayout layout, CsvRowEncoder encoder, CsvTotals totals) {}

    private record Task(OpenFile source, CsvChunks.Chunk chunk) {}

    /** The record at rowIndex of a chunk starts in fileLine, and each following one in the next line. */
    private record LineRun(InputFile file, int rowIndex, long fileLine) {}

    private record EncodedChunk(
            OpenFile source, OutputBuffer text, int rowCount, List<LineRun> lineRuns, CsvTotals totals) {}

    private final TargetTable table;
    private final CsvOptions options;
    private final ProgressBar progress;

    /** By the line of the COPY data at which the run starts. */
    private final NavigableMap<Long, LineRun> lineRuns = new TreeMap<>();

    private long nextCopyLine = 1;
    private @Nullable OpenFile currentSource;

    CsvUpload(TargetTable table, CsvOptions options, ProgressBar progress) {
        this.table = table;
        this.options = options;
        this.progress = progress;
    }

    /** Returns the number of rows. */
    long sendFiles(Connection connection, List<InputFile> files) throws IOException, SQLException {
        String sql = "COPY %s FROM STDIN (ALLOW_ROUNDING %b)".formatted(table.sqlName(), table.allowsRounding());
        try {
            return CopyStream.copyData(connection, sql, output -> {
                files.stream()
                        .flatMap(this::streamTasks)
                        .gather(CsvChunks.parseInParallel(this::encodeChunk))
                        .forEachOrdered(chunk -> sendChunk(chunk, files.size(), output));
                finishFile(files.size());
            });
        } catch (PSQLException e) {
            throw translateError(CopyStream.unwrapServerError(e));
        }
    }

    private Stream<Task> streamTasks(InputFile file) {
        try {
            Map<Column, Object> directoryTexts = table.getDirectoryTexts(file, options);
            List<Column> fieldColumns = table.columns().stream()
                    .filter(column -> !options.hasNoHeader || !directoryTexts.containsKey(column))
                    .toList();
            CsvLayout layout = CsvLayout.detectLayout(
                    file,
                    options.hasNoHeader
                            ? CsvLayout.insertExcludedFields(file, fieldColumns, table.coverage())
                            : fieldColumns,
                    options);
            OpenFile source = new OpenFile(
                    file,
                    layout,
                    new CsvRowEncoder(layout, table, directoryTexts, options),
                    new CsvTotals(layout.names().size(), options));
            if (options.totals == CsvOptions.RowAction.skip && layout.totalsLine() == 0) {
                table.coverage()
                        .warningSink()
                        .accept(
                                "--totals skip leaves out nothing of a file in which no record has the sums of the others");
            }
            return CsvChunks.streamChunks(file, progress.openFile(file.path()), layout.delimiter(), options)
                    .map(chunk -> new Task(source, chunk));
        } catch (IOException | NyalaException e) {
            throw StorageErrors.addFileName(file.name(), e);
        }
    }

    private EncodedChunk encodeChunk(Task task) {
        OpenFile source = task.source;
        OutputBuffer text = new OutputBuffer();
        text.reserveBytes(task.chunk.text().length() * 9 / 8);
        List<LineRun> runs = new ArrayList<>();
        CsvTotals totals = new CsvTotals(source.layout.names().size(), options);
        int rowCount = 0;
        long expectedLine = 0;
        try (CsvRecords records = new CsvRecords(task.chunk, source.layout.delimiter(), options.getQuote())) {
            for (Row row = records.readRow(); row != null; row = records.readRow()) {
                if (!source.layout.acceptRow(row, options)) {
                    continue;
                } else if (row.isEmpty()) {
                    table.coverage()
                            .warningSink()
                            .accept("a record with only empty fields is loaded as a row; see --skip-empty-rows");
                }
                if (row.lineNumber() != expectedLine) {
                    runs.add(new LineRun(source.file, rowCount, row.lineNumber()));
                }
                expectedLine = row.lineNumber() + 1;
                source.encoder.appendRow(text, row);
                totals.addRow(row);
                rowCount++;
            }
        } catch (IOException | NyalaException e) {
            throw StorageErrors.addFileName(source.file.name(), e);
        }
        return new EncodedChunk(source, text, rowCount, runs, totals);
    }

    private void finishFile(int fileCount) {
        OpenFile source = currentSource;
        if (source != null) {
            try {
                source.encoder.finishFile();
                source.totals.checkFile(fileCount);
            } catch (NyalaException e) {
                throw StorageErrors.addFileName(source.file.name(), e);
            }
        }
    }

    private void sendChunk(EncodedChunk chunk, int fileCount, OutputStream output) {
        if (currentSource == null || !currentSource.encoder.equals(chunk.source.encoder)) {
            finishFile(fileCount);
            currentSource = chunk.source;
        }
        chunk.source.totals.mergeFollowing(chunk.totals);
        chunk.lineRuns.forEach(run -> lineRuns.put(nextCopyLine + run.rowIndex, run));
        nextCopyLine += chunk.rowCount;
        try {
            output.write(chunk.text.getArray(), 0, chunk.text.getLength());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private NyalaException translateError(NyalaException error) {
        String message = error.getMessage();
        MatchResult position = CopyStream.findLine(error);
        if (position == null) {
            return error;
        }
        long copyLine = Long.parseLong(position.group(1));
        Map.Entry<Long, LineRun> run = lineRuns.floorEntry(copyLine);
        if (run == null) {
            return error;
        }
        SqlState state = error.getSqlState();
        String translated = message.substring(0, position.start()) + "line "
                + (run.getValue().fileLine + copyLine - run.getKey()) + message.substring(position.end());
        String hint = state == SqlState.INVALID_TEXT_REPRESENTATION
                ? "--decimal-comma reads numbers such as 1,5, and --null names a marker of missing values."
                : error.getHint();
        return StorageErrors.addFileName(
                run.getValue().file.name(), new NyalaException(state, translated, error).withHint(hint));
    }
}
