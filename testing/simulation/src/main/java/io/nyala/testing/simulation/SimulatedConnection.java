package io.nyala.testing.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.ConnectionClosedException.Reason;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.protocol.CloseListeners;
import io.nyala.rpc.protocol.ConnectionPool;
import io.nyala.rpc.protocol.ConnectionUsage;
import io.nyala.rpc.protocol.PooledConnection;
import io.nyala.rpc.protocol.ProtocolRange;
import io.nyala.rpc.protocol.SilenceTimer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection in a SimulatedNetwork. An exception other than a NyalaException in a handler ends the run. */
final class SimulatedConnection implements PooledConnection {
    private final SimulatedTransport process;
    private final String peerName;
    private final SimulatedNetwork.Link link;
    private final CloseListeners closeListeners = new CloseListeners();
    private final ConnectionUsage usage = new ConnectionUsage();
    private final SilenceTimer silenceTimer = new SilenceTimer(TransportConfig.DEFAULT_SILENCE_TIMEOUT);
    private final List<Consumer<SimulatedConnection>> queuedFrames = new ArrayList<>();
    private @Nullable SimulatedConnection peerEnd;
    private @Nullable NodeIdentity peer;
    private long peerClusterId;

    private SimulatedConnection(SimulatedTransport process, String peerName) {
        this.process = process;
        this.peerName = peerName;
        this.link = process.network.new Link(process.getLocalIdentity().name(), peerName);
        process.connections.add(this);
        process.watchedConnections.add(this);
    }

    static SimulatedConnection open(SimulatedTransport process, ConnectionPool.Target target) {
        SimulatedConnection initiator =
                new SimulatedConnection(process, target.address().host());
        NodeIdentity identity = process.getLocalIdentity();
        initiator.addCloseListener(_ -> process.pool.removeConnection(target, initiator));
        if (process.isDisconnected()) {
            initiator.close("the process is disconnected");
        } else {
            initiator.link.transmit(() -> initiator.acceptAtPeer(identity, target));
        }
        return initiator;
    }

    @Override
    public long getPeerClusterId() {
        return peerClusterId;
    }

    @Override
    public NodeIdentity getPeer() {
        return Objects.requireNonNull(peer, "the handshake has not completed");
    }

    @Override
    public int getProtocolVersion() {
        return peer == null ? 0 : ProtocolRange.SUPPORTED.maxVersion();
    }

    void checkCluster() {
        ConnectionClosedException mismatch = process.getClusterIdentity().checkPeer(peerName, peerClusterId);
        if (mismatch != null) {
            close(mismatch);
        }
    }

    @Override
    public boolean isOpen() {
        return closeListeners.getCause() == null;
    }

    @Override
    public void send(int messageType, ByteBuf payload) {
        byte[] bytes = takeBytes(payload);
        sendFrame(bytes.length, receiver -> receiver.routeMessage(messageType, bytes, null));
    }

    @Override
    public <T> CompletableFuture<T> request(
            int messageType, ByteBuf payload, Function<ByteBuf, T> decoder, Duration timeout) {
        byte[] bytes = takeBytes(payload);
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        List<Registration> registrations = List.of(
                watch(),
                addCloseListener(response::completeExceptionally),
                process.schedule(
                        timeout,
                        () -> response.completeExceptionally(new NyalaException(
                                SqlState.CONNECTION_FAILURE,
                                "no response from " + peerName + " within " + timeout.toMillis() + " ms"))));
        response.whenComplete((_, _) -> registrations.forEach(Registration::close));
        sendFrame(
                bytes.length,
                receiver -> process.network.deliverMessage(
                        receiver.process,
                        messageType,
                        receiver,
                        () -> receiver.routeMessage(messageType, bytes, response)));
        return response.thenApply(responseBytes -> decoder.apply(Unpooled.wrappedBuffer(responseBytes)));
    }

    @Override
    public Registration addCloseListener(Consumer<ConnectionClosedException> listener) {
        return closeListeners.addListener(listener);
    }

    @Override
    public long getSilentNanos() {
        return silenceTimer.getSilentNanos();
    }

    @Override
    public Registration watch() {
        process.watchedConnections.add(this);
        return usage.addWatch();
    }

    @Override
    public ConnectionUsage getUsage() {
        return usage;
    }

    @Override
    public void close(String reason) {
        close(new ConnectionClosedException(Reason.CLOSED, "connection to " + peerName + " failed: " + reason));
    }

    void handleTick(long stepNanos) {
        if (!isOpen() || (peer != null && !usage.isWatched())) {
            silenceTimer.resetSilence();
            process.watchedConnections.remove(this);
            return;
        }
        switch (silenceTimer.addSilence(stepNanos)) {
            case CLOSE ->
                close(new ConnectionClosedException(Reason.SILENCE, peerName + ": " + silenceTimer.describeTimeout()));
            case PING -> sendFrame(0, receiver -> receiver.sendFrame(0, _ -> {}));
            case WAIT -> {}
        }
    }

    private void close(ConnectionClosedException cause) {
        if (closeListeners.setCause(cause)) {
            process.connections.remove(this);
            process.execute(closeListeners::notifyListeners);
            link.transmit(() -> {
                SimulatedConnection receiver = peerEnd;
                if (receiver != null) {
                    receiver.process.runTask(() -> receiver.close("closed by the peer"));
                }
            });
        }
    }

    /** Runs on the peer's machine, which refuses the connection or hands it to its process. */
    private void acceptAtPeer(NodeIdentity identity, ConnectionPool.Target target) {
        SimulatedTransport peerProcess = process.network.findRunningProcess(peerName);
        if (peerProcess == null) {
            process.network.new Link(peerName, identity.name())
                    .transmit(() -> process.runTask(() -> close(
                            new ConnectionClosedException(Reason.PEER_GONE, peerName + " refused the connection"))));
            return;
        }
        SimulatedConnection acceptor = new SimulatedConnection(peerProcess, identity.name());
        peerEnd = acceptor;
        acceptor.peerEnd = this;
        acceptor.peer = identity;
        peerProcess.runTask(() -> {
            NodeIdentity peerIdentity = peerProcess.getLocalIdentity();
            peerClusterId = peerProcess.getClusterIdentity().getId();
            acceptor.peerClusterId = process.getClusterIdentity().getId();
            acceptor.sendFrame(0, _ -> completeHandshake(peerIdentity, target));
            acceptor.checkCluster();
        });
    }

    private void completeHandshake(NodeIdentity peerIdentity, ConnectionPool.Target target) {
        ConnectionClosedException mismatch = target.checkPeer(peerIdentity);
        if (mismatch != null) {
            close(mismatch);
            return;
        }
        checkCluster();
        if (!isOpen()) {
            return;
        }
        peer = peerIdentity;
        process.pool.shareConnection(target, this);
        queuedFrames.forEach(this::transmitFrame);
        queuedFrames.clear();
    }

    /** A frame is what the receiving end does on its arrival. */
    private void sendFrame(int payloadBytes, Consumer<SimulatedConnection> frame) {
        if (!isOpen()) {
            return;
        }
        usage.recordUse();
        int frameBytes = RpcTransport.FRAME_HEADER_BYTES + payloadBytes;
        process.sentBytes += frameBytes;
        Consumer<SimulatedConnection> countedFrame = frame.andThen(end -> end.process.receivedBytes += frameBytes);
        if (peer == null) {
            queuedFrames.add(countedFrame);
        } else {
            transmitFrame(countedFrame);
        }
    }

    private void transmitFrame(Consumer<SimulatedConnection> frame) {
        SimulatedConnection receiver = Objects.requireNonNull(peerEnd);
        link.transmit(() -> receiver.process.runTask(() -> {
            if (receiver.isOpen()) {
                receiver.silenceTimer.resetSilence();
                frame.accept(receiver);
            }
        }));
    }

    private void routeMessage(int messageType, byte[] bytes, @Nullable CompletableFuture<byte[]> response) {
        process.router.recordReceivedFrame(messageType, bytes.length);
        InboundMessage message = new ReceivedMessage(messageType, Unpooled.wrappedBuffer(bytes), response);
        try {
            process.router.routeMessage(messageType, message);
        } catch (NyalaException e) {
            if (response == null) {
                close(e.getMessage());
            } else {
                message.respondWithError(e);
            }
        }
    }

    private static byte[] takeBytes(ByteBuf payload) {
        byte[] bytes = ByteBufUtil.getBytes(payload);
        payload.release();
        return bytes;
    }

    private final class ReceivedMessage implements InboundMessage {
        private final int messageType;
        private final ByteBuf payload;
        private final @Nullable CompletableFuture<byte[]> response;

        ReceivedMessage(int messageType, ByteBuf payload, @Nullable CompletableFuture<byte[]> response) {
            this.messageType = messageType;
            this.payload = payload;
            this.response = response;
        }

        @Override
        public Connection getConnection() {
            return SimulatedConnection.this;
        }

        @Override
        public ByteBuf getPayload() {
            return payload;
        }

        @Override
        public void respond(ByteBuf responsePayload) {
            byte[] bytes = takeBytes(responsePayload);
            CompletableFuture<byte[]> future = response;
            if (future != null) {
                sendFrame(bytes.length, requester -> {
                    requester.process.router.recordReceivedFrame(messageType, bytes.length);
                    process.network.deliverMessage(
                            requester.process, messageType, requester, () -> future.complete(bytes));
                });
            }
        }

        @Override
        public void respondWithError(Throwable error) {
            NyalaException exception = NyalaException.from(error);
            CompletableFuture<byte[]> future = response;
            if (future != null) {
                sendFrame(
                        exception.getMessage().length(),
                        _ -> future.completeExceptionally(
                                new NyalaException(exception.getSqlState(), exception.getMessage(), error)));
            }
        }
    }
}
