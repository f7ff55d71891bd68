package io.nyala.coordinator.index;

import io.nyala.common.Futures;
import io.nyala.execution.index.IndexLayout;
import io.nyala.execution.index.IndexSource;
import io.nyala.execution.index.Postings;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.TableIndex;
import io.nyala.optimizer.TableIndex.Candidates;
import io.nyala.rpc.Lane;
import io.nyala.runtime.proto.IndexLookupRequest;
import io.nyala.runtime.proto.IndexLookupResponse;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.vector.FlatVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Looks up keys at the owners of their shards. */
public record IndexClient(IndexServer server, IndexLayout layout) implements TableIndex {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    /** The next owner is asked too if one has not answered by then. */
    private static final long HEDGE_DELAY_MILLIS = 25;
    /** An owner that lacks more files is probably still building, so the next one is asked. */
    private static final int MAX_UNCOVERED_FILE_COUNT = 64;

    private static final IndexLookupResponse NO_RESPONSE = IndexLookupResponse.getDefaultInstance();

    private record Target(WorkerInfo owner, IndexShardId shard) {}

    @Override
    public List<Candidates> findCandidates(TableMetadata table, List<Manifest> manifests, FlatVector keys) {

        int bitCount = server.cluster.getShardBitCount(
                server.cluster.metadata().getSnapshot().findTable(table.getId()).orElse(table));
        List<CompletableFuture<IndexLookupResponse>> responses = new ArrayList<>();
        IntStream.range(0, manifests.isEmpty() ? 0 : keys.size())
                .mapToObj(row -> IndexLayout.hashKey(keys, row))
                .collect(Collectors.groupingBy(hash -> (int) (hash >> (Postings.HASH_BITS - bitCount))))
                .forEach((prefix, hashes) -> responses.add(askTargets(
                        listTargets(bitCount, prefix), target -> lookUpHashes(target, hashes, table, manifests))));
        List<Candidates> candidates = new ArrayList<>(Collections.nCopies(manifests.size(), Candidates.NONE));
        for (CompletableFuture<IndexLookupResponse> future : responses) {
            IndexLookupResponse response = Futures.awaitResult(future);
            if (!isComplete(response)) {
                return manifests.stream().map(Candidates::ofAllFiles).toList();
            }
            response.getManifestsByIndexMap().forEach((index, manifest) -> {
                if (candidates.get(index).isEmpty()) {
                    candidates.set(index, new Candidates(new BitSet(), new HashMap<>()));
                }
                addCandidates(manifest, candidates.get(index));
            });
        }
        return candidates;
    }

    /** The owners of the parent shard come last. They keep it for a while after the table has outgrown it. */
    private Iterator<Target> listTargets(int bitCount, int prefix) {
        return IntStream.rangeClosed(0, Math.min(1, bitCount))
                .mapToObj(shift -> IndexCluster.createShardId(layout, bitCount - shift, prefix >> shift))
                .flatMap(shard -> server.cluster.listOwners(shard).stream()
                        .filter(owner -> owner.state() != WorkerState.DEAD)
                        .sorted(Comparator.comparing((WorkerInfo owner) -> owner.slow() || !owner.isAvailable())
                                .thenComparing(owner -> !server.cluster.isLocal(owner)))
                        .map(owner -> new Target(owner, shard)))
                .iterator();
    }

    /** Returns the first response with few uncovered files, or else the best one. It never fails. */
    private static CompletableFuture<IndexLookupResponse> askTargets(
            Iterator<Target> targets, Function<Target, CompletableFuture<IndexLookupResponse>> sender) {
        if (!targets.hasNext()) {
            return CompletableFuture.completedFuture(NO_RESPONSE);
        }
        CompletableFuture<IndexLookupResponse> first =
                sender.apply(targets.next()).exceptionally(_ -> NO_RESPONSE);
        return first.copy()
                .completeOnTimeout(NO_RESPONSE, HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                .thenCompose(response -> countUncoveredFiles(response) <= MAX_UNCOVERED_FILE_COUNT
                        ? first
                        : chooseResponse(first, askTargets(targets, sender)));
    }

    private static CompletableFuture<IndexLookupResponse> chooseResponse(
            CompletableFuture<IndexLookupResponse> first, CompletableFuture<IndexLookupResponse> second) {
        return first.applyToEither(second, Function.identity())
                .thenCompose(response -> countUncoveredFiles(response) <= MAX_UNCOVERED_FILE_COUNT
                        ? CompletableFuture.completedFuture(response)
                        : first.thenCombine(
                                second,
                                BinaryOperator.minBy(Comparator.comparingInt(IndexClient::countUncoveredFiles))));
    }

    /** Names each manifest by its id, and lists the files only of those that the owner does not know. */
    private CompletableFuture<IndexLookupResponse> lookUpHashes(
            Target target, List<Long> hashes, TableMetadata table, List<Manifest> manifests) {
        IndexLookupRequest.Builder request =
                IndexLookupRequest.newBuilder().setShard(target.shard).addAllHashes(hashes);
        for (Manifest manifest : manifests) {
            BlobId id = IndexCatalog.getManifestId(manifest);
            request.addManifestIds(id.high()).addManifestIds(id.low());
        }
        return sendRequest(target.owner, request.build())
                .thenCompose(response -> isComplete(response) || !response.getIsAnswered()
                        ? CompletableFuture.completedFuture(response)
                        : CompletableFuture.runAsync(
                                        () -> addUnknownFiles(request, response, table, manifests),
                                        Thread::startVirtualThread)
                                .thenCompose(_ -> sendRequest(target.owner, request.build())));
    }

    private void addUnknownFiles(
            IndexLookupRequest.Builder request,
            IndexLookupResponse response,
            TableMetadata table,
            List<Manifest> manifests) {
        response.getManifestsByIndexMap().forEach((index, manifest) -> {
            if (manifest.getIsUnknown()) {
                request.putSourcesByManifest(
                        index,
                        IndexLookupRequest.FileSources.newBuilder()
                                .addAllFiles(
                                        IndexCatalog.listSourcesByFile(layout, table, manifests.get(index)).stream()
                                                .map(IndexSource::encodeSources)
                                                .toList())
                                .build());
            }
        });
    }

    private CompletableFuture<IndexLookupResponse> sendRequest(WorkerInfo owner, IndexLookupRequest request) {
        return server.cluster.isLocal(owner)
                ? CompletableFuture.supplyAsync(() -> server.lookUpHashes(request), Thread::startVirtualThread)
                        .orTimeout(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                : owner.getConnection(server.cluster.transport(), Lane.CONTROL)
                        .request(IndexCluster.LOOKUP_MESSAGE, request, IndexLookupResponse.parser(), REQUEST_TIMEOUT);
    }

    private static boolean isComplete(IndexLookupResponse response) {
        return response.getIsAnswered()
                && response.getManifestsByIndexMap().values().stream()
                        .noneMatch(IndexLookupResponse.Manifest::getIsUnknown);
    }

    private static int countUncoveredFiles(IndexLookupResponse response) {
        return isComplete(response)
                ? response.getManifestsByIndexMap().values().stream()
                        .mapToInt(manifest -> getUncoveredFiles(manifest).cardinality())
                        .sum()
                : Integer.MAX_VALUE;
    }

    private static BitSet getUncoveredFiles(IndexLookupResponse.Manifest manifest) {
        return BitSet.valueOf(manifest.getUncoveredFiles().toByteArray());
    }

    private static void addCandidates(IndexLookupResponse.Manifest manifest, Candidates candidates) {
        candidates.uncoveredFiles().or(getUncoveredFiles(manifest));
        for (int index = 0; index < manifest.getBlocksCount(); index++) {
            candidates
                    .blocksByFile()
                    .computeIfAbsent(manifest.getFileIndexes(index), _ -> new BitSet())
                    .set(manifest.getBlocks(index));
        }
    }
}
