package io.nyala.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.ConnectionClosedException.Reason;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.Registration;
import io.nyala.rpc.protocol.CloseListeners;
import io.nyala.rpc.protocol.ConnectionUsage;
import io.nyala.rpc.protocol.MessageRouter;
import io.nyala.rpc.protocol.PendingRequests;
import io.nyala.rpc.protocol.PooledConnection;
import io.nyala.rpc.protocol.SilenceTimer;
import io.nyala.rpc.protocol.WireFrame;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Connection over one channel. Senders append frames to a queue, and the event loop writes all queued frames with one
 * flush, so the messages of a burst share one wake-up and one system call. Fields that are not thread-safe are confined
 * to the event loop.
 */
final class NettyConnection extends ChannelInboundHandlerAdapter implements PooledConnection {
    private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);

    private static final String HANDSHAKE_ADVICE =
            " to the handshake: the node is paused or unreachable, or only one side uses TLS";

    private final ConnectionLoop loop;
    private final MessageRouter router;
    private final UnverifiedChannels unverifiedChannels;
    private final String peerAddress;
    private final SilenceTimer silenceTimer;
    private final Queue<WireFrame> outboundFrames = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean writeScheduled = new AtomicBoolean();
    private final Runnable writeTask = this::writeFrames;
    private final ConnectionUsage usage = new ConnectionUsage();
    private final AtomicBoolean ticking = new AtomicBoolean();
    private final PendingRequests pendingRequests = new PendingRequests();
    private final CloseListeners closeListeners = new CloseListeners();
    private volatile @Nullable NodeIdentity peer;
    private volatile long peerClusterId;
    private volatile boolean waitingToConnect;
    private final CompletableFuture<Void> handshakeEnd = new CompletableFuture<>();
    private volatile int protocolVersion;
    private volatile long lastPongNanos = System.nanoTime();
    private @Nullable Channel channel;
    private @Nullable HandshakeProbe handshakeProbe;

    private long lastWriteNanos = System.nanoTime();
    private boolean decodedFrame;

    NettyConnection(
            ConnectionLoop loop,
            MessageRouter router,
            UnverifiedChannels unverifiedChannels,
            String peerAddress,
            Duration silenceTimeout) {
        this.unverifiedChannels = unverifiedChannels;
        this.loop = loop;
        this.router = router;
        this.peerAddress = peerAddress;
        this.silenceTimer = new SilenceTimer(silenceTimeout);
    }

    /** Runs connector once limiter allows it. The time until then does not count as silence of the peer. */
    void connectWhenAllowed(HandshakeLimiter limiter, Runnable connector) {
        waitingToConnect = true;
        addCloseListener(_ -> handshakeEnd.complete(null));
        limiter.submitHandshake(loop.executor, () -> {
            waitingToConnect = false;
            connector.run();
            return handshakeEnd;
        });
    }

    /** Registers with the loop, which bounds the time until establish. */
    void start() {
        loop.addConnection(this);
        requestTicks();
    }

    /** Makes newChannel close with this connection and vice versa. Call on the event loop. */
    void attachChannel(Channel newChannel) {
        channel = newChannel;
        if (!isOpen()) {
            newChannel.close();
        }
    }

    /** Until recordChallenge, the pongs that probe observes end the peer's silence. Call on the event loop. */
    void startProbing(HandshakeProbe probe) {
        handshakeProbe = probe;
    }

    /** The acceptor's challenge follows all TLS work. The next step needs the lane's event loop, which no probe reaches. */
    void recordChallenge() {
        handshakeProbe = null;
        silenceTimer.resetSilence();
    }

    void sendPing() {
        enqueueFrame(WireFrame.createSignal(WireFrame.Kind.PING));
    }

    private void sendPong() {
        enqueueFrame(WireFrame.createPong(!unverifiedChannels.isEmpty()));
    }

    /** Counts only the pongs of a peer that may have accepted a pending connection. */
    long getLastPongNanos() {
        return lastPongNanos;
    }

    /** Records what the handshake has verified. */
    void setPeer(NodeIdentity peerIdentity, long clusterId, int commonProtocolVersion) {
        peer = peerIdentity;
        peerClusterId = clusterId;
        protocolVersion = commonProtocolVersion;
    }

    @Override
    public long getPeerClusterId() {
        return peerClusterId;
    }

    @Override
    public int getProtocolVersion() {
        return protocolVersion;
    }

    /** Ends the handshake: takes over the channel's inbound frames, and writes the queued ones. */
    void establish() {
        handshakeEnd.complete(null);
        silenceTimer.resetSilence();
        Channel established = Objects.requireNonNull(channel);
        established.pipeline().replace(Handshake.HANDLER_NAME, "connection", this);
        established
                .pipeline()
                .replace(
                        Handshake.DECODER_NAME,
                        "frames",
                        WireFrame.createDecoder(MAX_PAYLOAD_BYTES + WireFrame.HEADER_BYTES));
        writeFrames();
    }

    @Override
    public NodeIdentity getPeer() {
        NodeIdentity identity = peer;
        if (identity == null) {
            throw new IllegalStateException("the handshake with " + peerAddress + " has not completed");
        }
        return identity;
    }

    @Override
    public boolean isOpen() {
        return closeListeners.getCause() == null;
    }

    @Override
    public void send(int messageType, ByteBuf payload) {
        enqueueFrame(new WireFrame(WireFrame.Kind.MESSAGE, messageType, 0, checkSize(payload)));
    }

    @Override
    public <T> CompletableFuture<T> request(
            int messageType, ByteBuf payload, Function<ByteBuf, T> decoder, Duration timeout) {
        checkSize(payload);
        CompletableFuture<T> future = new CompletableFuture<>();
        WireFrame frame = new WireFrame(
                WireFrame.Kind.REQUEST, messageType, pendingRequests.addRequest(future, decoder), payload);
        Registration watch = watch();
        enqueueFrame(frame);
        Registration timer = loop.executor.schedule(
                timeout,
                () -> future.completeExceptionally(new NyalaException(
                        SqlState.CONNECTION_FAILURE,
                        "no response from " + describePeer() + " within " + timeout.toMillis() + " ms")));
        future.whenComplete((_, _) -> {
            watch.close();
            timer.close();
        });
        ConnectionClosedException cause = closeListeners.getCause();
        if (cause != null) {
            future.completeExceptionally(cause);
        }
        return future;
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
        Registration watch = usage.addWatch();
        requestTicks();
        return watch;
    }

    @Override
    public ConnectionUsage getUsage() {
        return usage;
    }

    @Override
    public void close(String reason) {
        close(Reason.CLOSED, reason);
    }

    void close(Reason reason, String detail) {
        close(new ConnectionClosedException(reason, "connection to " + describePeer() + " failed: " + detail));
    }

    void close(ConnectionClosedException cause) {
        if (closeListeners.setCause(cause)) {
            LOG.debug("{}", cause.getMessage());
            loop.executor.execute(() -> {
                loop.removeConnection(this);
                if (channel != null) {
                    channel.close();
                }
                discardFrames();
                closeListeners.notifyListeners();
                pendingRequests.failRequests(cause);
            });
        }
    }

    /** Counts stepNanos of silence, and returns whether further ticks are needed. */
    boolean handleTick(long stepNanos) {
        if (!isOpen()) {
            return false;
        }
        if (peer != null && !usage.isWatched()) {
            silenceTimer.resetSilence();
            ticking.set(false);
            return usage.isWatched() && !ticking.getAndSet(true);
        }
        if (handshakeProbe != null && handshakeProbe.pollPong()) {
            if (handshakeProbe.hasTimedOut()) {
                close(Reason.SILENCE, handshakeProbe.describeTimeout());
                return false;
            }
            silenceTimer.resetSilence();
        }
        SilenceTimer.Action action = silenceTimer.addSilence(waitingToConnect ? 0 : stepNanos);
        if (action == SilenceTimer.Action.CLOSE) {
            close(Reason.SILENCE, silenceTimer.describeTimeout() + (peer == null ? HANDSHAKE_ADVICE : ""));
        } else if (action == SilenceTimer.Action.PING && peer != null) {
            sendPing();
        } else if (action == SilenceTimer.Action.PING && handshakeProbe != null) {
            handshakeProbe.sendPing();
        }
        return true;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object content) {
        ByteBuf buffer = (ByteBuf) content;
        try {
            if (isOpen()) {
                handleFrame(WireFrame.read(buffer));
            }
        } finally {
            buffer.release();
        }
    }

    /**
     * Any bytes count as an answer. The peer's pings may be queued behind a long transfer on a slow link, so a read that
     * completes no frame is answered like a ping.
     */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        silenceTimer.resetSilence();
        if (!decodedFrame && System.nanoTime() - lastWriteNanos > silenceTimer.getPingIntervalNanos()) {
            sendPong();
        }
        decodedFrame = false;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close("closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (!(error instanceof IOException)) {
            LOG.warn("Closing the connection to {}", describePeer(), error);
        }
        close(String.valueOf(error.getMessage()));
    }

    private void handleFrame(WireFrame frame) {
        decodedFrame = true;
        router.recordReceivedFrame(frame.messageType(), frame.payload().readableBytes());
        switch (frame.kind()) {
            case MESSAGE, REQUEST -> routeMessage(frame);
            case RESPONSE, ERROR -> pendingRequests.completeRequest(frame);
            case PING -> sendPong();
            case PONG -> lastPongNanos = frame.mayHavePendingHandshake() ? System.nanoTime() : lastPongNanos;
        }
    }

    private void routeMessage(WireFrame frame) {
        InboundMessage message = new ReceivedMessage(frame);
        try {
            router.routeMessage(frame.messageType(), message);
        } catch (RuntimeException | Error e) {
            if (!(e instanceof NyalaException)) {
                LOG.error("The handler of message type {} from {} failed", frame.messageType(), describePeer(), e);
            } else if (frame.kind() == WireFrame.Kind.MESSAGE) {
                LOG.info("Refused message type {} from {}: {}", frame.messageType(), describePeer(), e.getMessage());
            }
            if (frame.kind() == WireFrame.Kind.REQUEST) {
                message.respondWithError(e);
            } else {
                close("message type " + frame.messageType() + " could not be handled: " + e.getMessage());
            }
        }
    }

    private void requestTicks() {
        if (!ticking.get() && !ticking.getAndSet(true)) {
            loop.startTicking(this);
        }
    }

    private void enqueueFrame(WireFrame frame) {
        usage.recordUse();
        outboundFrames.add(frame);
        if (!isOpen()) {
            discardFrames();
        } else if (!writeScheduled.getAndSet(true)) {
            loop.executor.execute(writeTask);
        }
    }

    private void writeFrames() {
        writeScheduled.set(false);
        if (channel == null || peer == null) {
            return;
        }
        try {
            for (WireFrame frame = outboundFrames.poll(); frame != null; frame = outboundFrames.poll()) {
                frame.writeTo(channel);
            }
        } catch (RuntimeException | Error e) {
            LOG.error("Cannot write to {}", describePeer(), e);
            close("cannot write a message: " + e);
        }
        channel.flush();
        lastWriteNanos = System.nanoTime();
    }

    private void discardFrames() {
        for (WireFrame frame = outboundFrames.poll(); frame != null; frame = outboundFrames.poll()) {
            frame.payload().release();
        }
    }

    private String describePeer() {
        NodeIdentity identity = peer;
        return identity == null ? peerAddress : identity.name() + " at " + peerAddress;
    }

    private static ByteBuf checkSize(ByteBuf payload) {
        int sizeBytes = payload.readableBytes();
        if (sizeBytes > MAX_PAYLOAD_BYTES) {
            payload.release();
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a message of " + sizeBytes + " bytes exceeds the limit of " + MAX_PAYLOAD_BYTES + " bytes");
        }
        return payload;
    }

    private final class ReceivedMessage implements InboundMessage {
        private final WireFrame frame;

        ReceivedMessage(WireFrame frame) {
            this.frame = frame;
        }

        @Override
        public Connection getConnection() {
            return NettyConnection.this;
        }

        @Override
        public ByteBuf getPayload() {
            return frame.payload();
        }

        @Override
        public void respond(ByteBuf payload) {
            try {
                sendAnswer(WireFrame.Kind.RESPONSE, checkSize(payload));
            } catch (NyalaException e) {
                respondWithError(e);
            }
        }

        @Override
        public void respondWithError(Throwable error) {
            sendAnswer(WireFrame.Kind.ERROR, Payloads.encodeError(NyalaException.from(error)));
        }

        private void sendAnswer(WireFrame.Kind kind, ByteBuf payload) {
            if (frame.kind() == WireFrame.Kind.REQUEST) {
                enqueueFrame(new WireFrame(kind, frame.messageType(), frame.requestId(), payload));
            } else {
                payload.release();
            }
        }
    }
}
