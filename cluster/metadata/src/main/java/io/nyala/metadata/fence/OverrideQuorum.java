package io.nyala.metadata.fence;

/**
 * Enough holders for an override: a change of the witnesses that no majority of them has applied, because an operator has declared
 * them powered off. Their disks do not show it. So the catalog confirms an override only on such a quorum, and the RecoveryRule
 * requires evidence from every such quorum.
 *
 * @param replicaCount the number of catalog replicas
 * @param workerCount the number of witnesses and Standbys
 */
public record OverrideQuorum(int replicaCount, int workerCount) {
    /**
     * Three workers outnumber the tolerated old disks without any catalog replica. Three restarted witnesses serve reads without the
     * catalog, so a cluster that has such a majority needs them. In a smaller one, restarted witnesses wait for the catalog.
     */
    private static final int SELF_SUFFICIENT_WORKER_COUNT = 3;

    private static final int FULL_WITNESS_COUNT = 5;

    /**
     * A larger quorum would refuse the loss of all five witnesses. A smaller one would keep a cluster waiting for one absent
     * machine after a power loss.
     *
     * @param totalWorkerCount the number of witnesses and standbys
     */
    public static OverrideQuorum computeQuorum(int totalReplicaCount, int totalWorkerCount) {
        return totalWorkerCount <= SELF_SUFFICIENT_WORKER_COUNT
                ? new OverrideQuorum(totalReplicaCount, 1)
                : new OverrideQuorum(
                        totalReplicaCount / 2 + 1,
                        Math.clamp(
                                totalWorkerCount - FULL_WITNESS_COUNT,
                                SELF_SUFFICIENT_WORKER_COUNT,
                                FULL_WITNESS_COUNT));
    }

    public boolean isReachedBy(long holdingReplicaCount, long holdingWorkerCount) {
        return holdingReplicaCount >= replicaCount && holdingWorkerCount >= workerCount;
    }
}
