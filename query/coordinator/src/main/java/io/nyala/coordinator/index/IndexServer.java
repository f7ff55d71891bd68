package io.nyala.coordinator.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.Futures;
import io.nyala.common.ServiceSteps;
import io.nyala.common.share.ShareOwner;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.file.DataFile;
import io.nyala.rpc.Payloads;
import io.nyala.runtime.proto.IndexLookupRequest;
import io.nyala.runtime.proto.IndexLookupResponse;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.runtime.proto.PostingsRequest;
import io.nyala.runtime.proto.PostingsResponse;
import io.nyala.storage.derived.DerivedEntry;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.derived.DerivedStore;
import io.nyala.storage.read.ReadAccount;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers lookups in this worker's shards, and serves the postings of its files to the owners of shards. Thread-safe. */
public final class IndexServer {
    /**
     * Up to this many lists are built and read with the priority of a query. Every lookup scans the uncovered files of a
     * commit, and those scans would delay the background work that covers them.
     */
    public static final int MAX_FOREGROUND_LIST_COUNT = 16;

    /** With more blocks, a scan is about as fast. */
    private static final int MAX_BLOCK_COUNT = 100_000;

    private static final int MAX_REQUESTED_LIST_COUNT = 20_000;
    private static final Duration REQUESTED_LIST_RETENTION = Duration.ofMinutes(10);
    private static final Duration LIST_BUILD_TIMEOUT = Duration.ofSeconds(1);

    private static final IndexLookupResponse.Manifest UNKNOWN_MANIFEST =
            IndexLookupResponse.Manifest.newBuilder().setIsUnknown(true).build();

    final IndexCluster cluster;
    final IndexCatalog catalog = new IndexCatalog();
    final Map<IndexShardId, ShardContent> contentsByShard = new ConcurrentHashMap<>();

    private final Cache<ListKey, Boolean> requestedLists = Caffeine.newBuilder()
            .maximumSize(MAX_REQUESTED_LIST_COUNT)
            .expireAfterWrite(REQUESTED_LIST_RETENTION)
            .executor(Runnable::run)
            .build();
    private volatile @Nullable Lists lists;

    private record ListKey(ByteString indexDigest, ByteString sourceKey) {}

    private record Lists(DerivedStore store, Supplier<CompletableFuture<Boolean>> passStarter) {}

    public IndexServer(IndexCluster cluster) {
        this.cluster = cluster;
        registerHandler(IndexCluster.LOOKUP_MESSAGE, IndexLookupRequest.parser(), this::lookUpHashes);
        registerHandler(IndexCluster.POSTINGS_MESSAGE, PostingsRequest.parser(), this::readPostings);
    }

    /** @param passStarter starts building the missing lists. Its result tells whether some are still pending afterwards */
    public void serveLists(DerivedStore store, Supplier<CompletableFuture<Boolean>> passStarter) {
        lists = new Lists(store, passStarter);
    }

    public boolean isFirstSupplier(MetadataSnapshot snapshot, DataFile file) {
        return IndexCluster.listSuppliers(snapshot, file)
                        .indexOf(cluster.transport().getLocalIdentity().name())
                == 0;
    }

    /** Returns the source keys of the lists that an owner has recently found missing on this worker. */
    public Set<ByteString> listRequestedKeys(ByteString indexDigest) {
        return requestedLists.asMap().keySet().stream()
                .filter(key -> key.indexDigest.equals(indexDigest))
                .map(ListKey::sourceKey)
                .collect(Collectors.toSet());
    }

    public IndexCatalog getCatalog() {
        return catalog;
    }

    IndexLookupResponse lookUpHashes(IndexLookupRequest request) {
        ShardContent content = contentsByShard.get(request.getShard());
        Map<IndexSource, IntArrayList> blocksBySource = content == null ? null : findBlocks(content, request);
        if (content == null || blocksBySource == null) {
            return IndexLookupResponse.getDefaultInstance();
        }
        IndexLookupResponse.Builder response = IndexLookupResponse.newBuilder().setIsAnswered(true);
        for (int index = 0; index < request.getManifestIdsCount() / 2; index++) {
            BlobId manifestId = new BlobId(request.getManifestIds(2 * index), request.getManifestIds(2 * index + 1));
            Coverage coverage = content.coverageByManifest().get(manifestId);
            if (coverage == null) {
                ManifestSources sources = catalog.findSources(
                        content.layout(),
                        manifestId,
                        request.getSourcesByManifestMap().get(index),
                        cluster.metadata().getSnapshot());
                coverage = sources == null ? null : content.computeCoverage(sources);
            }
            IndexLookupResponse.Manifest result =
                    coverage == null ? UNKNOWN_MANIFEST : findCandidates(coverage, blocksBySource);
            if (result != null) {
                response.putManifestsByIndex(index, result);
            }
        }
        return response.build();
    }

    /** Returns null if no file of the manifest can have a key. */
    private static IndexLookupResponse.@Nullable Manifest findCandidates(
            Coverage coverage, Map<IndexSource, IntArrayList> blocksBySource) {
        IndexLookupResponse.Manifest.Builder result = IndexLookupResponse.Manifest.newBuilder();
        blocksBySource.forEach((source, blocks) -> {
            int ordinal = coverage.manifest().sources.findOrdinal(source);
            if (ordinal >= 0) {
                result.addAllFileIndexes(Collections.nCopies(
                                blocks.size(), coverage.manifest().getFileIndex(ordinal)))
                        .addAllBlocks(blocks);
            }
        });
        return result.getBlocksCount() == 0 && coverage.missingOrdinals().isEmpty()
                ? null
                : result.setUncoveredFiles(coverage.encodeUncoveredFiles()).build();
    }

    /** Blocks while it builds missing lists. */
    PostingsResponse readPostings(PostingsRequest request) {
        IndexShardId shard = request.getShard();
        Lists current = lists;
        PostingsResponse.Builder response = PostingsResponse.newBuilder();
        if (current == null) {
            return response.setIsStalled(true).build();
        }
        List<ByteString> sourceKeys = IndexSource.decodeSources(request.getSources()).stream()
                .map(source -> IndexSource.encodeSources(List.of(source)))
                .toList();
        boolean isBuilding = buildMissingLists(current, shard.getIndexDigest(), sourceKeys);
        DerivedSet set = current.store.findSet(shard.getIndexDigest());
        ReadAccount account =
                sourceKeys.size() > MAX_FOREGROUND_LIST_COUNT ? ReadAccount.MAINTENANCE : createReadAccount();
        long firstHash = (long) shard.getPrefix() << IndexCluster.getHashBits(shard);
        for (ByteString sourceKey : sourceKeys) {
            DerivedEntry entry = set == null ? null : set.findEntry(sourceKey);
            Postings postings = new Postings(Postings.HASH_BITS, 0);
            boolean isRead = set != null
                    && entry != null
                    && entry.hasContent()
                    && Postings.readPostings(
                            set,
                            entry,
                            Postings.HASH_BITS,
                            firstHash,
                            firstHash + IndexCluster.getMaxHash(shard),
                            account,
                            postings::addPosting);
            response.addBuckets(isRead ? postings.encodeBucket() : ByteString.EMPTY);
            response.setIsStalled(response.getIsStalled() || !(isRead || isBuilding));
        }
        return response.build();
    }

    /** Returns whether lists are still being built. */
    private boolean buildMissingLists(Lists current, ByteString indexDigest, List<ByteString> sourceKeys) {
        DerivedSet set = current.store.findSet(indexDigest);
        List<ByteString> missingKeys = sourceKeys.stream()
                .filter(key -> set == null || set.findEntry(key) == null)
                .toList();
        missingKeys.forEach(key -> requestedLists.put(new ListKey(indexDigest, key), true));
        // A build that waits for a blocked disk would keep the owner from asking another holder.
        return !missingKeys.isEmpty()
                && !cluster.metadata().isStorageBlocked()
                && Futures.awaitResult(current.passStarter
                        .get()
                        .copy()
                        .completeOnTimeout(true, LIST_BUILD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }

    private static @Nullable Map<IndexSource, IntArrayList> findBlocks(
            ShardContent content, IndexLookupRequest request) {
        ReadAccount account = createReadAccount();
        Map<IndexSource, IntArrayList> blocksBySource = new LinkedHashMap<>();
        AtomicInteger blockCount = new AtomicInteger();
        for (Run run : content.runs()) {
            Postings.Receiver receiver = (_, ordinal, block) -> {
                IndexSource source = run.sources().asList().get(ordinal);
                blocksBySource.computeIfAbsent(source, _ -> new IntArrayList()).add(source.getFileBlock(block));
                blockCount.incrementAndGet();
            };
            for (long hash : request.getHashesList()) {
                long storedHash = hash & IndexCluster.getMaxHash(request.getShard());
                if (!run.readPostings(storedHash, storedHash, account, receiver)
                        || blockCount.get() > MAX_BLOCK_COUNT) {
                    return null;
                }
            }
        }
        return blocksBySource;
    }

    private static ReadAccount createReadAccount() {
        return new ReadAccount(ShareOwner.SYSTEM, _ -> false, _ -> {});
    }

    private <T> void registerHandler(int messageType, Parser<T> parser, Function<T, MessageLite> handler) {
        cluster.transport().registerHandler(messageType, message -> {
            T request = Payloads.parse(parser, message.getPayload());
            Thread.startVirtualThread(() ->
                    ServiceSteps.runStep(() -> message.respond(handler.apply(request)), message::respondWithError));
        });
    }
}
