package io.nyala.function.aggregate;

import io.nyala.function.AggregateFunction;
import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.Intervals;
import io.nyala.function.number.Decimal128;
import io.nyala.function.number.DecimalDivision;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.UnboxedDecimals;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** sum and avg of unconstrained numerics and of intervals. The state is the sum and the count. */
public final class BoxedSumAccumulator extends StrictAccumulator {
    private static final int BYTES_PER_GROUP = 60 + UnboxedDecimals.BYTES_PER_VALUE;

    private final boolean isAverage;
    private Object[] sums = new Object[0];
    /** The part of each sum of numerics that has not been added to sums yet. */
    private UnboxedDecimals unboxedSums = new UnboxedDecimals(0);

    private boolean hasBoxedSums;
    private long[] counts = new long[0];
    private int maxDigitCount;

    private BoxedSumAccumulator(DataType type, boolean isAverage) {
        hasBoxedSums = type.kind() == TypeKind.INTERVAL;
        this.isAverage = isAverage;
    }

    public static AggregateFunction createFunction(DataType type, boolean isAverage) {
        return new SimpleAggregate(type, List.of(type, DataType.BIGINT), _ -> new BoxedSumAccumulator(type, isAverage));
    }

    @Override
    public long getRetainedBytes() {
        return (BYTES_PER_GROUP + maxDigitCount / 2L) * sums.length;
    }

    @Override
    void resizeState(int newCapacity) {
        sums = Arrays.copyOf(sums, newCapacity);
        unboxedSums = unboxedSums.copyRange(0, newCapacity);
        counts = Arrays.copyOf(counts, newCapacity);
    }

    /** Also merges states, whose second vector holds the counts. */
    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        ObjectVector vector = (ObjectVector) arguments[0];
        UnboxedDecimals decimals = vector.findDecimals();
        if (decimals != null) {
            addUnboxedValues(groupIds, decimals, rowCount);
        } else {
            Object[] values = vector.values();
            for (int row = 0; row < rowCount; row++) {
                addBoxedValue(getGroup(groupIds, row), values[row]);
            }
        }
        long[] addedCounts = arguments.length > 1 ? Vectors.getLongs(arguments[1]) : null;
        for (int row = 0; row < rowCount; row++) {
            counts[getGroup(groupIds, row)] += addedCounts == null ? 1 : addedCounts[row];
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
        ObjectVector totals = copySums(firstGroup, groupCount);
        if (!isAverage) {
            return totals;
        }
        Object[] averages = new Object[groupCount];
        for (int index = 0; index < groupCount; index++) {
            long count = counts[firstGroup + index];
            if (count > 0) {
                averages[index] = totals.values()[index] instanceof BigDecimal sum
                        ? DecimalDivision.divideValues(sum, BigDecimal.valueOf(count))
                        : Intervals.divideInterval((Interval) totals.values()[index], (double) count);
            }
        }
        return new ObjectVector(averages, totals.nulls(), groupCount);
    }

    private void addUnboxedValues(int @Nullable [] groupIds, UnboxedDecimals decimals, int rowCount) {
        int[] groups = groupIds != null ? groupIds : new int[rowCount];
        int row = Decimal128.accumulateRows(unboxedSums, groups, decimals, 0, rowCount);
        while (row < rowCount) {
            addAtLargerScale(groups[row], decimals, row);
            row = Decimal128.accumulateRows(unboxedSums, groups, decimals, row + 1, rowCount);
        }
    }

    private void addAtLargerScale(int group, UnboxedDecimals decimals, int row) {
        Decimal128 sum = new Decimal128();
        Decimal128 value = new Decimal128();
        sum.loadValue(unboxedSums, group);
        value.loadValue(decimals, row);
        if (!sum.tryAdd(value)) {
            addBoxedValue(group, unboxedSums.getValue(group));
            sum.loadValue(decimals, row);
        }
        sum.storeValue(unboxedSums, group);
    }

    private void addBoxedValue(int group, Object value) {
        hasBoxedSums = true;
        if (value instanceof BigDecimal number) {
            maxDigitCount = Math.max(maxDigitCount, Math.max(number.precision(), number.scale()));
        }
        sums[group] = switch (sums[group]) {
            case BigDecimal sum -> sum.add((BigDecimal) value);
            case Interval sum -> Intervals.addIntervals(sum, (Interval) value);
            case null, default -> value;
        };
    }

    private ObjectVector copySums(int firstGroup, int groupCount) {
        boolean[] nulls = findEmptyGroups(firstGroup, groupCount, group -> counts[group] == 0);
        if (!hasBoxedSums) {
            return new ObjectVector(unboxedSums.copyRange(firstGroup, firstGroup + groupCount), nulls, groupCount);
        }
        Object[] results = new Object[groupCount];
        Arrays.setAll(results, index -> switch (sums[firstGroup + index]) {
            case BigDecimal sum -> sum.add(unboxedSums.getValue(firstGroup + index));
            case Interval sum -> sum;
            case null, default -> counts[firstGroup + index] == 0 ? null : unboxedSums.getValue(firstGroup + index);
        });
        return new ObjectVector(results, nulls, groupCount);
    }
}
