package io.nyala.runtime.schedule;

import io.nyala.common.MonotonicClock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The recent round-trip overhead from this coordinator to each peer, which decays while it is not measured. */
public final class PeerLatencies {
    private static final double HALF_LIFE_NANOS = 10e9;
    private static final double SAMPLE_WEIGHT = 0.3;

    private record Estimate(double nanos, long measuredAtNanos) {}

    private final Map<String, Estimate> estimates = new ConcurrentHashMap<>();
    private final MonotonicClock clock;

    public PeerLatencies(MonotonicClock clock) {
        this.clock = clock;
    }

    public void recordLatency(String workerName, long nanos) {
        double blendedNanos = (1 - SAMPLE_WEIGHT) * getLatencyNanos(workerName) + SAMPLE_WEIGHT * Math.max(0, nanos);
        estimates.put(workerName, new Estimate(blendedNanos, clock.getNanos()));
    }

    double getLatencyNanos(String workerName) {
        Estimate estimate = estimates.get(workerName);
        return estimate == null
                ? 0
                : estimate.nanos()
                        * Math.exp((estimate.measuredAtNanos() - clock.getNanos()) * Math.log(2) / HALF_LIFE_NANOS);
    }
}
