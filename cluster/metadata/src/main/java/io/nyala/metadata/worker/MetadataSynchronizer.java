package io.nyala.metadata.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.BlobRequest;
import io.nyala.metadata.proto.BlobResponse;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.protocol.BlobClient;
import io.nyala.metadata.protocol.BlobServer;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.Topic;
import io.nyala.topic.TopicPublisher;
import io.nyala.topic.TopicSink;
import io.nyala.topic.TopicSnapshot;
import io.nyala.topic.TopicSubscriber;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the local metadata up to date: by deltas from the catalog or a peer where possible, and otherwise by a copy of the
 * source's root and of the blobs that the local metadata lacks.
 */
final class MetadataSynchronizer implements TopicSink, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataSynchronizer.class);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_BLOB_SOURCE_COUNT = 3;

    private final RpcTransport transport;
    private final LocalMetadata metadata;
    private final MetadataRuntime runtime;
    private final Supplier<List<NodeAddress>> blobSources;
    private final BlobServer blobServer;
    private final TopicSubscriber subscriber;
    private CompletableFuture<?> runningRepair = CompletableFuture.completedFuture(null);
    private int repairCount;

    @GuardedBy("this")
    private CompletableFuture<MetadataState> runningCopy = CompletableFuture.completedFuture(MetadataState.INITIAL);

    /**
     * @param positionBeforeRead the local metadata's position before the read
     * @param wasStable whether the commits up to that position were known to be stable
     * @param isLeaderProvisional whether the leader that has answered may still adopt a commit that its epoch supersedes
     */
    record CatalogRead(LogPosition positionBeforeRead, boolean wasStable, BooleanSupplier isLeaderProvisional) {}

    /**
     * @param publishers the serving catalog replica, if any
     * @param blobSources the nodes to ask for the manifests of a bulk change, in order
     */
    MetadataSynchronizer(
            RpcTransport transport,
            LocalMetadata metadata,
            MetadataRuntime runtime,
            Supplier<List<NodeAddress>> publishers,
            Supplier<List<NodeAddress>> blobSources) {
        this.transport = transport;
        this.metadata = metadata;
        this.runtime = runtime;
        this.blobSources = blobSources;
        blobServer = new BlobServer(transport, metadata::getState, runtime.backgroundExecutor());
        subscriber = new TopicSubscriber(transport, Topic.METADATA, publishers, this, runtime.applyExecutor());
    }

    void start() {
        transport.registerHandler(MetadataMessages.PREFETCH_BLOBS, this::handlePrefetch);
        new TopicPublisher(transport, Topic.METADATA, metadata);
        subscriber.start();
    }

    /** As TopicSubscriber.offerDeltas. */
    void offerDeltas(long baseVersion, List<ByteString> deltas) {
        subscriber.offerDeltas(baseVersion, deltas);
    }

    void resubscribe() {
        subscriber.resubscribe();
    }

    /** Starts to replace the content of files that a read has found to be corrupt. Call on the control loop. */
    void repairCorruptFiles() {
        if (!runningRepair.isDone() || !Blob.hasBlobInCorruptFile(metadata.getState()::forEachBlob)) {
            return;
        }
        List<NodeAddress> sources = blobSources.get();
        if (!sources.isEmpty()) {
            NodeAddress source = sources.get(Math.floorMod(repairCount++, sources.size()));
            LOG.error("A metadata file is corrupt; copying its content from {}", source);
            runningRepair = copyState(source).thenRunAsync(metadata::storeWholeState, runtime.applyExecutor());
        }
    }

    /**
     * Completes once the local metadata contains position, which the node at source has applied.
     *
     * @param read null unless position is a linearizable read of the catalog. Only such a read proves that a contradicting
     *     replica is the one that has forked.
     */
    CompletableFuture<Void> catchUp(NodeAddress source, LogPosition position, @Nullable CatalogRead read) {
        // Deltas that have already arrived are ahead of this task on the apply executor.
        return CompletableFuture.supplyAsync(() -> isBehind(position), runtime.applyExecutor())
                .thenCompose(behind -> behind
                        ? subscriber.fetchFrom(source, Lane.CONTROL, FETCH_TIMEOUT)
                        : CompletableFuture.completedFuture(null))
                .handle((_, error) -> error)
                .thenCompose(error -> {
                    if (!isBehind(position)) {
                        return CompletableFuture.completedFuture(null);
                    }
                    boolean unreachable =
                            error != null && NyalaException.from(error).hasKind(ErrorKind.UNREACHABLE_PEER);
                    return unreachable
                            ? CompletableFuture.failedFuture(error)
                            : copyState(source)
                                    .thenAcceptAsync(copy -> resolveFork(copy, position, read), runtime.applyExecutor())
                                    .thenRun(() -> checkReached(position));
                });
    }

    @Override
    public long getEpoch() {
        return 0;
    }

    @Override
    public long getVersion() {
        return metadata.getState().getVersion();
    }

    @Override
    public void applyDeltas(List<ByteString> deltas) {
        int appliedCount = 0;
        for (int index = 0; index < deltas.size(); index++) {
            List<BlobId> blobIds = Delta.readBlobIds(deltas.get(index));
            if (!blobIds.isEmpty()) {
                if (appliedCount < index) {
                    metadata.applyDeltas(deltas.subList(appliedCount, index), Map.of());
                }
                metadata.applyDeltas(List.of(deltas.get(index)), obtainBlobs(blobIds));
                appliedCount = index + 1;
            }
        }
        if (appliedCount < deltas.size()) {
            metadata.applyDeltas(deltas.subList(appliedCount, deltas.size()), Map.of());
        }
    }

    /** Starts the copy and ends the subscription, so that the apply executor stays free for other routes meanwhile. */
    @Override
    public void applySnapshot(long epoch, TopicSnapshot snapshot, NodeAddress sourceAddress) {
        copyState(sourceAddress);
        throw new NyalaException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "version " + getVersion() + " is beyond the log's retention, so the state is being copied");
    }

    @Override
    public void close() {
        subscriber.close();
        blobServer.close();
    }

    private boolean isBehind(LogPosition position) {
        return !Histories.containsPosition(metadata.getState(), position);
    }

    /** Local metadata that has entered another epoch since the read may be following a later leader. */
    private void resolveFork(MetadataState copy, LogPosition position, @Nullable CatalogRead read) {
        if (read != null
                && read.positionBeforeRead().getEpochId()
                        == metadata.getState().getLineage().getEpochId()
                && isBehind(position)
                && Histories.containsPosition(copy, position)
                && !(read.isLeaderProvisional().getAsBoolean() && canBeAdoptedBy(copy))) {
            metadata.leaveFork(
                    copy,
                    read.wasStable()
                            && read.positionBeforeRead()
                                    .equals(metadata.getState().getPosition()));
            subscriber.resubscribe();
        }
    }

    /** Whether the leader of catalogState can still adopt the local metadata's superseded commits, because it would lose none of its own. */
    private boolean canBeAdoptedBy(MetadataState catalogState) {
        MetadataState state = metadata.getState();
        return Histories.supersedesCommits(catalogState, state) && Histories.containsCommits(state, catalogState);
    }

    private void checkReached(LogPosition position) {
        if (isBehind(position)) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "this worker has not reached metadata version " + position.getVersion() + " yet");
        }
    }

    private synchronized CompletableFuture<MetadataState> copyState(NodeAddress source) {
        if (runningCopy.isDone()) {
            runningCopy = new BlobClient(transport, source, runtime.backgroundExecutor())
                    .fetchState(metadata.getState(), this::storeBlobs)
                    .thenApplyAsync(
                            copy -> {
                                metadata.repairBlobs(copy);
                                if (metadata.advanceTo(copy)) {
                                    subscriber.resubscribe();
                                }
                                return copy;
                            },
                            runtime.applyExecutor());
        }
        return runningCopy;
    }

    private void storeBlobs(List<Blob> blobs) {
        try {
            runtime.storage().storeBlobs(blobs);
        } catch (IOException e) {
            LOG.warn("Cannot store {} metadata blobs, which stay on the heap: {}", blobs.size(), e.toString());
        }
    }

    /** Normally the catalog has had the blobs prefetched. If no source has them any more, the state is copied. */
    private Map<BlobId, Blob> obtainBlobs(List<BlobId> blobIds) {
        List<NodeAddress> sources = blobSources.get();
        for (NodeAddress source : sources.subList(0, Math.min(sources.size(), MAX_BLOB_SOURCE_COUNT))) {
            try {
                Futures.awaitResult(prefetchBlobs(blobIds, source));
                break;
            } catch (NyalaException e) {
                LOG.info("Cannot fetch the manifests of a bulk change from {}: {}", source, e.getMessage());
            }
        }
        List<Blob> blobs = blobIds.stream()
                .map(blobServer::findBlob)
                .filter(Objects::nonNull)
                .toList();
        if (blobs.size() < blobIds.size()) {
            sources.stream().findFirst().ifPresent(this::copyState);
            throw new NyalaException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the manifests of metadata version " + (getVersion() + 1) + " are unavailable");
        }
        return Blob.indexBlobs(blobs);
    }

    private CompletableFuture<Void> prefetchBlobs(List<BlobId> blobIds, NodeAddress source) {
        List<BlobId> missingIds = blobIds.stream()
                .filter(blobId -> blobServer.findBlob(blobId) == null)
                .toList();
        return new BlobClient(transport, source, runtime.backgroundExecutor())
                .fetchBlobs(missingIds, blobs -> blobs.forEach(blobServer::offerBlob));
    }

    private void handlePrefetch(InboundMessage message) {
        BlobRequest request = message.parsePayload(BlobRequest.parser());
        message.respondWhenComplete(
                prefetchBlobs(BlobClient.decodeIds(request), NodeAddress.parse(request.getSourceAddress()))
                        .thenApply(_ -> BlobResponse.getDefaultInstance()));
    }
}
