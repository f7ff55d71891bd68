package io.nyala.execution.filter;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Vector;

/**
 * A test on one column that a later operator makes anyway: a superset of a join's build keys, or the threshold of a
 * TopN. A scan may drop the rows that it rejects, and may also ignore it. It may become stricter over time. Thread-safe.
 */
public interface RuntimeFilter {
    /** Returns a condition on column that every accepted row satisfies, for pruning by statistics. */
    Expression getCondition(Column column);

    /**
     * Copies the accepted entries of rows[0..rowCount) to selectedRows, which may be the same array, and returns their
     * count. vector may also be the dictionary of a column chunk or the partition values of files.
     */
    int filterRows(Vector vector, int[] rows, int rowCount, int[] selectedRows);
}
