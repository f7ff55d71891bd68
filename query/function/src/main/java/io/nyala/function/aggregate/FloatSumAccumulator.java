package io.nyala.function.aggregate;

import static io.nyala.function.aggregate.EntryAccumulator.getEntry;

import io.nyala.function.AggregateFunction;
import io.nyala.function.column.EntryMapper;
import io.nyala.function.column.Vectors;
import io.nyala.function.number.Floats;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** sum and avg of real and double precision, computed in double precision. The state is the sum and the count. */
public final class FloatSumAccumulator extends StrictAccumulator implements EntryAccumulator {
    /** Starting from 0 would turn a sum of negative zeros into 0. */
    private static final double NEUTRAL_SUM = -0.0;

    private static final long BITS_OF_ONE = Double.doubleToRawLongBits(1);

    private final TypeKind resultKind;
    private final boolean isAverage;
    private final EntryMapper addends = new EntryMapper(FloatSumAccumulator::replaceNullValues);
    /** The sum of group g is at 2g and its row count at 2g + 1. */
    private double[] sumsAndCounts = new double[0];

    private FloatSumAccumulator(TypeKind resultKind, boolean isAverage) {
        this.resultKind = resultKind;
        this.isAverage = isAverage;
    }

    public static AggregateFunction createFunction(DataType resultType, boolean isAverage) {
        return new SimpleAggregate(
                resultType,
                List.of(DataType.DOUBLE, DataType.DOUBLE),
                _ -> new FloatSumAccumulator(resultType.kind(), isAverage));
    }

    @Override
    public long getRetainedBytes() {
        return 8L * sumsAndCounts.length;
    }

    @Override
    void resizeState(int newCapacity) {
        int oldLength = sumsAndCounts.length;
        sumsAndCounts = Arrays.copyOf(sumsAndCounts, Math.multiplyExact(2, newCapacity));
        Arrays.fill(sumsAndCounts, oldLength, sumsAndCounts.length, NEUTRAL_SUM);
    }

    /** The loops need NEUTRAL_SUM as the value of each NULL entry. */
    @Override
    public void addEntries(int @Nullable [] groupIds, Vector argument, int rowCount) {
        EntryAccumulator.super.addEntries(
                groupIds, Vectors.canHaveNulls(argument) ? addends.mapValues(argument, rowCount) : argument, rowCount);
    }

    @Override
    public void addRun(int group, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        double[] values = Vectors.getDoubles(entries);
        double sum = sumValues(values, ids, firstRow, endRow);
        if (Double.isFinite(sum)) {
            addValue(group, sum);
        } else {
            for (int row = firstRow; row < endRow; row++) {
                addValue(group, values[getEntry(ids, row)]);
            }
        }
        sumsAndCounts[2 * group + 1] += EntryAccumulator.countValues(entries.nulls(), ids, firstRow, endRow);
    }

    @Override
    public void scatterRows(int[] groupIds, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        double[] values = Vectors.getDoubles(entries);
        boolean[] nulls = entries.nulls();
        double[] state = sumsAndCounts;
        for (int row = firstRow; row < endRow; row++) {
            int entry = getEntry(ids, row);
            int index = 2 * groupIds[row];
            state[index] = addChecked(state[index], values[entry]);
            state[index + 1] += Double.longBitsToDouble(BITS_OF_ONE & getValueMask(nulls, entry));
        }
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        addEntries(groupIds, arguments[0], rowCount);
    }

    @Override
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        double[] sums = Vectors.getDoubles(states[0]);
        double[] counts = Vectors.getDoubles(states[1]);
        for (int row = 0; row < rowCount; row++) {
            addValue(getGroup(groupIds, row), sums[row]);
            sumsAndCounts[2 * getGroup(groupIds, row) + 1] += counts[row];
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        double[] sums = new double[groupCount];
        double[] counts = new double[groupCount];
        for (int index = 0; index < groupCount; index++) {
            sums[index] = sumsAndCounts[2 * (firstGroup + index)];
            counts[index] = sumsAndCounts[2 * (firstGroup + index) + 1];
        }
        return new Vector[] {new DoubleVector(sums, null, groupCount), new DoubleVector(counts, null, groupCount)};
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        double[] results = new double[groupCount];
        for (int index = 0; index < groupCount; index++) {
            double sum = sumsAndCounts[2 * (firstGroup + index)];
            double result = isAverage ? (sum + 0.0) / Math.max(1, sumsAndCounts[2 * (firstGroup + index) + 1]) : sum;
            results[index] = resultKind == TypeKind.REAL
                    ? Floats.checkRange((float) result, Double.isInfinite(sum), true)
                    : result;
        }
        return new DoubleVector(
                results,
                findEmptyGroups(firstGroup, groupCount, group -> sumsAndCounts[2 * group + 1] == 0),
                groupCount);
    }

    private void addValue(int group, double value) {
        sumsAndCounts[2 * group] = addChecked(sumsAndCounts[2 * group], value);
    }

    private static double addChecked(double oldSum, double value) {
        double sum = oldSum + value;
        return Math.abs(sum) > Double.MAX_VALUE
                ? Floats.checkRange(sum, Double.isInfinite(oldSum) || Double.isInfinite(value), true)
                : sum;
    }

    private static FlatVector replaceNullValues(FlatVector entries) {
        double[] values = Vectors.getDoubles(entries);
        boolean[] nulls = entries.nulls();
        double[] results = new double[entries.size()];
        for (int entry = 0; entry < results.length; entry++) {
            long bits = Double.doubleToRawLongBits(values[entry]);
            results[entry] =
                    Double.longBitsToDouble(((bits ^ Long.MIN_VALUE) & getValueMask(nulls, entry)) ^ Long.MIN_VALUE);
        }
        return new DoubleVector(results, nulls, results.length);
    }

    /** Four independent sums hide the latency of the addition. A short input is summed in row order. */
    private static double sumValues(double[] values, int @Nullable [] ids, int firstRow, int endRow) {
        double first = NEUTRAL_SUM;
        double second = NEUTRAL_SUM;
        double third = NEUTRAL_SUM;
        double fourth = NEUTRAL_SUM;
        int row = firstRow;
        for (; row < endRow - 63; row += 4) {
            first += values[getEntry(ids, row)];
            second += values[getEntry(ids, row + 1)];
            third += values[getEntry(ids, row + 2)];
            fourth += values[getEntry(ids, row + 3)];
        }
        double sum = first + second + third + fourth;
        for (; row < endRow; row++) {
            sum += values[getEntry(ids, row)];
        }
        return sum;
    }
}
