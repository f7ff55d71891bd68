package io.nyala.storage.compaction;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.vector.Values;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Divides compaction among the available workers. The partitions of a table are hashed into SHARD_COUNT shards, and
 * rendezvous hashing assigns each shard, so a worker that joins or leaves moves only its own shards. Workers whose
 * membership views differ may merge the same files; the catalog then commits only one of the merges.
 */
final class ShardAssignment {
    /** Bounds the workers that index one table, and the commits that rewrite one of its manifests in a round. */
    static final int SHARD_COUNT = 16;

    /** From this size on, most small files of a partition each add a worker to its queries. */
    private static final int LARGE_CLUSTER_WORKER_COUNT = 32;

    private static final int LARGE_CLUSTER_EARLY_FILE_COUNT = 16;

    private final List<String> workerNames;
    private final int localIndex;

    ShardAssignment(List<String> workerNames, String localName) {
        this.workerNames = workerNames;
        localIndex = workerNames.indexOf(localName);
    }

    /** @param maintenanceView as ReplicaStatus.getMaintenanceView */
    static ShardAssignment of(ClusterServices services, UnaryOperator<MembershipView> maintenanceView) {
        return new ShardAssignment(
                maintenanceView.apply(services.membership().getView()).getAvailableWorkers().stream()
                        .map(WorkerInfo::name)
                        .toList(),
                services.getLocalName());
    }

    static long hashPartition(List<Object> partitionValues) {
        return HashCommon.murmurHash3(Values.hashValue(partitionValues));
    }

    static boolean containsPartition(int shardMask, long partitionHash) {
        return (shardMask & (1 << Math.floorMod(partitionHash, SHARD_COUNT))) != 0;
    }

    /** Returns a mask with one bit for each shard of the table that belongs to the local worker. */
    int getShardMask(int tableId) {
        int shardMask = 0;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            shardMask |= ownsShard(tableId, shard) ? 1 << shard : 0;
        }
        return shardMask;
    }

    /** Returns the least number of small files, each from another write, that are merged without waiting for a round. */
    int getEarlyFileCount() {
        return workerNames.size() >= LARGE_CLUSTER_WORKER_COUNT
                ? LARGE_CLUSTER_EARLY_FILE_COUNT
                : CandidateIndex.EARLY_FILE_COUNT;
    }

    /** Whether the local worker does the table's background work that is not divided by partition. */
    boolean ownsTable(int tableId) {
        return ownsShard(tableId, 0);
    }

    private boolean ownsShard(int tableId, int shard) {
        if (localIndex < 0) {
            return false;
        }
        long shardHash = HashCommon.murmurHash3((long) tableId * SHARD_COUNT + shard);
        long localScore = computeScore(workerNames.get(localIndex), shardHash);
        for (int index = 0; index < workerNames.size(); index++) {
            if (computeScore(workerNames.get(index), shardHash) > localScore) {
                return false;
            }
        }
        return true;
    }

    private static long computeScore(String workerName, long shardHash) {
        return HashCommon.murmurHash3(shardHash + workerName.hashCode());
    }
}
