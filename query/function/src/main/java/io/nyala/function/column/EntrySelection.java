package io.nyala.function.column;

import io.nyala.vector.RowRanges;

/** The entries of a dictionary that satisfy a condition, by which rows are selected from their ids. Immutable. */
public final class EntrySelection {

    /** 1 for each entry that passes, and 0 for the others. */
    private final byte[] increments;

    private final int passingCount;

    public EntrySelection(int entryCount, int[] passingEntries, int passingCount) {
        this.passingCount = passingCount;
        increments = new byte[entryCount];
        for (int index = 0; index < passingCount; index++) {
            increments[passingEntries[index]] = 1;
        }
    }

    /** Writes those of the ascending rows[0..rowCount) that pass to selectedRows, which may be rows, and returns their count. */
    public int selectRows(int[] ids, int[] rows, int rowCount, int[] selectedRows) {
        if (passingCount == 0 || rowCount == 0) {
            return 0;
        }
        if (passingCount == increments.length) {
            System.arraycopy(rows, 0, selectedRows, 0, rowCount);
            return rowCount;
        }
        return rows[rowCount - 1] == rowCount - 1
                ? selectFromAllRows(ids, rowCount, selectedRows)
                : selectFromRows(ids, rows, rowCount, selectedRows);
    }

    private int selectFromRows(int[] ids, int[] rows, int rowCount, int[] selectedRows) {
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            selectedRows[selectedCount] = row;
            selectedCount += increments[ids[row]];
        }
        return selectedCount;
    }

    private int selectFromAllRows(int[] ids, int rowCount, int[] selectedRows) {
        int[] sequence = RowRanges.getSequence(rowCount);
        int selectedCount = 0;
        int row = 0;
        for (int runCount = 0; Runs.shouldContinue(runCount, row, rowCount); runCount++) {
            int runEnd = Runs.findEnd(ids, row, rowCount);
            if (increments[ids[row]] != 0) {
                System.arraycopy(sequence, row, selectedRows, selectedCount, runEnd - row);
                selectedCount += runEnd - row;
            }
            row = runEnd;
        }
        return appendRange(ids, row, rowCount, selectedRows, selectedCount);
    }

    private int appendRange(int[] ids, int firstRow, int endRow, int[] selectedRows, int earlierCount) {
        int selectedCount = earlierCount;
        for (int row = firstRow; row < endRow; row++) {
            selectedRows[selectedCount] = row;
            selectedCount += increments[ids[row]];
        }
        return selectedCount;
    }
}
