package io.nyala.function;

import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregate for groups 0, 1, 2 and so on. Confined to one thread at a time. A group that has received
 * no row has the result of an empty input. FILTER, DISTINCT and ORDER BY are applied by the caller.
 */
public interface Accumulator {
    /**
     * Adds rows 0 to rowCount - 1 of arguments, in row order. Only a CollectingAccumulator may retain their arrays.
     *
     * @param groupIds the group of each row, or null if every row belongs to group 0, which runs faster loops
     * @param groupCount greater than every group id
     */
    void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount);

    /**
     * Adds counts[i] rows with entry i of values, the only argument, to group 0. Returns false, having added nothing, if
     * this aggregate needs the rows themselves.
     */
    default boolean tryAddRepeatedValues(FlatVector values, int[] counts) {
        return false;
    }

    /** Returns the states of rowCount groups, each of which has one row of arguments. Must be this object's only call. */
    default Vector[] convertToStates(Vector[] arguments, int rowCount) {
        addRows(RowRanges.getSequence(rowCount), rowCount, arguments, rowCount);
        return getStates(0, rowCount);
    }

    /** Like addRows, for rows that getStates of another accumulator of the same function has returned. */
    void mergeStates(int @Nullable [] groupIds, int groupCount, Vector[] states, int rowCount);

    /** Returns a copy of the states of groupCount groups from firstGroup: one vector per state type. */
    Vector[] getStates(int firstGroup, int groupCount);

    /** Returns the results of groupCount groups from firstGroup. More rows may be added afterwards. */
    Vector getResults(int firstGroup, int groupCount);

    /**
     * Returns the fold of each state column, or none if the state is not made of folds. A single fold is also the result.
     * An operator may compute such states without this object.
     */
    default List<StateFold> getStateFolds() {
        return List.of();
    }

    long getRetainedBytes();
}
