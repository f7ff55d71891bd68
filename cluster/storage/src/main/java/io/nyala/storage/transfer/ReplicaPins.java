package io.nyala.storage.transfer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.metadata.file.ReplicaSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps this worker from deleting its copies of a replica set that it is about to join. The metadata does not assign them
 * to it yet, so they look like surplus copies. Thread-safe.
 */
public final class ReplicaPins {
    /** Each file of a move renews its pin, so only an abandoned move reaches this timeout. */
    public static final Duration TIMEOUT = Duration.ofMinutes(10);

    private record Pin(ReplicaSet baseSet, long startNanos) {}

    private final MonotonicClock clock;

    @GuardedBy("this")
    private final Map<Integer, Pin> pinsBySetId = new HashMap<>();

    public ReplicaPins(MonotonicClock clock) {
        this.clock = clock;
    }

    /** @param baseSet the set before the move */
    synchronized void pinSet(ReplicaSet baseSet) {
        pinsBySetId.put(baseSet.id(), new Pin(baseSet, clock.getNanos()));
    }

    /** Runs deletion, during which no pin can be added, unless a move of set is in progress. Returns whether it ran. */
    public synchronized boolean runUnlessPinned(ReplicaSet set, Runnable deletion) {
        Pin pin = pinsBySetId.get(set.id());
        if (pin != null
                && clock.getNanos() - pin.startNanos < TIMEOUT.toNanos()
                && (set.modifiedVersion() < pin.baseSet.modifiedVersion()
                        || set.workerNames().equals(pin.baseSet.workerNames()))) {
            return false;
        }
        deletion.run();
        return true;
    }
}
