package io.nyala.cli.load;

import io.nyala.cli.load.CsvOptions.RowAction;
import io.nyala.cli.load.CsvRecords.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the records that a concatenation of files or a SQL client adds to the data of one CSV file. Immutable. */
final class CsvReportLines {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** As psql, sqlcmd, SQL*Plus and mysql print it. */
    private static final Pattern ROW_COUNT =
            Pattern.compile("\\(\\d+ row(s|\\(s\\))?( affected)?\\)|\\d+ rows? (selected\\.?|in set.*)");

    private static final Pattern RULE_FIELD = Pattern.compile("[-=+:| ]*");
    private static final Pattern RULE_DASHES = Pattern.compile("--|===");

    private final List<String> names;
    private final long headerLine;
    private final CsvOptions options;
    private final Set<String> nameSet = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    CsvReportLines(List<String> names, long headerLine, CsvOptions options) {
        this.names = names;
        this.headerLine = headerLine;
        this.options = options;
        nameSet.addAll(names);
    }

    /** Returns whether an option leaves row out. Throws if row may be no data, and no option says what to do with it. */
    boolean isSkipped(Row row) {
        return (options.repeatedHeaders != RowAction.keep && isSkippedHeader(row))
                || (options.reportLines != RowAction.keep && isSkippedReportLine(row));
    }

    private boolean isSkippedHeader(Row row) {
        String firstField = row.fields()[0];
        boolean startsFile = firstField.startsWith(BYTE_ORDER_MARK);
        boolean mayBeHeader = startsFile
                || (firstField.isEmpty()
                        ? names.getFirst().equals(CsvLayout.getDefaultName(1))
                                && row.fields().length > 1
                                && nameSet.contains(row.fields()[1].strip())
                        : nameSet.contains(firstField.strip()));
        if (!mayBeHeader) {
            return false;
        }
        List<String> fields = CsvLayout.getNames(startsFile ? removeByteOrderMark(row) : row);
        if (fields.size() == names.size()
                && IntStream.range(0, names.size())
                        .allMatch(index -> names.get(index).equalsIgnoreCase(fields.get(index)))) {
            if (options.repeatedHeaders == null) {
                throw CsvRecords.createError(row.lineNumber(), "the record repeats the header " + names)
                        .withHint("Use --repeated-headers skip, or --repeated-headers keep if it is data.");
            }
            return true;
        } else if (startsFile || hasReorderedNames(fields)) {
            throw CsvRecords.createError(
                            row.lineNumber(),
                            "the record may start another file, because it has "
                                    + (startsFile ? "a byte order mark" : "the header's names in another order"))
                    .withHint("Load the directory of the files instead of their concatenation,"
                            + " or use --repeated-headers keep if the record is data.");
        }
        return false;
    }

    private boolean hasReorderedNames(List<String> fields) {
        Set<String> fieldSet = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        fieldSet.addAll(fields);
        return fields.size() == names.size() && fieldSet.equals(nameSet);
    }

    /** The parser takes quotes after the mark for ordinary characters. */
    private static Row removeByteOrderMark(Row row) {
        String[] fields = row.fields().clone();
        fields[0] = fields[0].substring(1).replaceFirst("^\"(.*)\"$", "$1");
        return new Row(row.lineNumber(), fields, row.isQuoted());
    }

    private boolean isSkippedReportLine(Row row) {
        String description = isRowCount(row)
                ? "\"" + row.fields()[0] + "\" may be the row count that a SQL client prints"
                : isRule(row) ? "the record has only dashes, like the line below a printed header" : null;
        if (description != null && options.reportLines == null) {
            throw CsvRecords.createError(row.lineNumber(), description)
                    .withHint("Use --report-lines skip, or --report-lines keep if it is data.");
        }
        return description != null;
    }

    private static boolean isRowCount(Row row) {
        String field = row.fields()[0];
        return row.getWidth() == 1
                && !row.isQuoted()[0]
                && field.contains(" row")
                && ROW_COUNT.matcher(field.strip()).matches();
    }

    /** Dashes are a common placeholder for a missing value, so in a single column only those below the header count. */
    private boolean isRule(Row row) {
        String firstField = row.fields()[0];
        return (firstField.isEmpty() || "-=+:| ".indexOf(firstField.charAt(0)) >= 0)
                && (names.size() > 1 || row.lineNumber() == headerLine + 1 || options.reportLines != null)
                && Arrays.stream(row.fields()).allMatch(RULE_FIELD.asMatchPredicate())
                && Arrays.stream(row.fields())
                        .filter(field -> !options.nullMarkers.contains(field.strip()))
                        .anyMatch(RULE_DASHES.asPredicate());
    }
}
