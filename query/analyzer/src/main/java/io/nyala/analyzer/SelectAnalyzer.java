package io.nyala.analyzer;

import static io.nyala.analyzer.Errors.createError;
import static io.nyala.analyzer.ExpressionBinder.bindCondition;

import io.nyala.common.SqlState;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.SelectBlock;
import io.nyala.parser.ast.Query.SelectItem;
import io.nyala.parser.ast.SortItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.SortKey;
import io.nyala.vector.DataType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Analyzes one SELECT block. It binds all clauses first, and then plans them in the order of their evaluation. */
final class SelectAnalyzer {
    private SelectAnalyzer() {}

    /** @param query supplies ORDER BY and the row limit */
    static QueryPlan analyzeSelect(Scope outerScope, SelectBlock select, Query query) {
        return analyzeClauses(outerScope, FromAnalyzer.analyzeFrom(outerScope, select.from()), select, query);
    }

    /** Applies the ORDER BY and the row limit of query to the result of a set operation or a VALUES list. */
    static QueryPlan analyzeTrailingClauses(Scope outerScope, QueryPlan body, Query query) {
        if (query.orderBy().isEmpty()) {
            return new QueryPlan(
                    LimitPlanner.planSortAndLimit(outerScope, body.root(), List.of(), query), body.outputs());
        }
        List<SelectItem> items = List.of(new SelectItem(new Star(List.of(), 0), null));
        SelectBlock select =
                new SelectBlock(false, List.of(), items, List.of(), null, List.of(), false, null, List.of());
        return analyzeClauses(
                outerScope, new FromItem(body.root(), new Namespace(List.of(), body.getFields())), select, query);
    }

    private static QueryPlan analyzeClauses(Scope outerScope, FromItem from, SelectBlock select, Query query) {
        Scope scope = outerScope.createChild(from.namespace(), Clause.SELECT);
        WindowBinder.declareWindows(scope, select.windows());
        SelectList selectList = new SelectList(scope, select.items());
        Expression where = bindOptionalCondition(scope.withClause(Clause.WHERE), select.where(), "WHERE");
        Expression having = bindOptionalCondition(scope.withClause(Clause.HAVING), select.having(), "HAVING");
        List<Integer> sortIndexes = query.orderBy().stream()
                .map(item -> selectList.resolveSortTarget(item.expression(), "ORDER BY"))
                .toList();
        List<Integer> distinctOnIndexes = select.distinctOn().stream()
                .map(expression -> selectList.resolveSortTarget(expression, "DISTINCT ON"))
                .toList();
        GroupByClause groupBy = new GroupByClause(scope, selectList, select);
        if (select.isDistinct()) {
            checkDistinctOrder(selectList, sortIndexes, query);
        }

        PlanNode plan = DeferredPlanner.planFilter(scope, from.plan(), where);
        UnaryOperator<Expression> rewriter = UnaryOperator.identity();
        if (!select.groupBy().isEmpty()
                || select.having() != null
                || scope.calls().hasAggregation()) {
            AggregationPlanner aggregation = new AggregationPlanner(scope, groupBy, plan);
            rewriter = aggregation::rewriteExpression;
            Expression groupFilter = select.having() == null
                    ? having
                    : Errors.runAtPosition(select.having().position(), () -> aggregation.rewriteExpression(having));
            plan = DeferredPlanner.planFilter(scope, aggregation.getPlan(), groupFilter);
        }
        QueryPlan values = selectList.planValues(WindowPlanner.planWindows(scope, plan, rewriter), rewriter);

        List<Column> columns = values.getColumns();
        List<SortKey> sortKeys = createSortKeys(columns, sortIndexes, query.orderBy());
        plan = values.root();
        if (select.isDistinct()) {
            plan = AggregationPlanner.planDistinct(plan, columns);
        } else if (!distinctOnIndexes.isEmpty()) {
            List<Column> keys =
                    distinctOnIndexes.stream().distinct().map(columns::get).toList();
            plan = planDistinctOn(
                    scope, plan, keys, sortKeys, select.distinctOn().getFirst().position());
        }
        plan = LimitPlanner.planSortAndLimit(outerScope, plan, sortKeys, query);
        return new QueryPlan(plan, values.outputs().subList(0, selectList.getOutputCount()));
    }

    private static Expression bindOptionalCondition(Scope scope, @Nullable SqlExpression syntax, String clauseName) {
        return syntax == null ? Literal.TRUE : bindCondition(scope, syntax, clauseName);
    }

    private static void checkDistinctOrder(SelectList selectList, List<Integer> sortIndexes, Query query) {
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
    private static List<SortKey> createSortKeys(List<Column> columns, List<Integer> sortIndexes, List<SortItem> items) {
        Map<Column, SortKey> keys = new LinkedHashMap<>();
        for (int index = 0; index < items.size(); index++) {
            Column column = columns.get(sortIndexes.get(index));
            keys.putIfAbsent(
                    column,
                    new SortKey(
                            column,
                            items.get(index).isDescending(),
                            items.get(index).isNullsFirst()));
        }
        return List.copyOf(keys.values());
    }

    /** Keeps the first row of each group, in the order of the sort keys that follow the group's keys. */
    private static PlanNode planDistinctOn(
            Scope scope, PlanNode input, List<Column> keys, List<SortKey> sortKeys, int position) {
        int prefixLength = Math.min(keys.size(), sortKeys.size());
        if (!sortKeys.subList(0, prefixLength).stream().allMatch(key -> keys.contains(key.column()))) {
            throw createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    position,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        Column rowNumber = scope.allocateColumn("row_number", DataType.BIGINT);
        PlanNode numbered = WindowPlanner.planRanking(
                input, "row_number", keys, sortKeys.subList(prefixLength, sortKeys.size()), rowNumber);
        return new Filter(
                numbered, new Comparison(ComparisonOperator.EQUAL, rowNumber, new Literal(1L, DataType.BIGINT)));
    }
}
