package io.nyala.metadata.protocol;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.proto.BlobRequest;
import io.nyala.metadata.proto.BlobResponse;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the root and the blobs of this node's state. A blob that it has been offered, or has named in a root, stays
 * available for at least RETENTION even if the state moves on.
 */
public final class BlobServer implements AutoCloseable {
    private static final Duration RETENTION = Duration.ofSeconds(60);
    private static final int RESPONSE_BYTES = 4 << 20;

    private final Supplier<MetadataState> stateSource;
    private final RpcTransport transport;
    private final Executor executor;
    private final Registration expiryTimer;
    private volatile Map<BlobId, Blob> currentBlobs = new ConcurrentHashMap<>();
    private volatile Map<BlobId, Blob> expiringBlobs = Map.of();

    /** @param executor runs the requests, whose time grows with the state */
    public BlobServer(RpcTransport transport, Supplier<MetadataState> stateSource, Executor executor) {
        this.stateSource = stateSource;
        this.transport = transport;
        this.executor = executor;
        serveRoot(MetadataMessages.FETCH_ROOT, stateSource);
        transport.registerHandler(MetadataMessages.FETCH_BLOBS, message -> {
            List<BlobId> blobIds = BlobClient.decodeIds(message.parsePayload(BlobRequest.parser()));
            message.respondWhenComplete(CompletableFuture.supplyAsync(() -> readBlobs(blobIds), executor));
        });
        expiryTimer = transport.getControlLoop().scheduleRepeating(RETENTION, () -> {
            expiringBlobs = currentBlobs;
            currentBlobs = new ConcurrentHashMap<>();
        });
    }

    /** Answers the requests of messageType with the root of the state that source returns. */
    public void serveRoot(int messageType, Supplier<MetadataState> source) {
        transport.registerHandler(
                messageType,
                message -> CompletableFuture.runAsync(
                                () -> message.respond(Payloads.wrap(offerState(source.get()))), executor)
                        .exceptionally(error -> {
                            message.respondWithError(NyalaException.from(error));
                            return null;
                        }));
    }

    public void offerBlob(Blob blob) {
        currentBlobs.put(blob.getId(), blob);
    }

    public @Nullable Blob findBlob(BlobId blobId) {
        Blob blob = currentBlobs.get(blobId);
        return blob != null ? blob : expiringBlobs.get(blobId);
    }

    @Override
    public void close() {
        expiryTimer.close();
    }

    /** Returns the root. Encodes one at a time, since all workers of a restored cluster ask at once. */
    private synchronized ByteString offerState(MetadataState state) {
        state.forEachBlob(this::offerBlob);
        return StateCodec.encodeRoot(state);
    }

    private BlobResponse readBlobs(List<BlobId> blobIds) {
        BlobResponse.Builder response = BlobResponse.newBuilder();
        long responseBytes = 0;
        for (int index = 0; index < blobIds.size() && responseBytes < RESPONSE_BYTES; index++) {
            Blob blob = findBlob(blobIds.get(index));
            if (blob == null) {
                stateSource.get().forEachBlob(this::offerBlob);
                blob = findBlob(blobIds.get(index));
            }
            if (blob == null) {
                throw new NyalaException(
                        SqlState.UNDEFINED_OBJECT, "this node has no metadata blob " + blobIds.get(index));
            }
            response.addContents(blob.getBytes());
            responseBytes += blob.getSizeBytes();
        }
        return response.build();
    }
}
