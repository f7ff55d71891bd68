package io.nyala.execution.filter;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.LongRange;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;

/** Accepts exactly the values of a KeyBitmap. */
public record BitmapFilter(KeyBitmap bitmap, LongRange range) implements BoundedFilter {
    @Override
    public int filterRows(Vector vector, int[] rows, int rowCount, int[] selectedRows) {
        if (vector instanceof LongVector flat && rowCount == flat.size()) {
            bitmap.computeOffsets(flat, 0, rowCount, selectedRows);
            return bitmap.selectRows(selectedRows, rowCount, selectedRows);
        }
        return filterByOffsets(vector, rows, rowCount, selectedRows);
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
