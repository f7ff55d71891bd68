package io.nyala.execution;

import io.nyala.common.NyalaException;
import java.util.concurrent.CompletableFuture;

/** This node's part of one query attempt. Thread-safe; no method blocks. */
public interface QueryHandle {
    /**
     * Completes when every fragment has ended and released its resources, or exceptionally with the first
     * NyalaException. Callbacks may run on a pool thread and must not block.
     */
    CompletableFuture<Void> getCompletionFuture();

    /** Completes when the query first holds a notable part of the worker's memory. Its callbacks must not block. */
    default CompletableFuture<Void> getGrowthFuture() {
        return new CompletableFuture<>();
    }

    /** Declares that a permit covers the query's memory, which then no longer counts toward that of the short queries. */
    default void markGrown() {}

    /** Returns the sum of the query's InFlightMemory. */
    default long getInFlightBytes() {
        return 0;
    }

    /** Stops every fragment and fails the completion future with cause, unless the query has already ended. */
    void cancelQuery(NyalaException cause);

    /** Ends the running tasks after their time slices, and runs no callback. cancelQuery must follow. */
    default void markFailed(NyalaException cause) {}

    /** Returns the progress so far, or the final figures once the completion future is done. */
    ExecutionStatistics getStatistics();
}
