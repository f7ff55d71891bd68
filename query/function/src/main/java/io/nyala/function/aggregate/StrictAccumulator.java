package io.nyala.function.aggregate;

import io.nyala.function.Accumulator;
import io.nyala.function.column.Vectors;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An accumulator that ignores rows with a NULL argument, and states with a NULL column. It removes those rows first,
 * unless the subclass reads the null mask itself.
 */
abstract class StrictAccumulator implements Accumulator {
    static final int MIN_SINGLE_GROUP_ROW_COUNT = 256;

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

    /** If true, addToGroup gets the rows of a batch that has one group, and addValues those of other batches. */
    boolean hasSingleGroupLoop() {
        return false;
    }

    void addToGroup(int group, FlatVector[] arguments, int rowCount) {
        throw new UnsupportedOperationException("hasSingleGroupLoop is false");
    }

    /** If true, addValues and addToGroup get argument, the only one, with its NULL rows. */
    boolean readsNullMask(FlatVector argument) {
        return false;
    }

    /** Returns -1 for a row that is not NULL, and 0 for one that is. */
    static long getValueMask(boolean @Nullable [] nulls, int row) {
        return nulls == null ? -1 : (nulls[row] ? 1 : 0) - 1;
    }

    /** Returns the group of all rows, or -1 if there are several, or too few rows to be worth another loop. */
    static int findOnlyGroup(int @Nullable [] groupIds, int rowCount) {
        if (groupIds == null) {
            return 0;
        }
        return rowCount >= MIN_SINGLE_GROUP_ROW_COUNT && Arrays.equals(groupIds, 0, rowCount - 1, groupIds, 1, rowCount)
                ? groupIds[0]
                : -1;
    }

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
        int onlyGroup = areStates || !hasSingleGroupLoop() ? -1 : findOnlyGroup(groupIds, rowCount);
        int[] groups = onlyGroup < 0 ? groupIds : null;
        int valueCount = rowCount;
        boolean[] nulls = Vectors.mergeNulls(values, rowCount);
        if (nulls != null && (areStates || !readsNullMask(values[0]))) {
            int[] rows = new int[rowCount];
            valueCount = Vectors.selectByMask(nulls, false, RowRanges.getSequence(rowCount), rowCount, rows);
            groups = groups == null ? null : ArrayGather.gatherInts(groups, rows, valueCount);
            for (int index = 0; index < values.length; index++) {
                values[index] = values[index].withNulls(null).gatherRows(rows, valueCount);
            }
        }
        if (valueCount > 0 && areStates) {
            mergeValues(groups, values, valueCount);
        } else if (valueCount > 0 && onlyGroup >= 0) {
            addToGroup(onlyGroup, values, valueCount);
        } else if (valueCount > 0) {
            addValues(groups, values, valueCount);
        }
    }

    final void reserveGroups(int groupCount) {
        if (groupCount > capacity) {
            capacity = Math.max(groupCount, 2 * capacity);
            resizeState(capacity);
        }
    }
}
