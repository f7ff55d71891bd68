package io.nyala.analyzer.clause;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.CallMarkers;
import io.nyala.analyzer.scope.DeferredExpression;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SelectCalls.PendingAggregate;
import io.nyala.analyzer.scope.SelectCalls.PendingGrouping;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.type.Padding;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans the aggregation of a SELECT, and rewrites the expressions above it in terms of its outputs. */
public final class AggregationPlanner {
    private final Scope scope;
    private final GroupByClause groupBy;
    private final Set<Column> inputColumns;
    private final Set<Column> rewrittenPlaceholders = new HashSet<>();
    /** The value of each key of groupBy in terms of the outputs. */
    private final List<Expression> keyValues;
    /** The arguments and filters that use a direct argument of WITHIN GROUP, and so are computed from the group's keys. */
    private final Map<Column, Expression> groupedInputs = new LinkedHashMap<>();

    private final @Nullable Column setIndexColumn;
    private final boolean hasMarkedKey;
    private final PlanNode plan;

    public AggregationPlanner(Scope scope, GroupByClause groupBy, PlanNode input) {
        this.scope = scope;
        this.groupBy = groupBy;
        this.hasMarkedKey = groupBy.getKeys().stream()
                .anyMatch(key -> !CallMarkers.removeAllMarkers(key).equals(key));
        this.inputColumns = scope.namespace().getColumns();

        ProjectionBuilder projection = new ProjectionBuilder(scope, input);
        List<Column> keys = new ArrayList<>();
        for (Expression key : groupBy.getKeys()) {
            Column column = projection.addKey(key);
            keys.add(
                    key instanceof Literal && keys.contains(column)
                            ? projection.addUnique(column.name(), Padding.removePadding(key))
                            : column);
        }
        List<AggregateCall> calls = new ArrayList<>();
        scope.calls()
                .getAggregates()
                .forEach((output, aggregate) -> calls.add(planCall(projection, aggregate, output)));
        Map<Integer, Column> paddedKeys = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            if (Padding.holdsPadding(keys.get(index).type())) {
                Column output = scope.allocateColumn("key", keys.get(index).type());
                calls.add(createAnyValue(projection.addShared(groupBy.getKeys().get(index)), null, output));
                paddedKeys.put(index, output);
            }
        }
        if (keys.isEmpty() && calls.isEmpty()) {
            calls.add(createRowCount(null, scope.allocateColumn("count", DataType.BIGINT)));
        }

        Aggregate aggregate = new Aggregate(projection.buildPlan(), keys, calls, AggregateStep.SINGLE);
        boolean hasSeveralSets = groupBy.getSets().size() > 1;
        if (hasSeveralSets) {
            aggregate = GroupingSetPlanner.expandSets(scope, aggregate, groupBy.getSets(), groupedInputs);
        }
        keyValues = new ArrayList<>(aggregate.keys());
        setIndexColumn = hasSeveralSets ? aggregate.keys().getLast() : null;
        plan = new Aggregate(
                planGroupedInputs(aggregate.input()), aggregate.keys(), aggregate.calls(), AggregateStep.SINGLE);

        // A key is grouped without its padding, and shown with that of any row of the group.
        paddedKeys.forEach((index, output) -> keyValues.set(
                index,
                new Case(
                        List.of(new IsNull(keyValues.get(index))),
                        List.of(new Literal(null, output.type())),
                        output,
                        output.type())));
        groupBy.bindOutputs(keyValues);
    }

    public PlanNode getPlan() {
        return plan;
    }

    public static AggregateCall createRowCount(@Nullable Column filter, Column output) {
        return new AggregateCall("count", List.of(), filter, false, List.of(), List.of(), List.of(output));
    }

    public static AggregateCall createAnyValue(Column value, @Nullable Column filter, Column output) {
        return new AggregateCall("any_value", List.of(value), filter, false, List.of(), List.of(), List.of(output));
    }

    private AggregateCall planCall(ProjectionBuilder projection, PendingAggregate aggregate, Column output) {
        Expression filter = aggregate.filter() == null ? null : shareFilter(scope, aggregate.filter());
        Column filterColumn = filter == null ? null : planInput(projection, filter);
        List<Column> arguments = aggregate.call().arguments().stream()
                .map(argument -> planInput(projection, guardArgument(scope, argument, filter)))
                .toList();
        List<SortKey> orderBy = projection.addSortKeys(aggregate.orderBy().stream()
                .map(key -> key.withValue(guardArgument(scope, key.value(), filter)))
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

    private Column planInput(ProjectionBuilder projection, Expression value) {
        if (!usesDirectArgument(value)) {
            return projection.addShared(value);
        }
        Column output = scope.allocateColumn("argument", value.type());
        groupedInputs.put(output, projectRowValues(projection, value));
        return output;
    }

    /** Replaces the largest parts of value that use no direct argument by columns of projection. */
    private Expression projectRowValues(ProjectionBuilder projection, Expression value) {
        if (!usesDirectArgument(value)) {
            return value instanceof Literal ? value : projection.addShared(value);
        }
        return value.withChildren(value.getChildren().stream()
                .map(child -> projectRowValues(projection, child))
                .toList());
    }

    private boolean usesDirectArgument(Expression value) {
        Set<Column> directArguments = scope.calls().getDirectArguments().keySet();
        return !directArguments.isEmpty() && !Collections.disjoint(Expressions.getColumns(value), directArguments);
    }

    /** Direct arguments must have one value per group, and see NULL for the keys that a grouping set lacks. */
    private PlanNode planGroupedInputs(PlanNode input) {
        if (groupedInputs.isEmpty()) {
            return input;
        }
        Map<Column, Expression> directValues = new HashMap<>();
        scope.calls()
                .getDirectArguments()
                .forEach((column, argument) -> directValues.put(column, rewriteExpression(argument)));
        groupedInputs.replaceAll((_, value) -> Expressions.replaceColumns(value, directValues));
        return ProjectionBuilder.appendColumns(
                DeferredPlanner.planDeferred(scope, input, List.copyOf(groupedInputs.values())), groupedInputs);
    }

    /** Returns filter in a form that guardArgument can repeat. */
    static Expression shareFilter(Scope scope, Expression filter) {
        return FunctionRegistry.isVolatile(filter) ? ExpressionBinder.shareOperand(scope, filter) : filter;
    }

    /** An argument must not fail on a row that FILTER excludes, as in sum(1 / x) FILTER (WHERE x &lt;&gt; 0). */
    static Expression guardArgument(Scope scope, Expression argument, @Nullable Expression filter) {
        return filter != null
                        && (FunctionRegistry.canFail(argument)
                                || !scope.state()
                                        .getPlaceholders()
                                        .listPending(List.of(argument))
                                        .isEmpty())
                ? new Case(List.of(filter), List.of(argument), new Literal(null, argument.type()), argument.type())
                : argument;
    }

    /** Replaces keys by their columns. Throws if expression uses an input column outside of keys and aggregates. */
    public Expression rewriteExpression(Expression expression) {
        if (expression instanceof Literal) {
            return expression;
        }
        int keyIndex = scope.calls().getWrittenExpressions().isGenerated(expression) && usesOnlyKeyColumns(expression)
                ? -1
                : groupBy.findKey(expression);
        if (keyIndex < 0 && expression instanceof Column) {
            keyIndex = groupBy.findKey(new Coalesce(List.of(expression), expression.type()));
        }
        Expression body = CallMarkers.removeMarker(expression);
        if (keyIndex < 0 && !body.equals(expression)) {
            return rewriteExpression(body);
        } else if (keyIndex < 0 && hasMarkedKey && usesUngroupedColumn(expression)) {
            keyIndex = groupBy.findInlinedKey(expression);
        }
        if (keyIndex >= 0) {
            return keyValues.get(keyIndex);
        }
        if (expression instanceof Column column) {
            return rewriteColumn(column);
        }
        return expression.withChildren(
                expression.getChildren().stream().map(this::rewriteExpression).toList());
    }

    /** Whether expression is no column, and can be computed above the aggregation from its operands. */
    private boolean usesOnlyKeyColumns(Expression expression) {
        return !(expression instanceof Column) && !usesUngroupedColumn(expression);
    }

    private boolean usesUngroupedColumn(Expression expression) {
        return Expressions.getColumns(expression).stream()
                .anyMatch(column -> inputColumns.contains(column) && groupBy.findKey(column) < 0);
    }

    /** In a subquery, an expression such as current_date or lower(key) does not mean an equal key. */
    private Expression rewriteOuterReferences(Expression expression) {
        if (expression instanceof Column || (findAnyKey(expression) >= 0 && !usesOnlyKeyColumns(expression))) {
            return rewriteExpression(expression);
        }
        Expression body = CallMarkers.removeMarker(expression);
        return body.equals(expression)
                ? expression.withChildren(expression.getChildren().stream()
                        .map(this::rewriteOuterReferences)
                        .toList())
                : rewriteOuterReferences(body);
    }

    private int findAnyKey(Expression expression) {
        int keyIndex = groupBy.findKey(expression);
        return keyIndex >= 0 ? keyIndex : groupBy.findInlinedKey(expression);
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
        DeferredExpression deferred = placeholders.findPending(column);
        if (deferred != null && rewrittenPlaceholders.addAll(deferred.outputs())) {
            placeholders.addPending(deferred.rewriteExpressions(this::rewriteExpression, this::rewriteOuterReferences));
        }
        return column;
    }

    /** The result has one bit per argument, which is set if the row's grouping set lacks that argument. */
    private Expression buildGroupingValue(PendingGrouping grouping) {
        List<Integer> keyIndexes =
                grouping.arguments().stream().map(this::findAnyKey).toList();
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
