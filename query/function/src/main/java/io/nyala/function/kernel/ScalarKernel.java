package io.nyala.function.kernel;

import io.nyala.vector.FlatVector;

/** The implementation of one compiled call. Confined to one thread at a time. */
@FunctionalInterface
public interface ScalarKernel {
    /**
     * Returns the results of rows 0 to rowCount - 1; rowCount is positive. The entry of a NULL argument is arbitrary
     * and must not cause an error.
     */
    FlatVector evaluateRows(FlatVector[] arguments, int rowCount);
}
