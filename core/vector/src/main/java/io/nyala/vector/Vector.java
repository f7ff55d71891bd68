package io.nyala.vector;

import io.nyala.vector.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * An immutable column of values. Nobody modifies the arrays after construction, so vectors may be retained and shared
 * between threads without copying. Arrays may be longer than size. Vectors do not record their DataType.
 */
public sealed interface Vector permits FlatVector, DictionaryVector, ConstantVector {
    int size();

    boolean isNull(int row);

    /** Returns a vector of the rows at rows[0..rowCount), in that order. Does not retain rows. */
    Vector gatherRows(int[] rows, int rowCount);

    /** Returns the same values with one array entry per row. */
    FlatVector toFlat();

    /** Returns the boxed value that TypeKind documents. Too slow for loops over table rows. */
    @Nullable
    Object getValue(DataType type, int row);

    /** Estimates the heap bytes that this vector keeps reachable. */
    long getRetainedBytes();
}
