package io.nyala.catalog.raft;

import io.nyala.catalog.proto.ReplicaStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Decides when a leader must make way for another replica, in the cases that Ratis does not notice. No I/O; for one thread. */
final class LeadershipMonitor {
    /** With the election, this leaves a commit half of its timeout. */
    private static final long MAX_FAULT_NANOS = Duration.ofSeconds(4).toNanos();

    private long lastFlushIndex;
    private long lastProgressNanos;
    private long lastContactNanos;
    private volatile boolean diskStalled;

    /**
     *  @param followerIndex the last entry that any follower has on its disk
     * @param isCutOffFromWitnesses whether a majority of the witnesses reaches another replica, but not this one
     */
    record Observation(
            boolean isLeader,
            boolean isMajorityResponsive,
            long flushIndex,
            long followerIndex,
            boolean isCutOffFromWitnesses) {}

    /** Whether a peer reaches a majority of witnessNames. One that lags may reach a former set, which could confirm no commit. */
    static boolean isReachedByPeer(List<String> witnessNames, Collection<ReplicaStatus> peerStatuses) {
        return peerStatuses.stream()
                .anyMatch(status -> status.getReachesWitnesses()
                        && status.getWitnessNamesList().equals(witnessNames));
    }

    /** Call repeatedly, also on a follower. */
    Optional<String> findReasonToStepDown(Observation observation, long nowNanos) {
        boolean isLeader = observation.isLeader();
        if (observation.flushIndex() != lastFlushIndex) {
            diskStalled = false;
        }
        if (!isLeader
                || observation.flushIndex() != lastFlushIndex
                || observation.followerIndex() <= observation.flushIndex()) {
            lastProgressNanos = nowNanos;
        }
        lastFlushIndex = observation.flushIndex();
        if (!isLeader || !observation.isCutOffFromWitnesses()) {
            lastContactNanos = nowNanos;
        }
        if (isLeader && !observation.isMajorityResponsive()) {
            return Optional.of("no majority of the replicas answers");
        } else if (nowNanos - lastProgressNanos > MAX_FAULT_NANOS) {
            diskStalled = true;
            return Optional.of("its disk does not write the entries that a follower has written");
        } else if (nowNanos - lastContactNanos > MAX_FAULT_NANOS) {
            return Optional.of("a majority of the witnesses reaches only other replicas");
        }
        return Optional.empty();
    }

    /** Thread-safe. */
    Optional<String> findAlert() {
        return diskStalled
                ? Optional.of("the disk has blocked the catalog log, so this replica has given up the leadership")
                : Optional.empty();
    }
}
