package io.nyala.function.aggregate;

import io.nyala.function.AggregateFunction;
import io.nyala.function.column.Vectors;
import io.nyala.function.number.Floats;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** sum and avg of real and double precision, computed in double precision. The state is the sum and the count. */
public final class FloatSumAccumulator extends StrictAccumulator {
    /** Starting from 0 would turn a sum of negative zeros into 0. */
    private static final double NEUTRAL_SUM = -0.0;

    private static final long BITS_OF_ONE = Double.doubleToRawLongBits(1);

    private final TypeKind resultKind;
    private final boolean isAverage;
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

    @Override
    boolean hasSingleGroupLoop() {
        return true;
    }

    @Override
    boolean readsNullMask(FlatVector argument) {
        return true;
    }

    @Override
    void addToGroup(int group, FlatVector[] arguments, int rowCount) {
        double[] values = Vectors.getDoubles(arguments[0]);
        boolean[] nulls = arguments[0].nulls();
        double sum = sumValues(values, nulls, rowCount);
        if (Double.isFinite(sum)) {
            addValue(group, sum);
        } else {
            for (int row = 0; row < rowCount; row++) {
                addValue(group, getAddend(values, nulls, row));
            }
        }
        sumsAndCounts[2 * group + 1] += CountAccumulator.countValues(nulls, rowCount);
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        double[] values = Vectors.getDoubles(arguments[0]);
        boolean[] nulls = arguments[0].nulls();
        int[] groups = Objects.requireNonNull(groupIds);
        for (int row = 0; row < rowCount; row++) {
            addValue(groups[row], getAddend(values, nulls, row));
            sumsAndCounts[2 * groups[row] + 1] += Double.longBitsToDouble(BITS_OF_ONE & getValueMask(nulls, row));
        }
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
        double oldSum = sumsAndCounts[2 * group];
        double sum = oldSum + value;
        sumsAndCounts[2 * group] = Double.isInfinite(sum)
                ? Floats.checkRange(sum, Double.isInfinite(oldSum) || Double.isInfinite(value), true)
                : sum;
    }

    /** Returns NEUTRAL_SUM for a NULL row, without a branch. */
    private static double getAddend(double[] values, boolean @Nullable [] nulls, int row) {
        if (nulls == null) {
            return values[row];
        }
        long bits = Double.doubleToRawLongBits(values[row]);
        return Double.longBitsToDouble(((bits ^ Long.MIN_VALUE) & getValueMask(nulls, row)) ^ Long.MIN_VALUE);
    }

    /** Four independent sums hide the latency of the addition. A short input is summed in row order. */
    private static double sumValues(double[] values, boolean @Nullable [] nulls, int rowCount) {
        double first = NEUTRAL_SUM;
        double second = NEUTRAL_SUM;
        double third = NEUTRAL_SUM;
        double fourth = NEUTRAL_SUM;
        int row = 0;
        for (; row + 64 <= rowCount; row += 4) {
            first += getAddend(values, nulls, row);
            second += getAddend(values, nulls, row + 1);
            third += getAddend(values, nulls, row + 2);
            fourth += getAddend(values, nulls, row + 3);
        }
        double sum = first + second + third + fourth;
        for (; row < rowCount; row++) {
            sum += getAddend(values, nulls, row);
        }
        return sum;
    }
}
