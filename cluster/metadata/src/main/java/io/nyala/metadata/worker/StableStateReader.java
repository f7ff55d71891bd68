package io.nyala.metadata.worker;

import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.fence.StablePositions;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.StablePositionResponse;
import io.nyala.metadata.protocol.BlobClient;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Implements FenceEnvironment.readStableState. Confined to the control loop. */
final class StableStateReader {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    private final RpcTransport transport;
    private final CatalogLink link;
    private final Executor backgroundExecutor;
    private final StablePositions stablePositions;
    private CompletableFuture<MetadataState> lastCopy = CompletableFuture.completedFuture(MetadataState.INITIAL);

    StableStateReader(
            RpcTransport transport, CatalogLink link, Executor backgroundExecutor, StablePositions stablePositions) {
        this.transport = transport;
        this.link = link;
        this.backgroundExecutor = backgroundExecutor;
        this.stablePositions = stablePositions;
    }

    CompletableFuture<MetadataState> readStableState(MetadataState state) {
        CatalogLink.Leader leader = link.findLeader();
        if (leader == null) {
            return CompletableFuture.failedFuture(
                    new NyalaException(SqlState.CANNOT_CONNECT_NOW, link.describeOutage()));
        }
        return leader.connection()
                .request(
                        MetadataMessages.READ_STABLE_POSITION,
                        Unpooled.EMPTY_BUFFER,
                        payload -> Payloads.parse(StablePositionResponse.parser(), payload),
                        READ_TIMEOUT)
                .thenComposeAsync(
                        response -> {
                            stablePositions.recordPosition(response.getPosition());
                            if (stablePositions.isStable(state)) {
                                return CompletableFuture.completedFuture(state);
                            }
                            return response.getBlocked()
                                    ? copyState(leader.address(), response.getPosition(), state)
                                    : CompletableFuture.failedFuture(createUnstableError(state));
                        },
                        transport.getControlLoop());
    }

    /** Releases the memory of the last copy once localState makes it unnecessary. Call periodically. */
    void discardCopy(MetadataState localState) {
        if (lastCopy.isDone() && stablePositions.isStable(localState)) {
            lastCopy = CompletableFuture.completedFuture(MetadataState.INITIAL);
        }
    }

    /** All queries share one copy for as long as the catalog stays at position. */
    private CompletableFuture<MetadataState> copyState(NodeAddress source, LogPosition position, MetadataState base) {
        if (lastCopy.isCompletedExceptionally()
                || (lastCopy.isDone() && !Histories.containsPosition(lastCopy.join(), position))) {
            lastCopy = new BlobClient(transport, source, backgroundExecutor)
                    .fetchState(MetadataMessages.FETCH_STABLE_ROOT, base, _ -> {});
        }
        return lastCopy.thenApply(copy -> {
            if (!Histories.containsPosition(copy, position)) {
                throw createUnstableError(base);
            }
            return copy;
        });
    }

    private static NyalaException createUnstableError(MetadataState state) {
        return new NyalaException(
                SqlState.CANNOT_CONNECT_NOW,
                "a majority of the witnesses has not confirmed metadata version " + state.getVersion());
    }
}
