package io.nyala.vector.kernel;

import io.nyala.vector.ArrayGather;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowBitmaps;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;

/**
 * A subset of the rows from 0 to getRowCount() - 1, as a bitmap of RowBitmaps, as ascending rows, or both. Each form is computed
 * when it is first needed, in arrays that later subsets reuse. Confined to one thread at a time.
 */
public final class Selection {
    private static final long[] NO_BITS = new long[0];
    private static final int[] NO_ROWS = new int[0];

    private long[] bits = NO_BITS;
    private int[] rows = NO_ROWS;
    private boolean hasBits;
    private boolean hasRows;
    private int rowCount;
    private int size;

    /** Returns a selection that ends with its last row, and must not be changed. size is at least 1. */
    public static Selection ofRows(int[] rows, int size) {
        Selection selection = new Selection();
        selection.rows = rows;
        selection.acceptRows(rows[size - 1] + 1, size);
        return selection;
    }

    public void selectAll(int newRowCount) {
        rowCount = newRowCount;
        size = newRowCount;
        hasBits = false;
        hasRows = false;
    }

    /** Returns an array that the caller fills with a bitmap before it calls acceptBits. */
    public long[] prepareBits(int newRowCount) {
        if (bits.length < RowBitmaps.getWordCount(newRowCount)) {
            bits = new long[RowBitmaps.getWordCount(newRowCount)];
        }
        return bits;
    }

    /** Selects the rows of the bitmap in the array of prepareBits or getBits, whose bits from newRowCount on are arbitrary. */
    public void acceptBits(int newRowCount) {
        bits[newRowCount >>> 6] &= ~(-1L << newRowCount);
        rowCount = newRowCount;
        size = RowBitmaps.countBits(bits, newRowCount);
        hasBits = true;
        hasRows = false;
    }

    /** Returns an array that the caller fills with up to maxSize ascending rows before it calls acceptRows. */
    public int[] prepareRows(int maxSize) {
        if (rows.length < maxSize) {
            rows = new int[maxSize + rows.length / 4];
        }
        return rows;
    }

    public void acceptRows(int newRowCount, int newSize) {
        rowCount = newRowCount;
        size = newSize;
        hasBits = false;
        hasRows = true;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the number of selected rows. */
    public int getSize() {
        return size;
    }

    public boolean hasAllRows() {
        return size == rowCount;
    }

    /** Whether decoding all rows and compressing them is faster than decoding each selected row by itself. */
    public boolean isDense() {
        return (long) size * Kernels.getActive().getRandomAccessCost() >= rowCount;
    }

    /** Requires a selected row. */
    public int getFirstRow() {
        if (!hasBits) {
            return hasRows ? rows[0] : 0;
        }
        int index = 0;
        while (bits[index] == 0) {
            index++;
        }
        return index * Long.SIZE + Long.numberOfTrailingZeros(bits[index]);
    }

    /** The caller must not modify the array. */
    public int[] getRows() {
        if (hasAllRows()) {
            return RowRanges.getSequence(rowCount);
        } else if (!hasRows) {
            Kernels.getActive().selectRows(bits, rowCount, prepareRows(size + Kernels.SPARE_COUNT));
            hasRows = true;
        }
        return rows;
    }

    /** A caller that modifies the array must then call acceptBits. */
    public long[] getBits() {
        if (!hasBits) {
            Arrays.fill(prepareBits(rowCount), 0, (rowCount >>> 6) + 1, hasAllRows() ? -1 : 0);
            bits[rowCount >>> 6] &= ~(-1L << rowCount);
            if (!hasAllRows()) {
                RowBitmaps.setRows(bits, rows, size);
            }
            hasBits = true;
        }
        return bits;
    }

    /** Keeps the rows whose bits are also set in otherBits. */
    public void retainBits(long[] otherBits) {
        RowBitmaps.intersectBits(getBits(), otherBits, rowCount);
        acceptBits(rowCount);
    }

    /** Keeps the i-th selected row if passed selects row i. Leaves passed with an arbitrary content. */
    public void retainIndexes(Selection passed) {
        if (hasAllRows()) {
            swapContent(passed);
        } else if (passed.hasBits && hasBits) {
            RowBitmaps.depositBits(passed.bits, bits, rowCount, bits);
            acceptBits(rowCount);
        } else {
            ArrayGather.gatherInts(getRows(), passed.getRows(), passed.size, rows);
            acceptRows(rowCount, passed.size);
        }
    }

    /** Returns the selected rows of vector, with numbers and dictionary ids in arrays of pool. */
    public Vector selectValues(Vector vector, ArrayPool pool) {
        if (hasAllRows()) {
            return vector;
        } else if (hasBits && isDense() && vector instanceof DictionaryVector encoded) {
            int[] ids = pool.takeInts(size + Kernels.SPARE_COUNT);
            Kernels.getActive().compressInts(encoded.ids(), bits, 0, rowCount, ids, 0);
            return new DictionaryVector(encoded.dictionary(), ids, size);
        } else if (hasBits && isDense() && vector instanceof LongVector flat && flat.nulls() == null) {
            long[] values = pool.takeLongs(size + Kernels.SPARE_COUNT);
            Kernels.getActive().compressLongs(flat.values(), bits, 0, rowCount, values, 0);
            return new LongVector(values, null, size);
        }
        return pool.gatherRows(vector, getRows(), size);
    }

    public long getRetainedBytes() {
        return 8L * bits.length + 4L * rows.length;
    }

    private void swapContent(Selection other) {
        long[] oldBits = bits;
        int[] oldRows = rows;
        bits = other.bits;
        rows = other.rows;
        hasBits = other.hasBits;
        hasRows = other.hasRows;
        size = other.size;
        other.bits = oldBits;
        other.rows = oldRows;
        other.selectAll(0);
    }
}
