package io.nyala.function;

/** How a function is called. All overloads of one name have the same kind. */
public enum FunctionKind {
    SCALAR,
    AGGREGATE,
    /** An aggregate that requires WITHIN GROUP. */
    ORDERED_SET_AGGREGATE,
    WINDOW,
    SET_RETURNING
}
