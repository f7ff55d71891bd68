package io.nyala.execution.filter;

import io.nyala.execution.hash.LongRange;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import java.util.List;

/** The runtime filter of a join key. It rejects NULL, and the values outside range unless that is empty. */
interface BoundedFilter extends VectorFilter {
    LongRange range();

    @Override
    default Expression getCondition(Expression value) {
        if (range().isEmpty()) {
            return new Expression.Not(new Expression.IsNull(value));
        }
        DataType type = value.type();
        LongVector bounds = new LongVector(new long[] {range().minimum(), range().maximum()}, null, 2);
        return new Expression.And(List.of(
                new Expression.Comparison(
                        ComparisonOperator.GREATER_OR_EQUAL, value, new Literal(bounds.getValue(type, 0), type)),
                new Expression.Comparison(
                        ComparisonOperator.LESS_OR_EQUAL, value, new Literal(bounds.getValue(type, 1), type))));
    }
}
