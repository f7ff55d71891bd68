package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.format.OutputBuffer;
import io.nyala.coordinator.inference.TextNotation;
import io.nyala.metadata.column.Column;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the records of one CSV file into lines of COPY's text format, with all columns of the table. Thread-safe. */
final class CsvRowEncoder {

    private static final String QUOTED_NULL_HINT = "Use --quoted-null TEXT or --quoted-null NULL.";

    /**
     * @param fieldIndex -1 if the column has directoryText in every row
     * @param isText whether spaces and emptiness are part of the column's values
     */
    private record Source(
            Column column,
            int fieldIndex,
            boolean isText,
            boolean hasDirectory,
            @Nullable String directoryText) {}

    private final CsvLayout layout;
    private final CsvOptions options;
    private final TextNotation notation;
    private final JsonValueFormatter nestedFormatter;
    private final DecimalPointEvidence decimalPoints;

    private final List<Source> sources = new ArrayList<>();
    private final boolean hasTypedField;
    private final int[] excludedFieldIndexes;
    private volatile boolean hasQuotedNull;
    private volatile boolean hasUnquotedNull;

    /** @param directoryTexts as TargetTable.getDirectoryTexts returns them */
    CsvRowEncoder(CsvLayout layout, TargetTable table, Map<Column, Object> directoryTexts, CsvOptions options) {
        this.layout = layout;
        this.options = options;
        notation = options.getNotation();
        nestedFormatter = new JsonValueFormatter(options, table, true);
        decimalPoints = new DecimalPointEvidence(options, layout.delimiter());

        Map<Column, Integer> indexes = table.matchNames(layout.names());
        for (Column column : table.columns()) {
            TypeKind kind = column.type().kind();
            sources.add(new Source(
                    column,
                    indexes.getOrDefault(column, -1),
                    kind.isCharacter() || kind == TypeKind.BYTEA || kind == TypeKind.INTERNAL_CHAR,
                    directoryTexts.containsKey(column),
                    (String) directoryTexts.get(column)));
        }
        table.recordInputColumns(column -> indexes.containsKey(column) || directoryTexts.containsKey(column));
        excludedFieldIndexes = IntStream.range(0, layout.names().size())
                .filter(index -> !indexes.containsValue(index))
                .toArray();
        hasTypedField = sources.stream().anyMatch(source -> source.fieldIndex >= 0 && !source.isText);
    }

    void appendRow(OutputBuffer text, Row row) {
        for (int index : excludedFieldIndexes) {
            decimalPoints.addOtherField(row.fields()[index]);
        }
        for (Source source : sources) {
            try {
                String value = source.fieldIndex < 0 ? source.directoryText : readField(row, source);
                if (source.hasDirectory) {
                    TargetTable.checkDirectoryValue(source.column.type(), source.directoryText, value);
                }
                appendValue(text, value);
            } catch (NyalaException e) {
                throw CsvRecords.addPosition(row.lineNumber(), source.column.name(), e);
            }
            text.writeByte('\t');
        }
        text.getArray()[text.getLength() - 1] = '\n';
    }

    /** Throws for what only all rows of the file show. */
    void finishFile() {
        decimalPoints.checkColumns();
    }

    /** Returns null for NULL. */
    private @Nullable String readField(Row row, Source source) {
        String field = row.fields()[source.fieldIndex];
        boolean isQuoted = row.isQuoted()[source.fieldIndex];
        if (field.indexOf(CsvRecords.INVALID_CHARACTER) >= 0) {
            throw new NyalaException(
                            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                            "\"%s\" is not valid %s text, or contains a zero byte"
                                    .formatted(field.replace(CsvRecords.INVALID_CHARACTER, '?'), options.getEncoding()))
                    .withHint("Name the file's encoding, such as --encoding windows-1252.");
        }
        CsvLayout.Padding padding = layout.padding();
        String text = !source.isText ? field.strip() : isQuoted || padding == null ? field : padding.stripField(field);
        if (!notation.isNullMarker(text)) {
            if (text.equals("\\N") && !isQuoted && !options.keepsBackslashN) {
                throw new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, "\\N could be NULL, as Hive writes it, or text")
                        .withHint("Use --null '\\N' or --keep-backslash-n.");
            }
            decimalPoints.addField(source.column.name(), source.column.type(), text, row.lineNumber());
            return formatValue(source.column, text, row.lineNumber());
        } else if (isQuoted && source.isText) {
            return isQuotedMarkerNull(row, text) ? null : text;
        } else if (!isQuoted && !hasUnquotedNull) {
            hasUnquotedNull = true;
            checkNullNotation();
        }
        return null;
    }

    private String formatValue(Column column, String text, long lineNumber) {
        DataType type = column.type();
        if (type.isNested()) {
            return nestedFormatter
                    .withStringChecker(
                            (path, partType, part) -> decimalPoints.addField(path, partType, part, lineNumber))
                    .formatNestedText(column.name(), type, text);
        }
        nestedFormatter.checkBytes(type, text);
        return notation.normalizeValue(type, text);
    }

    /**
     * Quotes make a NULL marker text, except from a program that quotes even numbers. That writes NULL as a marker of the
     * user's choice, or else exactly as the empty string.
     */
    private boolean isQuotedMarkerNull(Row row, String marker) {
        if (options.quotedNull != null) {
            return options.quotedNull == CsvOptions.QuotedNull.NULL;
        }
        boolean isNull = hasTypedField && row.isFullyQuoted();
        if (isNull && marker.isEmpty()) {
            throw new NyalaException(
                            SqlState.BAD_COPY_FILE_FORMAT,
                            "the row quotes every field, so \"\" could be NULL or the empty string")
                    .withHint(QUOTED_NULL_HINT);
        } else if (isNull && !hasQuotedNull) {
            hasQuotedNull = true;
            checkNullNotation();
        }
        return isNull;
    }

    private void checkNullNotation() {
        if (hasQuotedNull && hasUnquotedNull) {
            throw new NyalaException(
                            SqlState.BAD_COPY_FILE_FORMAT,
                            "the file has missing values with and without quotes, so a quoted one could be NULL or text")
                    .withHint(QUOTED_NULL_HINT);
        }
    }

    private static void appendValue(OutputBuffer text, @Nullable String value) {
        if (value == null) {
            text.writeText("\\N");
        } else if (!appendPlainValue(text, value)) {
            text.writeText(value.replace("\\", "\\\\")
                    .replace("\t", "\\t")
                    .replace("\n", "\\n")
                    .replace("\r", "\\r"));
        }
    }

    /** Returns false, and appends nothing, unless value is printable ASCII without a backslash. */
    private static boolean appendPlainValue(OutputBuffer text, String value) {
        byte[] bytes = text.reserveBytes(value.length());
        int start = text.getLength();
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character < ' ' || character > '~' || character == '\\') {
                return false;
            }
            bytes[start + index] = (byte) character;
        }
        text.setLength(start + value.length());
        return true;
    }
}
