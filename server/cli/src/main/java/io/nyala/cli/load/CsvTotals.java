package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sums the numbers of consecutive CSV records, to find a record that holds the sums of the others, or of those before it. See
 * journal/bugs/lake-1483-text-without-a-header.md. Confined to one thread at a time.
 */
final class CsvTotals {
    private static final Pattern LABEL = Pattern.compile(
            "(?iu)\\W*(((grand|overall) )?((sub-?)?totals?|sum)( .*)?|.* total|all|overall|summe|gesamt\\p{L}*|insgesamt"
                    + "|totale|totaal|totalt|somme|soma|suma|summa|razem|celkem|итого|всего|合計|合计|总计|합계)\\W*");

    /** The evidence, in matching decimal digits, that a record of a single file needs if it has no label. */
    private static final int MIN_SCORE = 3;

    /** The least value, in units of its last digit, of a sum that other records follow in a single file. */
    private static final int MIN_INNER_SUM_UNITS = 10;

    private static final int MAX_LABEL_LENGTH = 200;
    private static final int MAX_CANDIDATE_COUNT = 16;
    private static final double RELATIVE_SUM_ERROR = 1e-12;
    private static final double MAX_RELATIVE_ROUNDING_ERROR = 0.01;
    private static final String REMOVAL_HINT =
            "Remove those records from the file, or use --totals keep if they are data.";

    /** @param units the greatest of the sums that row has, in units of its last digit */
    private record InnerTotals(Row row, double units) {}

    private final CsvOptions options;
    private final double[] sums;
    private final double[] absoluteSums;
    private final long[] nonZeroCounts;
    private final long[] textCounts;
    private @Nullable Row firstRow;
    private @Nullable Row lastRow;

    /** The state after each added record with a label whose numbers are large enough to be sums. */
    private final List<CsvTotals> candidates = new ArrayList<>();

    /** The labelled record that matches the sums of the records before it best. */
    private @Nullable InnerTotals innerTotals;

    CsvTotals(int columnCount, CsvOptions options) {
        this.options = options;
        sums = new double[columnCount];
        absoluteSums = new double[columnCount];
        nonZeroCounts = new long[columnCount];
        textCounts = new long[columnCount];
    }

    /** Reads the whole file, and returns the line at which its row of totals starts, or 0. */
    static long findTotalsLine(InputFile file, CsvLayout layout, CsvOptions options) throws IOException {
        CsvTotals totals = new CsvTotals(layout.names().size(), options);
        try (Stream<CsvChunks.Chunk> chunks =
                CsvChunks.streamChunks(file, Files.newInputStream(file.path()), layout.delimiter(), options)) {
            chunks.gather(CsvChunks.parseInParallel(chunk -> sumChunk(chunk, layout, options)))
                    .forEachOrdered(totals::mergeFollowing);
        }
        Row row = totals.findTotalsRow(1);
        return row == null ? 0 : row.lineNumber();
    }

    private static CsvTotals sumChunk(CsvChunks.Chunk chunk, CsvLayout layout, CsvOptions options) {
        CsvTotals totals = new CsvTotals(layout.names().size(), options);
        try (CsvRecords records = new CsvRecords(chunk, layout.delimiter(), options.getQuote())) {
            for (Row row = records.readRow(); row != null; row = records.readRow()) {
                if (layout.acceptRow(row, options)) {
                    totals.addRow(row);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return totals;
    }

    void addRow(Row row) {
        if (row.isEmpty()) {
            return;
        }
        firstRow = firstRow == null ? row : firstRow;
        lastRow = row;
        boolean mayHaveSum = false;
        for (int index = 0; index < sums.length; index++) {
            String field = row.fields()[index];
            double value = parseNumber(field);
            if (Double.isNaN(value)) {
                textCounts[index] += field.isEmpty() ? 0 : 1;
            } else if (value != 0) {
                // This spares most records the search for a label. Earlier chunks add to the sum.
                mayHaveSum |= Math.abs(value) * (1 + MAX_RELATIVE_ROUNDING_ERROR) >= Math.abs(sums[index]);
                sums[index] += value;
                absoluteSums[index] += Math.abs(value);
                nonZeroCounts[index]++;
            }
        }
        if (mayHaveSum && candidates.size() < MAX_CANDIDATE_COUNT && hasLabel(row)) {
            candidates.add(copySums());
        }
    }

    /** @param other has the records that follow those of this, which start at the first of the file */
    void mergeFollowing(CsvTotals other) {
        for (CsvTotals candidate : other.candidates) {
            CsvTotals prefix = copySums();
            prefix.addSums(candidate);
            Row row = Objects.requireNonNull(prefix.lastRow);
            // A label in the first record shows that it is an ordinary value, or that the totals precede their rows.
            double units = hasLabel(Objects.requireNonNull(prefix.firstRow)) ? 0 : prefix.findRoundedSum(row, 1, 2);
            if (units > (innerTotals == null ? 0 : innerTotals.units)) {
                innerTotals = new InnerTotals(row, units);
            }
        }
        addSums(other);
    }

    private CsvTotals copySums() {
        CsvTotals copy = new CsvTotals(sums.length, options);
        copy.addSums(this);
        return copy;
    }

    private void addSums(CsvTotals other) {
        firstRow = firstRow == null ? other.firstRow : firstRow;
        lastRow = other.lastRow == null ? lastRow : other.lastRow;
        for (int index = 0; index < sums.length; index++) {
            sums[index] += other.sums[index];
            absoluteSums[index] += other.absoluteSums[index];
            nonZeroCounts[index] += other.nonZeroCounts[index];
            textCounts[index] += other.textCounts[index];
        }
    }

    /** Throws if the records, which are those of one of fileCount files, have a row of totals and no option covers it. */
    void checkFile(int fileCount) {
        Row row = options.totals == null ? findTotalsRow(fileCount) : null;
        if (row != null) {
            throw CsvRecords.createError(
                            row.lineNumber(), "the record may be a row of totals: it has the sums of the other records")
                    .withHint("Use --totals skip, or --totals keep if it is data.");
        }
    }

    /** A coincidence in one of fileCount files is that many times as likely as in a single file. */
    private @Nullable Row findTotalsRow(int fileCount) {
        for (Row row : firstRow == null || lastRow == null ? new Row[0] : new Row[] {lastRow, firstRow}) {
            if (hasLabel(row)) {
                if (hasRoundedSum(row, 1)) {
                    return row;
                } else if (hasRoundedSum(row, 2)) {
                    throw CsvRecords.createError(
                                    row.lineNumber(),
                                    "the record may be a row of totals, and others subtotals: it has half of their sums")
                            .withHint(REMOVAL_HINT);
                }
            } else if (scoreRow(row) >= MIN_SCORE + Math.log10(fileCount)) {
                return row;
            }
        }
        if (innerTotals != null && innerTotals.units >= (double) MIN_INNER_SUM_UNITS * fileCount) {
            throw CsvRecords.createError(
                            innerTotals.row.lineNumber(),
                            "the record may be a row of totals, and later ones more totals or notes:"
                                    + " it has the sums of the records before it")
                    .withHint(REMOVAL_HINT);
        }
        return null;
    }

    private boolean hasLabel(Row row) {
        return Arrays.stream(row.fields())
                .filter(field ->
                        !field.isEmpty() && field.length() <= MAX_LABEL_LENGTH && Double.isNaN(parseNumber(field)))
                .anyMatch(LABEL.asMatchPredicate());
    }

    /**
     * Returns the greatest number of row that, times factor, is the sum of at least minAddendCount others of its column, in
     * units of its last digit, or 0.
     */
    private double findRoundedSum(Row row, int factor, int minAddendCount) {
        double units = 0;
        for (int index = 0; index < sums.length; index++) {
            double value = parseNumber(row.fields()[index]);
            long count = nonZeroCounts[index];
            boolean isRowNumber = index == 0 && value == count && 2 * sums[index] == value * (value + 1);
            if (count > minAddendCount && !isRowNumber && isRoundedSum(index, value, factor)) {
                units = Math.max(units, Math.abs(value) / getUnit(value));
            }
        }
        return units;
    }

    /** A constant column, such as a year, matches with as many addends as factor, so then all columns must match. */
    private boolean hasRoundedSum(Row row, int factor) {
        boolean hasOnlySums = IntStream.range(0, sums.length).allMatch(index -> {
            double value = parseNumber(row.fields()[index]);
            return Double.isNaN(value) || value == 0 || isRoundedSum(index, value, factor);
        });
        return findRoundedSum(row, factor, hasOnlySums ? factor : factor + 1) > 0;
    }

    /** The addends may all have been rounded. */
    private boolean isRoundedSum(int index, double value, int factor) {
        return Math.abs(value) > 0
                && getDeviation(index, value, factor)
                        <= Math.min(
                                getUnit(value) * (double) nonZeroCounts[index] / 2,
                                Math.abs(value) * MAX_RELATIVE_ROUNDING_ERROR);
    }

    /** Estimates the negative decimal logarithm of the probability that a record of data matches the sums this well. */
    private int scoreRow(Row row) {
        boolean lacksText = false;
        for (int index = 0; index < sums.length; index++) {
            lacksText |= row.fields()[index].isBlank() && textCounts[index] > 1;
        }
        int score = lacksText ? 1 : 0;
        boolean hasMismatch = false;
        for (int index = 0; index < sums.length; index++) {
            double value = parseNumber(row.fields()[index]);
            long addendCount = nonZeroCounts[index] - 1;
            if (Double.isNaN(value) || value == 0) {
                continue;
            }
            if (getDeviation(index, value, 1) >= getUnit(value) / 2) {
                hasMismatch = true;
            } else if (addendCount >= (lacksText ? 2 : 3)) {
                // Among numbers of one sign, the sum is also the greatest, which each further addend makes less likely.
                boolean hasOneSign = Math.abs(sums[index]) == absoluteSums[index];
                score += toDecimal(value).precision() + (hasOneSign ? Math.clamp(addendCount - 3, -1, 3) : -1);
            }
        }
        return hasMismatch ? score - 2 : score;
    }

    /** Returns the distance between factor times value and the sum of the column without value. */
    private double getDeviation(int index, double value, int factor) {
        return Math.abs(sums[index] - (1 + factor) * value) - RELATIVE_SUM_ERROR * absoluteSums[index];
    }

    private static BigDecimal toDecimal(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros();
    }

    /** Returns the value of the last digit, and at most 1. */
    private static double getUnit(double value) {
        return Math.pow(10, -Math.max(0, toDecimal(value).scale()));
    }

    /** Returns NaN unless field is a number in positional notation. Grouping, spaces and currency signs are ignored. */
    private double parseNumber(String field) {
        char decimalSeparator = options.hasDecimalComma ? ',' : '.';
        double digits = 0;
        double divisor = 1;
        boolean hasDigit = false;
        boolean isFraction = false;
        for (int index = 0; index < field.length(); index++) {
            char character = field.charAt(index);
            if (character >= '0' && character <= '9') {
                digits = 10 * digits + (character - '0');
                divisor *= isFraction ? 10 : 1;
                hasDigit = true;
            } else if (character == decimalSeparator && !isFraction) {
                isFraction = true;
            } else if (character == '-' && !hasDigit) {
                divisor = -divisor;
            } else if (character == decimalSeparator || ",. +%$€£\u00A0\u202F".indexOf(character) < 0) {
                return Double.NaN;
            }
        }
        return hasDigit && Double.isFinite(digits) && Double.isFinite(divisor) ? digits / divisor : Double.NaN;
    }
}
