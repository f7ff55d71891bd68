package io.nyala.execution.filter;

import io.nyala.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the values that a join's build side holds for one key. A scan may drop the rows that it rejects, and
 * may also ignore it. NULL is always rejected. Immutable and thread-safe.
 */
public interface RuntimeFilter {
    /** Returns the boxed least accepted value, or null if there is no known bound. */
    @Nullable
    Object getMinimum();

    /** Returns the boxed greatest accepted value, or null if there is no known bound. */
    @Nullable
    Object getMaximum();

    /**
     * Copies the accepted entries of rows[0..rowCount) to selectedRows, which may be the same array, and returns their
     * count. vector may also be the dictionary of a column chunk or the partition values of files.
     */
    int filterRows(Vector vector, int[] rows, int rowCount, int[] selectedRows);
}
