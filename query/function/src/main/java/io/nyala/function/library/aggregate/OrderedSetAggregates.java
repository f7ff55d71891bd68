package io.nyala.function.library.aggregate;

import static io.nyala.common.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;
import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.function.AggregateFunction;
import io.nyala.function.OrderDependence;
import io.nyala.function.aggregate.CollectingAccumulator.Definition;
import io.nyala.function.aggregate.RankSelector;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.column.Vectors;
import io.nyala.function.datetime.Intervals;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.function.number.Floats;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.Utf8;
import io.nyala.function.type.Padding;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The aggregates that take WITHIN GROUP (ORDER BY value). They sort each group's values themselves. */
public final class OrderedSetAggregates {
    public static final Declarations FUNCTIONS = new Declarations();
    /** Bounds the memory of the hash table in which mode counts numbers. More distinct numbers are sorted in their array. */
    private static final int MAX_COUNTED_VALUE_COUNT = 100_000;

    static {
        FUNCTIONS
                .declareStable(
                        "percentile_cont(N, bool, float8) N for float8 interval",
                        "The value at a fraction of the order, interpolated between neighbors.")
                .setOrderDependence(OrderDependence.AMONG_EQUAL_VALUES)
                .bindOrderedSetAggregate(types -> createPercentile(types, OrderedSetAggregates::interpolateValue));
        FUNCTIONS
                .declareStable(
                        "percentile_cont(N, bool, float8[]) N[] for float8 interval",
                        "The same for each fraction of an array.")
                .setOrderDependence(OrderDependence.AMONG_EQUAL_VALUES)
                .bindOrderedSetAggregate(types -> createPercentile(types, OrderedSetAggregates::interpolateValue));
        FUNCTIONS
                .declareStable(
                        "percentile_disc(T, bool, float8) T", "The first value at or after a fraction of the order.")
                .setOrderDependence(OrderDependence.AMONG_EQUAL_VALUES)
                .bindOrderedSetAggregate(types -> createPercentile(types, OrderedSetAggregates::selectValue));
        FUNCTIONS
                .declareStable("percentile_disc(T, bool, float8[]) T[]", "The same for each fraction of an array.")
                .setOrderDependence(OrderDependence.AMONG_EQUAL_VALUES)
                .bindOrderedSetAggregate(types -> createPercentile(types, OrderedSetAggregates::selectValue));
        FUNCTIONS
                .declareStable("mode(T, bool) T", "The most frequent value, and the first in the order among several.")
                .setOrderDependence(OrderDependence.AMONG_EQUAL_VALUES)
                .bindOrderedSetAggregate(types -> new Definition(
                        types,
                        1,
                        true,
                        types.getFirst(),
                        (columns, parameters, _) -> columns[0] instanceof BytesVector bytes
                                ? bytes.getValue(
                                        types.getFirst(),
                                        findModeRow(
                                                (BytesVector) Padding.removeVectorPadding(bytes, types.getFirst()),
                                                parameters.getFirst().equals(true)))
                                : findMode(columns[0], types.getFirst(), parameters),
                        (valueCount, values, parameters) ->
                                findMode(new SortedValues(types.getFirst(), valueCount, values, parameters))));
    }

    private OrderedSetAggregates() {}

    static double checkFraction(double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new NyalaException(
                    NUMERIC_VALUE_OUT_OF_RANGE, "percentile value " + fraction + " is not between 0 and 1");
        }
        return fraction;
    }

    /** The values of a group by their rank in the requested order. */
    private record SortedValues(
            DataType type, int valueCount, IntFunction<Object> ascendingValues, boolean isDescending) {
        SortedValues(DataType type, int valueCount, IntFunction<Object> ascendingValues, List<Object> parameters) {
            this(type, valueCount, ascendingValues, parameters.getFirst().equals(true));
        }

        int getCount() {
            return valueCount;
        }

        Object getValue(int rank) {
            return ascendingValues.apply(isDescending ? valueCount - 1 - rank : rank);
        }
    }

    private static AggregateFunction createPercentile(
            List<DataType> types, BiFunction<SortedValues, Double, Object> selector) {
        DataType type = types.getFirst();
        return new Definition(
                types,
                1,
                true,
                types.getLast().kind() == TypeKind.ARRAY ? CommonTypes.getArrayType(type) : type,
                (columns, parameters, _) ->
                        findPercentiles(sortValues(columns[0], type, parameters), parameters, selector),
                (valueCount, values, parameters) ->
                        findPercentiles(new SortedValues(type, valueCount, values, parameters), parameters, selector));
    }

    private static @Nullable Object findPercentiles(
            SortedValues values, List<Object> parameters, BiFunction<SortedValues, Double, Object> selector) {
        UnaryOperator<@Nullable Object> finder =
                fraction -> fraction == null ? null : selector.apply(values, checkFraction((Double) fraction));
        return parameters.getLast() instanceof List<?> fractions
                ? fractions.stream().map(finder).toList()
                : finder.apply(parameters.getLast());
    }

    /** values is a private copy, so primitives are sorted in their array. */
    private static SortedValues sortValues(FlatVector values, DataType type, List<Object> parameters) {
        long[] longs = Vectors.findLongs(values);
        if (longs != null) {
            RankSelector selector =
                    new RankSelector(longs.length == values.size() ? longs : Arrays.copyOf(longs, values.size()));
            return new SortedValues(
                    type,
                    values.size(),
                    rank -> requireNonNull(Vectors.wrapLongs(type, new long[] {selector.selectValue(rank)}, null, 1)
                            .getValue(type, 0)),
                    parameters);
        }
        if (values instanceof DoubleVector doubles) {
            long[] sortKeys = new long[values.size()];
            for (int row = 0; row < sortKeys.length; row++) {
                sortKeys[row] = Floats.flipNegativeBits(Double.doubleToLongBits(doubles.values()[row]));
            }
            RankSelector selector = new RankSelector(sortKeys);
            return new SortedValues(
                    type,
                    values.size(),
                    rank -> Double.longBitsToDouble(Floats.flipNegativeBits(selector.selectValue(rank))),
                    parameters);
        }
        int[] rows = IntStream.range(0, values.size()).toArray();
        FlatVector keys = Padding.removeVectorPadding(values, type);
        IntArrays.mergeSort(rows, (left, right) -> Values.compareRows(keys, left, keys, right));
        FlatVector ascendingValues = values.gatherRows(rows, rows.length);
        return new SortedValues(
                type, values.size(), rank -> requireNonNull(ascendingValues.getValue(type, rank)), parameters);
    }

    private static Object selectValue(SortedValues values, double fraction) {
        return values.getValue(Math.max(0, (int) Math.ceil(fraction * values.getCount()) - 1));
    }

    private static Object interpolateValue(SortedValues values, double fraction) {
        double position = fraction * (values.getCount() - 1);
        Object lower = values.getValue((int) position);
        double proportion = position - Math.floor(position);
        if (proportion == 0) {
            return lower;
        }
        Object upper = values.getValue((int) position + 1);
        if (lower instanceof Interval start) {
            return Intervals.addIntervals(
                    start,
                    Intervals.multiplyInterval(
                            Intervals.addIntervals((Interval) upper, Intervals.negateInterval(start)), proportion));
        }
        return (Double) lower + proportion * ((Double) upper - (Double) lower);
    }

    /** values is a private copy with at least one row. */
    static Object findMedian(FlatVector values, DataType type) {
        SortedValues sorted = sortValues(values, type, List.of(false));
        Object lower = sorted.getValue((sorted.getCount() - 1) / 2);
        Object upper = sorted.getValue(sorted.getCount() / 2);
        return switch (lower) {
            case BigDecimal number -> number.add((BigDecimal) upper).divide(BigDecimal.TWO);
            case Long micros -> micros + (((Long) upper - micros + 1) >>> 1);
            default -> lower.equals(upper) ? lower : interpolateValue(sorted, 0.5);
        };
    }

    /** values is a private copy with at least one row. */
    private static @Nullable Object findMode(FlatVector values, DataType type, List<Object> parameters) {
        long[] keys = ComparisonKernels.findSortKeys(values, RowRanges.getSequence(values.size()), values.size());
        if (keys == null) {
            return findMode(sortValues(values, type, parameters));
        }
        boolean isDescending = parameters.getFirst().equals(true);
        Long2IntOpenHashMap counts =
                new Long2IntOpenHashMap(Math.min(values.size(), Batch.TARGET_ROW_COUNT), Hash.FAST_LOAD_FACTOR);
        int modeRow = 0;
        int modeCount = 0;
        for (int row = 0; row < values.size(); row++) {
            if (counts.size() > MAX_COUNTED_VALUE_COUNT) {
                return findMode(sortValues(values, type, parameters));
            }
            int count = counts.addTo(keys[row], 1) + 1;
            if (count > modeCount || (count == modeCount && isDescending == (keys[row] > keys[modeRow]))) {
                modeRow = row;
                modeCount = count;
            }
        }
        return values.getValue(type, modeRow);
    }

    private static Object findMode(SortedValues values) {
        int modeStart = 0;
        int modeLength = 0;
        for (int start = 0, end = 0; start < values.getCount(); start = end) {
            Object key = Padding.removePadding(values.getValue(start), values.type());
            while (end < values.getCount()
                    && Values.compareValues(key, Padding.removePadding(values.getValue(end), values.type())) == 0) {
                end++;
            }
            if (end - start > modeLength) {
                modeStart = start;
                modeLength = end - start;
            }
        }
        return values.getValue(modeStart);
    }

    /** Counts in a hash table, because sorting text is slow. The table's keys are rows plus one, since 0 marks a free slot. */
    private static int findModeRow(BytesVector values, boolean isDescending) {
        Int2IntOpenCustomHashMap counts = new Int2IntOpenCustomHashMap(new IntHash.Strategy() {
            @Override
            public int hashCode(int key) {
                return key == 0
                        ? 0
                        : (int) Utf8.hashBytes(values.data(), values.starts()[key - 1], values.lengths()[key - 1]);
            }

            @Override
            public boolean equals(int left, int right) {
                return (left == 0 || right == 0)
                        ? left == right
                        : ComparisonKernels.compareRows(values, left - 1, values, right - 1) == 0;
            }
        });
        int modeRow = 0;
        int modeCount = 0;
        for (int row = 0; row < values.size(); row++) {
            int count = counts.addTo(row + 1, 1) + 1;
            if (count > modeCount
                    || (count == modeCount
                            && isDescending == (ComparisonKernels.compareRows(values, row, values, modeRow) > 0))) {
                modeRow = row;
                modeCount = count;
            }
        }
        return modeRow;
    }
}
