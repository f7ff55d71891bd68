package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.inference.TextNotation;
import io.nyala.coordinator.inference.TextNotation.DateOrder;
import io.nyala.vector.type.DataType;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a CSV file cannot say about itself. */
final class CsvOptions {
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
    /** What a quoted NULL marker in a text column means. */
    enum QuotedNull {
        NULL,
        TEXT
    }

    /** What to do with a record that may be no data. Without an option it is an error. */
    enum RowAction {
        skip,
        keep
    }

    @Option(
            names = "--delimiter",
            paramLabel = "CHARACTER",
            description = "The CSV field separator. The default is whichever of comma, semicolon, tab and | fits.")
    @Nullable
    Character delimiter;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "The encoding of CSV files without a byte order mark. The default is UTF-8.")
    @Nullable
    Charset encoding;

    @Option(names = "--skip-lines", paramLabel = "COUNT", description = "The number of title lines in each CSV file.")
    int skippedLineCount;

    @Option(names = "--skip-empty-rows", description = "Leaves out the CSV records whose fields are all empty.")
    boolean skipsEmptyRows;

    @Option(
            names = "--repeated-headers",
            paramLabel = "ACTION",
            description = "Whether to skip or keep CSV records that equal the header.")
    @Nullable
    RowAction repeatedHeaders;

    @Option(
            names = "--report-lines",
            paramLabel = "ACTION",
            description = "Whether to skip or keep lines of dashes, and row counts such as (3 rows).")
    @Nullable
    RowAction reportLines;

    @Option(
            names = "--totals",
            paramLabel = "ACTION",
            description = "Whether to skip or keep a first or last CSV record that has the sums of the others.")
    @Nullable
    RowAction totals;

    @Option(
            names = "--trim",
            negatable = true,
            description = "Removes, or keeps, the spaces around unquoted CSV fields of text columns.")
    @Nullable
    Boolean trimsSpaces;

    @Option(
            names = "--quotes",
            negatable = true,
            description = "Double quotes enclose CSV fields, or are ordinary characters.")
    @Nullable
    Boolean usesQuotes;

    @Option(
            names = "--quoted-null",
            paramLabel = "MEANING",
            description = "Whether \"\" or a quoted --null value in a text column is NULL or TEXT.")
    @Nullable
    QuotedNull quotedNull;

    @Option(names = "--header", description = "The first CSV record is a header, even if it looks like data.")
    boolean hasHeader;

    @Option(names = "--no-header", description = "CSV files have no header, and their fields are in table order.")
    boolean hasNoHeader;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "A CSV or directory value that means NULL, besides the empty one. May be repeated.")
    List<String> nullMarkers = List.of();

    @Option(names = "--keep-backslash-n", description = "An unquoted CSV field \\N is text, and not a marker of NULL.")
    boolean keepsBackslashN;

    @Option(
            names = "--decimal-comma",
            description = "Numbers in CSV files and directory names are written as 1234,5 or 1.234,5.")
    boolean hasDecimalComma;

    @Option(names = "--decimal-point", description = "The point in a number such as 25.000 is a decimal point.")
    boolean hasDecimalPoint;

    @Option(
            names = "--date-order",
            paramLabel = "ORDER",
            description = "How to read dates that end with the year: dmy or mdy.")
    @Nullable
    DateOrder dateOrder;

    TextNotation getNotation() {
        if (hasDecimalComma && hasDecimalPoint) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "--decimal-comma and --decimal-point cannot be used together");
        }
        return new TextNotation(nullMarkers, hasDecimalComma, dateOrder);
    }

    char getQuote() {
        return Boolean.FALSE.equals(usesQuotes) ? CsvRecords.NO_QUOTE : '"';
    }

    long getFirstLineNumber() {
        return Math.max(0, skippedLineCount) + 1L;
    }

    Charset getEncoding() {
        return Objects.requireNonNullElse(encoding, StandardCharsets.UTF_8);
    }

    /** Refuses a number such as 25.000 if type has no fraction, since its point may well separate thousands. */
    void checkDecimalPoint(DataType type, String text) {
        if ((type.kind().isInteger() || (type.isFixedNumeric() && type.scale() < 1)) && isAmbiguousNumber(text)) {
            throw createDecimalPointError(text);
        }
    }

    /** Whether text has a point that could separate thousands, and no option says what it means. */
    boolean isAmbiguousNumber(String text) {
        return text.length() > 4
                && text.charAt(text.length() - 4) == '.'
                && !hasDecimalComma
                && !hasDecimalPoint
                && AMBIGUOUS_NUMBER.matcher(text).matches();
    }

    static NyalaException createDecimalPointError(String text) {
        return new NyalaException(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        "the point in \"" + text + "\" could separate thousands or decimals")
                .withHint("Use --decimal-comma if it separates thousands, and otherwise --decimal-point.");
    }
}
