package io.nyala.function;

import io.nyala.vector.Batch;

/** Compiled expressions that share their common subexpressions. Confined to one thread at a time. */
public interface Projection {
    /** Returns one column per expression. Columns that no expression uses may be null. */
    Batch projectBatch(Batch input);

    /** Projects the rows of input at rows[0..rowCount), which ascend, and gathers only the columns that are used. */
    Batch projectRows(Batch input, int[] rows, int rowCount);
}
