package io.nyala.metadata.fence;

import java.util.List;
import java.util.stream.Stream;

/**
 * Enough holders for an override: a change of the witnesses that no majority of them has applied, because an operator has declared
 * them powered off. Their disks do not show it. So the catalog confirms an override only on such a quorum, and the RecoveryRule
 * requires evidence from every such quorum.
 *
 * @param replicaCount the number of catalog replicas
 * @param workerCount the number of witnesses and Standbys
 */
public record OverrideQuorum(int replicaCount, int workerCount) {
    /** Three workers suffice for the RecoveryRule without any catalog replica. */
    private static final int SELF_SUFFICIENT_WORKER_COUNT = 3;

    private static final int FULL_WITNESS_COUNT = 5;

    /**
     * Returns the alternatives. Larger quorums would refuse the loss of all five witnesses, or of a majority in a small
     * cluster. Smaller ones would keep a cluster waiting for one absent machine after a power loss.
     *
     * @param totalWorkerCount the number of witnesses and standbys
     */
    public static List<OverrideQuorum> listQuorums(int totalReplicaCount, int totalWorkerCount) {
        int workerCount = totalWorkerCount <= SELF_SUFFICIENT_WORKER_COUNT
                ? 1
                : Math.clamp(totalWorkerCount - FULL_WITNESS_COUNT, 2, FULL_WITNESS_COUNT);
        int replicaMajority = totalReplicaCount / 2 + 1;
        return Stream.of(
                        new OverrideQuorum(
                                workerCount < SELF_SUFFICIENT_WORKER_COUNT ? totalReplicaCount : replicaMajority,
                                workerCount),
                        new OverrideQuorum(replicaMajority, Math.max(workerCount, SELF_SUFFICIENT_WORKER_COUNT)))
                .filter(quorum -> quorum.workerCount <= totalWorkerCount)
                .distinct()
                .toList();
    }

    public boolean isReachedBy(long holdingReplicaCount, long holdingWorkerCount) {
        return holdingReplicaCount >= replicaCount && holdingWorkerCount >= workerCount;
    }
}
