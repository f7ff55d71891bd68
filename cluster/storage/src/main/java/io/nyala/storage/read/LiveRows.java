package io.nyala.storage.read;

import io.nyala.vector.RowBitmaps;
import io.nyala.vector.RowRanges;
import java.util.Arrays;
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

    /** Fills a bitmap of RowBitmaps with the live ones of rowCount rows from firstRow. */
    public static void matchRows(RoaringBitmap deletedRows, int firstRow, int rowCount, long[] bits) {
        Arrays.fill(bits, 0, RowBitmaps.getWordCount(rowCount), 0);
        PeekableIntIterator iterator = deletedRows.getIntIterator();
        iterator.advanceIfNeeded(firstRow);
        while (iterator.hasNext() && iterator.peekNext() - firstRow < rowCount) {
            int row = iterator.next() - firstRow;
            bits[row >>> 6] |= 1L << row;
        }
        RowBitmaps.invertBits(bits, rowCount);
    }
}
