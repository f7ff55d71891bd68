package io.nyala.function.aggregate;

import io.nyala.function.AggregateFunction;
import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.Intervals;
import io.nyala.function.number.DecimalDivision;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** sum and avg of unconstrained numerics and of intervals. The state is the sum and the count. */
public final class BoxedSumAccumulator extends StrictAccumulator {
    private static final int BYTES_PER_GROUP = 60;

    private final boolean isAverage;
    private Object[] sums = new Object[0];
    private long[] counts = new long[0];
    private int maxDigitCount;

    private BoxedSumAccumulator(boolean isAverage) {
        this.isAverage = isAverage;
    }

    public static AggregateFunction createFunction(DataType type, boolean isAverage) {
        return new SimpleAggregate(type, List.of(type, DataType.BIGINT), _ -> new BoxedSumAccumulator(isAverage));
    }

    @Override
    public long getRetainedBytes() {
        return (BYTES_PER_GROUP + maxDigitCount / 2L) * sums.length;
    }

    @Override
    void resizeState(int newCapacity) {
        sums = Arrays.copyOf(sums, newCapacity);
        counts = Arrays.copyOf(counts, newCapacity);
    }

    /** Also merges states, whose second vector holds the counts. */
    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        Object[] values = ((ObjectVector) arguments[0]).values();
        for (int row = 0; row < rowCount; row++) {
            int group = getGroup(groupIds, row);
            if (values[row] instanceof BigDecimal value) {
                maxDigitCount = Math.max(maxDigitCount, Math.max(value.precision(), value.scale()));
            }
            sums[group] = switch (sums[group]) {
                case BigDecimal sum -> sum.add((BigDecimal) values[row]);
                case Interval sum -> Intervals.addIntervals(sum, (Interval) values[row]);
                case null, default -> values[row];
            };
            counts[group] += arguments.length > 1 ? Vectors.getLongs(arguments[1])[row] : 1;
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        return new Vector[] {
            copySums(firstGroup, groupCount),
            new LongVector(Arrays.copyOfRange(counts, firstGroup, firstGroup + groupCount), null, groupCount)
        };
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        ObjectVector results = copySums(firstGroup, groupCount);
        for (int index = 0; isAverage && index < groupCount; index++) {
            long count = counts[firstGroup + index];
            if (results.values()[index] instanceof BigDecimal sum) {
                results.values()[index] = DecimalDivision.divideValues(sum, BigDecimal.valueOf(count));
            } else if (results.values()[index] instanceof Interval sum) {
                results.values()[index] = Intervals.divideInterval(sum, (double) count);
            }
        }
        return results;
    }

    private ObjectVector copySums(int firstGroup, int groupCount) {
        return new ObjectVector(
                Arrays.copyOfRange(sums, firstGroup, firstGroup + groupCount),
                findEmptyGroups(firstGroup, groupCount, group -> counts[group] == 0),
                groupCount);
    }
}
