package io.nyala.benchmark.freight.query;

import io.nyala.benchmark.freight.data.ColumnSpec;
import io.nyala.benchmark.freight.data.FreightData;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The rows of an Aggregation, with the steps that follow it: ordering, windows, limits and formatting. */
final class ExpectedRows {
    /** Turns a column's long encoding into the text that a client receives. */
    interface Format extends LongFunction<String> {
        Format INTEGER = Long::toString;
        Format DECIMAL = value -> BigDecimal.valueOf(value, 2).toPlainString();
        Format DAY = day -> FreightData.getDate(day).toString();

        static Format ofLabel(List<String> labels) {
            return code -> labels.get((int) code);
        }

        static Format ofSerial(String prefix, int digitCount) {
            return code -> ColumnSpec.formatSerial(prefix, digitCount, code);
        }
    }

    private final List<long[]> rows;
    private final Comparator<long[]> order;

    ExpectedRows(List<long[]> rows, Comparator<long[]> order) {
        this.rows = rows;
        this.order = order;
    }

    /** ORDER BY the column at columnIndex DESC, then the keys, LIMIT rowCount. */
    ExpectedRows keepLargest(int columnIndex, int rowCount) {
        Comparator<long[]> largestFirst = compareDescending(columnIndex).thenComparing(order);
        PriorityQueue<long[]> largest = new PriorityQueue<>(largestFirst.reversed());
        for (long[] row : rows) {
            if (largest.size() < rowCount || largestFirst.compare(row, largest.element()) < 0) {
                largest.add(row);
            }
            if (largest.size() > rowCount) {
                largest.remove();
            }
        }
        return new ExpectedRows(new ArrayList<>(largest), largestFirst);
    }

    /** Within each value of the first key, appends the rank by the column at columnIndex DESC, up to maxRank. */
    ExpectedRows keepTopRanks(int columnIndex, int maxRank) {
        List<long[]> ranked = new ArrayList<>();
        for (List<long[]> partition : partitionRows()) {
            partition.sort(compareDescending(columnIndex));
            int rank = 1;
            for (int index = 0; index < partition.size(); index++) {
                rank = partition.get(index)[columnIndex] == partition.get(rank - 1)[columnIndex] ? rank : index + 1;
                if (rank <= maxRank) {
                    ranked.add(appendValue(partition.get(index), rank));
                }
            }
        }
        return new ExpectedRows(ranked, order);
    }

    /** Within each value of the first key, appends the running sum of the column at columnIndex, in key order. */
    ExpectedRows addRunningSum(int columnIndex) {
        List<long[]> result = new ArrayList<>();
        for (List<long[]> partition : partitionRows()) {
            long total = 0;
            for (long[] row : partition) {
                total += row[columnIndex];
                result.add(appendValue(row, total));
            }
        }
        return new ExpectedRows(result, order);
    }

    List<String> formatRows(Format... formats) {
        return rows.stream()
                .sorted(order)
                .map(row -> IntStream.range(0, formats.length)
                        .mapToObj(index -> row[index] == FreightData.NULL ? "null" : formats[index].apply(row[index]))
                        .collect(Collectors.joining("|")))
                .toList();
    }

    private Collection<List<long[]>> partitionRows() {
        return rows.stream()
                .sorted(order)
                .collect(Collectors.groupingBy(
                        row -> row[0], Collectors.<long[], List<long[]>>toCollection(ArrayList::new)))
                .values();
    }

    private static Comparator<long[]> compareDescending(int columnIndex) {
        return (left, right) -> Long.compare(right[columnIndex], left[columnIndex]);
    }

    private static long[] appendValue(long[] row, long value) {
        long[] result = Arrays.copyOf(row, row.length + 1);
        result[row.length] = value;
        return result;
    }
}
