package io.nyala.execution.sort;

import io.nyala.execution.filter.FilterProvider;
import io.nyala.execution.filter.RuntimeFilter;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.SortKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A runtime filter of the rows that do not sort after a threshold, which tightens while the scans run. */
abstract class SortThreshold implements RuntimeFilter, FilterProvider {
    final SortKey key;

    SortThreshold(SortKey key) {
        this.key = key;
    }

    @Override
    public boolean isDynamic() {
        return true;
    }

    @Override
    public boolean prefersLastFiles() {
        return key.isDescending();
    }

    @Override
    public CompletableFuture<Void> subscribe() {
        return Pipeline.READY;
    }

    @Override
    public RuntimeFilter getFilter() {
        return this;
    }

    @Override
    public boolean rejectsNull() {
        return false;
    }

    /** Returns the condition that value does not sort after bound in the direction of key, or TRUE if bound is null. */
    final Expression createCondition(Expression value, @Nullable Object bound) {
        if (bound == null) {
            return Literal.TRUE;
        }
        Expression comparison = new Expression.Comparison(
                key.isDescending() ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL,
                value,
                new Literal(bound, value.type()));
        return key.isNullsFirst() ? new Expression.Or(List.of(comparison, new Expression.IsNull(value))) : comparison;
    }
}
