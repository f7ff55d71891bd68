package io.nyala.execution.pipeline;

import java.util.concurrent.CompletableFuture;

/** A source, streaming operators and a sink. */
public final class Pipeline {
    /** The future of a source or sink that need not wait. */
    public static final CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);

    private Pipeline() {}
}
