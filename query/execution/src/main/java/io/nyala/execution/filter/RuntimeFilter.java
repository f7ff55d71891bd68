package io.nyala.execution.filter;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Vector;

/**
 * A test on one column that a later operator makes anyway: a superset of a join's build keys, or the threshold of a
 * TopN. A scan may drop the rows that it rejects, and may also ignore it.  Thread-safe.
 */
public interface RuntimeFilter {
    /** Returns a condition on column that every accepted row satisfies, for pruning by statistics. */
    Expression getCondition(Column column);

    /**
     * Copies the accepted entries of rows[0..rowCount) to selectedRows, which may be the same array, and returns their
     * count. vector may also be the dictionary of a column chunk or the partition values of files.
     */
    int filterRows(Vector vector, int[] rows, int rowCount, int[] selectedRows);

    /** Whether it becomes stricter over time, so that testing partition values once is not enough. */
    default boolean isDynamic() {
        return false;
    }

    /** Whether the filter tightens sooner if the last files, which usually hold the greatest keys, are read first. */
    default boolean prefersLastFiles() {
        return false;
    }
}
