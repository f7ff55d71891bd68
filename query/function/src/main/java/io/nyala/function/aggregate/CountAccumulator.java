package io.nyala.function.aggregate;

import io.nyala.function.Accumulator;
import io.nyala.function.column.Vectors;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Counts the rows whose arguments, if there are any, are not NULL. */
public final class CountAccumulator implements Accumulator {
    private long[] counts = new long[0];

    @Override
    public void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount) {
        reserveGroups(groupCount);
        boolean[] nulls = findNulls(arguments, rowCount);
        int onlyGroup = StrictAccumulator.findOnlyGroup(groupIds, rowCount);
        if (onlyGroup >= 0) {
            counts[onlyGroup] += countValues(nulls, rowCount);
        } else {
            incrementCounts(counts, Objects.requireNonNull(groupIds), nulls, rowCount);
        }
    }

    @Override
    public void mergeStates(int @Nullable [] groupIds, int groupCount, Vector[] states, int rowCount) {
        reserveGroups(groupCount);
        FlatVector state = states[0].toFlat();
        long[] values = Vectors.getLongs(state);
        for (int row = 0; row < rowCount; row++) {
            counts[StrictAccumulator.getGroup(groupIds, row)] += state.isNull(row) ? 0 : values[row];
        }
    }

    @Override
    public Vector[] getStates(int firstGroup, int groupCount) {
        return new Vector[] {getResults(firstGroup, groupCount)};
    }

    @Override
    public Vector getResults(int firstGroup, int groupCount) {
        reserveGroups(firstGroup + groupCount);
        return new LongVector(Arrays.copyOfRange(counts, firstGroup, firstGroup + groupCount), null, groupCount);
    }

    @Override
    public boolean tryAddRepeatedValues(FlatVector values, int[] repeatCounts) {
        reserveGroups(1);
        for (int entry = 0; entry < repeatCounts.length; entry++) {
            counts[0] += values.isNull(entry) ? 0 : repeatCounts[entry];
        }
        return true;
    }

    @Override
    public long getRetainedBytes() {
        return 8L * counts.length;
    }

    /** Returns the number of rows that are not NULL. */
    static int countValues(boolean @Nullable [] nulls, int rowCount) {
        int valueCount = rowCount;
        for (int row = 0; nulls != null && row < rowCount; row++) {
            valueCount -= nulls[row] ? 1 : 0;
        }
        return valueCount;
    }

    private static boolean @Nullable [] findNulls(Vector[] arguments, int rowCount) {
        if (arguments.length == 1 && !Vectors.canHaveNulls(arguments[0])) {
            return null;
        }
        if (arguments.length == 1 && arguments[0] instanceof DictionaryVector vector) {
            return ArrayGather.gatherNulls(vector.dictionary().nulls(), vector.ids(), rowCount);
        }
        FlatVector[] values = new FlatVector[arguments.length];
        Arrays.setAll(values, index -> arguments[index].toFlat());
        return Vectors.mergeNulls(values, rowCount);
    }

    private static void incrementCounts(long[] counts, int[] groupIds, boolean @Nullable [] nulls, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            counts[groupIds[row]] -= StrictAccumulator.getValueMask(nulls, row);
        }
    }

    private void reserveGroups(int groupCount) {
        if (groupCount > counts.length) {
            counts = Arrays.copyOf(counts, Math.max(groupCount, 2 * counts.length));
        }
    }
}
