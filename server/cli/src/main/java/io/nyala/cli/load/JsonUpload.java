package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.ColumnMatcher;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import org.postgresql.util.PSQLException;

/** Sends JSON files as the text of one COPY, with one line per record. Confined to one thread. */
final class JsonUpload {
    /** Records that omit different keys have many shapes. */
    private static final int MAX_SHAPE_COUNT = 4096;

    private final TargetTable table;
    private final CsvOptions options;
    private final ProgressBar progress;
    private final JsonValueFormatter formatter;
    private final NavigableMap<Long, InputFile> filesByFirstLine = new TreeMap<>();
    private final Map<List<String>, int[]> valueIndexesByNames = new HashMap<>();
    private final Set<Column> filledColumns = new HashSet<>();
    private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
    private long nextCopyLine = 1;

    JsonUpload(TargetTable table, CsvOptions options, ProgressBar progress) {
        this.table = table;
        this.options = options;
        this.progress = progress;
        formatter = new JsonValueFormatter(options, table, false);
    }

    /** Returns the number of rows. */
    long sendFiles(Connection connection, List<InputFile> files) throws IOException, SQLException {
        String sql = "COPY %s FROM STDIN (ALLOW_ROUNDING %b)".formatted(table.sqlName(), table.allowsRounding());
        try {
            return CopyStream.copyData(connection, sql, output -> {
                for (InputFile file : files) {
                    try {
                        sendFile(file, output);
                    } catch (NyalaException e) {
                        throw StorageErrors.addFileName(file.name(), e);
                    }
                }
                if (nextCopyLine > 1) {
                    table.recordInputColumns(filledColumns::contains);
                }
            });
        } catch (PSQLException e) {
            NyalaException error = CopyStream.unwrapServerError(e);
            MatchResult position = CopyStream.findLine(error);
            Map.Entry<Long, InputFile> file =
                    position == null ? null : filesByFirstLine.floorEntry(Long.valueOf(position.group(1)));
            if (position == null || file == null) {
                throw error;
            }
            String message = error.getMessage()
                    .replace(position.group(), "record " + (Long.parseLong(position.group(1)) - file.getKey() + 1));
            throw StorageErrors.addFileName(
                    file.getValue().name(),
                    new NyalaException(error.getSqlState(), message, error).withHint(error.getHint()));
        }
    }

    private void sendFile(InputFile file, OutputStream output) throws IOException {
        Map<Column, Object> directoryTexts = table.getDirectoryTexts(file, options);
        filledColumns.addAll(directoryTexts.keySet());
        filesByFirstLine.put(nextCopyLine, file);
        valueIndexesByNames.clear();
        JsonRecords.readRecords(file, progress.openFile(file.path()), options, (names, values) -> {
            try {
                ByteBuffer bytes = encoder.encode(CharBuffer.wrap(
                        formatRow(getValueIndexes(names, directoryTexts.keySet()), values, directoryTexts)
                                .toCharArray()));
                output.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
            } catch (CharacterCodingException e) {
                throw new NyalaException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "a string has an unpaired surrogate", e);
            }
            nextCopyLine++;
        });
    }

    private String formatRow(int[] valueIndexes, List<JsonRecords.Value> values, Map<Column, Object> directoryTexts) {
        StringJoiner row = new StringJoiner("\t", "", "\n");
        for (Column column : table.columns()) {
            int index = valueIndexes[column.id()];
            String directoryText = directoryTexts.isEmpty() ? null : (String) directoryTexts.get(column);
            String text;
            try {
                text = index < 0
                        ? directoryText
                        : formatter.formatField(column.name(), column.type(), values.get(index));
                if (!directoryTexts.isEmpty() && directoryTexts.containsKey(column)) {
                    TargetTable.checkDirectoryValue(column.type(), directoryText, text);
                }
            } catch (NyalaException e) {
                throw ColumnMatcher.addColumnName(column.name(), e);
            }
            row.add(
                    text == null
                            ? "\\N"
                            : text.replace("\\", "\\\\")
                                    .replace("\t", "\\t")
                                    .replace("\n", "\\n")
                                    .replace("\r", "\\r"));
        }
        return row.toString();
    }

    /** Returns, by column id, the index in names of each column, or -1. */
    private int[] getValueIndexes(List<String> names, Set<Column> directoryColumns) {
        if (valueIndexesByNames.size() > MAX_SHAPE_COUNT) {
            valueIndexesByNames.clear();
        }
        return valueIndexesByNames.computeIfAbsent(names, _ -> {
            Map<Column, Integer> matches = table.matchNames(names);
            filledColumns.addAll(matches.keySet());
            // An upsert must not take a key that only some records omit for NULL.
            table.inputColumnLists()
                    .add(table.columns().stream()
                            .filter(column -> matches.containsKey(column) || directoryColumns.contains(column))
                            .toList());
            return table.columns().stream()
                    .mapToInt(column -> matches.getOrDefault(column, -1))
                    .toArray();
        });
    }
}
