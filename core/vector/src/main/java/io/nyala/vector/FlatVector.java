package io.nyala.vector;

import org.jspecify.annotations.Nullable;

/** A vector with one array entry per row. The entry of a NULL row is unspecified but safe to read. */
public sealed interface FlatVector extends Vector
        permits LongVector, DoubleVector, Int128Vector, BytesVector, ObjectVector, NestedVector {
    /** Returns true at each NULL row, or null if there is none. */
    boolean @Nullable [] nulls();

    @Override
    FlatVector gatherRows(int[] rows, int rowCount);

    /** Returns the same value arrays with another null mask, which must cover this vector's NULL rows. */
    FlatVector withNulls(boolean @Nullable [] newNulls);

    @Override
    default boolean isNull(int row) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[row];
    }

    @Override
    default FlatVector toFlat() {
        return this;
    }
}
