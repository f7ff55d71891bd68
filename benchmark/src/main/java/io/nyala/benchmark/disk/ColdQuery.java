package io.nyala.benchmark.disk;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Queries of the table shipments, whose partitions each hold one file with 13 columns of doubles, sorted by id. */
enum ColdQuery {
    LOOKUP("id, tracking_number, status, m1, m2, m3, m4, m5, m6, m7, m8, m9, m10, m11, m12, m13", "id = 100000"),
    ABSENT_KEY("id", "tracking_number = 'T5000000000X'"),
    THREE_COLUMNS(formatSums(IntStream.of(1, 5, 9)), "true"),
    SELECTIVE_FILTER(formatSums(IntStream.of(5, 9)), "m1 BETWEEN 0.5 AND 0.50001"),
    ALL_MEASURES(formatSums(IntStream.rangeClosed(1, 13)), "true");

    final String condition;
    private final String selectList;

    ColdQuery(String selectList, String condition) {
        this.selectList = selectList;
        this.condition = condition;
    }

    String formatStatement(int firstFileIndex, int fileCount) {
        return "SELECT %s FROM shipments WHERE file_index BETWEEN %d AND %d AND %s"
                .formatted(selectList, firstFileIndex, firstFileIndex + fileCount - 1, condition);
    }

    /** Rounds away the effect of the order of summation. */
    private static String formatSums(IntStream columnNumbers) {
        return columnNumbers.mapToObj("round(sum(m%d)::numeric, 1)"::formatted).collect(Collectors.joining(", "));
    }
}
