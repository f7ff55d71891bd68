package io.nyala.metadata.protocol;

import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.proto.BlobRequest;
import io.nyala.metadata.proto.BlobResponse;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Fetches blobs and whole states from the BlobServer of one node, and verifies each blob against its id.
 *
 * @param executor hashes, decodes and passes on what arrives
 */
public record BlobClient(RpcTransport transport, NodeAddress address, Executor executor) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final int IDS_PER_REQUEST = 4096;

    public static BlobRequest.Builder encodeIds(List<BlobId> blobIds) {
        BlobRequest.Builder request = BlobRequest.newBuilder();
        blobIds.forEach(blobId -> request.addIdHalves(blobId.high()).addIdHalves(blobId.low()));
        return request;
    }

    public static List<BlobId> decodeIds(BlobRequest request) {
        return IntStream.range(0, request.getIdHalvesCount() / 2)
                .mapToObj(index -> new BlobId(request.getIdHalves(2 * index), request.getIdHalves(2 * index + 1)))
                .toList();
    }

    /** Passes the blobs to batchSink, a few megabytes at a time. */
    public CompletableFuture<Void> fetchBlobs(List<BlobId> blobIds, Consumer<List<Blob>> batchSink) {
        if (blobIds.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        BlobRequest request = encodeIds(blobIds.subList(0, Math.min(blobIds.size(), IDS_PER_REQUEST)))
                .build();
        return transport
                .getConnection(address, Lane.BULK)
                .request(MetadataMessages.FETCH_BLOBS, request, BlobResponse.parser(), REQUEST_TIMEOUT)
                .thenComposeAsync(
                        response -> {
                            List<Blob> blobs = response.getContentsList().stream()
                                    .map(Blob::new)
                                    .toList();
                            if (blobs.isEmpty()
                                    || !blobs.stream()
                                            .map(Blob::getId)
                                            .toList()
                                            .equals(blobIds.subList(0, blobs.size()))) {
                                throw new NyalaException(
                                        SqlState.DATA_CORRUPTED,
                                        "a metadata blob from " + address + " does not match its hash");
                            }
                            batchSink.accept(blobs);
                            return fetchBlobs(blobIds.subList(blobs.size(), blobIds.size()), batchSink);
                        },
                        executor);
    }

    /** Fetches the node's state, with only the blobs that base lacks. batchSink sees those blobs as they arrive. */
    public CompletableFuture<MetadataState> fetchState(MetadataState base, Consumer<List<Blob>> batchSink) {
        return fetchState(MetadataMessages.FETCH_ROOT, base, batchSink);
    }

    /** @param rootMessageType selects the state; see BlobServer.serveRoot */
    public CompletableFuture<MetadataState> fetchState(
            int rootMessageType, MetadataState base, Consumer<List<Blob>> batchSink) {
        return transport
                .getConnection(address, Lane.BULK)
                .request(rootMessageType, Unpooled.EMPTY_BUFFER, Payloads::copyBytes, REQUEST_TIMEOUT)
                .thenComposeAsync(
                        root -> {
                            Map<BlobId, Blob> blobs = base.indexBlobs();
                            blobs.values().removeIf(Blob::isInCorruptFile);
                            List<BlobId> missingIds = StateCodec.readBlobIds(root).stream()
                                    .filter(blobId -> !blobs.containsKey(blobId))
                                    .distinct()
                                    .toList();
                            return fetchBlobs(
                                            missingIds,
                                            batchSink.andThen(
                                                    batch -> batch.forEach(blob -> blobs.put(blob.getId(), blob))))
                                    .thenApply(_ -> StateCodec.decodeRoot(root, blobs));
                        },
                        executor);
    }
}
