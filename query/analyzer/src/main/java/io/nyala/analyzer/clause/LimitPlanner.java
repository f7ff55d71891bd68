package io.nyala.analyzer.clause;

import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ExpressionBinder;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Scope;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans ORDER BY with LIMIT, OFFSET and FETCH. */
public final class LimitPlanner {
    private static final Literal NO_COUNT = new Literal(null, DataType.BIGINT);

    private LimitPlanner() {}

    /** @param tieBreakers columns that order the rows that are equal by orderBy. WITH TIES ignores them */
    public static PlanNode planSortAndLimit(
            Scope outerScope, PlanNode input, List<SortKey> orderBy, List<Column> tieBreakers, Query query) {
        List<SortKey> keys = Stream.concat(
                        orderBy.stream(), tieBreakers.stream().map(column -> new SortKey(column, false, false)))
                .toList();
        if (query.limit() == null && query.offset() == null) {
            return planSort(input, keys);
        }
        Scope scope = outerScope.createChild(Namespace.EMPTY, Clause.LIMIT);
        Expression offset = bindCount(scope, query.offset(), "OFFSET");
        Expression limit = bindCount(scope, query.limit(), "LIMIT");
        if (!query.hasTies() && offset instanceof Literal offsetLiteral && limit instanceof Literal limitLiteral) {
            return new Limit(
                    planSort(input, keys),
                    offsetLiteral.value() instanceof Long count ? count : 0,
                    limitLiteral.value() instanceof Long count ? count : Long.MAX_VALUE);
        }
        return planSort(planRankFilter(scope, input, keys, offset, limit, query.hasTies() ? orderBy : List.of()), keys);
    }

    private static PlanNode planSort(PlanNode input, List<SortKey> keys) {
        return keys.isEmpty() ? input : new Sort(input, keys);
    }

    /** Returns a literal unless the count uses a subquery or a column of an enclosing query, or the plan will not run. */
    private static Expression bindCount(Scope scope, @Nullable SqlExpression syntax, String clauseName) {
        if (syntax == null) {
            return NO_COUNT;
        }
        Expression count = ExpressionBinder.bindAsType(scope, syntax, DataType.BIGINT, clauseName);
        Expression checkedCount =
                new Call("$check_" + clauseName.toLowerCase(Locale.ROOT), List.of(count), DataType.BIGINT);
        if (Expressions.getColumns(count).isEmpty() && scope.isEvaluated(count)) {
            return new Literal(scope.evaluateConstant(checkedCount, syntax.position(), clauseName), DataType.BIGINT);
        }
        return checkedCount;
    }

    /** Selects rows by their number, for the counts that a Limit node cannot express. tieKeys is empty without WITH TIES. */
    private static PlanNode planRankFilter(
            Scope scope,
            PlanNode input,
            List<SortKey> keys,
            Expression offset,
            Expression limit,
            List<SortKey> tieKeys) {
        Column rowNumber = scope.allocateColumn("row_number", DataType.BIGINT);
        PlanNode plan = WindowPlanner.planRanking(input, "row_number", List.of(), keys, rowNumber);
        Column rank = rowNumber;
        if (!tieKeys.isEmpty()) {
            rank = scope.allocateColumn("rank", DataType.BIGINT);
            plan = WindowPlanner.planRanking(plan, "rank", List.of(), tieKeys, rank);
        }
        Literal zero = new Literal(0L, DataType.BIGINT);
        Expression skippedCount = new Coalesce(List.of(offset, zero), DataType.BIGINT);
        Expression maxCount =
                new Coalesce(List.of(limit, new Literal(Long.MAX_VALUE, DataType.BIGINT)), DataType.BIGINT);
        Expression rankAfterOffset = FunctionRegistry.resolveOperator("-", List.of(rank, skippedCount));
        Expression condition = new And(List.of(
                new Comparison(ComparisonOperator.GREATER, rowNumber, skippedCount),
                new Comparison(ComparisonOperator.GREATER, maxCount, zero),
                new Comparison(ComparisonOperator.LESS_OR_EQUAL, rankAfterOffset, maxCount)));
        return DeferredPlanner.planFilter(scope, plan, condition);
    }
}
