package io.nyala.function.aggregate;

import io.nyala.function.column.Runs;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * The loops of an aggregate that reads its only argument without a copy. The value of a row is the entry at ids[row], or at
 * row if ids is null, and may be NULL.
 */
interface EntryAccumulator {
    /** Whether the loops support these values. */
    default boolean readsEntries(FlatVector entries) {
        return true;
    }

    /** Adds the rows from firstRow to endRow - 1 to one group, whose state can stay in registers. */
    void addRun(int group, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow);

    /** Adds each row from firstRow to endRow - 1 to its own group. */
    void scatterRows(int[] groupIds, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow);

    default void addEntries(int @Nullable [] groupIds, Vector argument, int rowCount) {
        FlatVector entries = argument instanceof DictionaryVector encoded ? encoded.dictionary() : argument.toFlat();
        int[] ids = argument instanceof DictionaryVector encoded ? encoded.ids() : null;
        if (groupIds == null) {
            addRun(0, entries, ids, 0, rowCount);
            return;
        }
        int row = 0;
        for (int runCount = 0; Runs.shouldContinue(runCount, row, rowCount); runCount++) {
            int runEnd = Runs.findEnd(groupIds, row, rowCount);
            addRun(groupIds[row], entries, ids, row, runEnd);
            row = runEnd;
        }
        if (row < rowCount) {
            scatterRows(groupIds, entries, ids, row, rowCount);
        }
    }

    static int getEntry(int @Nullable [] ids, int row) {
        return ids == null ? row : ids[row];
    }

    /** Returns the number of rows from firstRow to endRow - 1 that are not NULL. */
    static int countValues(boolean @Nullable [] nulls, int @Nullable [] ids, int firstRow, int endRow) {
        int valueCount = endRow - firstRow;
        if (nulls != null) {
            for (int row = firstRow; row < endRow; row++) {
                valueCount -= nulls[getEntry(ids, row)] ? 1 : 0;
            }
        }
        return valueCount;
    }
}
