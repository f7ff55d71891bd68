package io.nyala.coordinator.index;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.share.ShareOwner;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.rpc.Payloads;
import io.nyala.runtime.proto.IndexLookupRequest;
import io.nyala.runtime.proto.IndexLookupResponse;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.runtime.proto.PostingsRequest;
import io.nyala.runtime.proto.PostingsResponse;
import io.nyala.storage.derived.DerivedEntry;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.read.ReadAccount;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers lookups in this worker's shards, and serves the postings of its files to the owners of shards. Thread-safe. */
public final class IndexServer {
    /** With more blocks, a scan is about as fast. */
    private static final int MAX_BLOCK_COUNT = 100_000;

    final IndexCluster cluster;
    final IndexCatalog catalog = new IndexCatalog();
    final Map<IndexShardId, ShardContent> contentsByShard = new ConcurrentHashMap<>();

    private final Function<ByteString, @Nullable DerivedSet> setFinder;

    public IndexServer(IndexCluster cluster, Function<ByteString, @Nullable DerivedSet> setFinder) {
        this.cluster = cluster;
        this.setFinder = setFinder;
        registerHandler(IndexCluster.LOOKUP_MESSAGE, IndexLookupRequest.parser(), this::lookUpHashes);
        registerHandler(IndexCluster.POSTINGS_MESSAGE, PostingsRequest.parser(), this::readPostings);
    }

    public IndexCatalog getCatalog() {
        return catalog;
    }

    IndexLookupResponse lookUpHashes(IndexLookupRequest request) {
        ShardContent content = contentsByShard.get(request.getShard());
        Map<IndexSource, IntArrayList> blocksBySource =
                content == null ? null : findBlocks(content, request.getHashesList());
        IndexLookupResponse.Builder response = IndexLookupResponse.newBuilder();
        if (content == null || blocksBySource == null) {
            return response.build();
        }
        for (IndexLookupRequest.Manifest manifest : request.getManifestsList()) {
            ManifestSources sources = catalog.findSources(
                    content.layout, manifest, cluster.metadata().getSnapshot());
            IndexLookupResponse.Manifest.Builder result =
                    IndexLookupResponse.Manifest.newBuilder().setIsUnknown(sources == null);
            if (sources != null) {
                result.setUncoveredFiles(content.getUncoveredFiles(sources));
                blocksBySource.forEach((source, blocks) -> {
                    Integer fileIndex = sources.fileIndexesBySource().get(source);
                    if (fileIndex != null) {
                        result.addAllFileIndexes(Collections.nCopies(blocks.size(), fileIndex))
                                .addAllBlocks(blocks);
                    }
                });
            }
            response.addManifests(result);
        }
        return response.build();
    }

    PostingsResponse readPostings(PostingsRequest request) {
        IndexShardId shard = request.getShard();
        DerivedSet set = setFinder.apply(shard.getIndexDigest());
        long firstHash = (long) shard.getPrefix() << IndexCluster.getHashBits(shard);
        PostingsResponse.Builder response = PostingsResponse.newBuilder();
        for (IndexSource source : IndexSource.decodeSources(request.getSources())) {
            DerivedEntry entry = set == null ? null : set.findEntry(IndexSource.encodeSources(List.of(source)));
            LongArrayList postings = set == null || entry == null || !entry.hasContent()
                    ? null
                    : Postings.readPostings(
                            set,
                            entry,
                            Postings.HASH_BITS,
                            firstHash,
                            firstHash + IndexCluster.getMaxHash(shard),
                            ReadAccount.MAINTENANCE);
            response.addBuckets(
                    postings == null
                            ? ByteString.EMPTY
                            : Postings.encodeBucket(postings.elements(), 0, postings.size()));
        }
        return response.build();
    }

    private static @Nullable Map<IndexSource, IntArrayList> findBlocks(ShardContent content, List<Long> hashes) {
        ReadAccount account = new ReadAccount(ShareOwner.SYSTEM, _ -> false, _ -> {});
        Map<IndexSource, IntArrayList> blocksBySource = new HashMap<>();
        int blockCount = 0;
        for (Map.Entry<ByteString, List<IndexSource>> run : content.sourcesByRunKey.entrySet()) {
            for (long hash : hashes) {
                long storedHash = hash & IndexCluster.getMaxHash(content.shard);
                LongArrayList postings = content.readRun(run.getKey(), storedHash, storedHash, account);
                if (postings == null || blockCount + postings.size() > MAX_BLOCK_COUNT) {
                    return null;
                }
                blockCount += postings.size();
                for (long posting : postings.toLongArray()) {
                    IndexSource source = run.getValue().get(Postings.getOrdinal(posting));
                    blocksBySource
                            .computeIfAbsent(source, _ -> new IntArrayList())
                            .add(source.getFileBlock(posting));
                }
            }
        }
        return blocksBySource;
    }

    private <T> void registerHandler(int messageType, Parser<T> parser, Function<T, MessageLite> handler) {
        cluster.transport().registerHandler(messageType, message -> {
            T request = Payloads.parse(parser, message.getPayload());
            Thread.startVirtualThread(() -> {
                try {
                    message.respond(handler.apply(request));
                } catch (RuntimeException e) {
                    message.respondWithError(e);
                }
            });
        });
    }
}
