package io.nyala.coordinator.index;

import com.google.protobuf.ByteString;
import io.nyala.common.Futures;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.rpc.Lane;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.runtime.proto.PostingsRequest;
import io.nyala.runtime.proto.PostingsResponse;
import io.nyala.storage.derived.DerivedSet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Fetches the postings of missing sources from the holders of their files. Confined to one thread. */
final class RunFetcher {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_SOURCE_COUNT = 1 << (Postings.HASH_AND_ORDINAL_BITS - Postings.HASH_BITS);

    private final IndexServer server;
    private final IndexShardId shard;
    private final MetadataSnapshot snapshot;
    private final SupplierHealth suppliers;
    private final Map<WorkerInfo, List<IndexSource>> sourcesByHolder = new HashMap<>();
    private final Map<WorkerInfo, Long> postingCountsByHolder = new HashMap<>();
    private int sourceCount;
    private long postingCount;
    private boolean hasWorkingSupplier;

    RunFetcher(IndexServer server, IndexShardId shard, MetadataSnapshot snapshot, SupplierHealth suppliers) {
        this.server = server;
        this.shard = shard;
        this.snapshot = snapshot;
        this.suppliers = suppliers;
    }

    /** Whether a holder has answered fetchRun completely, or is still building its lists. */
    boolean hasWorkingSupplier() {
        return hasWorkingSupplier;
    }

    boolean isFull() {
        return sourceCount == MAX_SOURCE_COUNT || postingCount >= ShardMaintainer.MAX_SEGMENT_POSTING_COUNT;
    }

    /** Adds missing sources in random order until isFull, so that unavailable ones do not block the others. */
    void addSources(Manifest manifest, Coverage coverage) {
        MembershipView view = server.cluster.membership().getView();
        int[] ordinals = IntArrays.shuffle(coverage.missingOrdinals().stream().toArray(), ThreadLocalRandom.current());
        for (int index = 0; index < ordinals.length && !isFull(); index++) {
            DataFile file = manifest.getFile(coverage.manifest().getFileIndex(ordinals[index]));
            WorkerInfo holder = suppliers
                    .chooseSupplier(IndexCluster.listSuppliers(snapshot, file), view)
                    .orElse(null);
            if (holder != null) {
                sourcesByHolder
                        .computeIfAbsent(holder, _ -> new ArrayList<>())
                        .add(coverage.manifest().sources.asList().get(ordinals[index]));
                sourceCount++;
                long sourcePostingCount = Math.min(file.rowCount(), IndexSource.MAX_ROW_COUNT) >> shard.getBitCount();
                postingCount += sourcePostingCount;
                postingCountsByHolder.merge(holder, sourcePostingCount, Long::sum);
            }
        }
    }

    /** Blocks. Returns a run of one segment, or null if no holder had the postings of any source. */
    @Nullable
    Run fetchRun(DerivedSet set) throws IOException {
        Map<WorkerInfo, CompletableFuture<PostingsResponse>> responses = new HashMap<>();
        sourcesByHolder.forEach((holder, sources) -> responses.put(holder, requestPostings(holder, sources)));
        Map<IndexSource, ByteString> bucketsBySource = new HashMap<>();
        sourcesByHolder.forEach((holder, sources) -> {
            PostingsResponse response = Futures.awaitResult(Objects.requireNonNull(responses.get(holder)));
            suppliers.recordResponse(holder, response);
            hasWorkingSupplier |= !response.getIsStalled();
            List<ByteString> buckets = response.getBucketsList();
            for (int index = 0; index < buckets.size(); index++) {
                bucketsBySource.put(sources.get(index), buckets.get(index));
            }
        });
        bucketsBySource.values().removeIf(ByteString::isEmpty);
        if (bucketsBySource.isEmpty()) {
            return null;
        }
        Run run = Run.createRun(
                set,
                new SourceSet(bucketsBySource.keySet().stream()),
                IndexCluster.getHashBits(shard),
                postingCount,
                Integer.MAX_VALUE);
        Postings postings =
                new Postings(run.getSegmentHashBits(), (int) (postingCount * bucketsBySource.size() / sourceCount));
        bucketsBySource.forEach((source, bucket) -> {
            int ordinal = run.sources().findOrdinal(source);
            Postings.decodeBucket(
                    bucket.asReadOnlyByteBuffer(),
                    0,
                    Long.MAX_VALUE,
                    (hash, _, block) -> postings.addPosting(hash, ordinal, block));
        });
        run.writeSegment(0, postings);
        return run;
    }

    private CompletableFuture<PostingsResponse> requestPostings(WorkerInfo holder, List<IndexSource> sources) {
        PostingsRequest request = PostingsRequest.newBuilder()
                .setShard(shard)
                .setSources(IndexSource.encodeSources(sources))
                .build();
        CompletableFuture<PostingsResponse> response = server.cluster.isLocal(holder)
                ? CompletableFuture.supplyAsync(() -> server.readPostings(request), Thread::startVirtualThread)
                : holder.getConnection(
                                server.cluster.transport(),
                                Lane.selectForTransfer(Long.BYTES * postingCountsByHolder.getOrDefault(holder, 0L)))
                        .request(IndexCluster.POSTINGS_MESSAGE, request, PostingsResponse.parser(), REQUEST_TIMEOUT);
        return response.exceptionally(
                _ -> PostingsResponse.newBuilder().setIsStalled(true).build());
    }
}
