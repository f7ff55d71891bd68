package io.nyala.function.aggregate;

import io.nyala.function.Accumulator;
import io.nyala.function.kernel.Vectors;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Counts the rows whose arguments, if there are any, are not NULL. */
public final class CountAccumulator implements Accumulator {
    private long[] counts = new long[0];

    @Override
    public void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount) {
        reserveGroups(groupCount);
        int[] groups = groupIds;
        int valueCount = rowCount;
        for (Vector argument : arguments) {
            if (Vectors.canHaveNulls(argument)) {
                boolean[] nulls = Vectors.mergeNulls(
                        Arrays.stream(arguments).map(Vector::toFlat).toArray(FlatVector[]::new), rowCount);
                int[] rows = Arrays.copyOf(RowRanges.getSequence(rowCount), rowCount);
                valueCount = Vectors.removeNulls(nulls, rows, rowCount);
                groups = groupIds == null ? null : ArrayGather.gatherInts(groupIds, rows, valueCount);
                break;
            }
        }
        if (groups == null) {
            counts[0] += valueCount;
        } else {
            incrementCounts(counts, groups, valueCount);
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
    public long getRetainedBytes() {
        return 8L * counts.length;
    }

    private static void incrementCounts(long[] counts, int[] groupIds, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            counts[groupIds[row]]++;
        }
    }

    private void reserveGroups(int groupCount) {
        if (groupCount > counts.length) {
            counts = Arrays.copyOf(counts, Math.max(groupCount, 2 * counts.length));
        }
    }
}
