package io.nyala.function.aggregate;

import io.nyala.function.Accumulator;
import io.nyala.function.column.Vectors;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An accumulator that ignores rows with a NULL argument, and states with a NULL column. It removes those rows first,
 * unless the subclass is an EntryAccumulator.
 */
abstract class StrictAccumulator implements Accumulator {

    private int capacity;

    @Override
    public final void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount) {
        reserveGroups(groupCount);
        if (this instanceof EntryAccumulator direct && direct.readsEntries(Vectors.getEntries(arguments[0]))) {
            direct.addEntries(groupIds, arguments[0], rowCount);
        } else {
            consumeRows(groupIds, arguments, rowCount, false);
        }
    }

    @Override
    public final void mergeStates(int @Nullable [] groupIds, int groupCount, Vector[] states, int rowCount) {
        reserveGroups(groupCount);
        consumeRows(groupIds, states, rowCount, true);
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

    /** Returns -1 for a row that is not NULL, and 0 for one that is. */
    static long getValueMask(boolean @Nullable [] nulls, int row) {
        return nulls == null ? -1 : (nulls[row] ? 1 : 0) - 1;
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

    private void consumeRows(int @Nullable [] groupIds, Vector[] vectors, int rowCount, boolean areStates) {
        int[] rows = RowRanges.getSequence(rowCount);
        int valueCount = rowCount;
        for (Vector vector : vectors) {
            if (Vectors.canHaveNulls(vector)) {
                int[] valueRows = new int[valueCount];
                valueCount = Vectors.selectByNulls(vector, false, rows, valueCount, valueRows);
                rows = valueRows;
            }
        }
        if (valueCount == 0) {
            return;
        }
        int[] groups = groupIds == null || valueCount == rowCount
                ? groupIds
                : ArrayGather.gatherInts(groupIds, rows, valueCount);
        FlatVector[] values = new FlatVector[vectors.length];
        for (int index = 0; index < values.length; index++) {
            Vector vector = removeNullMask(vectors[index]);
            values[index] = (valueCount == rowCount ? vector : vector.gatherRows(rows, valueCount)).toFlat();
        }
        if (areStates) {
            mergeValues(groups, values, valueCount);
        } else {
            addValues(groups, values, valueCount);
        }
    }

    private static Vector removeNullMask(Vector vector) {
        return switch (vector) {
            case FlatVector flat -> flat.nulls() == null ? flat : flat.withNulls(null);
            case DictionaryVector encoded ->
                new DictionaryVector(encoded.dictionary().withNulls(null), encoded.ids(), encoded.size());
            case ConstantVector constant -> constant;
        };
    }

    final void reserveGroups(int groupCount) {
        if (groupCount > capacity) {
            capacity = Math.max(groupCount, 2 * capacity);
            resizeState(capacity);
        }
    }
}
