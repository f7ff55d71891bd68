package io.nyala.metadata.worker;

import io.nyala.metadata.proto.ReplicaReading;
import io.nyala.metadata.proto.ReplicaTime;
import java.time.Duration;

/**
 * A reading of the catalog leader's clock and version, which precedes receivedNanos on this worker's clock.
 *
 * @param leader the sender of reading
 */
record LeaderReading(CatalogLink.Leader leader, ReplicaReading reading, long receivedNanos) {
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(1).toNanos();
    /** The rates of the two clocks may differ by 1%. */
    private static final int DRIFT_DIVISOR = 100;

    boolean isRecent(CatalogLink.Leader currentLeader, long nowNanos) {
        return leader.equals(currentLeader) && nowNanos - receivedNanos < MAX_AGE_NANOS;
    }

    /** Returns a time that the leader's clock reaches before this worker's reaches localNanos. */
    ReplicaTime convertTime(long localNanos) {
        long intervalNanos = localNanos - receivedNanos;
        return reading.getTime().toBuilder()
                .setNanos(reading.getTime().getNanos() + intervalNanos - Math.abs(intervalNanos) / DRIFT_DIVISOR)
                .build();
    }
}
