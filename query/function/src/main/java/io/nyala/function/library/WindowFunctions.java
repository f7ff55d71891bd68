package io.nyala.function.library;

import io.nyala.function.OrderDependence;
import io.nyala.function.registry.Declarations;

/** The signatures of the window functions. */
final class WindowFunctions {
    static final Declarations FUNCTIONS = new Declarations();

    static {
        FUNCTIONS
                .declareStable("row_number() int8", "The number of the row in its partition, from 1.")
                .markWindowFunction();
        FUNCTIONS
                .declareStable("rank() int8", "The row number of the first peer of the row.")
                .setOrderDependence(OrderDependence.NONE)
                .markWindowFunction();
        FUNCTIONS
                .declareStable("dense_rank() int8", "The number of the row's peer group.")
                .setOrderDependence(OrderDependence.NONE)
                .markWindowFunction();
        FUNCTIONS
                .declareStable("percent_rank() float8", "(rank - 1) / (partition rows - 1).")
                .setOrderDependence(OrderDependence.NONE)
                .markWindowFunction();
        FUNCTIONS
                .declareStable(
                        "cume_dist() float8", "The fraction of the partition's rows up to the last peer of the row.")
                .setOrderDependence(OrderDependence.NONE)
                .markWindowFunction();
        FUNCTIONS
                .declareStable("ntile(int4) int4", "The row's bucket, from 1, when the partition is divided evenly.")
                .markWindowFunction();
        FUNCTIONS
                .declareStable("lag(T, int4?, T?) T", "The value n rows earlier in the partition, or the default.")
                .markWindowFunction();
        FUNCTIONS
                .declareStable("lead(T, int4?, T?) T", "The value n rows later in the partition, or the default.")
                .markWindowFunction();
        FUNCTIONS
                .declareStable("first_value(T) T", "The value at the first row of the frame.")
                .markWindowFunction();
        FUNCTIONS
                .declareStable("last_value(T) T", "The value at the last row of the frame.")
                .markWindowFunction();
        FUNCTIONS
                .declareStable("nth_value(T, int4) T", "The value at row n of the frame.")
                .markWindowFunction();
    }

    private WindowFunctions() {}
}
