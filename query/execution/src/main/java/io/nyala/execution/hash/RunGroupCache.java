package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;

/** Wraps a table, so that only the first of adjacent rows with equal integers and dictionary ids reaches it. */
final class RunGroupCache extends ForwardingGroupTable {
    /** A batch is searched for runs if those among this many of its first rows are long enough. */
    private static final int SAMPLE_ROW_COUNT = 128;

    private static final int MAX_SAMPLE_RUN_COUNT = 80;

    /** For each row, a number that is zero only if the row repeats the keys of the previous one. */
    private long[] differences = new long[0];

    private int[] firstRows = new int[0];
    private int[] runGroups = new int[0];

    RunGroupCache(GroupTable table) {
        super(table);
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        if (rowCount < 4 * SAMPLE_ROW_COUNT
                || table.hasDenseKeys()
                || findRuns(keys, SAMPLE_ROW_COUNT, groupIds) > MAX_SAMPLE_RUN_COUNT) {
            table.assignGroups(keys, rowCount, groupIds);
            return;
        }
        int runCount = findRuns(keys, rowCount, groupIds);
        int[] groups = runGroups;
        table.assignGroups(Batches.gatherColumns(keys, firstRows, runCount), runCount, groups);
        for (int row = 0; row < rowCount; row++) {
            groupIds[row] = groups[groupIds[row]];
        }
    }

    /** Fills firstRows and each row's entry of runIndexes, and returns the run count; or just rowCount for other vectors. */
    private int findRuns(Vector[] keys, int rowCount, int[] runIndexes) {
        if (differences.length < rowCount) {
            differences = new long[rowCount];
            firstRows = new int[rowCount];
            runGroups = new int[rowCount];
        }
        long[] bits = differences;
        Arrays.fill(bits, 1, rowCount, 0);
        bits[0] = 1;
        for (Vector key : keys) {
            if (!addDifferences(key, rowCount, bits)) {
                return rowCount;
            }
        }
        int[] rows = firstRows;
        int runCount = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[runCount] = row;
            runCount += (int) ((bits[row] | -bits[row]) >>> 63);
            runIndexes[row] = runCount - 1;
        }
        return runCount;
    }

    private static boolean addDifferences(Vector key, int rowCount, long[] bits) {
        if (key instanceof DictionaryVector vector) {
            int[] ids = vector.ids();
            for (int row = 1; row < rowCount; row++) {
                bits[row] |= ids[row] ^ ids[row - 1];
            }
            return true;
        }
        if (key instanceof LongVector vector) {
            long[] values = vector.values();
            for (int row = 1; row < rowCount; row++) {
                bits[row] |= values[row] ^ values[row - 1];
            }
            boolean[] nulls = vector.nulls();
            for (int row = 1; nulls != null && row < rowCount; row++) {
                bits[row] |= nulls[row] == nulls[row - 1] ? 0 : 1;
            }
            return true;
        }
        return key instanceof ConstantVector;
    }
}
