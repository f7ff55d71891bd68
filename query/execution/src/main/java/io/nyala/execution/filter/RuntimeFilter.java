package io.nyala.execution.filter;

import io.nyala.function.expression.Expression;

/**
 * A test on one column that a later operator makes anyway: a superset of a join's build keys, or the threshold of a
 * TopN. A scan may drop the rows that it rejects, and may also ignore it.  Thread-safe.
 */
public interface RuntimeFilter {
    /** Returns a condition on value that every accepted row satisfies, for pruning by statistics. */
    Expression getCondition(Expression value);

    /** Whether it becomes stricter over time, so that testing partition values once is not enough. */
    default boolean isDynamic() {
        return false;
    }

    /** Whether the filter tightens sooner if the last files, which usually hold the greatest keys, are read first. */
    default boolean prefersLastFiles() {
        return false;
    }
}
