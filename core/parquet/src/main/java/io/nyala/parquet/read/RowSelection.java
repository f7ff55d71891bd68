package io.nyala.parquet.read;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The rows of a row group that remain to be read, as disjoint half-open ranges. Confined to one thread at a time. */
public final class RowSelection {
    /** The result of findNextRow if no row is left. */
    public static final int NO_ROW = Integer.MAX_VALUE;

    private final NavigableMap<Integer, Integer> startsByEnd = new TreeMap<>();

    public RowSelection(int firstRow, int endRow) {
        addRange(firstRow, endRow);
    }

    /** Returns a new selection of the selected rows from firstRow to endRow - 1. */
    public RowSelection copyRange(int firstRow, int endRow) {
        RowSelection copy = new RowSelection(0, 0);
        startsByEnd
                .tailMap(firstRow, false)
                .forEach((end, start) -> copy.addRange(Math.max(start, firstRow), Math.min(end, endRow)));
        return copy;
    }

    public void removeRange(int firstRow, int endRow) {
        for (Map.Entry<Integer, Integer> range = startsByEnd.higherEntry(firstRow);
                range != null && range.getValue() < endRow && firstRow < endRow;
                range = startsByEnd.higherEntry(firstRow)) {
            startsByEnd.remove(range.getKey());
            addRange(range.getValue(), firstRow);
            addRange(endRow, range.getKey());
        }
    }

    /** Returns the first selected row from row on, or NO_ROW. */
    public int findNextRow(int row) {
        Map.Entry<Integer, Integer> range = startsByEnd.higherEntry(row);
        return range == null ? NO_ROW : Math.max(row, range.getValue());
    }

    /** Returns the end of the range that contains selectedRow. */
    public int getRangeEnd(int selectedRow) {
        return startsByEnd.higherKey(selectedRow);
    }

    public int getRowCount() {
        int rowCount = 0;
        for (Map.Entry<Integer, Integer> range : startsByEnd.entrySet()) {
            rowCount += range.getKey() - range.getValue();
        }
        return rowCount;
    }

    private void addRange(int firstRow, int endRow) {
        if (firstRow < endRow) {
            startsByEnd.put(endRow, firstRow);
        }
    }
}
