package io.nyala.plan;

import io.nyala.function.expression.Expression.Column;

/** An equality between columns with one physical type and one scale. */
public record JoinKey(Column left, Column right, NullMatching nullMatching) {
    public enum NullMatching {
        /** The = operator: NULL matches nothing. */
        NEVER,
        /** IS NOT DISTINCT FROM: NULL matches NULL. */
        EQUAL,
        /**
         * The comparison of IN; at most one key of a MARK join. A row without a match gets a NULL mark if some right
         * row satisfies the other keys and the condition while this key is NULL on either side.
         */
        UNKNOWN
    }
}
