package io.nyala.execution.sort;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.KeyEquality;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Finds the rows whose keys differ from those of the previous row, across the batches of a sorted input. */
public final class KeyChangeDetector {
    private final int[] keyIndexes;
    private Vector @Nullable [] lastKeys;

    public KeyChangeDetector(int[] keyIndexes) {
        this.keyIndexes = keyIndexes;
    }

    /** Sets isChanged for those rows of batch, and for the first row of the input. Leaves other entries as they are. */
    public void markChanges(Batch batch, boolean[] isChanged) {
        int rowCount = batch.rowCount();
        if (rowCount == 0) {
            return;
        }
        Vector[] keys = Batches.selectColumns(batch, keyIndexes);
        isChanged[0] |= lastKeys == null || !KeyEquality.equalRows(lastKeys, 0, keys, 0);
        lastKeys = Batches.gatherColumns(keys, new int[] {rowCount - 1}, 1);
        if (keys.length > 0) {
            int[] previousRows = RowRanges.getRange(-1, rowCount);
            previousRows[0] = 0;
            KeyEquality.markDifferences(keys, RowRanges.getSequence(rowCount), keys, previousRows, rowCount, isChanged);
        }
    }
}
