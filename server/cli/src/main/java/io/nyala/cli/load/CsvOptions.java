package io.nyala.cli.load;

import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a CSV file cannot say about itself. */
final class CsvOptions {
    /** The order of the fields of a date such as 01/02/2026. */
    enum DateOrder {
        dmy,
        mdy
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

    @Option(names = "--no-header", description = "CSV files have no header, and their fields are in table order.")
    boolean hasNoHeader;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "A CSV value that means NULL, besides the empty one. May be repeated.")
    List<String> nullMarkers = List.of();

    @Option(names = "--decimal-comma", description = "CSV numbers are written as 1234,5 or 1.234,5.")
    boolean hasDecimalComma;

    @Option(
            names = "--date-order",
            paramLabel = "ORDER",
            description = "How to read CSV dates that end with the year: dmy or mdy.")
    @Nullable
    DateOrder dateOrder;
}
