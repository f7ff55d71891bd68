package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.ColumnMatcher;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The separator and the header of a CSV file. The header is the first record that is not empty.
 *
 * @param headerLine the last line at which a record that is no data starts, or 0
 * @param padding the spaces around unquoted fields that belong to the separator instead of the value; null if none do
 * @param hasCertainQuoting whether an option or a fully quoted header shows what quotes mean in the file
 * @param firstRows the first records that are not empty, including the header
 * @param totalsLine the line at which the row of totals that is to be skipped starts, or 0
 */
record CsvLayout(
        char delimiter,
        long headerLine,
        List<String> names,
        @Nullable Padding padding,
        boolean hasCertainQuoting,
        List<Row> firstRows,
        CsvReportLines reportLines,
        long totalsLine) {
    static final char HIVE_DELIMITER = 1;

    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|', HIVE_DELIMITER);
    private static final int SAMPLE_ROW_COUNT = 40;

    /** Excel's declaration of the separator, as the first line. */
    private static final String DECLARATION_PREFIX = "sep=";

    private static final String LAYOUT_HINT =
            "Use --skip-lines if a title precedes the header, or --delimiter if the separator is another.";

    /** The greatest numbers of spaces before and after a field. */
    record Padding(int leadingCount, int trailingCount) {
        static final Padding UNLIMITED = new Padding(Integer.MAX_VALUE, Integer.MAX_VALUE);

        static Padding measureField(String field) {
            return field.isBlank()
                    ? new Padding(0, 0)
                    : new Padding(
                            field.length() - field.stripLeading().length(),
                            field.length() - field.stripTrailing().length());
        }

        Padding mergePadding(Padding other) {
            return new Padding(
                    Math.max(leadingCount, other.leadingCount), Math.max(trailingCount, other.trailingCount));
        }

        /** Throws if field has further spaces, which could be part of its value. */
        String stripField(String field) {
            if (!equals(mergePadding(measureField(field)))) {
                throw new NyalaException(
                                SqlState.BAD_COPY_FILE_FORMAT,
                                "\"" + field + "\" has more spaces around it than the names of the header")
                        .withHint("Use --trim to remove the spaces around text, or --no-trim to keep them.");
            }
            return field.strip();
        }
    }

    /** @param rows the first records that are not empty, after the declaration if there is one */
    private record Sample(char delimiter, long declarationLine, List<Row> rows) {
        int getFieldCount() {
            return rows.getFirst().fields().length;
        }

        boolean isRectangular() {
            return getFieldCount() > 1 && rows.stream().allMatch(row -> row.fields().length == getFieldCount());
        }

        boolean isMostlySplit() {
            return 2 * rows.stream().filter(row -> row.fields().length > 1).count() > rows.size();
        }
    }

    /** @param columns the columns that the file may have, in order; empty if the table is not known yet */
    static CsvLayout detectLayout(InputFile file, List<Column> columns, CsvOptions options) throws IOException {
        CsvLayout layout = readHeader(file, columns, options);
        return options.totals != CsvOptions.RowAction.skip
                ? layout
                : new CsvLayout(
                        layout.delimiter,
                        layout.headerLine,
                        layout.names,
                        layout.padding,
                        layout.hasCertainQuoting,
                        layout.firstRows,
                        layout.reportLines,
                        CsvTotals.findTotalsLine(file, layout, options));
    }

    private static CsvLayout readHeader(InputFile file, List<Column> columns, CsvOptions options) throws IOException {
        Sample sample = chooseSample(readSamples(file, options), columns, options);
        if (options.hasNoHeader) {
            List<String> names = columns.isEmpty()
                    ? IntStream.rangeClosed(1, sample.getFieldCount())
                            .mapToObj(CsvLayout::getDefaultName)
                            .toList()
                    : columns.stream().map(Column::name).toList();
            return new CsvLayout(
                    sample.delimiter,
                    sample.declarationLine,
                    names,
                    Boolean.TRUE.equals(options.trimsSpaces) ? Padding.UNLIMITED : null,
                    options.usesQuotes != null,
                    sample.rows,
                    new CsvReportLines(names, sample.declarationLine, options),
                    0);
        }
        Row header = sample.rows.getFirst();
        List<String> names = getNames(header);
        if (String.join("", names).indexOf(CsvRecords.INVALID_CHARACTER) >= 0) {
            throw CsvRecords.createError(header.lineNumber(), "the header is not " + options.getEncoding() + " text")
                    .withHint("Only CSV and Parquet can be loaded. If it is a CSV file, name its encoding,"
                            + " such as --encoding windows-1252 or --encoding UTF-16LE.");
        } else if (!columns.isEmpty() && countMatches(sample, columns) == 0) {
            throw CsvRecords.createError(
                            header.lineNumber(),
                            "the header names no column of the table "
                                    + columns.stream().map(Column::name).toList())
                    .withHint("Use --no-header if it has no header. " + LAYOUT_HINT);
        }
        return new CsvLayout(
                sample.delimiter,
                header.lineNumber(),
                names,
                findPadding(header, options),
                options.usesQuotes != null || header.isFullyQuoted(),
                sample.rows,
                new CsvReportLines(names, header.lineNumber(), options),
                0);
    }

    /** Returns the fields of a file without a header: columns, and each other columnN that coverage lists, as field N. */
    static List<Column> insertExcludedFields(InputFile file, List<Column> columns, ColumnCoverage coverage) {
        List<Column> fields = new ArrayList<>(columns);
        for (int index = 0; index <= fields.size(); index++) {
            String name = getDefaultName(index + 1);
            if (coverage.isListed(name)
                    && ColumnMatcher.matchNames(List.of(name), columns).isEmpty()) {
                fields.add(index, new Column(fields.size(), name, DataType.TEXT, false));
            }
        }
        Set<String> knownNames = Stream.concat(
                        fields.stream().map(Column::name),
                        PartitionPath.parseAssignments(file.name()).stream().map(PartitionPath.Assignment::name))
                .map(Names::normalizeName)
                .collect(Collectors.toSet());
        for (String name : coverage.excludedNames()) {
            // The field that the user means by another name would be stored in a column.
            if (!name.equals(ColumnCoverage.ALL_NAMES) && !knownNames.contains(Names.normalizeName(name))) {
                throw new NyalaException(
                                SqlState.UNDEFINED_COLUMN,
                                "it has no header, so --exclude-column \"" + name + "\" names none of its fields")
                        .withHint("Name a field by its position, such as --exclude-column column2.");
            }
        }
        return fields;
    }

    static String formatCharacter(char character) {
        return Character.isISOControl(character) ? "U+%04X".formatted((int) character) : "\"" + character + "\"";
    }

    static String getDefaultName(int fieldNumber) {
        return "column" + fieldNumber;
    }

    /**
     * Returns whether row is data, and then has a field for each name. An empty record with as many fields as the header
     * is a row of NULL values. Empty fields past the last name, as spreadsheets write them, are allowed.
     */
    boolean acceptRow(Row row, CsvOptions options) {
        int fieldCount = row.fields().length;
        if (row.lineNumber() <= headerLine
                || ((fieldCount < names.size() || options.skipsEmptyRows) && row.isEmpty())
                || row.lineNumber() == totalsLine
                || reportLines.isSkipped(row)) {
            return false;
        } else if (fieldCount < names.size()) {
            throw CsvRecords.createError(
                            row.lineNumber(), "it has no field for column \"" + names.get(fieldCount) + "\"")
                    .withHint(LAYOUT_HINT);
        } else if (fieldCount > names.size() && row.getWidth() > names.size()) {
            throw CsvRecords.createError(
                            row.lineNumber(),
                            "it has %d fields, and the header has %d".formatted(row.getWidth(), names.size()))
                    .withHint(LAYOUT_HINT);
        }
        if (!hasCertainQuoting) {
            checkQuotedFields(row);
        }
        return true;
    }

    private void checkQuotedFields(Row row) {
        for (int index = 0; index < names.size(); index++) {
            if (row.isQuoted()[index] && mayContainRecords(row, row.fields()[index]) && isEachLineComplete(row)) {
                NyalaException error = new NyalaException(
                                SqlState.BAD_COPY_FILE_FORMAT,
                                "a quoted field spans several lines, each of which could also be a record")
                        .withHint(
                                "Use --no-quotes if quotes are ordinary characters in this file, and otherwise --quotes.");
                throw CsvRecords.addPosition(row.lineNumber(), names.get(index), error);
            }
        }
    }

    /** Whether each line of row has as many fields as row, if quotes are ordinary characters. */
    private boolean isEachLineComplete(Row row) {
        String[] fields = row.fields();
        return IntStream.range(0, fields.length)
                .mapToObj(index -> row.isQuoted()[index] ? '"' + fields[index] + '"' : fields[index])
                .collect(Collectors.joining(String.valueOf(delimiter)))
                .lines()
                .filter(line -> !line.isEmpty())
                .allMatch(line ->
                        line.chars().filter(character -> character == delimiter).count() == fields.length - 1);
    }

    /** Whether field has a line break and a separator. In an unpadded row, a separator before a space is punctuation. */
    private boolean mayContainRecords(Row row, String field) {
        return (field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)
                && (showsPadding(row) ? field : field.replace(delimiter + " ", "")).indexOf(delimiter) >= 0;
    }

    /** The parser drops the spaces before a quote, so only the header and the unquoted fields show padding. */
    private boolean showsPadding(Row row) {
        return padding != null
                || IntStream.range(1, row.fields().length)
                        .anyMatch(index -> !row.isQuoted()[index] && row.fields()[index].startsWith(" "));
    }

    /** Returns one sample for each separator that the file may have. */
    private static List<Sample> readSamples(InputFile file, CsvOptions options) throws IOException {
        List<Sample> samples = new ArrayList<>();
        NyalaException firstRecordError = null;
        for (char delimiter : options.delimiter == null ? DELIMITERS : List.of(options.delimiter)) {
            List<Row> rows = new ArrayList<>();
            try (CsvRecords records = new CsvRecords(
                    CsvChunks.openText(file, Files.newInputStream(file.path()), options),
                    delimiter,
                    options.getQuote(),
                    options.getFirstLineNumber())) {
                for (Row row = records.readRow();
                        row != null && rows.size() < SAMPLE_ROW_COUNT;
                        row = records.readRow()) {
                    if (!row.isEmpty()) {
                        rows.add(row);
                    }
                }
            } catch (NyalaException e) {
                firstRecordError = firstRecordError == null && rows.isEmpty() ? e : firstRecordError;
            }
            if (rows.size() > 1 && List.of(rows.getFirst().fields()).equals(List.of(DECLARATION_PREFIX, ""))) {
                return List.of(new Sample(delimiter, rows.removeFirst().lineNumber(), rows));
            } else if (!rows.isEmpty()) {
                samples.add(new Sample(delimiter, 0, rows));
            }
        }
        // Without a header, nothing else would show that the separator is the one with the error.
        if (firstRecordError != null
                && (samples.isEmpty()
                        || (options.hasNoHeader && samples.stream().noneMatch(Sample::isMostlySplit)))) {
            throw firstRecordError;
        } else if (samples.isEmpty()) {
            throw new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, "it is empty");
        }
        return samples;
    }

    /** Among equally good samples, Collections.max returns the first. */
    private static Sample chooseSample(List<Sample> samples, List<Column> columns, CsvOptions options) {
        if (!columns.isEmpty() && !options.hasNoHeader) {
            return Collections.max(samples, Comparator.comparingInt(sample -> countMatches(sample, columns)));
        }
        List<Sample> fittingSamples = samples.stream()
                .filter(sample ->
                        sample.isRectangular() && (columns.isEmpty() || sample.getFieldCount() == columns.size()))
                .toList();
        if (fittingSamples.size() > 1) {
            throw new NyalaException(
                            SqlState.BAD_COPY_FILE_FORMAT,
                            "its separator could be %s or %s"
                                    .formatted(
                                            formatCharacter(fittingSamples.get(0).delimiter),
                                            formatCharacter(fittingSamples.get(1).delimiter)))
                    .withHint("Name it with --delimiter.");
        }
        return fittingSamples.isEmpty()
                ? Collections.max(
                        samples, Comparator.comparingInt(Sample::getFieldCount).thenComparing(Sample::isMostlySplit))
                : fittingSamples.getFirst();
    }

    private static int countMatches(Sample sample, List<Column> columns) {
        return ColumnMatcher.matchNames(getNames(sample.rows.getFirst()), columns)
                .size();
    }

    static List<String> getNames(Row header) {
        return IntStream.range(0, header.getWidth())
                .mapToObj(index -> {
                    String name = header.isQuoted()[index] ? header.fields()[index] : header.fields()[index].strip();
                    return name.isEmpty() ? getDefaultName(index + 1) : name;
                })
                .toList();
    }

    /** A header with more than one space beside a name aligns the columns, so that their padding varies. */
    private static @Nullable Padding findPadding(Row header, CsvOptions options) {
        if (options.trimsSpaces != null) {
            return options.trimsSpaces ? Padding.UNLIMITED : null;
        } else if (!isPadded(header)) {
            return null;
        }
        Padding padding = Arrays.stream(header.fields())
                .map(Padding::measureField)
                .reduce(Padding::mergePadding)
                .orElseThrow();
        return padding.leadingCount > 1 || padding.trailingCount > 1 ? Padding.UNLIMITED : padding;
    }

    /** Whether every separator of header has a space beside it. */
    private static boolean isPadded(Row header) {
        String[] fields = header.fields();
        return header.getWidth() > 1
                && IntStream.range(1, header.getWidth())
                        .allMatch(index -> fields[index - 1].endsWith(" ") || fields[index].startsWith(" "));
    }
}
