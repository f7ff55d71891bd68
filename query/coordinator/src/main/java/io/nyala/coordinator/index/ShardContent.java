package io.nyala.coordinator.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.execution.index.IndexLayout;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.storage.derived.DerivedEntry;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.read.ReadAccount;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One immutable state of a shard on its owner: runs of postings, each a DerivedEntry whose key lists its sources. Thread-safe. */
final class ShardContent {
    final IndexLayout layout;
    final IndexShardId shard;
    final DerivedSet set;
    final Map<ByteString, List<IndexSource>> sourcesByRunKey;
    final Set<IndexSource> coveredSources = new HashSet<>();

    private final Cache<ManifestSources, ByteString> uncoveredFilesByManifest =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    ShardContent(
            IndexLayout layout,
            IndexShardId shard,
            DerivedSet set,
            Map<ByteString, List<IndexSource>> sourcesByRunKey) {
        this.layout = layout;
        this.shard = shard;
        this.set = set;
        this.sourcesByRunKey = sourcesByRunKey;
        sourcesByRunKey.values().forEach(coveredSources::addAll);
    }

    ByteString getUncoveredFiles(ManifestSources manifest) {
        return uncoveredFilesByManifest.get(
                manifest,
                _ -> ByteString.copyFrom(
                        manifest.findUncoveredFiles(coveredSources).toByteArray()));
    }

    /** Blocks. Returns null if the run has been lost or merged. */
    @Nullable
    LongArrayList readRun(ByteString runKey, long firstHash, long lastHash, ReadAccount account) {
        DerivedEntry entry = set.findEntry(runKey);
        return entry == null
                ? null
                : Postings.readPostings(set, entry, IndexCluster.getHashBits(shard), firstHash, lastHash, account);
    }
}
