package io.nyala.runtime.schedule;

import io.nyala.common.MonotonicClock;
import java.time.Duration;
import com.google.errorprone.annotations.concurrent.GuardedBy;
/**
 * Whether queries have recently waited for this worker's disks. Files are spread evenly, so the other workers then read uncached
 * files too, and a scan costs far more than its estimate. See journal/cold-reads.md. Thread-safe.
 */
public final class DiskPressure {
    private static final double MIN_BACKLOG = 0.5;
    private static final long HOLD_NANOS = Duration.ofSeconds(10).toNanos();

    private final MonotonicClock clock;
    private volatile boolean isHigh;

    @GuardedBy("this")
    private long backlogNanos;

    public DiskPressure(MonotonicClock clock) {
        this.clock = clock;
    }

    /** Call it with each load report. Returns queriesPerDisk. */
    public synchronized double recordBacklog(double queriesPerDisk) {
        if (queriesPerDisk >= MIN_BACKLOG) {
            backlogNanos = clock.getNanos();
            isHigh = true;
        } else if (clock.getNanos() - backlogNanos > HOLD_NANOS) {
            isHigh = false;
        }
        return queriesPerDisk;
    }

    boolean isHigh() {
        return isHigh;
    }
}
