package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.function.StateFold;
import io.nyala.function.column.Vectors;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The number that each row of the current batch contributes to one fold of one column. Not thread-safe. */
final class FoldOperand {
    /** The column of a count of all rows. */
    static final int NO_COLUMN = -1;
    /** The magnitude of a count whose column has no NULL, which the row count replaces. */
    static final int NO_FIELD = -1;

    private static final long MAX_KEY_OFFSET = (1L << WordPlane.ADDEND_BITS) - 1;

    final StateFold fold;
    final int column;
    /** The totals of DenseReader to which the numbers contribute. */
    final IntArrayList totalIndexes = new IntArrayList();

    /** Undefined if magnitudeBits is NO_FIELD. */
    long[] numbers = new long[0];
    /** For a count or sum, the Vectors.countMagnitudeBits of numbers. */
    int magnitudeBits;
    /** For a minimum or maximum, that of its WordField. The first batch sets it. */
    long base;

    private boolean hasBase;
    private long[] buffer = new long[0];

    FoldOperand(StateFold fold, int column) {
        this.fold = fold;
        this.column = column;
    }

    /** Reads batch, or returns false if one of its values does not fit an addend. */
    boolean tryLoad(Batch batch) {
        int rowCount = batch.rowCount();
        Vector vector = column == NO_COLUMN ? null : batch.getColumn(column);
        boolean[] nulls = vector == null ? null : Batches.getValues(vector).nulls();
        if (vector == null || fold == StateFold.COUNT) {
            magnitudeBits = NO_FIELD;
            if (vector != null && nulls != null) {
                loadValueFlags(nulls, Batches.getValueIndexes(vector), rowCount);
            }
            return true;
        }
        long[] values = Vectors.findLongs(Batches.getValues(vector));
        if (values == null) {
            return false;
        }
        int[] indexes = Batches.getValueIndexes(vector);
        if (fold.isExtreme()) {
            return tryLoadKeys(values, nulls, indexes, vector instanceof FlatVector, rowCount);
        }
        numbers =
                vector instanceof FlatVector && nulls == null ? values : gatherValues(values, nulls, indexes, rowCount);
        magnitudeBits = Vectors.countMagnitudeBits(numbers, rowCount);
        return true;
    }

    private void loadValueFlags(boolean[] nulls, int[] indexes, int rowCount) {
        long[] flags = getBuffer(rowCount);
        long commonBits = 1;
        for (int row = 0; row < rowCount; row++) {
            long flag = (nulls[indexes[row]] ? 1 : 0) ^ 1;
            flags[row] = flag;
            commonBits &= flag;
        }
        numbers = flags;
        magnitudeBits = commonBits == 1 ? NO_FIELD : 1;
    }

    private long[] gatherValues(long[] values, boolean @Nullable [] nulls, int[] indexes, int rowCount) {
        long[] result = getBuffer(rowCount);
        if (nulls == null) {
            return ArrayGather.gatherLongs(values, indexes, rowCount, result);
        }
        for (int row = 0; row < rowCount; row++) {
            result[row] = values[indexes[row]] & ((nulls[indexes[row]] ? 1 : 0) - 1);
        }
        return result;
    }

    private boolean tryLoadKeys(
            long[] values, boolean @Nullable [] nulls, int[] indexes, boolean isFlat, int rowCount) {
        long complementMask = fold == StateFold.MIN ? -1 : 0;
        for (int row = 0; !hasBase && row < rowCount; row++) {
            if (nulls == null || !nulls[indexes[row]]) {
                // No offset from base may wrap around.
                long margin = MAX_KEY_OFFSET / 2 + 1;
                long key = values[indexes[row]] ^ complementMask;
                base = Math.clamp(key, Long.MIN_VALUE + margin, Long.MAX_VALUE - margin) - margin;
                break;
            }
        }
        hasBase = true;
        long keyBase = base;
        long[] offsets = getBuffer(rowCount);
        long[] rowValues = isFlat ? values : ArrayGather.gatherLongs(values, indexes, rowCount, offsets);
        long signs = 0;
        if (nulls == null) {
            for (int row = 0; row < rowCount; row++) {
                long offset = (rowValues[row] ^ complementMask) - keyBase;
                offsets[row] = offset;
                signs |= (offset - 1) | (MAX_KEY_OFFSET - offset);
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                long mask = (nulls[indexes[row]] ? 1 : 0) - 1L;
                long offset = (rowValues[row] ^ complementMask) - keyBase;
                offsets[row] = offset & mask;
                signs |= ((offset - 1) | (MAX_KEY_OFFSET - offset)) & mask;
            }
        }
        numbers = offsets;
        return signs >= 0;
    }

    private long[] getBuffer(int rowCount) {
        buffer = buffer.length < rowCount ? new long[rowCount] : buffer;
        return buffer;
    }
}
