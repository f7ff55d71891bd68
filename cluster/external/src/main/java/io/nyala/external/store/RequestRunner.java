package io.nyala.external.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Retries the failed requests to one store, and sends a slow one a second time. Thread-safe. */
final class RequestRunner {
    /** With the timeout of the last attempt, a request to a store that is down fails within 15 s. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** The limit for a request that is throttled while others succeed. */
    private static final long THROTTLED_RETRY_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double HEDGE_LATENCY_FACTOR = 4;
    private static final double HEDGES_PER_REQUEST = 0.05;
    private static final double MAX_HEDGE_CREDIT = 16;
    private static final double SMOOTHING_WEIGHT = 0.05;

    /** Decryption and disk writes would occupy the carriers of virtual threads, which client sessions share. */
    private static final Executor ATTEMPT_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("external-request-", 0).factory());

    @FunctionalInterface
    interface Attempt<T> {
        T run() throws IOException;
    }

    private final StoreCounters counters;
    private final boolean mayHedge;
    private final RequestPacer pacer = new RequestPacer(RETRY_NANOS);

    @GuardedBy("this")
    private double meanLatencyNanos = MIN_HEDGE_NANOS;

    @GuardedBy("this")
    private double hedgeCredit = MAX_HEDGE_CREDIT;

    /** @param mayHedge false for a file system, where a second request would wait for the same disk */
    RequestRunner(StoreCounters counters, boolean mayHedge) {
        this.counters = counters;
        this.mayHedge = mayHedge;
    }

    /**
     * Blocks. Up to two attempts may run at once.
     *
     * @param discardAction receives the result of each successful attempt other than the returned one
     */
    <T> T runRequest(ObjectUrl url, Attempt<T> attempt, Consumer<T> discardAction) {
        long startNanos = System.nanoTime();
        long progressNanos = startNanos;
        for (long backoffNanos = MIN_BACKOFF_NANOS; ; backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos)) {
            awaitTurn(startNanos);
            long sendNanos = System.nanoTime();
            try {
                T value = runHedged(attempt, discardAction);
                pacer.recordResponse(sendNanos, false);
                return value;
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof IOException error)) {
                    throw NyalaException.from(e);
                }
                boolean isThrottled = error instanceof ObjectStore.ThrottledException;
                if (isThrottled) {
                    pacer.recordResponse(sendNanos, true);
                }
                long successNanos = pacer.getLastSuccessNanos();
                if ((isThrottled || pacer.isActive())
                        && successNanos - progressNanos > 0
                        && successNanos - startNanos < THROTTLED_RETRY_NANOS) {
                    progressNanos = successNanos;
                }
                if (backoffNanos > MIN_BACKOFF_NANOS
                        && System.nanoTime() + backoffNanos - progressNanos > RETRY_NANOS) {
                    throw new NyalaException(
                            SqlState.SYSTEM_ERROR, "could not read \"" + url + "\": " + error.getMessage());
                }
            }
            counters.retryCount().increment();
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos));
        }
    }

    private void awaitTurn(long startNanos) {
        try {
            pacer.awaitTurn(startNanos);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new NyalaException(SqlState.QUERY_CANCELED, "the request to the store was canceled");
        }
    }

    private <T> T runHedged(Attempt<T> attempt, Consumer<T> discardAction) {
        CompletableFuture<T> result = new CompletableFuture<>();
        AtomicInteger runningCount = new AtomicInteger(1);
        Runnable task = () -> {
            try {
                long startNanos = System.nanoTime();
                T value = attempt.run();
                if (result.complete(value)) {
                    recordLatency(System.nanoTime() - startNanos);
                } else {
                    discardAction.accept(value);
                }
            } catch (Throwable e) {
                if (runningCount.decrementAndGet() == 0 || !(e instanceof IOException)) {
                    result.completeExceptionally(e);
                }
            }
        };
        ATTEMPT_EXECUTOR.execute(task);
        boolean isSlow = result.handle((_, _) -> false)
                .completeOnTimeout(true, getHedgeDelayNanos(), TimeUnit.NANOSECONDS)
                .join();
        if (isSlow && mayHedge && !pacer.isActive() && tryAcquireHedge()) {
            counters.hedgeCount().increment();
            runningCount.incrementAndGet();
            ATTEMPT_EXECUTOR.execute(task);
        }
        return result.join();
    }

    private synchronized long getHedgeDelayNanos() {
        return Math.max(MIN_HEDGE_NANOS, (long) (HEDGE_LATENCY_FACTOR * meanLatencyNanos));
    }

    private synchronized void recordLatency(long latencyNanos) {
        meanLatencyNanos += SMOOTHING_WEIGHT * (latencyNanos - meanLatencyNanos);
        hedgeCredit = Math.min(MAX_HEDGE_CREDIT, hedgeCredit + HEDGES_PER_REQUEST);
    }

    private synchronized boolean tryAcquireHedge() {
        boolean hasCredit = hedgeCredit >= 1;
        hedgeCredit -= hasCredit ? 1 : 0;
        return hasCredit;
    }
}
