package io.nyala.function;

/** Where a cast is allowed. Each context allows the casts of the contexts before it. */
public enum CoercionContext {
    /** In function arguments and operands. */
    IMPLICIT,
    /** In a value that is stored in a column. */
    ASSIGNMENT,
    /** In CAST and ::. */
    EXPLICIT
}
