package io.nyala.vector;

/** A vector whose values consist of the rows of other vectors. */
public sealed interface NestedVector extends FlatVector permits StructVector, ListVector {
    /** Estimates the heap bytes of a copy of the rowCount rows from firstRow. Rows that share elements count each. */
    long estimateCopyBytes(int firstRow, int rowCount);
}
