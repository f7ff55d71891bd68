package io.nyala.benchmark.freight.query;

import io.nyala.benchmark.freight.data.FreightData;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongBinaryOperator;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A row-at-a-time GROUP BY over generated row keys, which shares no code with the engine. Every join of the workload
 * follows a foreign key, so a joined column is a function of the fact table's key.
 */
final class ReferenceAggregation {
    private static final int KEY_BITS = 32;

    private record Measure(
            LongUnaryOperator values,
            LongBinaryOperator combiner,
            long initialValue,
            @Nullable LongSet seenValues) {}

    private final Consumer<LongConsumer> scan;
    private final List<LongUnaryOperator> keys = new ArrayList<>();
    private final List<Measure> measures = new ArrayList<>();
    private final Long2ObjectOpenHashMap<long[]> groups = new Long2ObjectOpenHashMap<>();
    private LongPredicate filter = _ -> true;

    ReferenceAggregation(Consumer<LongConsumer> scan) {
        this.scan = scan;
    }

    ReferenceAggregation filterRows(LongPredicate predicate) {
        filter = predicate;
        return this;
    }

    /** There are at most two keys. With two, or with a distinct count, their values are below 2 to the 31. */
    ReferenceAggregation groupBy(LongUnaryOperator key) {
        keys.add(key);
        return this;
    }

    ReferenceAggregation addCount() {
        return addCount(_ -> 1);
    }

    ReferenceAggregation addCount(LongUnaryOperator values) {
        return addMeasure(new Measure(values, (count, _) -> count + 1, 0, null));
    }

    /** Needs at most one key, and values below 2 to the 32. */
    ReferenceAggregation addDistinctCount(LongUnaryOperator values) {
        return addMeasure(new Measure(values, (count, _) -> count + 1, 0, new LongOpenHashSet()));
    }

    ReferenceAggregation addSum(LongUnaryOperator values) {
        return addMeasure(new Measure(values, Math::addExact, FreightData.NULL, null));
    }

    ReferenceAggregation addMinimum(LongUnaryOperator values) {
        return addMeasure(new Measure(values, Math::min, FreightData.NULL, null));
    }

    ReferenceAggregation addMaximum(LongUnaryOperator values) {
        return addMeasure(new Measure(values, Math::max, FreightData.NULL, null));
    }

    /** Returns rows of the keys and then the measures, in the order of the keys. */
    ExpectedRows computeRows() {
        LongUnaryOperator firstKey = keys.isEmpty() ? _ -> 0 : keys.getFirst();
        LongUnaryOperator secondKey = keys.size() < 2 ? null : keys.get(1);
        Measure[] measureArray = measures.toArray(Measure[]::new);
        if (keys.isEmpty()) {
            createGroup(0, 0);
        }
        scan.accept(rowKey -> {
            if (filter.test(rowKey)) {
                long groupKey = firstKey.applyAsLong(rowKey);
                addRow(
                        secondKey == null ? groupKey : groupKey << KEY_BITS | secondKey.applyAsLong(rowKey),
                        rowKey,
                        measureArray);
            }
        });
        List<long[]> rows = new ArrayList<>(groups.values());
        return new ExpectedRows(rows, (left, right) -> Arrays.compare(left, 0, keys.size(), right, 0, keys.size()));
    }

    private void addRow(long groupKey, long rowKey, Measure[] measureArray) {
        long[] row = groups.get(groupKey);
        if (row == null) {
            row = createGroup(groupKey, rowKey);
        }
        int index = row.length - measureArray.length;
        for (Measure measure : measureArray) {
            long value = measure.values().applyAsLong(rowKey);
            if (value != FreightData.NULL
                    && (measure.seenValues() == null || measure.seenValues().add(groupKey << KEY_BITS | value))) {
                row[index] = row[index] == FreightData.NULL
                        ? value
                        : measure.combiner().applyAsLong(row[index], value);
            }
            index++;
        }
    }

    private long[] createGroup(long groupKey, long rowKey) {
        long[] row = new long[keys.size() + measures.size()];
        Arrays.setAll(
                row,
                index -> index < keys.size()
                        ? keys.get(index).applyAsLong(rowKey)
                        : measures.get(index - keys.size()).initialValue());
        groups.put(groupKey, row);
        return row;
    }

    private ReferenceAggregation addMeasure(Measure measure) {
        measures.add(measure);
        return this;
    }
}
