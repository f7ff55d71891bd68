package io.nyala.runtime.schedule;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives work back gradually to a worker that was dead or has restarted. It reports no load, but is busy with a handshake
 * per peer and with the metadata that it missed. Thread-safe.
 */
public final class ReturningWorkers {
    private static final double RAMP_NANOS = 20e9;
    private static final double INITIAL_PENALTY = 100;

    private final MonotonicClock clock;

    @GuardedBy("this")
    private final Map<String, Long> incarnations = new HashMap<>();

    private final Map<String, Long> returnNanos = new ConcurrentHashMap<>();

    public ReturningWorkers(MonotonicClock clock) {
        this.clock = clock;
    }

    /** Call with each change of the view. */
    public synchronized void recordView(MembershipView view) {
        for (WorkerInfo worker : view.getAvailableWorkers()) {
            Long former = incarnations.put(worker.name(), worker.incarnation());
            if (former != null && former != worker.incarnation()) {
                returnNanos.put(worker.name(), clock.getNanos());
            }
        }
    }

    /** Returns a factor on the worker's expected time, which falls from INITIAL_PENALTY to 1 during RAMP_NANOS. */
    double getPenalty(String workerName) {
        Long nanos = returnNanos.get(workerName);
        return nanos == null
                ? 1
                : Math.pow(INITIAL_PENALTY, Math.max(0, 1 - (double) (clock.getNanos() - nanos) / RAMP_NANOS));
    }
}
