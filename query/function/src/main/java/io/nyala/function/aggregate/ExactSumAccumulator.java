package io.nyala.function.aggregate;

import static io.nyala.function.aggregate.EntryAccumulator.getEntry;
import static java.util.Objects.requireNonNull;

import io.nyala.function.AggregateFunction;
import io.nyala.function.column.Vectors;
import io.nyala.function.kernel.DecimalKernels;
import io.nyala.function.number.DecimalDivision;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Integers;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * sum and avg of integers and fixed-scale numerics. A group's sum is a signed 64-bit value plus a signed multiple of 2^64
 * and one of 2^128, each of which is allocated and updated only when an addition to the word below it overflows.
 */
public final class ExactSumAccumulator extends StrictAccumulator implements EntryAccumulator {
    /** Unconstrained numeric if the sum is wide: it may then exceed 38 digits. */
    private final DataType sumType;

    private final int scale;
    private final boolean isAverage;
    /** The sum of group g is at 2g and its row count at 2g + 1, so that a row touches one cache line. */
    private long[] sumsAndCounts = new long[0];

    private long @Nullable [] carries;
    private long @Nullable [] upperCarries;

    private ExactSumAccumulator(DataType sumType, int scale, boolean isAverage) {
        this.scale = scale;
        this.sumType = sumType;
        this.isAverage = isAverage;
    }

    public static AggregateFunction createSum(DataType inputType) {
        boolean isNarrow = inputType.kind() == TypeKind.SMALLINT || inputType.kind() == TypeKind.INTEGER;
        DataType sumType = isNarrow ? DataType.BIGINT : DataType.ofNumeric(DataType.MAX_PRECISION, inputType.scale());
        return SimpleAggregate.ofResultState(sumType, _ -> new ExactSumAccumulator(sumType, inputType.scale(), false));
    }

    public static AggregateFunction createAverage(DataType inputType) {
        DataType sumType = DataType.ofNumeric(DataType.MAX_PRECISION, inputType.scale());
        return new SimpleAggregate(
                DataType.NUMERIC,
                List.of(sumType, DataType.BIGINT),
                _ -> new ExactSumAccumulator(sumType, inputType.scale(), true));
    }

    /** Returns a sum or avg that cannot overflow. Its state is the three words of the sum, and the row count. */
    public static AggregateFunction createWideFunction(DataType inputType, boolean isAverage) {
        return new SimpleAggregate(
                DataType.NUMERIC,
                Collections.nCopies(4, DataType.BIGINT),
                _ -> new ExactSumAccumulator(DataType.NUMERIC, inputType.scale(), isAverage));
    }

    @Override
    public boolean tryAddRepeatedValues(FlatVector values, int[] counts) {
        long[] longs = Vectors.findLongs(values);
        if (longs == null) {
            return false;
        }
        reserveGroups(1);
        for (int entry = 0; entry < counts.length; entry++) {
            long count = values.isNull(entry) ? 0 : counts[entry];
            addWideValue(0, Math.multiplyHigh(longs[entry], count), longs[entry] * count);
            sumsAndCounts[1] += count;
        }
        return true;
    }

    @Override
    public long getRetainedBytes() {
        return sumsAndCounts.length * (8L + (carries == null ? 0 : 4) + (upperCarries == null ? 0 : 4));
    }

    @Override
    void resizeState(int newCapacity) {
        sumsAndCounts = Arrays.copyOf(sumsAndCounts, Math.multiplyExact(2, newCapacity));
        carries = carries == null ? null : Arrays.copyOf(carries, newCapacity);
        upperCarries = upperCarries == null ? null : Arrays.copyOf(upperCarries, newCapacity);
    }

    @Override
    public boolean readsEntries(FlatVector entries) {
        return Vectors.findLongs(entries) != null;
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        if (readsEntries(arguments[0])) {
            addEntries(groupIds, arguments[0], rowCount);
        } else {
            addWideValues(groupIds, (Int128Vector) arguments[0], null, rowCount);
        }
    }

    @Override
    void mergeValues(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        if (isWide()) {
            mergeWideStates(groupIds, states, rowCount);
        } else if (isAverage) {
            addWideValues(groupIds, (Int128Vector) states[0], Vectors.getLongs(states[1]), rowCount);
        } else {
            addValues(groupIds, states, rowCount);
        }
    }

    @Override
    Vector[] buildStates(int firstGroup, int groupCount) {
        if (isWide()) {
            return new Vector[] {
                new LongVector(copyField(0, firstGroup, groupCount), null, groupCount),
                copyCarries(carries, firstGroup, groupCount),
                copyCarries(upperCarries, firstGroup, groupCount),
                new LongVector(copyField(1, firstGroup, groupCount), null, groupCount)
            };
        }
        FlatVector sums = buildSums(firstGroup, groupCount);
        return isAverage
                ? new Vector[] {sums, new LongVector(copyField(1, firstGroup, groupCount), null, groupCount)}
                : new Vector[] {sums};
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        if (isWide()) {
            return buildWideResults(firstGroup, groupCount);
        }
        FlatVector sums = buildSums(firstGroup, groupCount);
        if (!isAverage) {
            return sums;
        }
        Object[] averages = new Object[groupCount];
        long[] narrowSums = Vectors.findLongs(sums);
        for (int index = 0; index < groupCount; index++) {
            long count = sumsAndCounts[2 * (firstGroup + index) + 1];
            if (count > 0) {
                averages[index] = narrowSums != null
                        ? DecimalDivision.divideUnscaled(narrowSums[index], scale, count, 0)
                        : DecimalDivision.divideValues(
                                (BigDecimal) requireNonNull(sums.getValue(sumType, index)), BigDecimal.valueOf(count));
            }
        }
        return new ObjectVector(averages, sums.nulls(), groupCount);
    }

    @Override
    public void scatterRows(int[] groupIds, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        long[] values = requireNonNull(Vectors.findLongs(entries));
        boolean[] nulls = entries.nulls();
        long[] state = sumsAndCounts;
        for (int row = firstRow; row < endRow; row++) {
            int entry = getEntry(ids, row);
            int index = 2 * groupIds[row];
            long mask = getValueMask(nulls, entry);
            long value = values[entry] & mask;
            long oldSum = state[index];
            long sum = oldSum + value;
            state[index] = sum;
            state[index + 1] -= mask;
            if (((oldSum ^ sum) & (value ^ sum)) < 0) {
                addCarry(groupIds[row], Long.signum(value));
            }
        }
    }

    /** Sums the two halves of the values separately, which cannot overflow and compiles to SIMD instructions. */
    @Override
    public void addRun(int group, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        long[] values = requireNonNull(Vectors.findLongs(entries));
        boolean[] nulls = entries.nulls();
        long upperSum = 0;
        long lowerSum = 0;
        long valueCount = 0;
        if (ids == null && nulls == null) {
            for (int row = firstRow; row < endRow; row++) {
                upperSum += values[row] >> 32;
                lowerSum += values[row] & 0xFFFF_FFFFL;
            }
            valueCount = (long) endRow - firstRow;
        } else {
            for (int row = firstRow; row < endRow; row++) {
                int entry = getEntry(ids, row);
                long mask = getValueMask(nulls, entry);
                long value = values[entry] & mask;
                upperSum += value >> 32;
                lowerSum += value & 0xFFFF_FFFFL;
                valueCount -= mask;
            }
        }
        addWideValue(group, upperSum >> 32, upperSum << 32);
        addWideValue(group, 0, lowerSum);
        sumsAndCounts[2 * group + 1] += valueCount;
    }

    private void addWideValues(int @Nullable [] groupIds, Int128Vector values, long @Nullable [] counts, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            int group = getGroup(groupIds, row);
            addWideValue(group, values.getHigh(row), values.low()[row]);
            sumsAndCounts[2 * group + 1] += counts == null ? 1 : counts[row];
        }
    }

    private void addWideValue(int group, long high, long low) {
        long oldSum = sumsAndCounts[2 * group];
        long sum = oldSum + low;
        sumsAndCounts[2 * group] = sum;
        long carry = high - (low >> 63) + (((oldSum ^ sum) & (low ^ sum)) < 0 ? Long.signum(low) : 0);
        if (carry != 0) {
            addCarry(group, carry);
        }
    }

    private void addCarry(int group, long carry) {
        if (carries == null) {
            carries = new long[sumsAndCounts.length / 2];
        }
        long oldCarry = carries[group];
        long newCarry = oldCarry + carry;
        carries[group] = newCarry;
        if (((oldCarry ^ newCarry) & (carry ^ newCarry)) < 0) {
            addUpperCarry(group, Long.signum(carry));
        }
    }

    private void addUpperCarry(int group, long carry) {
        if (!isWide()) {
            throw Decimals.createOverflowError(sumType);
        }
        if (upperCarries == null) {
            upperCarries = new long[sumsAndCounts.length / 2];
        }
        upperCarries[group] += carry;
    }

    private boolean isWide() {
        return !Decimals.isFixedPoint(sumType);
    }

    private void mergeWideStates(int @Nullable [] groupIds, FlatVector[] states, int rowCount) {
        long[] stateSums = Vectors.getLongs(states[0]);
        long[] stateCarries = Vectors.getLongs(states[1]);
        long[] stateUpperCarries = Vectors.getLongs(states[2]);
        long[] stateCounts = Vectors.getLongs(states[3]);
        for (int row = 0; row < rowCount; row++) {
            int group = getGroup(groupIds, row);
            addWideValue(group, stateSums[row] >> 63, stateSums[row]);
            if (stateCarries[row] != 0) {
                addCarry(group, stateCarries[row]);
            }
            if (stateUpperCarries[row] != 0) {
                addUpperCarry(group, stateUpperCarries[row]);
            }
            sumsAndCounts[2 * group + 1] += stateCounts[row];
        }
    }

    private Vector buildWideResults(int firstGroup, int groupCount) {
        VectorBuilder results = VectorBuilder.create(DataType.NUMERIC, groupCount);
        for (int group = firstGroup; group < firstGroup + groupCount; group++) {
            results.appendValue(sumsAndCounts[2 * group + 1] == 0 ? null : computeWideResult(group));
        }
        return results.build();
    }

    private BigDecimal computeWideResult(int group) {
        long low = sumsAndCounts[2 * group];
        long count = sumsAndCounts[2 * group + 1];
        long carry = carries == null ? 0 : carries[group];
        long upperCarry = upperCarries == null ? 0 : upperCarries[group];
        if (carry == 0 && upperCarry == 0) {
            return isAverage ? DecimalDivision.divideUnscaled(low, scale, count, 0) : BigDecimal.valueOf(low, scale);
        }
        BigInteger high = BigInteger.valueOf(upperCarry).shiftLeft(Long.SIZE).add(BigInteger.valueOf(carry));
        BigDecimal sum = new BigDecimal(high.shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)), scale);
        return isAverage ? DecimalDivision.divideValues(sum, BigDecimal.valueOf(count)) : sum;
    }

    private static Vector copyCarries(long @Nullable [] words, int firstGroup, int groupCount) {
        return words == null
                ? ConstantVector.of(DataType.BIGINT, 0L, groupCount)
                : new LongVector(Arrays.copyOfRange(words, firstGroup, firstGroup + groupCount), null, groupCount);
    }

    private FlatVector buildSums(int firstGroup, int groupCount) {
        long[] low = copyField(0, firstGroup, groupCount);
        boolean[] nulls = findEmptyGroups(firstGroup, groupCount, group -> sumsAndCounts[2 * group + 1] == 0);
        if (carries == null
                || Arrays.stream(carries, firstGroup, firstGroup + groupCount).allMatch(carry -> carry == 0)) {
            return Vectors.wrapLongs(sumType, low, nulls, groupCount);
        }
        if (sumType.kind() == TypeKind.BIGINT) {
            throw Integers.createRangeError(TypeKind.BIGINT);
        }
        long[] high = new long[groupCount];
        for (int index = 0; index < groupCount; index++) {
            high[index] = carries[firstGroup + index] + (low[index] >> 63);
            if (!DecimalKernels.isWithinMaxPrecision(high[index])) {
                Decimals.fitValue(new BigDecimal(Int128Vector.toBigInteger(high[index], low[index]), scale), sumType);
            }
        }
        return new Int128Vector(low, high, nulls, groupCount);
    }

    private long[] copyField(int offset, int firstGroup, int groupCount) {
        long[] values = new long[groupCount];
        for (int index = 0; index < groupCount; index++) {
            values[index] = sumsAndCounts[2 * (firstGroup + index) + offset];
        }
        return values;
    }
}
