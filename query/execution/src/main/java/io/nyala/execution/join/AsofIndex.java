package io.nyala.execution.join;

import static java.util.Objects.requireNonNull;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.sort.RowSorter;
import io.nyala.execution.sort.SortColumn;
import io.nyala.plan.AsofKey;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The build rows of an ASOF join or a RangeIndex, grouped by the head of their key, and sorted nearest first. Only RangeIndex changes it once built. */
final class AsofIndex {
    /** The heads, the sorter, the sorted words and the range of each head. */
    static final int BYTES_PER_ROW = Long.BYTES + RowSorter.BYTES_PER_ROW + Long.BYTES + 2 * Integer.BYTES;

    private static final long NO_HEAD = -1;

    private final AsofKey key;
    private final SortColumn values;
    final int[] sortedRows;

    /** The leading sort word of each of sortedRows. */
    final long[] words;

    /** For each row that is a head, the range of sortedRows with its key. */
    final int[] startIndexes;

    final int[] endIndexes;

    private AsofIndex(AsofKey key, SortColumn values, long[] heads, int[] sortedRows) {
        this.key = key;
        this.values = values;
        this.sortedRows = sortedRows;
        words = new long[sortedRows.length];
        values.loadWords(sortedRows, 0, sortedRows.length, 0, words);
        startIndexes = new int[sortedRows.length];
        endIndexes = new int[sortedRows.length];
        for (int index = 0; index < sortedRows.length; index++) {
            int head = (int) heads[sortedRows[index]];
            if (head != NO_HEAD) {
                startIndexes[head] = endIndexes[head] == 0 ? index : startIndexes[head];
                endIndexes[head] = index + 1;
            }
        }
    }

    /** @param index the index of keys */
    static CompletableFuture<AsofIndex> buildIndex(
            AsofKey key, Vector values, Vector[] keys, JoinIndex index, BuildScope scope) {
        scope.reservation().addBytes((long) BYTES_PER_ROW * scope.rowCount());
        SortColumn valueColumn = createSortColumn(key, values);
        long[] heads = new long[scope.rowCount()];
        return scope.processRows(
                        (firstRow, endRow) -> findHeads(keys, valueColumn.values(), index, firstRow, endRow, heads))
                .thenCompose(_ -> new RowSorter(
                                List.of(
                                        new SortColumn(new LongVector(heads, null, heads.length), false, false),
                                        valueColumn),
                                heads.length,
                                heads.length)
                        .sortInParallel(scope.context()))
                .thenApply(sortedRows -> new AsofIndex(key, valueColumn, heads, sortedRows));
    }

    /**
     * Replaces each head in buildRows by the nearest row of its key for the value of the probe row at the same
     * index, and removes the pairs that have none. Returns their new count.
     */
    int selectNearest(Vector probeVector, int[] probeRows, int[] buildRows, int pairCount) {
        SortColumn probeColumn = createSortColumn(key, probeVector);
        FlatVector probeValues = probeColumn.values();
        long[] probeWords = new long[pairCount];
        probeColumn.loadWords(probeRows, 0, pairCount, 0, probeWords);
        boolean isWordExact = hasExactWords(probeValues);
        int selectedCount = 0;
        for (int pair = 0; pair < pairCount; pair++) {
            int probeRow = probeRows[pair];
            if (probeValues.isNull(probeRow)) {
                continue;
            }
            int startIndex = startIndexes[buildRows[pair]];
            int endIndex = endIndexes[buildRows[pair]];
            int index = searchWords(words, startIndex, endIndex, probeWords[pair], isWordExact && key.isStrict());
            if (!isWordExact) {
                index = searchValues(
                        index,
                        searchWords(words, index, endIndex, probeWords[pair], true),
                        requireNonNull(probeValues.getValue(key.left().type(), probeRow)));
            }
            if (index < endIndex) {
                probeRows[selectedCount] = probeRow;
                buildRows[selectedCount++] = sortedRows[index];
            }
        }
        return selectedCount;
    }

    /** Whether rows of values with equal leading sort words are equal. */
    static boolean hasExactWords(FlatVector values) {
        return values instanceof LongVector || values instanceof DoubleVector;
    }

    /** Returns the first index of the range whose word is greater than word, or equal to it unless isStrict. */
    static int searchWords(long[] words, int startIndex, int endIndex, long word, boolean isStrict) {
        if (startIndex == endIndex || (isStrict && word == Long.MAX_VALUE)) {
            return endIndex;
        }
        long minWord = isStrict ? word + 1 : word;
        int index = startIndex;
        // The length does not depend on the comparisons, so the loop compiles to conditional moves.
        for (int length = endIndex - startIndex; length > 1; length -= length >>> 1) {
            int middleIndex = index + (length >>> 1);
            index = words[middleIndex - 1] < minWord ? middleIndex : index;
        }
        return words[index] < minWord ? index + 1 : index;
    }

    /** Like searchWords, among rows whose leading word does not tell them from probeValue. */
    private int searchValues(int startIndex, int endIndex, Object probeValue) {
        int low = startIndex;
        int high = endIndex;
        while (low < high) {
            int middle = (low + high) >>> 1;
            Object value = requireNonNull(values.values().getValue(key.right().type(), sortedRows[middle]));
            int order = values.isDescending()
                    ? Values.compareValues(probeValue, value)
                    : Values.compareValues(value, probeValue);
            if (order > 0 || (order == 0 && !key.isStrict())) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static SortColumn createSortColumn(AsofKey key, Vector values) {
        return new SortColumn(values.toFlat(), key.getNearestFirstOrder().isDescending(), false);
    }

    private static void findHeads(
            Vector[] keys, FlatVector values, JoinIndex index, int firstRow, int endRow, long[] heads) {
        int rowCount = endRow - firstRow;
        int[] rows = new int[rowCount];
        int[] rowHeads = new int[rowCount];
        int matchCount = index.findMatches(
                Batches.gatherColumns(keys, RowRanges.getRange(firstRow, rowCount), rowCount),
                rowCount,
                rows,
                rowHeads);
        Arrays.fill(heads, firstRow, endRow, NO_HEAD);
        for (int match = 0; match < matchCount; match++) {
            int row = firstRow + rows[match];
            heads[row] = values.isNull(row) ? NO_HEAD : rowHeads[match];
        }
    }
}
