package io.nyala.function.column;

import io.nyala.vector.RowRanges;

/** The entries of a dictionary that satisfy a condition, by which rows are selected from their ids. Immutable. */
public final class EntrySelection {

    private static final int BLOCK_ROW_COUNT = 512;

    /** 1 for each entry that passes, and 0 for the others. */
    private final byte[] increments;

    private final int passingCount;
    private final int firstPassingEntry;
    private final int lastPassingEntry;

    /** passingEntries ascend. */
    public EntrySelection(int entryCount, int[] passingEntries, int passingCount) {
        this.passingCount = passingCount;
        firstPassingEntry = passingCount == 0 ? 0 : passingEntries[0];
        lastPassingEntry = passingCount == 0 ? 0 : passingEntries[passingCount - 1];
        increments = new byte[entryCount];
        for (int index = 0; index < passingCount; index++) {
            increments[passingEntries[index]] = 1;
        }
    }

    /** Returns 1 for each entry that passes, and 0 for the others. The caller must not modify the array. */
    public byte[] getEntryFlags() {
        return increments;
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
        // Blocks are tested for as long as a third of them can be skipped.
        for (int balance = 1; balance >= 0 && row + BLOCK_ROW_COUNT <= rowCount; row += BLOCK_ROW_COUNT) {
            if (mayPass(ids, row, row + BLOCK_ROW_COUNT)) {
                selectedCount = appendRange(ids, row, row + BLOCK_ROW_COUNT, selectedRows, selectedCount);
                balance--;
            } else {
                balance += 2;
            }
        }
        return appendRange(ids, row, rowCount, selectedRows, selectedCount);
    }

    /** Whether an id lies between the first and the last passing entry. The loop compiles to SIMD instructions. */
    private boolean mayPass(int[] ids, int firstRow, int endRow) {
        int signs = -1;
        for (int row = firstRow; row < endRow; row++) {
            signs &= (ids[row] - firstPassingEntry) | (lastPassingEntry - ids[row]);
        }
        return signs >= 0;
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
