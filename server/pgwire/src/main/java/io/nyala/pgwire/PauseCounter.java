package io.nyala.pgwire;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;

/** Counts the times that this process has not run, as after SIGSTOP or in a long garbage collection. Thread-safe. */
final class PauseCounter implements AutoCloseable {
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
    private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(3).toNanos();

    private final SharedTimer timer = new SharedTimer(TICK_INTERVAL);
    private final Runnable tick = this::countPauses;

    @GuardedBy("this")
    private long lastTickNanos = System.nanoTime();

    @GuardedBy("this")
    private long pauseCount;

    void start() {
        timer.addTask(tick);
    }

    /** Includes a pause that has only just ended. */
    synchronized long countPauses() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastTickNanos > MIN_PAUSE_NANOS) {
            pauseCount++;
        }
        lastTickNanos = nowNanos;
        return pauseCount;
    }

    @Override
    public void close() {
        timer.removeTask(tick);
    }
}
