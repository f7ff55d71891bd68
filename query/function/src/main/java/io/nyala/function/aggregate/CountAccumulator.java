package io.nyala.function.aggregate;

import static io.nyala.function.aggregate.EntryAccumulator.getEntry;

import io.nyala.function.Accumulator;
import io.nyala.function.StateFold;
import io.nyala.function.column.Vectors;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the rows whose arguments, if there are any, are not NULL. */
public final class CountAccumulator implements Accumulator, EntryAccumulator {
    private static final long[] NO_VALUES = new long[0];
    private static final LongVector ONE = new LongVector(new long[] {1}, null, 1);

    private long[] counts = NO_VALUES;

    @Override
    public void addRows(int @Nullable [] groupIds, int groupCount, Vector[] arguments, int rowCount) {
        reserveGroups(groupCount);
        // The loops read only the null mask of their argument.
        addEntries(
                groupIds,
                arguments.length == 1 && arguments[0] instanceof DictionaryVector
                        ? arguments[0]
                        : new LongVector(NO_VALUES, findNulls(arguments, rowCount), 0),
                rowCount);
    }

    @Override
    public void addRun(int group, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        counts[group] += EntryAccumulator.countValues(entries.nulls(), ids, firstRow, endRow);
    }

    @Override
    public void scatterRows(int[] groupIds, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        long[] state = counts;
        boolean[] nulls = entries.nulls();
        if (nulls == null) {
            for (int row = firstRow; row < endRow; row++) {
                state[groupIds[row]]++;
            }
            return;
        }
        for (int row = firstRow; row < endRow; row++) {
            state[groupIds[row]] -= StrictAccumulator.getValueMask(nulls, getEntry(ids, row));
        }
    }

    @Override
    public void mergeStates(int @Nullable [] groupIds, int groupCount, Vector[] states, int rowCount) {
        reserveGroups(groupCount);
        if (states[0] instanceof ConstantVector constant
                && !constant.isNull(0)
                && Vectors.getLongs(constant.value())[0] == 1) {
            addRows(groupIds, groupCount, new Vector[0], rowCount);
            return;
        }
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
    public Vector[] convertToStates(Vector[] arguments, int rowCount) {
        return findNulls(arguments, rowCount) == null
                ? new Vector[] {new ConstantVector(ONE, rowCount)}
                : Accumulator.super.convertToStates(arguments, rowCount);
    }

    @Override
    public List<StateFold> getStateFolds() {
        return List.of(StateFold.COUNT);
    }

    @Override
    public long getRetainedBytes() {
        return 8L * counts.length;
    }

    long getCount(int group) {
        return counts[group];
    }

    void addCount(int group, long count) {
        counts[group] += count;
    }

    private static boolean @Nullable [] findNulls(Vector[] arguments, int rowCount) {
        if (arguments.length == 1 && !Vectors.canHaveNulls(arguments[0])) {
            return null;
        }

        FlatVector[] values = new FlatVector[arguments.length];
        Arrays.setAll(values, index -> arguments[index].toFlat());
        return Vectors.mergeNulls(values, rowCount);
    }

    void reserveGroups(int groupCount) {
        if (groupCount > counts.length) {
            counts = Arrays.copyOf(counts, Math.max(groupCount, 2 * counts.length));
        }
    }
}
