package io.nyala.benchmark.freight.data;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One generated file, with the rows of the keys from firstKey to firstKey + rowCount - 1.
 *
 * @param partitionPath the column=value directories, or an empty string
 * @param isPooled whether many partitions share this content, as hard links
 */
public record FileSpec(String partitionPath, long firstKey, int rowCount, boolean isPooled) {
    static final int MAX_ROW_COUNT = 131_072;

    /** Divides the rows of a partition into files of equal size. */
    static Stream<FileSpec> splitPartition(String partitionPath, long firstKey, int rowCount) {
        int fileRowCount = Math.ceilDiv(rowCount, Math.ceilDiv(rowCount, MAX_ROW_COUNT));
        return IntStream.iterate(0, row -> row < rowCount, row -> row + fileRowCount)
                .mapToObj(row ->
                        new FileSpec(partitionPath, firstKey + row, Math.min(fileRowCount, rowCount - row), false));
    }

    public String getRelativePath() {
        return (partitionPath.isEmpty() ? "" : partitionPath + "/") + firstKey + ".parquet";
    }
}
