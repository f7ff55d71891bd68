package io.nyala.analyzer.clause;

import static io.nyala.analyzer.scope.Errors.createError;
import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.SelectBlock;
import io.nyala.parser.ast.SortItem;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Plans the select list with DISTINCT, ORDER BY and the row limit. As in PostgreSQL, the set-returning items of a query
 * with ORDER BY are expanded after DISTINCT ON, and keep the order of their elements, unless one of them is a key.
 */
public final class OutputPlanner {
    private final Scope scope;
    private final SelectList selectList;
    private final SelectBlock select;
    private final Query query;
    /** Indexes into the values of selectList. */
    private final List<Integer> sortIndexes;

    private final List<Integer> distinctOnIndexes;

    /** Binds ORDER BY and DISTINCT ON, which can add hidden values to selectList. */
    public OutputPlanner(Scope scope, SelectList selectList, SelectBlock select, Query query) {
        this.scope = scope;
        this.selectList = selectList;
        this.select = select;
        this.query = query;
        sortIndexes = query.orderBy().stream()
                .map(item -> selectList.resolveSortTarget(item.expression(), "ORDER BY"))
                .toList();
        distinctOnIndexes = select.distinctOn().stream()
                .map(expression -> selectList.resolveSortTarget(expression, "DISTINCT ON"))
                .distinct()
                .toList();
        if (select.isDistinct()) {
            checkDistinctOrder();
        }
    }

    /**
     * @param rewriter maps an expression of the SELECT's input to one of the output of its aggregation
     * @param groupsBySet whether a key of GROUP BY calls a set-returning function
     */
    public QueryPlan planOutputs(PlanNode input, UnaryOperator<Expression> rewriter, boolean groupsBySet) {
        List<Expression> values = new ArrayList<>(selectList.rewriteValues(rewriter));
        List<Integer> keyIndexes = Stream.concat(sortIndexes.stream(), distinctOnIndexes.stream())
                .distinct()
                .toList();
        Placeholders placeholders = scope.state().getPlaceholders();
        boolean expandsLast = !sortIndexes.isEmpty()
                && !select.isDistinct()
                && !groupsBySet
                && placeholders.containsSetFunction(values)
                && !placeholders.containsSetFunction(
                        keyIndexes.stream().map(values::get).toList());

        ProjectionBuilder projection = new ProjectionBuilder(scope, input);
        if (expandsLast) {
            projection.keepInputColumns();
        }
        for (int index = 0; index < values.size(); index++) {
            if (!expandsLast || keyIndexes.contains(index)) {
                values.set(index, projection.addUnique(selectList.getName(index), values.get(index)));
            }
        }
        PlanNode plan = projection.buildPlan();
        if (select.isDistinct()) {
            plan = DistinctPlanner.planDistinct(scope, plan, plan.getOutputColumns());
        }

        projection = new ProjectionBuilder(scope, plan);
        projection.keepInputColumns();
        Map<Integer, Column> keys = new HashMap<>();
        for (int index : keyIndexes) {
            keys.put(index, projection.addKey(values.get(index)));
        }
        plan = projection.buildPlan();
        List<SortKey> sortKeys = createSortKeys(keys);
        if (!distinctOnIndexes.isEmpty()) {
            plan = DistinctPlanner.planDistinctOn(
                    scope,
                    plan,
                    distinctOnIndexes.stream().map(keys::get).toList(),
                    sortKeys,
                    select.distinctOn().getFirst().position());
        }

        List<Column> ordinalities = new ArrayList<>();
        if (expandsLast) {
            projection =
                    new ProjectionBuilder(scope, DeferredPlanner.planNumberedSets(scope, plan, values, ordinalities));
            projection.keepInputColumns();
            for (int index = 0; index < values.size(); index++) {
                values.set(index, projection.addUnique(selectList.getName(index), values.get(index)));
            }
            plan = projection.buildPlan();
        }
        plan = LimitPlanner.planSortAndLimit(requireNonNull(scope.parent()), plan, sortKeys, ordinalities, query);
        return new QueryPlan(
                plan,
                selectList.describeOutputs(
                        values.stream().map(Column.class::cast).toList()));
    }

    private void checkDistinctOrder() {
        for (int index = 0; index < sortIndexes.size(); index++) {
            if (sortIndexes.get(index) >= selectList.getOutputCount()) {
                throw createError(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        query.orderBy().get(index).expression().position(),
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
        }
    }

    /** Drops a repeated key, which cannot affect the order. */
    private List<SortKey> createSortKeys(Map<Integer, Column> keysByIndex) {
        Map<Column, SortKey> sortKeys = new LinkedHashMap<>();
        for (int index = 0; index < sortIndexes.size(); index++) {
            Column column = requireNonNull(keysByIndex.get(sortIndexes.get(index)));
            SortItem item = query.orderBy().get(index);
            sortKeys.putIfAbsent(column, new SortKey(column, item.isDescending(), item.isNullsFirst()));
        }
        return List.copyOf(sortKeys.values());
    }
}
