package io.nyala.storage.guard;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers each call with a request that starts after it. The calls during one request share the next one. Thread-safe. */
final class RequestCoalescer<T> {
    /** Bounds what a stalled request adds to the timeout of later calls. */
    private static final Executor START_TIMER =
            CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run);

    private final Supplier<CompletableFuture<T>> sender;

    @GuardedBy("this")
    private CompletableFuture<?> lastStart = CompletableFuture.completedFuture(true);

    @GuardedBy("this")
    private @Nullable CompletableFuture<T> lastResult;

    /** @param sender must not block */
    RequestCoalescer(Supplier<CompletableFuture<T>> sender) {
        this.sender = sender;
    }

    synchronized CompletableFuture<T> requestResult() {
        if (lastResult == null || lastResult.isDone()) {
            lastResult = sender.get();
        } else if (lastStart.isDone()) {
            CompletableFuture<Boolean> start = lastResult.handle((_, _) -> true);
            START_TIMER.execute(() -> start.complete(true));
            lastStart = start;
            lastResult = start.thenCompose(_ -> sender.get());
        }
        return lastResult.copy();
    }
}
