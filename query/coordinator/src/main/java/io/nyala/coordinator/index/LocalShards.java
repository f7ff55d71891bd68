package io.nyala.coordinator.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.execution.cache.CacheKeyBuilder;
import io.nyala.execution.index.IndexLayout;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.storage.derived.DerivedSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The shards that this worker owns, or has owned until recently. Confined to one thread. */
public final class LocalShards {
    /** A former shard answers lookups while its successors are built, and is not built again if the change is reversed. */
    private static final Duration RETENTION = Duration.ofMinutes(10);

    private static final Duration OWNERSHIP_INTERVAL = Duration.ofSeconds(10);

    private final IndexServer server;
    private final SetOpener store;

    /** The owned shards by the first shard of their index. Finding them takes a pass over all workers for each shard. */
    private final Cache<IndexShardId, List<IndexShardId>> ownedShards = Caffeine.newBuilder()
            .expireAfterWrite(OWNERSHIP_INTERVAL)
            .executor(Runnable::run)
            .build();

    private final Map<IndexShardId, OwnedShard> shardsById = new HashMap<>();
    private boolean hasBacklog;

    private record OwnedShard(ByteString digest, ShardMaintainer maintainer, long ownedNanos) {}

    public interface SetOpener {
        DerivedSet openSet(ByteString digest) throws IOException;
    }

    public LocalShards(IndexServer server, SetOpener store) {
        this.server = server;
        this.store = store;
    }

    /** Does a bounded amount of work for each owned shard of an index, and returns their states. */
    public List<DerivedStatus> updateShards(MetadataSnapshot snapshot, IndexLayout layout) throws IOException {
        TableMetadata table = snapshot.findTable(layout.tableId()).orElseThrow();
        int bitCount = server.cluster.getShardBitCount(table);
        List<DerivedStatus> statuses = new ArrayList<>();
        for (IndexShardId shard : ownedShards.get(
                IndexCluster.createShardId(layout, bitCount, 0), _ -> listOwnedShards(layout, bitCount))) {
            OwnedShard owned = shardsById.get(shard);
            ByteString digest = new CacheKeyBuilder()
                    .addValue(shard.toByteString())
                    .addValue(Run.FORMAT_VERSION)
                    .buildKey();
            ShardMaintainer maintainer = owned == null
                    ? new ShardMaintainer(server, layout, shard, store.openSet(digest))
                    : owned.maintainer;
            shardsById.put(shard, new OwnedShard(digest, maintainer, System.nanoTime()));
            statuses.add(maintainer.updateShard(snapshot, table));
            hasBacklog |= maintainer.hasBacklog();
        }
        return statuses;
    }

    private List<IndexShardId> listOwnedShards(IndexLayout layout, int bitCount) {
        return IntStream.range(0, 1 << bitCount)
                .mapToObj(prefix -> IndexCluster.createShardId(layout, bitCount, prefix))
                .filter(shard -> server.cluster.listOwners(shard).stream().anyMatch(server.cluster::isLocal))
                .toList();
    }

    /** Returns whether a shard has left work that it could do at once, since the last call. */
    public boolean takeBacklog() {
        boolean hadBacklog = hasBacklog;
        hasBacklog = false;
        return hadBacklog;
    }

    /** Drops expired shards and those of other indexes, and returns the digests of the remaining ones. */
    public List<ByteString> retainShards(Set<ByteString> indexDigests) {
        shardsById
                .entrySet()
                .removeIf(entry -> !indexDigests.contains(entry.getKey().getIndexDigest())
                        || System.nanoTime() - entry.getValue().ownedNanos > RETENTION.toNanos());
        server.contentsByShard.keySet().retainAll(shardsById.keySet());
        return shardsById.values().stream().map(OwnedShard::digest).toList();
    }
}
