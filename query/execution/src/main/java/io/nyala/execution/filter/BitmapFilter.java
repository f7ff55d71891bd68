package io.nyala.execution.filter;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.LongRange;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowBitmaps;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Kernels;

/** Accepts exactly the values of a KeyBitmap. */
public record BitmapFilter(KeyBitmap bitmap, LongRange range) implements BoundedFilter {
    /** A multiple of 64, and at most the size of the bitmap's pages. */
    private static final int BLOCK_ROW_COUNT = 1024;

    @Override
    public int filterRows(Vector vector, int[] rows, int rowCount, int[] selectedRows) {
        if (vector instanceof LongVector flat && rowCount == flat.size()) {
            long[] bits = new long[RowBitmaps.getWordCount(rowCount)];
            matchRows(flat, bits);
            return Kernels.getActive().selectRows(bits, rowCount, selectedRows);
        }
        return filterByOffsets(vector, rows, rowCount, selectedRows);
    }

    @Override
    public boolean tryMatchRows(Vector vector, long[] bits) {
        if (vector instanceof LongVector flat) {
            matchRows(flat, bits);
        }
        return vector instanceof LongVector;
    }

    private void matchRows(LongVector key, long[] bits) {
        int[] offsets = null;
        for (int firstRow = 0; firstRow < key.size(); firstRow += BLOCK_ROW_COUNT) {
            int rowCount = Math.min(BLOCK_ROW_COUNT, key.size() - firstRow);
            if (!tryCopyBits(key, firstRow, rowCount, bits)) {
                offsets = offsets == null ? new int[rowCount] : offsets;
                bitmap.computeOffsets(key, firstRow, firstRow + rowCount, offsets);
                matchOffsets(offsets, firstRow, rowCount, bits);
            }
        }
    }

    /** Serial keys are consecutive, so 64 of them are tested by one word. */
    private boolean tryCopyBits(LongVector key, int firstRow, int rowCount, long[] bits) {
        long[] values = key.values();
        int firstOffset = bitmap.getOffset(values[firstRow]);
        int lastOffset = bitmap.getOffset(values[firstRow + rowCount - 1]);
        if (key.nulls() != null || lastOffset == bitmap.getSize() || lastOffset - firstOffset != rowCount - 1) {
            return false;
        }
        long differences = 0;
        for (int row = firstRow + 1; row < firstRow + rowCount; row++) {
            differences |= values[row] - values[row - 1] - 1;
        }
        long[] words = bitmap.getWords();
        for (int index = 0; index < rowCount && differences == 0; index += Long.SIZE) {
            int offset = firstOffset + index;
            long nextWord = words[Math.min((offset >>> 6) + 1, words.length - 1)];
            long word = words[offset >>> 6] >>> offset | nextWord << 1 << ~offset;
            bits[(firstRow + index) >>> 6] = word & (-1L >>> -Math.min(Long.SIZE, rowCount - index));
        }
        return differences == 0;
    }

    private void matchOffsets(int[] offsets, int firstRow, int rowCount, long[] bits) {
        long[] words = bitmap.getWords();
        for (int start = 0; start < rowCount; start += Long.SIZE) {
            long matches = 0;
            for (int index = Math.min(rowCount, start + Long.SIZE) - 1; index >= start; index--) {
                int offset = offsets[index];
                matches = matches << 1 | (words[offset >>> 6] >>> offset & 1);
            }
            bits[(firstRow + start) >>> 6] = matches;
        }
    }

    private int filterByOffsets(Vector vector, int[] rows, int rowCount, int[] selectedRows) {
        LongVector key = (LongVector) Batches.getValues(vector);
        int[] valueIndexes = Batches.getValueIndexes(vector, rows, rowCount);
        long[] values = key.values();
        boolean[] nulls = key.nulls();
        long[] words = bitmap.getWords();
        int selectedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int valueIndex = valueIndexes[index];
            int offset = bitmap.getOffset(values[valueIndex]);
            selectedRows[selectedCount] = rows[index];
            selectedCount += nulls != null && nulls[valueIndex] ? 0 : (int) (words[offset >>> 6] >>> offset) & 1;
        }
        return selectedCount;
    }
}
