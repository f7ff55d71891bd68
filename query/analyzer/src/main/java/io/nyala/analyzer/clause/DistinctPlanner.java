package io.nyala.analyzer.clause;

import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.TypeResolver;
import io.nyala.common.SqlState;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.type.Padding;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Plans DISTINCT and DISTINCT ON. */
public final class DistinctPlanner {
    private DistinctPlanner() {}

    /** The result has at least columns. */
    public static PlanNode planDistinct(Scope scope, PlanNode input, List<Column> columns) {
        columns.forEach(TypeResolver::checkComparable);
        if (columns.stream().noneMatch(column -> Padding.holdsPadding(column.type()))) {
            return columns.isEmpty()
                    ? new Limit(input, 0, 1)
                    : new Aggregate(input, columns, List.of(), AggregateStep.SINGLE);
        }
        ProjectionBuilder projection = new ProjectionBuilder(scope, input);
        projection.keepInputColumns();
        List<Column> keys = columns.stream().map(projection::addKey).toList();
        return planFirstRows(scope, projection.buildPlan(), keys, List.of());
    }

    /** Keeps the first row of each group, in the order of the sort keys that follow the group's keys. */
    static PlanNode planDistinctOn(
            Scope scope, PlanNode input, List<Column> keys, List<SortKey> sortKeys, int position) {
        int prefixLength = Math.min(keys.size(), sortKeys.size());
        if (!sortKeys.subList(0, prefixLength).stream().allMatch(key -> keys.contains(key.column()))) {
            throw createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    position,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        return planFirstRows(scope, input, keys, sortKeys.subList(prefixLength, sortKeys.size()));
    }

    private static PlanNode planFirstRows(Scope scope, PlanNode input, List<Column> keys, List<SortKey> orderBy) {
        Column rowNumber = scope.allocateColumn("row_number", DataType.BIGINT);
        PlanNode numbered = WindowPlanner.planRanking(input, "row_number", keys, orderBy, rowNumber);
        return new Filter(
                numbered, new Comparison(ComparisonOperator.EQUAL, rowNumber, new Literal(1L, DataType.BIGINT)));
    }
}
