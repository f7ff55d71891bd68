package io.nyala.function.aggregate;

import io.nyala.function.Accumulator;
import io.nyala.function.kernel.Vectors;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An accumulator that ignores rows with a NULL argument, and states with a NULL column. It removes those rows first,
 * so that the loops of subclasses need no NULL checks.
 */
abstract class StrictAccumulator implements Accumulator {
    private int capacity;

    @Override
    public final void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount) {
        consumeRows(groupIds, groupCount, arguments, rowCount, false);
    }

    @Override
    public final void mergeStates(int @Nullable [] groupIds, int groupCount, Vector[] states, int rowCount) {
        consumeRows(groupIds, groupCount, states, rowCount, true);
    }

    @Override
    public final Vector[] getStates(int firstGroup, int groupCount) {
        reserveGroups(firstGroup + groupCount);
        return buildStates(firstGroup, groupCount);
    }

    @Override
    public final Vector getResults(int firstGroup, int groupCount) {
        reserveGroups(firstGroup + groupCount);
        return buildResults(firstGroup, groupCount);
    }

    /** Grows the state to newCapacity groups. */
    abstract void resizeState(int newCapacity);

    abstract void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount);

    abstract Vector buildResults(int firstGroup, int groupCount);

    /** By default, a state is a result, and merging it is adding it. */
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        addValues(groupIds, states, rowCount);
    }

    Vector[] buildStates(int firstGroup, int groupCount) {
        return new Vector[] {buildResults(firstGroup, groupCount)};
    }

    static int getGroup(int @Nullable [] groupIds, int row) {
        return groupIds == null ? 0 : groupIds[row];
    }

    /** Returns the null mask of the groups for which isEmpty is true, or null if there is none. */
    static boolean @Nullable [] findEmptyGroups(int firstGroup, int groupCount, IntPredicate isEmpty) {
        boolean[] nulls = null;
        for (int index = 0; index < groupCount; index++) {
            if (isEmpty.test(firstGroup + index)) {
                nulls = nulls == null ? new boolean[groupCount] : nulls;
                nulls[index] = true;
            }
        }
        return nulls;
    }

    private void consumeRows(
            int @Nullable [] groupIds, int groupCount, Vector[] vectors, int rowCount, boolean areStates) {
        reserveGroups(groupCount);
        FlatVector[] values = new FlatVector[vectors.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = vectors[index].toFlat();
        }
        int[] groups = groupIds;
        int valueCount = rowCount;
        boolean[] nulls = Vectors.mergeNulls(values, rowCount);
        if (nulls != null) {
            int[] rows = new int[rowCount];
            valueCount = Vectors.selectByMask(nulls, false, RowRanges.getSequence(rowCount), rowCount, rows);
            groups = groupIds == null ? null : ArrayGather.gatherInts(groupIds, rows, valueCount);
            for (int index = 0; index < values.length; index++) {
                values[index] = values[index].withNulls(null).gatherRows(rows, valueCount);
            }
        }
        if (valueCount > 0 && areStates) {
            mergeValues(groups, values, valueCount);
        } else if (valueCount > 0) {
            addValues(groups, values, valueCount);
        }
    }

    private void reserveGroups(int groupCount) {
        if (groupCount > capacity) {
            capacity = Math.max(groupCount, 2 * capacity);
            resizeState(capacity);
        }
    }
}
