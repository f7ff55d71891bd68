package io.nyala.coordinator.derived;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.ServiceSteps;
import io.nyala.common.SqlState;
import io.nyala.execution.derived.EntryBuilder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The build of one entry, on a thread of its own. Its BuildLoop waits for it only during the first TIME_SLICE. It then needs one
 * of the worker's permits for long builds, and without a free one it stops, and starts again when its turn comes. So long
 * builds delay only each other, and their number is bounded. The methods are confined to the thread of the BuildLoop.
 */
final class EntryBuild {
    static final Duration TIME_SLICE = Duration.ofSeconds(1);

    /** @param content null after an error that may not recur */
    record Outcome(
            EntryBuilder.@Nullable Content content,
            @Nullable String error) {}

    private static final class PreemptionException extends NyalaException {
        private static final long serialVersionUID = 1;

        PreemptionException() {
            super(SqlState.QUERY_CANCELED, "the build waits for other long builds");
        }
    }

    private final Semaphore longBuildPermits;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final Thread thread;
    /** Confined to thread. */
    private boolean hasPermit;

    private volatile boolean isWaiting;
    private volatile long endNanos;
    private long chargedNanos = startNanos;

    /**
     * @param longBuildPermits a fair semaphore
     * @param builder receives a check that it must run at intervals
     */
    EntryBuild(Semaphore longBuildPermits, Function<Runnable, Outcome> builder) {
        this.longBuildPermits = longBuildPermits;
        thread = Thread.ofVirtual().name("entry-build").unstarted(() -> {
            Outcome result = ServiceSteps.callStep(() -> runBuilder(builder), EntryBuild::describeFailure);
            endNanos = System.nanoTime();
            outcome.complete(result);
        });
    }

    /** @param endListener is called if the build ends after TIME_SLICE */
    void startThread(Runnable endListener) {
        outcome.thenRun(() -> {
            if (isLong()) {
                endListener.run();
            }
        });
        thread.start();
    }

    /** Waits for the rest of the first TIME_SLICE, and returns null if the build still runs. */
    @Nullable
    Outcome pollOutcome() {
        return outcome.copy()
                .completeOnTimeout(null, startNanos + TIME_SLICE.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS)
                .join();
    }

    /** Returns about the time for which the build has run since the last call. */
    long takeElapsedNanos() {
        long previousNanos = chargedNanos;
        chargedNanos = outcome.isDone() ? endNanos : System.nanoTime();
        return isWaiting ? 0 : Math.max(0, chargedNanos - previousNanos);
    }

    void cancelBuild() {
        thread.interrupt();
    }

    private boolean isLong() {
        return System.nanoTime() - startNanos >= TIME_SLICE.toNanos();
    }

    private Outcome runBuilder(Function<Runnable, Outcome> builder) {
        try {
            try {
                return builder.apply(this::checkPermit);
            } catch (PreemptionException _) {
                isWaiting = true;
                longBuildPermits.acquire();
                hasPermit = true;
                isWaiting = false;
                return builder.apply(this::checkPermit);
            }
        } catch (InterruptedException _) {
            return new Outcome(null, "the build was cancelled");
        } finally {
            longBuildPermits.release(hasPermit ? 1 : 0);
        }
    }

    private void checkPermit() {
        if (!hasPermit && isLong()) {
            hasPermit = !longBuildPermits.hasQueuedThreads() && longBuildPermits.tryAcquire();
            if (!hasPermit) {
                throw new PreemptionException();
            }
        }
    }

    private static Outcome describeFailure(Throwable failure) {
        NyalaException error = NyalaException.from(failure);
        boolean recurs = error.getSqlState().isDataException()
                || error.hasKind(ErrorKind.SIZE_LIMIT)
                || error.hasKind(ErrorKind.STACK_OVERFLOW);
        return new Outcome(recurs ? EntryBuilder.Content.SKIPPED : null, error.getMessage());
    }
}
