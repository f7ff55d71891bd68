package io.nyala.plan;

import io.nyala.function.expression.Expression.Column;
import java.util.List;

/**
 * The order in which only the first groupLimit groups of an aggregate are needed, in terms of its partial states.
 *
 * @param states the state of the call that orders the groups: its value, and for a floating-point sum its row count
 * @param reportedBucketCount the number of hash buckets for which each node reports individual bounds
 */
public record GroupRanking(
        List<Column> keys,
        Order order,
        List<Column> states,
        boolean isNullsFirst,
        int groupLimit,
        int reportedBucketCount) {
    public enum Order {
        /** Includes counts. */
        GREATEST_SUM,
        GREATEST_MAXIMUM,
        LEAST_MINIMUM
    }
}
