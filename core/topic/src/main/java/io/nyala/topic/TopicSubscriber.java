package io.nyala.topic;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.common.RepeatedErrors;
import io.nyala.common.SqlState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.proto.TopicAcknowledgement;
import io.nyala.topic.proto.TopicCursor;
import io.nyala.topic.proto.TopicUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a sink current from the first publisher that serves it, and applies deltas strictly in order whichever route
 * delivered them: the subscription or a fetch from a peer. Subscription state is confined to the
 * control loop, and the sink to the apply executor; public methods are thread-safe.
 */
public final class TopicSubscriber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TopicSubscriber.class);
    private static final int ACKNOWLEDGEMENT_BYTES = TopicPublisher.WINDOW_BYTES / 4;
    private static final Duration NEXT_PUBLISHER_DELAY = Duration.ofMillis(50);
    private static final Duration NEXT_ROUND_DELAY = Duration.ofMillis(500);

    private final RpcTransport transport;
    private final Topic topic;
    private final Supplier<List<NodeAddress>> publishers;
    private final TopicSink sink;
    private final Executor applyExecutor;
    private final ControlLoop controlLoop;
    private final RepeatedErrors applyErrors;
    private @Nullable Subscription subscription;
    private int attemptCount;
    private volatile boolean closed;

    private static final class Subscription {
        final int id;
        final NodeAddress address;
        final Connection connection;
        final List<Registration> registrations = new ArrayList<>();
        long unacknowledgedBytes;

        Subscription(int id, NodeAddress address, Connection connection) {
            this.id = id;
            this.address = address;
            this.connection = connection;
        }
    }

    /**
     * @param publishers the addresses to try in turn; asked again before each attempt
     * @param applyExecutor runs tasks one at a time in order; it may block, unless it is the control loop itself
     */
    public TopicSubscriber(
            RpcTransport transport,
            Topic topic,
            Supplier<List<NodeAddress>> publishers,
            TopicSink sink,
            Executor applyExecutor) {
        this.transport = transport;
        this.topic = topic;
        this.publishers = publishers;
        this.sink = sink;
        this.applyExecutor = applyExecutor;
        this.controlLoop = transport.getControlLoop();
        this.applyErrors = new RepeatedErrors("the updates of topic " + topic, controlLoop);
    }

    public void start() {
        transport.registerHandler(topic.updateType, this::handleUpdate);
        subscribe();
    }

    /** Subscribes again at once, because the publishers or the sink's version have changed by other means. */
    public void resubscribe() {
        controlLoop.execute(() -> {
            if (subscription != null) {
                endSubscription(subscription);
            }
            subscribe();
        });
    }

    /** Fetches and applies all that the publisher at address has beyond the sink's version. Timeout is per batch. */
    public CompletableFuture<Void> fetchFrom(NodeAddress address, Lane lane, Duration timeout) {
        return CompletableFuture.supplyAsync(this::readCursor, applyExecutor)
                .thenCompose(cursor -> transport
                        .getConnection(address, lane)
                        .request(topic.fetchType, cursor, TopicUpdate.parser(), timeout))
                .thenComposeAsync(
                        update -> {
                            applyUpdate(update, address);
                            return update.getRemainingCount() > 0
                                    ? fetchFrom(address, lane, timeout)
                                    : CompletableFuture.<Void>completedFuture(null);
                        },
                        applyExecutor);
    }

    /** Applies those of deltas, which follow baseVersion in the sink's epoch, that the sink lacks. After a failure the other routes deliver them. */
    public void offerDeltas(long baseVersion, List<ByteString> deltas) {
        applyExecutor.execute(() -> {
            try {
                if (!closed) {
                    applyDeltas(baseVersion, deltas);
                }
            } catch (RuntimeException e) {
                LOG.debug("Cannot apply the offered deltas of topic {} after version {}", topic, baseVersion, e);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        controlLoop.execute(() -> {
            if (subscription != null) {
                endSubscription(subscription);
            }
        });
    }

    private TopicCursor readCursor() {
        return TopicCursor.newBuilder()
                .setEpoch(sink.getEpoch())
                .setVersion(sink.getVersion())
                .build();
    }

    private void subscribe() {
        if (!closed) {
            CompletableFuture.supplyAsync(this::readCursor, applyExecutor)
                    .thenAcceptAsync(this::sendSubscribe, controlLoop);
        }
    }

    private void sendSubscribe(TopicCursor cursor) {
        controlLoop.checkInLoop();
        if (subscription != null) {
            return;
        }
        List<NodeAddress> addresses = publishers.get();
        if (closed || addresses.isEmpty()) {
            controlLoop.schedule(NEXT_ROUND_DELAY, this::subscribe);
            return;
        }
        NodeAddress address = addresses.get(attemptCount++ % addresses.size());
        Connection connection = transport.getConnection(address, Lane.CONTROL);
        Subscription started = new Subscription(attemptCount, address, connection);
        subscription = started;
        connection.send(
                topic.subscribeType,
                cursor.toBuilder().setSubscriptionId(started.id).build());
        started.registrations.add(connection.watch());
        started.registrations.add(
                connection.addCloseListener(_ -> controlLoop.execute(() -> endSubscription(started))));
    }

    private void endSubscription(Subscription ended) {
        controlLoop.checkInLoop();
        if (subscription != ended) {
            return;
        }
        subscription = null;
        ended.registrations.forEach(Registration::close);
        ended.connection.send(topic.unsubscribeType, Unpooled.EMPTY_BUFFER);
        boolean triedAll = attemptCount % Math.max(1, publishers.get().size()) == 0;
        controlLoop.schedule(triedAll ? NEXT_ROUND_DELAY : NEXT_PUBLISHER_DELAY, this::subscribe);
    }

    private void handleUpdate(InboundMessage message) {
        TopicUpdate update = message.parsePayload(TopicUpdate.parser());
        Subscription current = subscription;
        if (current == null || current.id != update.getSubscriptionId()) {
            return;
        }
        if (update.getRefused()) {
            endSubscription(current);
        } else {
            applyExecutor.execute(() -> applyAndAcknowledge(current, update));
        }
    }

    private void applyAndAcknowledge(Subscription source, TopicUpdate update) {
        if (closed) {
            return;
        }
        try {
            applyUpdate(update, source.address);
            applyErrors.recordSuccess();
        } catch (RuntimeException | Error e) {
            applyErrors.recordFailure(e);
            LOG.warn("Cannot apply an update of topic {} from {}: {}", topic, source.address, e.toString());
            controlLoop.execute(() -> endSubscription(source));
            return;
        }
        source.unacknowledgedBytes += update.getSerializedSize();
        if (source.unacknowledgedBytes >= ACKNOWLEDGEMENT_BYTES) {
            source.connection.send(
                    topic.acknowledgeType,
                    TopicAcknowledgement.newBuilder()
                            .setSubscriptionId(source.id)
                            .setByteCount(source.unacknowledgedBytes)
                            .build());
            source.unacknowledgedBytes = 0;
        }
    }

    private void applyUpdate(TopicUpdate update, NodeAddress sourceAddress) {
        if (update.hasSnapshot() && (update.getEpoch() != sink.getEpoch() || update.getVersion() > sink.getVersion())) {
            sink.applySnapshot(
                    update.getEpoch(), new TopicSnapshot(update.getVersion(), update.getSnapshot()), sourceAddress);
        }
        if (update.getEpoch() != sink.getEpoch() || update.getVersion() > sink.getVersion()) {
            throw new NyalaException(
                    SqlState.PROTOCOL_VIOLATION,
                    "update after version %d of epoch %d does not continue version %d of epoch %d"
                            .formatted(update.getVersion(), update.getEpoch(), sink.getVersion(), sink.getEpoch()));
        }
        applyDeltas(update.getVersion(), update.getDeltasList());
    }

    private void applyDeltas(long version, List<ByteString> deltas) {
        long appliedCount = sink.getVersion() - version;
        if (appliedCount >= 0 && appliedCount < deltas.size()) {
            sink.applyDeltas(deltas.subList((int) appliedCount, deltas.size()));
        }
    }
}
