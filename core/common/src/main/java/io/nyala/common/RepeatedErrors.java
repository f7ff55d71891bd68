package io.nyala.common;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;

/**
 * Tracks the Errors of an activity that is safe to repeat. Another thread's allocation can fail it once, but a node on which
 * it keeps failing exits. Thread-safe.
 */
public final class RepeatedErrors {
    private static final long MAX_FAILURE_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int MIN_ERROR_COUNT = 3;

    private final String activity;
    private final MonotonicClock clock;

    @GuardedBy("this")
    private int errorCount;

    @GuardedBy("this")
    private long firstErrorNanos;

    public RepeatedErrors(String activity, MonotonicClock clock) {
        this.activity = activity;
        this.clock = clock;
    }

    public synchronized void recordSuccess() {
        errorCount = 0;
    }

    /** Ignores failure unless it is an Error. Returns whether it was fatal. */
    public synchronized boolean recordFailure(Throwable failure) {
        if (!(failure instanceof Error)) {
            return false;
        }
        if (errorCount++ == 0) {
            firstErrorNanos = clock.getNanos();
        }
        boolean isFatal = errorCount >= MIN_ERROR_COUNT && clock.getNanos() - firstErrorNanos >= MAX_FAILURE_NANOS;
        if (isFatal) {
            FatalErrors.exitProcess(activity, failure);
        }
        return isFatal;
    }
}
