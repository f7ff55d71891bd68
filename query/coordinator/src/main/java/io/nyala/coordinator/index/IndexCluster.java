package io.nyala.coordinator.index;

import io.nyala.execution.index.IndexLayout;
import io.nyala.execution.index.Postings;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.proto.IndexShardId;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The workers among which indexes are divided. Each derives the shards and their owners by itself; a disagreement costs only time. */
public record IndexCluster(RpcTransport transport, MembershipService membership, MetadataService metadata) {
    static final int POSTINGS_MESSAGE = 171;
    static final int LOOKUP_MESSAGE = 172;

    private static final long MIN_ROWS_PER_SHARD = 1 << 20;
    private static final long MIN_SPREAD_ROW_COUNT = 10_000;

    /** Returns the binary logarithm of the number of shards, which is at most that of the workers. */
    int getShardBitCount(TableMetadata table) {
        int shardCount = Math.clamp(
                table.getStatistics().rowCount() / MIN_ROWS_PER_SHARD,
                1,
                Math.max(1, membership.getView().getWorkers().size()));
        return Integer.numberOfTrailingZeros(Integer.highestOneBit(shardCount));
    }

    static IndexShardId createShardId(IndexLayout layout, int bitCount, int prefix) {
        return IndexShardId.newBuilder()
                .setIndexDigest(layout.digest())
                .setBitCount(bitCount)
                .setPrefix(prefix)
                .build();
    }

    /** Returns the number of bits that follow the prefix. A shard stores only those. */
    static int getHashBits(IndexShardId shard) {
        return Postings.HASH_BITS - shard.getBitCount();
    }

    static long getMaxHash(IndexShardId shard) {
        return (1L << getHashBits(shard)) - 1;
    }

    /**
     * Returns two workers by rendezvous hashing, in different racks if possible. A dead one stays an owner, since it usually returns
     * with its disk. If both are dead, a third is added.
     */
    List<WorkerInfo> listOwners(IndexShardId shard) {
        long seed = HashCommon.murmurHash3(
                shard.getIndexDigest().asReadOnlyByteBuffer().getLong()
                        + (1L << shard.getBitCount())
                        + shard.getPrefix());
        List<WorkerInfo> owners = new ArrayList<>();
        addBestWorker(seed, _ -> true, owners);
        addBestWorker(
                seed, worker -> owners.stream().noneMatch(owner -> owner.rack().equals(worker.rack())), owners);
        if (owners.size() == 1) {
            addBestWorker(
                    seed, worker -> !worker.name().equals(owners.getFirst().name()), owners);
        }
        if (owners.stream().allMatch(owner -> owner.state() == WorkerState.DEAD)) {
            addBestWorker(seed, worker -> worker.state() != WorkerState.DEAD, owners);
        }
        return owners;
    }

    /** Returns the holders of file, in the order in which owners ask them for its postings. Only the first keeps those. */
    static List<String> listSuppliers(MetadataSnapshot snapshot, DataFile file) {
        List<String> names =
                new ArrayList<>(snapshot.getReplicaSet(file.replicaSetId()).workerNames());
        // The small files of one write then take one request.
        long seed = HashCommon.mix(file.rowCount() < MIN_SPREAD_ROW_COUNT ? file.replicaSetId() : file.getContentId());
        names.sort(Comparator.comparingLong(name -> HashCommon.murmurHash3(seed + name.hashCode())));
        return names;
    }

    boolean isLocal(WorkerInfo worker) {
        return worker.name().equals(transport.getLocalIdentity().name());
    }

    private void addBestWorker(long seed, Predicate<WorkerInfo> isEligible, List<WorkerInfo> owners) {
        WorkerInfo best = null;
        long bestScore = Long.MIN_VALUE;
        for (WorkerInfo worker : membership.getView().getWorkers()) {
            long score = HashCommon.murmurHash3(seed + worker.name().hashCode());
            if (score >= bestScore && isEligible.test(worker)) {
                best = worker;
                bestScore = score;
            }
        }
        if (best != null) {
            owners.add(best);
        }
    }
}
