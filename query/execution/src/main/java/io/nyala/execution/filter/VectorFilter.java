package io.nyala.execution.filter;

import io.nyala.vector.Vector;

/** A runtime filter that tests values itself, because it rejects more of them than its condition does. */
public interface VectorFilter extends RuntimeFilter {
    /**
     * Copies the accepted entries of rows[0..rowCount) to selectedRows, which may be the same array, and returns their
     * count. vector may also be the dictionary of a column chunk or the partition values of files.
     */
    int filterRows(Vector vector, int[] rows, int rowCount, int[] selectedRows);

    /** Fills a bitmap of RowBitmaps with the accepted rows of vector, or returns false if the caller must use filterRows. */
    default boolean tryMatchRows(Vector vector, long[] bits) {
        return false;
    }
}
