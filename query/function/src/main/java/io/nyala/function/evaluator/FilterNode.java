package io.nyala.function.evaluator;

import io.nyala.vector.Batch;

/** A compiled condition. */
interface FilterNode {
    /** Writes the rows of frame that pass to selectedRows, which may be the frame's own array. Returns their count. */
    int selectRows(Frame frame, int[] selectedRows);

    /** See RowFilter.tryMatchRows. */
    default boolean tryMatchRows(Batch input, long[] bits) {
        return false;
    }
}
