package io.nyala.execution.sort;

import io.nyala.execution.batch.Batches;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.RowRanges;
import java.util.List;

/** Compares batches with one row, by all sort keys. Each word of a key is read only for the rows that tie so far. */
final class RowBound {
    private final List<Column> columns;
    private final List<SortKey> keys;
    private final List<SortColumn> boundColumns;
    private long[] words = new long[0];

    /** @param row a batch of columns with one row */
    RowBound(Batch row, List<Column> columns, List<SortKey> keys) {
        this.columns = columns;
        this.keys = keys;
        // A null mask makes getNextDepth separate NULL from the value that has the same leading word.
        boundColumns = SortColumn.createColumns(row, columns, keys).stream()
                .map(column -> new SortColumn(
                        column.values().withNulls(new boolean[] {column.values().isNull(0)}),
                        column.isDescending(),
                        column.isNullsFirst()))
                .toList();
    }

    /** Returns the rows of batch that may sort before the bound, in their order. */
    Batch selectEarlierRows(Batch batch) {
        int tiedCount = batch.rowCount();
        words = words.length < tiedCount ? new long[tiedCount] : words;
        int[] rows = RowRanges.getRange(0, tiedCount);
        boolean[] isEarlier = new boolean[tiedCount];
        for (int index = 0; index < keys.size() && tiedCount > 0; index++) {
            SortColumn column = SortColumn.createColumns(batch, columns, keys.subList(index, index + 1))
                    .getFirst();
            tiedCount = compareKey(column, boundColumns.get(index), rows, tiedCount, isEarlier);
        }
        int selectedCount = Batches.selectRows(isEarlier, batch.rowCount(), true, rows);
        return selectedCount == batch.rowCount() ? batch : batch.gatherRows(rows, selectedCount);
    }

    /** Sets isEarlier for the rows that column decides. Moves the others to the front of rows, and returns their count. */
    private int compareKey(SortColumn column, SortColumn bound, int[] rows, int rowCount, boolean[] isEarlier) {
        // The deeper words of these are ranks within one vector, so a tie in the leading word cannot be resolved.
        boolean acceptsTies = column.values() instanceof ObjectVector || column.values() instanceof NestedVector;
        int tiedCount = rowCount;
        for (int depth = 0; depth != SortColumn.EXHAUSTED && tiedCount > 0; ) {
            bound.loadWords(new int[1], 0, 1, depth, words);
            long boundWord = words[0];
            column.loadWords(rows, 0, tiedCount, depth, words);
            int comparedCount = tiedCount;
            tiedCount = 0;
            for (int index = 0; index < comparedCount; index++) {
                if (words[index] == boundWord && !acceptsTies) {
                    rows[tiedCount++] = rows[index];
                } else if (words[index] <= boundWord) {
                    isEarlier[rows[index]] = true;
                }
            }
            depth = bound.getNextDepth(0, depth, boundWord);
        }
        return tiedCount;
    }
}
