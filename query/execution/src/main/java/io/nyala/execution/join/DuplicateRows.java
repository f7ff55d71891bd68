package io.nyala.execution.join;

import java.util.concurrent.CompletableFuture;

/**
 * For each build row that is the head of its key, the other rows with that key, contiguous and ascending. They are sorted
 * in partitions of heads that fit the processor's cache, so no two threads update one entry. Immutable once built.
 * See journal/join-duplicates.md.
 */
final class DuplicateRows {
    /** The head of each row, its partitioned copy and its start index. */
    static final int PEAK_BYTES_PER_ROW = Integer.BYTES + Long.BYTES + Integer.BYTES;

    private static final int MIN_PARTITION_SHIFT = 12;
    private static final int MAX_PARTITION_COUNT = 256;

    /** The duplicates of a head are at startIndexes[head] to startIndexes[head + 1] - 1. */
    final int[] rows;

    final int[] startIndexes;

    private DuplicateRows(int[] rows, int[] startIndexes) {
        this.rows = rows;
        this.startIndexes = startIndexes;
    }

    /** @param rowHeads for each duplicate row its head plus one, and 0 for other rows. The result takes over the array */
    static CompletableFuture<DuplicateRows> sortRows(int[] rowHeads, BuildScope scope) {
        Sorter sorter = new Sorter(rowHeads, scope);
        return scope.processRows(sorter::countRows)
                .thenCompose(_ -> {
                    sorter.allocatePairs();
                    return scope.processRows(sorter::scatterRows);
                })
                .thenCompose(_ -> scope.runJobs(sorter.partitionCount, sorter::sortPartition))
                .thenApply(_ -> sorter.finishSort());
    }

    private static final class Sorter {
        private final int[] rowHeads;
        private final BuildScope scope;
        private final int partitionShift;
        private final int partitionCount;
        /** For each range of rows and each partition, its count of duplicates, and later its next index in pairs. */
        private final int[][] rangeIndexes;

        private final int[] partitionStarts;
        private final int[] startIndexes;
        /** The head above the row of each duplicate, by partition. */
        private long[] pairs = new long[0];

        Sorter(int[] rowHeads, BuildScope scope) {
            this.rowHeads = rowHeads;
            this.scope = scope;
            partitionShift = Math.max(
                    MIN_PARTITION_SHIFT,
                    Integer.SIZE - Integer.numberOfLeadingZeros(scope.rowCount() / MAX_PARTITION_COUNT));
            partitionCount = Math.ceilDiv(scope.rowCount(), 1 << partitionShift);
            rangeIndexes = new int[Math.ceilDiv(scope.rowCount(), BuildScope.ROWS_PER_JOB)][partitionCount];
            partitionStarts = new int[partitionCount + 1];
            startIndexes = scope.allocateInts(scope.rowCount() + 1);
        }

        void countRows(int firstRow, int endRow) {
            int[] counts = rangeIndexes[firstRow / BuildScope.ROWS_PER_JOB];
            for (int row = firstRow; row < endRow; row++) {
                int headPlusOne = rowHeads[row];
                int isDuplicate = -headPlusOne >>> 31;
                counts[(headPlusOne - isDuplicate) >>> partitionShift] += isDuplicate;
            }
        }

        void allocatePairs() {
            int pairCount = 0;
            for (int partition = 0; partition < partitionCount; partition++) {
                for (int[] indexes : rangeIndexes) {
                    int count = indexes[partition];
                    indexes[partition] = pairCount;
                    pairCount += count;
                }
                partitionStarts[partition + 1] = pairCount;
            }
            scope.reservation().addBytes((long) Long.BYTES * pairCount);
            pairs = new long[pairCount];
        }

        void scatterRows(int firstRow, int endRow) {
            int[] nextIndexes = rangeIndexes[firstRow / BuildScope.ROWS_PER_JOB];
            long[] target = pairs;
            for (int row = firstRow; row < endRow; row++) {
                int head = rowHeads[row] - 1;
                if (head >= 0) {
                    target[nextIndexes[head >>> partitionShift]++] = (long) head << Integer.SIZE | row;
                }
            }
        }

        /** A counting sort into rowHeads. The entry of startIndexes after a head is its count, its next index, and then its end. */
        void sortPartition(int partition) {
            long[] source = pairs;
            int firstIndex = partitionStarts[partition];
            int endIndex = partitionStarts[partition + 1];
            for (int index = firstIndex; index < endIndex; index++) {
                startIndexes[(int) (source[index] >>> Integer.SIZE) + 1]++;
            }
            int endHead = (int) Math.min(scope.rowCount(), (partition + 1L) << partitionShift);
            for (int head = partition << partitionShift, nextIndex = firstIndex; head < endHead; head++) {
                int count = startIndexes[head + 1];
                startIndexes[head + 1] = nextIndex;
                nextIndex += count;
            }
            for (int index = firstIndex; index < endIndex; index++) {
                rowHeads[startIndexes[(int) (source[index] >>> Integer.SIZE) + 1]++] = (int) source[index];
            }
        }

        DuplicateRows finishSort() {
            scope.reservation().addBytes(-(long) Long.BYTES * pairs.length);
            return new DuplicateRows(rowHeads, startIndexes);
        }
    }
}
