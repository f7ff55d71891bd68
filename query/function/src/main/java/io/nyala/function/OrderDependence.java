package io.nyala.function;

/** How the result of an aggregate or window function depends on the order of its rows, from most to least. */
public enum OrderDependence {
    /** The result shows the order, so the order of a sorted input must reach the function. */
    DEFINED,
    /** The function chooses among tied rows, or estimates, so another order or split of its input can change the result. */
    ARBITRARY,
    /** The result derives from input values, of which the order decides only between equal ones, such as 1.0 and 1.00. */
    AMONG_EQUAL_VALUES,
    /** The order affects only the rounding of a floating-point result. For a window function, the order among peers. */
    NONE
}
