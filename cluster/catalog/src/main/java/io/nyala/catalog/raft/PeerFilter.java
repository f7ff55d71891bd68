package io.nyala.catalog.raft;

import io.nyala.catalog.proto.ReplicaStatus;
import io.nyala.catalog.recovery.ClusterEvidence;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.rpc.ClusterIdentity;
import io.nyala.rpc.Connection;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Keeps a replica without a cluster id from copying the log of a peer that has the disk of another cluster. Such a
 * replica takes part in Raft only with peers whose id other nodes confirm. No I/O; thread-safe.
 */
public final class PeerFilter {
    private final ClusterIdentity identity;
    private final Supplier<ClusterEvidence> evidenceSource;
    private final boolean hasSeed;
    private volatile long replicaClusterId;
    private volatile boolean mayPrecedeFirstEpoch;

    public PeerFilter(ClusterIdentity identity, Supplier<ClusterEvidence> evidenceSource, boolean hasSeed) {
        this.identity = identity;
        this.evidenceSource = evidenceSource;
        this.hasSeed = hasSeed;
    }

    /** Records the evidence in peerStatuses, and returns the statuses of the accepted peers. */
    public Map<String, ReplicaStatus> filterStatuses(
            ReplicaStatus localStatus, Map<String, ReplicaStatus> peerStatuses) {
        // In a new or upgraded cluster, the leader knows the id before its followers do.
        mayPrecedeFirstEpoch = !localStatus.getEmptyDisk() || (hasSeed && localStatus.getLastEntryIndex() >= 0);
        List<Long> peerIds =
                peerStatuses.values().stream().map(ReplicaStatus::getClusterId).toList();
        replicaClusterId = peerStatuses.values().stream()
                .filter(status -> status.getClusterId() != ClusterIdentity.UNKNOWN)
                .filter(status -> status.getCaughtUp()
                        || Collections.frequency(peerIds, status.getClusterId()) > 1
                        || hasEmptyWitnesses(status))
                .mapToLong(ReplicaStatus::getClusterId)
                .findFirst()
                .orElse(ClusterIdentity.UNKNOWN);
        Map<String, ReplicaStatus> acceptedStatuses = new LinkedHashMap<>(peerStatuses);
        acceptedStatuses.values().removeIf(status -> !acceptsCluster(status.getClusterId()));
        return acceptedStatuses;
    }

    /** Once this replica has an id, the transport refuses other clusters. */
    public boolean acceptsCluster(long peerClusterId) {
        if (identity.getId() != ClusterIdentity.UNKNOWN || peerClusterId == ClusterIdentity.UNKNOWN) {
            return true;
        }
        ClusterEvidence evidence = evidenceSource.get();
        if (evidence.confirmedId() != ClusterIdentity.UNKNOWN) {
            return peerClusterId == evidence.confirmedId();
        }

        return peerClusterId == replicaClusterId || mayPrecedeFirstEpoch;
    }

    /** Whether the peer may have its cluster's last intact disk. A disk of an earlier release names no witnesses. */
    private boolean hasEmptyWitnesses(ReplicaStatus status) {
        Set<String> emptyNames = evidenceSource.get().emptyWorkerNames();
        List<String> names = status.getWitnessNamesList();
        return names.isEmpty()
                ? !emptyNames.isEmpty()
                : names.stream().filter(emptyNames::contains).count() >= WitnessSet.getMajority(names);
    }

    void checkPeer(Connection connection) throws IOException {
        if (!acceptsCluster(connection.getPeerClusterId())) {
            throw new IOException(describeRefusal(connection.getPeer().name(), connection.getPeerClusterId()));
        }
    }

    static String describeRefusal(String peerName, long peerClusterId) {
        return "this replica has no cluster id yet, and ignores %s until the witnesses confirm its cluster %s (see Cluster identity in docs/recovery.md)"
                .formatted(peerName, ClusterIdentity.formatId(peerClusterId));
    }
}
