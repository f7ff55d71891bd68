package io.nyala.function.aggregate;

import static java.util.Objects.requireNonNull;

import io.nyala.function.AggregateFunction;
import io.nyala.function.EvaluationMonitor;
import io.nyala.function.column.Vectors;
import io.nyala.function.number.DecimalDivision;
import io.nyala.function.number.DecimalMath;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The variance or standard deviation of integers and numerics, from the exact count, sum and sum of squares. Unscaled
 * values below 2^31 are summed in longs. Other values, and sums that are about to overflow, go to BigDecimal sums, which
 * most inputs never allocate. A state is the three longs and the two BigDecimal sums.
 */
public final class ExactVarianceAccumulator extends StrictAccumulator {
    private static final int FIELD_COUNT = 3;
    private static final int WIDE_BYTES_PER_GROUP = 100;
    private static final long MAX_NARROW_SQUARES = 1L << 62;

    private final DataType inputType;
    private final boolean isSample;
    private final boolean returnsRoot;
    private final EvaluationMonitor monitor;

    /** The count, the sum and the sum of squares of group g start at 3g. */
    private long[] narrowSums = new long[0];

    /** The sum of group g is at 2g and the sum of squares at 2g + 1. Null and missing entries are zero. */
    private @Nullable BigDecimal[] wideSums = new BigDecimal[0];

    private int maxDigitCount;

    private ExactVarianceAccumulator(
            DataType inputType, boolean isSample, boolean returnsRoot, EvaluationMonitor monitor) {
        this.inputType = inputType;
        this.isSample = isSample;
        this.returnsRoot = returnsRoot;
        this.monitor = monitor;
    }

    public static AggregateFunction createFunction(DataType inputType, boolean isSample, boolean returnsRoot) {
        return new SimpleAggregate(
                DataType.NUMERIC,
                List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.NUMERIC, DataType.NUMERIC),
                context -> new ExactVarianceAccumulator(inputType, isSample, returnsRoot, context.monitor()));
    }

    @Override
    public long getRetainedBytes() {
        return 8L * narrowSums.length + (WIDE_BYTES_PER_GROUP + (long) maxDigitCount) * (wideSums.length / 2);
    }

    @Override
    void resizeState(int newCapacity) {
        narrowSums = Arrays.copyOf(narrowSums, Math.multiplyExact(FIELD_COUNT, newCapacity));
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        long[] values = Vectors.findLongs(arguments[0]);
        for (int row = 0; row < rowCount; row++) {
            int group = getGroup(groupIds, row);
            if (values != null && values[row] == (int) values[row]) {
                addNarrowSums(group, 1, values[row], values[row] * values[row]);
            } else {
                BigDecimal value = (BigDecimal) requireNonNull(
                        values != null
                                ? BigDecimal.valueOf(values[row], inputType.scale())
                                : arguments[0].getValue(inputType, row));
                narrowSums[FIELD_COUNT * group]++;
                addWideSums(group, value, value.multiply(value));
            }
        }
    }

    @Override
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        long[] counts = Vectors.getLongs(states[0]);
        long[] sums = Vectors.getLongs(states[1]);
        long[] squareSums = Vectors.getLongs(states[2]);
        for (int row = 0; row < rowCount; row++) {
            int group = getGroup(groupIds, row);
            addNarrowSums(group, counts[row], sums[row], squareSums[row]);
            BigDecimal wideSquareSum = (BigDecimal) ((ObjectVector) states[4]).values()[row];
            if (wideSquareSum.signum() != 0 || wideSquareSum.scale() > 0) {
                addWideSums(group, (BigDecimal) ((ObjectVector) states[3]).values()[row], wideSquareSum);
            }
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        Vector[] states = new Vector[FIELD_COUNT + 2];
        for (int field = 0; field < FIELD_COUNT; field++) {
            long[] values = new long[groupCount];
            for (int index = 0; index < groupCount; index++) {
                values[index] = narrowSums[FIELD_COUNT * (firstGroup + index) + field];
            }
            states[field] = new LongVector(values, null, groupCount);
        }
        states[FIELD_COUNT] = buildWideState(0, firstGroup, groupCount);
        states[FIELD_COUNT + 1] = buildWideState(1, firstGroup, groupCount);
        return states;
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        VectorBuilder results = VectorBuilder.create(DataType.NUMERIC, groupCount);
        for (int group = firstGroup; group < firstGroup + groupCount; group++) {
            monitor.checkCancellation();
            results.appendValue(narrowSums[FIELD_COUNT * group] <= (isSample ? 1 : 0) ? null : computeResult(group));
        }
        return results.build();
    }

    private Vector buildWideState(int field, int firstGroup, int groupCount) {
        if (wideSums.length == 0) {
            return ConstantVector.of(DataType.NUMERIC, BigDecimal.ZERO, groupCount);
        }
        Object[] values = new Object[groupCount];
        Arrays.setAll(values, index -> getWideSum(2 * (firstGroup + index) + field));
        return new ObjectVector(values, null, groupCount);
    }

    private BigDecimal computeResult(int group) {
        BigDecimal count = BigDecimal.valueOf(narrowSums[FIELD_COUNT * group]);
        BigDecimal sum = getNarrowSum(group, 1).add(getWideSum(2 * group));
        BigDecimal numerator = count.multiply(getNarrowSum(group, 2).add(getWideSum(2 * group + 1)))
                .subtract(sum.multiply(sum));
        if (numerator.signum() == 0) {
            return BigDecimal.ZERO;
        }
        BigDecimal variance = DecimalDivision.divideValues(
                numerator, count.multiply(isSample ? count.subtract(BigDecimal.ONE) : count));
        return returnsRoot ? DecimalMath.computeSquareRoot(variance, variance.scale()) : variance;
    }

    /** squareSum is at most MAX_NARROW_SQUARES, and at least the magnitude of sum. */
    private void addNarrowSums(int group, long count, long sum, long squareSum) {
        int index = FIELD_COUNT * group;
        narrowSums[index] += count;
        narrowSums[index + 1] += sum;
        narrowSums[index + 2] += squareSum;
        if (narrowSums[index + 2] >= MAX_NARROW_SQUARES) {
            addWideSums(group, getNarrowSum(group, 1), getNarrowSum(group, 2));
            narrowSums[index + 1] = 0;
            narrowSums[index + 2] = 0;
        }
    }

    /** Returns the narrow sum of the values raised to power, which is 1 or 2. */
    private BigDecimal getNarrowSum(int group, int power) {
        return BigDecimal.valueOf(narrowSums[FIELD_COUNT * group + power], power * inputType.scale());
    }

    private BigDecimal getWideSum(int index) {
        BigDecimal sum = index < wideSums.length ? wideSums[index] : null;
        return sum == null ? BigDecimal.ZERO : sum;
    }

    private void addWideSums(int group, BigDecimal sum, BigDecimal squareSum) {
        monitor.checkCancellation();
        maxDigitCount = Math.max(maxDigitCount, Math.max(sum.precision(), sum.scale()));
        if (2 * group >= wideSums.length) {
            wideSums = Arrays.copyOf(wideSums, 2 * (narrowSums.length / FIELD_COUNT));
        }
        wideSums[2 * group] = getWideSum(2 * group).add(sum);
        wideSums[2 * group + 1] = getWideSum(2 * group + 1).add(squareSum);
    }
}
