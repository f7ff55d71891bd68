package io.nyala.execution.pipeline;

import io.nyala.vector.Batch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One instance's reader of a pipeline's input. Used by one thread at a time; no method waits for another thread. */
public interface Source extends AutoCloseable {
    /**
     * Does a bounded amount of work and returns the next batch. Returns null if that work gave no rows, if the source
     * has to wait for getReadyFuture, or if it has finished.
     */
    @Nullable
    Batch pollBatch();

    /** Declares that nothing reads the last batch any more, so that the next one may overwrite its arrays. */
    default void recycleBatch() {}

    /** Called after pollBatch returned null. Whether this instance will get no more rows. */
    boolean isFinished();

    /** Called after isFinished returned false. pollBatch is called again once the future completes in any way. */
    default CompletableFuture<?> getReadyFuture() {
        return Pipeline.READY;
    }

    /** Called exactly once, also after a failure, a cancellation or an early finish. */
    @Override
    default void close() {}
}
