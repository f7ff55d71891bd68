package io.nyala.rpc.protocol;

import io.nyala.rpc.Registration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Whether a connection is watched, and for how many sweeps of its ConnectionPool it has been unused. Thread-safe. */
public final class ConnectionUsage {
    private static final int EXPIRED = -1;

    private final AtomicInteger watchCount = new AtomicInteger();
    private final AtomicInteger idleSweepCount = new AtomicInteger();

    public Registration addWatch() {
        watchCount.incrementAndGet();
        AtomicBoolean released = new AtomicBoolean();
        return () -> {
            if (!released.getAndSet(true)) {
                watchCount.decrementAndGet();
            }
        };
    }

    public boolean isWatched() {
        return watchCount.get() > 0;
    }

    /** Restarts the idle time. Returns false if the connection has already expired. */
    public boolean recordUse() {
        return idleSweepCount.get() == 0 || idleSweepCount.updateAndGet(count -> Math.min(count, 0)) != EXPIRED;
    }

    /** Counts one sweep, and returns whether the connection has expired, after more than maxSweepCount without a use or watch. */
    boolean recordSweep(int maxSweepCount) {
        if (isWatched()) {
            return !recordUse();
        }
        return idleSweepCount.updateAndGet(count -> count == EXPIRED || count >= maxSweepCount ? EXPIRED : count + 1)
                == EXPIRED;
    }
}
