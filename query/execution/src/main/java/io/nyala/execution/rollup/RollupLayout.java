package io.nyala.execution.rollup;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.nyala.common.Release;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.cache.CacheKeyBuilder;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.StateAggregates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.plan.rollup.RollupDefinition.Measure;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A decoded definition, with what its scans and its builder derive from it. */
public record RollupLayout(
        RollupDefinition definition, ByteString digest, List<Column> storedColumns, List<Integer> stateOffsets) {
    private static final int MAX_CACHED_COUNT = 1000;
    private static final LoadingCache<ByteString, RollupLayout> LAYOUTS = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_COUNT)
            .executor(Runnable::run)
            .build(RollupLayout::decodeLayout);

    public static RollupLayout getLayout(ByteString encodedDefinition) {
        return LAYOUTS.get(encodedDefinition);
    }

    /** Identifies the entry of the file of split. A JoinedFile must have one partner. */
    public ByteString computeSourceKey(ScanSplit split) {
        return new CacheKeyBuilder()
                .addFile(definition.source(), split.file(), split.mapping())
                .buildKey();
    }

    /**
     * Returns a partial aggregate of a projection of rows, which emits at least columns.
     *
     * @param columns some of storedColumns
     * @param rowCreator receives the expressions that are evaluated on the rows
     */
    Aggregate createAggregate(Collection<Column> columns, Function<Collection<Expression>, PlanNode> rowCreator) {
        Map<Expression, Column> inputsByValue = new LinkedHashMap<>();
        for (int index = 0; index < definition.keys().size(); index++) {
            if (columns.contains(storedColumns.get(index))) {
                inputsByValue.put(definition.keys().get(index), storedColumns.get(index));
            }
        }
        List<Column> keys = List.copyOf(inputsByValue.values());
        ColumnAllocator allocator = new ColumnAllocator();
        Function<Expression, Column> inputs =
                value -> inputsByValue.computeIfAbsent(value, _ -> allocator.allocateColumn("", value.type()));
        List<AggregateCall> calls = new ArrayList<>();
        for (int index = 0; index < definition.measures().size(); index++) {
            Measure measure = definition.measures().get(index);
            List<Column> states = storedColumns.subList(stateOffsets.get(index), stateOffsets.get(index + 1));
            if (!Collections.disjoint(columns, states)) {
                calls.add(new AggregateCall(
                        measure.name(),
                        measure.arguments().stream().map(inputs).toList(),
                        measure.filter().equals(Literal.TRUE) ? null : inputs.apply(measure.filter()),
                        false,
                        List.of(),
                        List.of(),
                        states));
            }
        }
        PlanNode rows = new PlanNode.Project(
                rowCreator.apply(inputsByValue.keySet()),
                List.copyOf(inputsByValue.values()),
                List.copyOf(inputsByValue.keySet()));
        return new Aggregate(rows, keys, calls, PlanNode.AggregateStep.PARTIAL);
    }

    /** Returns a scan of the first table with the columns that values use. */
    TableScan createScan(Collection<Expression> values, Expression filter) {
        TableScan source = definition.source();
        Set<Column> usedColumns = new HashSet<>();
        values.forEach(value -> Expressions.collectColumns(value, usedColumns));
        List<Column> outputs = Columns.retainColumns(source.outputs(), usedColumns);
        Expressions.collectColumns(filter, usedColumns);
        return source.withColumns(
                source.columns().stream()
                        .filter(column -> usedColumns.contains(column.column()))
                        .toList(),
                filter,
                outputs);
    }

    /** Another release, or other rules of the time zone, may compute other values from the same definition. */
    private static RollupLayout decodeLayout(ByteString encodedDefinition) {
        RollupDefinition definition = RollupDefinition.decodeDefinition(encodedDefinition);
        ByteString digest = new CacheKeyBuilder()
                .addValue(encodedDefinition)
                .addValue(Release.VERSION)
                .addValue((long) StateAggregates.STATE_FORMAT_VERSION)
                .addValue(ZoneRulesProvider.getVersions("UTC").lastKey())
                .buildKey();
        return new RollupLayout(definition, digest, definition.listStoredColumns(), definition.listStateOffsets());
    }
}
