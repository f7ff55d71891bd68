package io.nyala.execution.pipeline;

import java.util.concurrent.CompletableFuture;

/** The state that the sinks of one or more pipelines share. Thread-safe. */
public interface SinkFactory extends AutoCloseable {
    /** Called when an instance has its first batch, so possibly never. */
    Sink createSink();

    /** Whether no more rows are needed, so that the pipelines may finish early. */
    default boolean isSatisfied() {
        return false;
    }

    /** Called once, after every sink has finished and been closed. Dependent pipelines wait for the future. */
    CompletableFuture<?> finishInput();

    /** Called exactly once, when no task uses this object any more. May precede the completion of finishInput. */
    @Override
    default void close() {}
}
