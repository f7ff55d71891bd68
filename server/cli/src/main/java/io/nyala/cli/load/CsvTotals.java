package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import io.nyala.common.NyalaException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sums the numbers of consecutive CSV records, to find a first or last record that holds the sums of the others. See
 * journal/bugs/lake-1483-text-without-a-header.md. Confined to one thread at a time.
 */
final class CsvTotals {
    private static final Pattern LABEL = Pattern.compile(
            "(?iu)\\W*(((grand|overall) )?(totals?|sum)( .*)?|.* total|all|overall|summe|gesamt\\p{L}*|insgesamt"
                    + "|totale|totaal|totalt|somme|soma|suma|summa|razem|celkem|итого|всего|合計|合计|总计|합계)\\W*");

    /** The evidence, in matching decimal digits, that a record of a single file needs if it has no label. */
    private static final int MIN_SCORE = 3;

    private static final double RELATIVE_SUM_ERROR = 1e-12;

    private final CsvOptions options;
    private final double[] sums;
    private final double[] absoluteSums;
    private final long[] nonZeroCounts;
    private final long[] textCounts;
    private @Nullable Row firstRow;
    private @Nullable Row lastRow;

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
        for (int index = 0; index < sums.length; index++) {
            String field = row.fields()[index];
            double value = parseNumber(field);
            if (Double.isNaN(value)) {
                textCounts[index] += field.isEmpty() ? 0 : 1;
            } else if (value != 0) {
                sums[index] += value;
                absoluteSums[index] += Math.abs(value);
                nonZeroCounts[index]++;
            }
        }
    }

    /** @param other has the records that follow those of this */
    void mergeFollowing(CsvTotals other) {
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
                    throw createSubtotalsError(row);
                }
            } else if (scoreRow(row) >= MIN_SCORE + Math.log10(fileCount)) {
                return row;
            }
        }
        return null;
    }

    private static NyalaException createSubtotalsError(Row row) {
        return CsvRecords.createError(
                        row.lineNumber(),
                        "the record may be a row of totals, and others subtotals: it has half of their sums")
                .withHint("Remove those records from the file, or use --totals keep if they are data.");
    }

    private static boolean hasLabel(Row row) {
        return Arrays.stream(row.fields()).anyMatch(LABEL.asMatchPredicate());
    }

    /** Whether a number of row, times factor, is the sum of the others of its column, which may all have been rounded. */
    private boolean hasRoundedSum(Row row, int factor) {
        for (int index = 0; index < sums.length; index++) {
            double value = parseNumber(row.fields()[index]);
            if (Math.abs(value) > 0) {
                double roundingError =
                        Math.min(getUnit(value) * (double) nonZeroCounts[index] / 2, Math.abs(value) / 100);
                if (getDeviation(index, value, factor) <= roundingError) {
                    return true;
                }
            }
        }
        return false;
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
