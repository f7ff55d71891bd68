package io.nyala.storage.read;

import io.nyala.vector.RowRanges;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Turns a bitmap of deleted rows into selection vectors. */
public final class LiveRows {
    private LiveRows() {}

    /** Fills selectedRows with the live ones of rowCount rows, as offsets from firstRow, and returns their count. */
    public static int selectRows(RoaringBitmap deletedRows, int firstRow, int rowCount, int[] selectedRows) {
        int[] sequence = RowRanges.getSequence(rowCount);
        PeekableIntIterator iterator = deletedRows.getIntIterator();
        iterator.advanceIfNeeded(firstRow);
        int selectedCount = 0;
        for (int start = 0; start < rowCount; ) {
            int end = iterator.hasNext() ? Math.min(rowCount, iterator.next() - firstRow) : rowCount;
            System.arraycopy(sequence, start, selectedRows, selectedCount, end - start);
            selectedCount += end - start;
            start = end + 1;
        }
        return selectedCount;
    }

    /** Removes the deleted ones from the first rowCount of rows, which are ascending offsets from firstRow. Returns the new count. */
    public static int retainRows(RoaringBitmap deletedRows, int firstRow, int[] rows, int rowCount) {
        int lastRow = rows[rowCount - 1];
        long[] deletedBits = new long[lastRow / Long.SIZE + 1];
        PeekableIntIterator iterator = deletedRows.getIntIterator();
        iterator.advanceIfNeeded(firstRow + rows[0]);
        while (iterator.hasNext() && iterator.peekNext() - firstRow <= lastRow) {
            int row = iterator.next() - firstRow;
            deletedBits[row >>> 6] |= 1L << row;
        }
        int liveCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            rows[liveCount] = row;
            liveCount += (int) (~deletedBits[row >>> 6] >>> row) & 1;
        }
        return liveCount;
    }
}
