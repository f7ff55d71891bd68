package io.nyala.analyzer.expression;

import io.nyala.analyzer.scope.SelectCalls.SortExpression;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.type.Padding;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** Lowers rank(values) WITHIN GROUP (ORDER BY keys) and its relatives to counts of the rows that precede values. */
final class HypotheticalRanks {
    private static final Literal ONE = new Literal(1L, DataType.BIGINT);

    /** Adds a count aggregate to the query. */
    interface Counter {
        /** Counts the rows that satisfy condition, or their distinct values of distinctKeys if there are any. */
        Expression addCount(Expression condition, List<Expression> distinctKeys);
    }

    private HypotheticalRanks() {}

    static Expression buildRank(String name, List<Expression> values, List<SortExpression> keys, Counter counter) {
        if (values.size() != keys.size()) {
            throw new NyalaException(
                    SqlState.UNDEFINED_FUNCTION,
                    "function " + name + " has " + values.size() + " arguments but " + keys.size() + " sort keys");
        }
        Expression precedes = buildPrecedenceTest(values, keys, name.equals("cume_dist"));
        List<Expression> distinctKeys = name.equals("dense_rank")
                ? List.of(FunctionRegistry.buildRow(keys.stream()
                        .map(SortExpression::value)
                        .map(Padding::removePadding)
                        .toList()))
                : List.of();
        Expression precedingCount = counter.addCount(precedes, distinctKeys);
        return switch (name) {
            case "rank", "dense_rank" -> addOne(precedingCount);
            case "cume_dist" -> divideCounts(addOne(precedingCount), addOne(counter.addCount(Literal.TRUE, List.of())));
            case "percent_rank" ->
                divideCounts(
                        precedingCount,
                        FunctionRegistry.resolveCall(
                                "greatest", List.of(counter.addCount(Literal.TRUE, List.of()), ONE)));
            default ->
                throw new NyalaException(
                        SqlState.WRONG_OBJECT_TYPE, "window function " + name + " cannot have WITHIN GROUP");
        };
    }

    /** Returns a condition that is true for the rows that sort before values. The first differing key decides. */
    private static Expression buildPrecedenceTest(
            List<Expression> values, List<SortExpression> keys, boolean includesPeers) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            SortExpression key = keys.get(index);
            Comparison differs = (Comparison)
                    TypeCoercion.buildComparison(ComparisonOperator.DISTINCT, key.value(), values.get(index));
            Expression keyIsNull = new IsNull(differs.left());
            Expression order = new Comparison(
                    key.isDescending() ? ComparisonOperator.GREATER : ComparisonOperator.LESS,
                    differs.left(),
                    differs.right());
            conditions.add(differs);
            results.add(new Coalesce(
                    List.of(order, key.isNullsFirst() ? keyIsNull : new Not(keyIsNull)), DataType.BOOLEAN));
        }
        return new Case(conditions, results, new Literal(includesPeers, DataType.BOOLEAN), DataType.BOOLEAN);
    }

    private static Expression addOne(Expression count) {
        return FunctionRegistry.resolveOperator("+", List.of(count, ONE));
    }

    private static Expression divideCounts(Expression dividend, Expression divisor) {
        return FunctionRegistry.resolveOperator(
                "/", List.of(TypeCoercion.buildExplicitCast(dividend, DataType.DOUBLE), divisor));
    }
}
