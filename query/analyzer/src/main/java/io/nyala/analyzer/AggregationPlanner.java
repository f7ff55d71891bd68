package io.nyala.analyzer;

import static io.nyala.analyzer.Errors.createError;

import io.nyala.analyzer.SelectCalls.PendingAggregate;
import io.nyala.analyzer.SelectCalls.PendingGrouping;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.FunctionRegistry;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.SortKey;
import io.nyala.vector.DataType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans the aggregation of a SELECT, and rewrites the expressions above it in terms of its outputs. */
final class AggregationPlanner {
    private final Scope scope;
    private final GroupByClause groupBy;
    private final Set<Column> inputColumns;
    private final Set<Column> rewrittenPlaceholders = new HashSet<>();
    private final List<Column> keyColumns;
    private final @Nullable Column setIndexColumn;
    private final PlanNode plan;

    AggregationPlanner(Scope scope, GroupByClause groupBy, PlanNode input) {
        this.scope = scope;
        this.groupBy = groupBy;
        this.inputColumns = scope.namespace().getColumns();
        ProjectionBuilder projection = new ProjectionBuilder(scope, input);
        List<Column> keys = projection.addAllShared(groupBy.getKeys());
        List<AggregateCall> calls = new ArrayList<>();
        scope.calls()
                .getAggregates()
                .forEach((output, aggregate) -> calls.add(planCall(projection, aggregate, output)));
        if (keys.isEmpty() && calls.isEmpty()) {
            calls.add(createRowCount(null, scope.allocateColumn("count", DataType.BIGINT)));
        }
        Aggregate aggregate = new Aggregate(projection.buildPlan(), keys, calls, AggregateStep.SINGLE);
        boolean hasSeveralSets = groupBy.getSets().size() > 1;
        if (hasSeveralSets) {
            aggregate = GroupingSetPlanner.expandSets(scope, aggregate, groupBy.getSets());
        }
        plan = aggregate;
        keyColumns = aggregate.keys();
        setIndexColumn = hasSeveralSets ? keyColumns.getLast() : null;
        scope.calls().getAggregates().values().forEach(this::checkDirectArguments);
    }

    PlanNode getPlan() {
        return plan;
    }

    static AggregateCall createRowCount(@Nullable Column filter, Column output) {
        return new AggregateCall("count", List.of(), filter, false, List.of(), List.of(), List.of(output));
    }

    static PlanNode planDistinct(PlanNode input, List<Column> columns) {
        columns.forEach(TypeResolver::checkComparable);
        return columns.isEmpty()
                ? new Limit(input, 0, 1)
                : new Aggregate(input, columns, List.of(), AggregateStep.SINGLE);
    }

    private static AggregateCall planCall(ProjectionBuilder projection, PendingAggregate aggregate, Column output) {
        Expression filter = aggregate.filter();
        Column filterColumn = projection.addOptional(filter);
        List<Column> arguments = aggregate.call().arguments().stream()
                .map(argument -> projection.addShared(guardArgument(argument, filter)))
                .toList();
        List<SortKey> orderBy = projection.addSortKeys(aggregate.orderBy().stream()
                .map(key -> key.withValue(guardArgument(key.value(), filter)))
                .toList());
        return new AggregateCall(
                aggregate.call().name(),
                arguments,
                filterColumn,
                aggregate.isDistinct(),
                orderBy,
                List.of(),
                List.of(output));
    }

    /** An argument must not fail on a row that FILTER excludes, as in sum(1 / x) FILTER (WHERE x &lt;&gt; 0). */
    static Expression guardArgument(Expression argument, @Nullable Expression filter) {
        return filter != null && FunctionRegistry.canFail(argument) && !FunctionRegistry.isVolatile(filter)
                ? new Case(List.of(filter), List.of(argument), new Literal(null, argument.type()), argument.type())
                : argument;
    }

    /** The direct arguments of WITHIN GROUP must have one value per group. */
    private void checkDirectArguments(PendingAggregate aggregate) {
        aggregate.directArguments().forEach(this::rewriteNode);
    }

    /** Replaces keys by their columns. Throws if expression uses an input column outside of keys and aggregates. */
    Expression rewriteExpression(Expression expression) {
        int keyIndex = setIndexColumn != null && expression instanceof Literal ? groupBy.findKey(expression) : -1;
        return keyIndex >= 0 ? keyColumns.get(keyIndex) : rewriteNode(expression);
    }

    private Expression rewriteNode(Expression expression) {
        if (expression instanceof Literal) {
            return expression;
        }
        int keyIndex = groupBy.findKey(expression);
        if (keyIndex >= 0) {
            return keyColumns.get(keyIndex);
        }
        if (expression instanceof Column column) {
            return rewriteColumn(column);
        }
        return expression.withChildren(
                expression.getChildren().stream().map(this::rewriteNode).toList());
    }

    private Expression rewriteColumn(Column column) {
        if (inputColumns.contains(column)) {
            throw new NyalaException(
                    SqlState.GROUPING_ERROR,
                    "column \"" + scope.namespace().describeColumn(column)
                            + "\" must appear in the GROUP BY clause or be used in an aggregate function");
        }
        PendingGrouping grouping = scope.calls().getGroupings().get(column);
        if (grouping != null) {
            return buildGroupingValue(grouping);
        }
        Placeholders placeholders = scope.state().getPlaceholders();
        Deferred deferred = placeholders.findPending(column);
        if (deferred != null && rewrittenPlaceholders.addAll(deferred.outputs())) {
            placeholders.addPending(deferred.rewriteExpressions(this::rewriteNode));
        }
        return column;
    }

    /** The result has one bit per argument, which is set if the row's grouping set lacks that argument. */
    private Expression buildGroupingValue(PendingGrouping grouping) {
        List<Integer> keyIndexes =
                grouping.arguments().stream().map(groupBy::findKey).toList();
        if (keyIndexes.contains(-1)) {
            throw createError(
                    SqlState.GROUPING_ERROR,
                    grouping.position(),
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
        if (setIndexColumn == null) {
            return new Literal(0L, DataType.INTEGER);
        }
        List<Long> masks = new ArrayList<>();
        for (BitSet set : groupBy.getSets()) {
            long mask = 0;
            for (int keyIndex : keyIndexes) {
                mask = (mask << 1) | (set.get(keyIndex) ? 0 : 1);
            }
            masks.add(mask);
        }
        return FunctionRegistry.buildSubscript(new Literal(masks, DataType.ofArray(DataType.INTEGER)), setIndexColumn);
    }
}
