package io.nyala.plan;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression.Column;

/**
 * The inequality of an ASOF join: a left row matches the right row that is nearest to it among those for which
 * "left operator right" is true. The columns have one physical type and scale.
 */
public record AsofKey(Column left, ComparisonOperator operator, Column right) {
    public static boolean isInequality(ComparisonOperator operator) {
        return switch (operator) {
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
            case EQUAL, NOT_EQUAL, DISTINCT, NOT_DISTINCT -> false;
        };
    }

    public boolean isStrict() {
        return operator == ComparisonOperator.LESS || operator == ComparisonOperator.GREATER;
    }

    /** Returns the order of right rows in which the first one that satisfies the inequality is the match. */
    public SortKey getNearestFirstOrder() {
        return new SortKey(
                right,
                operator == ComparisonOperator.GREATER || operator == ComparisonOperator.GREATER_OR_EQUAL,
                false);
    }
}
