package io.nyala.execution.pipeline;

import io.nyala.vector.Batch;
import java.util.concurrent.CompletableFuture;

/** One instance's end of a pipeline. Used by one thread at a time; no method waits for another thread. */
public interface Sink extends AutoCloseable {
    /** Always accepts batch, which has at least one row. */
    void pushBatch(Batch batch);

    /** Called after each pushBatch. The instance waits for the future, and fails the query if the future fails. */
    default CompletableFuture<?> getWritableFuture() {
        return Pipeline.READY;
    }

    /** Called after the last batch, and again in later steps for as long as it returns false. */
    boolean finishInput();

    /** Called exactly once, also after a failure or a cancellation. */
    @Override
    default void close() {}
}
