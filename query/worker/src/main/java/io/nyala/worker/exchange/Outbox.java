package io.nyala.worker.exchange;

import com.google.protobuf.ByteString;
import io.nyala.execution.exchange.RoutedSink;
import io.nyala.plan.routing.KeyRoutes;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.BatchCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The output of one fragment on this node: one stream per node of the consuming fragment. */
public final class Outbox implements RoutedSink {
    private final List<OutboundStream> streams;
    private final @Nullable KeyRoutes keyRoutes;
    private final @Nullable RelayClient relayClient;
    private final Runnable finishListener;

    Outbox(
            List<OutboundStream> streams,
            @Nullable KeyRoutes keyRoutes,
            @Nullable RelayClient relayClient,
            Runnable finishListener) {
        this.relayClient = relayClient;
        this.keyRoutes = keyRoutes;
        this.streams = streams;
        this.finishListener = finishListener;
    }

    /** Completes when every receiver has the whole output or needs no more of it. */
    public CompletableFuture<Void> getDeliveryFuture() {
        return CompletableFuture.allOf(
                streams.stream().map(stream -> stream.doneFuture).toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the longest silence among the connections of the undelivered streams. It takes no lock. */
    public long getMaxSilentNanos() {
        return streams.stream().mapToLong(OutboundStream::getSilentNanos).max().orElse(0);
    }

    /** Releases the streams without ending them, so no receiver treats the rows that it has received as the complete output. */
    public void abortOutput() {
        streams.forEach(OutboundStream::stopStream);
    }

    @Override
    public int getReceiverCount() {
        return streams.size();
    }

    @Override
    public long getWindowBytes() {
        return streams.getFirst().windowBytes;
    }

    @Override
    public void sendBatch(int receiverIndex, Batch batch) {
        sendToStreams(List.of(streams.get(receiverIndex)), batch);
    }

    @Override
    public void broadcastBatch(Batch batch) {
        sendToStreams(streams, batch);
    }

    @Override
    public KeyRoutes getKeyRoutes() {
        return Objects.requireNonNull(keyRoutes);
    }

    @Override
    public void multicastBatch(int[] receiverIndexes, Batch batch) {
        List<OutboundStream> receivers = new ArrayList<>(receiverIndexes.length);
        for (int receiverIndex : receiverIndexes) {
            receivers.add(streams.get(receiverIndex));
        }
        sendToStreams(receivers, batch);
    }

    @Override
    public CompletableFuture<Void> getWritableFuture() {
        List<CompletableFuture<Void>> blockedFutures = new ArrayList<>(0);
        for (OutboundStream stream : streams) {
            CompletableFuture<Void> future = stream.getWritableFuture();
            if (!future.isDone()) {
                blockedFutures.add(future);
            }
        }
        return CompletableFuture.allOf(blockedFutures.toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public boolean isAbandoned() {
        for (OutboundStream stream : streams) {
            if (!stream.doneFuture.isDone()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void finishOutput() {
        if (relayClient != null) {
            relayClient.finishSmallStreams(streams);
        }
        for (OutboundStream stream : streams) {
            if (!stream.doneFuture.isDone()) {
                stream.finishStream();
            }
        }
        finishListener.run();
    }

    private static void sendToStreams(List<OutboundStream> receivers, Batch batch) {
        ByteString[] encodedBatch = new ByteString[1];
        Supplier<ByteString> encoder = () -> {
            if (encodedBatch[0] == null) {
                encodedBatch[0] = BatchCodec.encodeBatch(batch);
            }
            return encodedBatch[0];
        };
        for (OutboundStream stream : receivers) {
            stream.sendBatch(batch, encoder);
        }
    }
}
