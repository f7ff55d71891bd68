package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.function.column.Runs;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Wraps a table, so that a batch of long runs of dictionary ids costs one lookup and one fill per run, and no loop per row. */
final class LongRunGroupCache extends ForwardingGroupTable {
    private final IntArrayList firstRows = new IntArrayList();

    LongRunGroupCache(GroupTable table) {
        super(table);
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        if (!findRuns(keys, rowCount)) {
            table.assignGroups(keys, rowCount, groupIds);
            return;
        }
        int runCount = firstRows.size();
        int[] runGroups = new int[runCount];
        table.assignGroups(Batches.gatherColumns(keys, firstRows.elements(), runCount), runCount, runGroups);
        firstRows.add(rowCount);
        for (int run = 0; run < runCount; run++) {
            Arrays.fill(groupIds, firstRows.getInt(run), firstRows.getInt(run + 1), runGroups[run]);
        }
    }

    /** Fills firstRows, and returns whether long runs cover all rows. */
    private boolean findRuns(Vector[] keys, int rowCount) {
        firstRows.clear();
        int row = 0;
        while (Runs.shouldContinue(firstRows.size(), row, rowCount)) {
            firstRows.add(row);
            int runEnd = rowCount;
            for (Vector key : keys) {
                if (key instanceof DictionaryVector vector) {
                    runEnd = Runs.findEnd(vector.ids(), row, runEnd);
                } else if (key instanceof FlatVector) {
                    return false;
                }
            }
            row = runEnd;
        }
        return row == rowCount;
    }
}
