package io.nyala.coordinator.index;

import com.google.protobuf.ByteString;
import io.nyala.common.Futures;
import io.nyala.common.HeapBudget;
import io.nyala.execution.index.IndexLayout;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.rpc.Lane;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.runtime.proto.PostingsRequest;
import io.nyala.runtime.proto.PostingsResponse;
import io.nyala.storage.derived.DerivedEntry;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.read.ReadAccount;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fills one shard with the postings of all files of its table, which it fetches from their holders. Confined to one thread. */
final class ShardMaintainer {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final long MAX_RUN_POSTING_COUNT = HeapBudget.INDEX_RUN.getLimitBytes() / Long.BYTES;
    /** A lookup reads every run, so few runs of one size class are merged. */
    private static final int MERGE_FACTOR = 4;
    /** Missing sources count as pending until no holder has had any for this long. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(3);

    private final IndexServer server;
    private ShardContent content;
    private Map<BlobId, ManifestSources> sourcesByManifest = Map.of();
    /** The sources that no run has, the least recently requested first. */
    private final Map<IndexSource, DataFile> filesByMissingSource = new LinkedHashMap<>();

    /** Those that have been missing since the first round. Under steady loads, some later ones always are. */
    private @Nullable Set<IndexSource> pendingSources;

    private long lossCount;
    private int roundCount;
    private long progressNanos = System.nanoTime();
    private boolean hasBacklog;

    ShardMaintainer(IndexServer server, IndexLayout layout, IndexShardId shard, DerivedSet set) {
        this.server = server;
        content = new ShardContent(layout, shard, set, Map.of());
        publishRuns(set.listSourceKeys());
    }

    /** Whether the last round has fetched some sources and left others. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    /** Adds at most one run, and merges at most one group of runs. */
    DerivedStatus updateShard(MetadataSnapshot snapshot, TableMetadata table) throws IOException {
        hasBacklog = false;
        if (content.set.getLossCount() != lossCount) {
            lossCount = content.set.getLossCount();
            publishRuns(content.set.listSourceKeys());
            sourcesByManifest = Map.of();
        }
        boolean hasChanged = updateManifests(table);
        if (!filesByMissingSource.isEmpty() && fetchRun(snapshot)) {
            hasChanged = true;
            hasBacklog = !filesByMissingSource.isEmpty();
        }
        if (hasChanged) {
            mergeRuns();
        }
        progressNanos = hasBacklog || filesByMissingSource.isEmpty() ? System.nanoTime() : progressNanos;
        return describeShard();
    }

    private DerivedStatus describeShard() {
        pendingSources = pendingSources == null ? new HashSet<>(filesByMissingSource.keySet()) : pendingSources;
        pendingSources.retainAll(filesByMissingSource.keySet());
        int sourceCount = sourcesByManifest.values().stream()
                .mapToInt(sources -> sources.fileIndexesBySource().size())
                .sum();
        return DerivedStatus.newBuilder()
                .setFileCount(sourceCount)
                .setCoveredFileCount(sourceCount - filesByMissingSource.size())
                .setPendingFileCount(
                        System.nanoTime() - progressNanos < PROGRESS_TIMEOUT.toNanos() ? pendingSources.size() : 0)
                .setSizeBytes(content.set.getSizeBytes())
                .build();
    }

    private boolean updateManifests(TableMetadata table) {
        Map<BlobId, ManifestSources> previous = sourcesByManifest;
        sourcesByManifest = new HashMap<>();
        for (Manifest manifest : table.getManifests()) {
            BlobId manifestId = IndexCatalog.getManifestId(manifest);
            ManifestSources sources = previous.get(manifestId);
            if (sources == null) {
                sources = server.catalog.getSources(content.layout, table, manifest);
                sources.fileIndexesBySource().forEach((source, fileIndex) -> {
                    if (!content.coveredSources.contains(source)) {
                        filesByMissingSource.put(source, manifest.getFile(fileIndex));
                    }
                });
            }
            sourcesByManifest.put(manifestId, sources);
        }
        return !previous.keySet().equals(sourcesByManifest.keySet());
    }

    /** Returns whether any holder had the postings of a missing source. */
    private boolean fetchRun(MetadataSnapshot snapshot) throws IOException {
        Map<List<IndexSource>, CompletableFuture<PostingsResponse>> responses = new HashMap<>();
        chooseSources(snapshot).forEach((holder, sources) -> responses.put(sources, requestPostings(holder, sources)));
        RunBuilder run = new RunBuilder(content.shard);
        responses.forEach((sources, future) -> {
            List<ByteString> buckets = Futures.awaitResult(future).getBucketsList();
            for (int index = 0; index < buckets.size(); index++) {
                if (!buckets.get(index).isEmpty()) {
                    LongArrayList postings = new LongArrayList();
                    Postings.decodeBucket(buckets.get(index).asReadOnlyByteBuffer(), 0, Long.MAX_VALUE, postings);
                    run.addPostings(postings, List.of(sources.get(index)), _ -> true);
                }
            }
        });
        return replaceRuns(List.of(), run);
    }

    /** Returns missing sources that fit one run, by holder. The holders of a file take turns. */
    private Map<WorkerInfo, List<IndexSource>> chooseSources(MetadataSnapshot snapshot) {
        Map<WorkerInfo, List<IndexSource>> sourcesByHolder = new HashMap<>();
        MembershipView view = server.cluster.membership().getView();
        long postingCount = 0;
        roundCount++;
        for (IndexSource source : filesByMissingSource.keySet().stream()
                .limit(Postings.MAX_ORDINAL_COUNT)
                .toList()) {
            DataFile file = Objects.requireNonNull(filesByMissingSource.remove(source));
            filesByMissingSource.put(source, file);
            List<WorkerInfo> holders = snapshot.getReplicaSet(file.replicaSetId()).workerNames().stream()
                    .filter(view::isAlive)
                    .map(name -> Objects.requireNonNull(view.findWorker(name)))
                    .toList();
            if (!holders.isEmpty()) {
                sourcesByHolder
                        .computeIfAbsent(
                                holders.get(Math.floorMod(roundCount + file.replicaSetId(), holders.size())),
                                _ -> new ArrayList<>())
                        .add(source);
            }
            postingCount += Math.min(file.rowCount(), IndexSource.MAX_ROW_COUNT) >> content.shard.getBitCount();
            if (postingCount >= MAX_RUN_POSTING_COUNT) {
                break;
            }
        }
        return sourcesByHolder;
    }

    private CompletableFuture<PostingsResponse> requestPostings(WorkerInfo holder, List<IndexSource> sources) {
        PostingsRequest request = PostingsRequest.newBuilder()
                .setShard(content.shard)
                .setSources(IndexSource.encodeSources(sources))
                .build();
        CompletableFuture<PostingsResponse> response = server.cluster.isLocal(holder)
                ? CompletableFuture.supplyAsync(() -> server.readPostings(request), Thread::startVirtualThread)
                : holder.getConnection(server.cluster.transport(), Lane.BULK)
                        .request(IndexCluster.POSTINGS_MESSAGE, request, PostingsResponse.parser(), REQUEST_TIMEOUT);
        return response.exceptionally(_ -> PostingsResponse.getDefaultInstance());
    }

    /** Drops the runs without a source of the table, rewrites one that has lost most, or merges small ones. */
    private void mergeRuns() throws IOException {
        Set<IndexSource> liveSources = new HashSet<>();
        sourcesByManifest
                .values()
                .forEach(sources ->
                        liveSources.addAll(sources.fileIndexesBySource().keySet()));
        filesByMissingSource.keySet().retainAll(liveSources);
        List<ByteString> removedKeys = new ArrayList<>();
        List<ByteString> mergedKeys = new ArrayList<>();
        Map<Integer, List<ByteString>> keysBySizeClass = new TreeMap<>();
        content.sourcesByRunKey.forEach((runKey, sources) -> {
            long liveCount = sources.stream().filter(liveSources::contains).count();
            if (2 * liveCount < sources.size()) {
                (liveCount == 0 ? removedKeys : mergedKeys).add(runKey);
            } else if (countPostings(runKey) < MAX_RUN_POSTING_COUNT / 2) {
                keysBySizeClass
                        .computeIfAbsent(
                                (int) (Math.log1p((double) countPostings(runKey)) / Math.log(MERGE_FACTOR)),
                                _ -> new ArrayList<>())
                        .add(runKey);
            }
        });
        keysBySizeClass.values().stream()
                .filter(keys -> keys.size() >= MERGE_FACTOR)
                .forEach(mergedKeys::addAll);
        RunBuilder run = new RunBuilder(content.shard);
        for (ByteString runKey : mergedKeys) {
            List<IndexSource> sources = Objects.requireNonNull(content.sourcesByRunKey.get(runKey));
            LongArrayList postings = run.hasRoom(sources.size(), MAX_RUN_POSTING_COUNT - countPostings(runKey))
                    ? content.readRun(runKey, 0, IndexCluster.getMaxHash(content.shard), ReadAccount.MAINTENANCE)
                    : null;
            if (postings != null) {
                run.addPostings(postings, sources, liveSources::contains);
                removedKeys.add(runKey);
            }
        }
        replaceRuns(removedKeys, run);
        content.set.retainEntries(content.sourcesByRunKey.keySet());
    }

    private long countPostings(ByteString runKey) {
        DerivedEntry entry = content.set.findEntry(runKey);
        return entry == null ? 0 : entry.rowCount();
    }

    /** Returns whether run has a source. */
    private boolean replaceRuns(List<ByteString> removedKeys, RunBuilder run) throws IOException {
        Set<ByteString> runKeys = new HashSet<>(content.sourcesByRunKey.keySet());
        removedKeys.forEach(runKeys::remove);
        Optional<ByteString> addedKey = run.writeRun(content.set);
        addedKey.ifPresent(runKeys::add);
        if (addedKey.isPresent() || !removedKeys.isEmpty()) {
            publishRuns(runKeys);
        }
        return addedKey.isPresent();
    }

    private void publishRuns(Collection<ByteString> runKeys) {
        Map<ByteString, List<IndexSource>> sourcesByRunKey = new HashMap<>();
        for (ByteString runKey : runKeys) {
            sourcesByRunKey.put(
                    runKey,
                    Objects.requireNonNullElseGet(
                            content.sourcesByRunKey.get(runKey), () -> IndexSource.decodeSources(runKey)));
        }
        content = new ShardContent(content.layout, content.shard, content.set, sourcesByRunKey);
        filesByMissingSource.keySet().removeIf(content.coveredSources::contains);
        server.contentsByShard.put(content.shard, content);
    }
}
