package io.nyala.topic;

import io.netty.buffer.ByteBuf;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.topic.proto.TopicAcknowledgement;
import io.nyala.topic.proto.TopicCursor;
import io.nyala.topic.proto.TopicUpdate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Pushes a topic to subscribers and answers fetches. A subscriber is a cursor and a send window, so a frozen one costs
 * one window and delays nobody. Current subscribers are served in slices, between which the control loop handles other
 * messages. Subscribers that lag are served after the current ones, from a shared byte budget.
 * The first subscribers get each version at once. The others get it with the next round, and rounds are
 * paced, so that frequent versions share messages. State is confined to the control loop; publishChanges and setAvailable are thread-safe.
 */
public final class TopicPublisher {
    static final int WINDOW_BYTES = 256 << 10;

    /** Limits the rounds to 20,000 messages a second, which is one round per 50 ms for 1,000 subscribers. */
    private static final long ROUND_NANOS_PER_SUBSCRIBER = 50_000;
    /** A burst may use the messages that the topic's sustained rate allows in this time. */
    private static final long MAX_CREDIT_NANOS = Duration.ofSeconds(10).toNanos();

    /** The sustained rate does not count this many messages of each round, so it does not slow a small cluster. */
    private static final int UNMETERED_SUBSCRIBER_COUNT = 32;

    private static final int PRIORITY_SUBSCRIBER_COUNT = 6;
    private static final int SLICE_SUBSCRIBER_COUNT = 12;
    private static final int CATCH_UP_BYTES_PER_INTERVAL = 512 << 10;
    private static final Duration CATCH_UP_INTERVAL = Duration.ofMillis(10);

    private final Topic topic;
    private final TopicSource source;
    private final UpdateEncoder encoder;
    private final ControlLoop controlLoop;
    private final SequencedMap<Connection, Subscription> subscriptions = new LinkedHashMap<>();
    /** The current subscribers that wait for their slice. */
    private final Set<Subscription> waitingSubscriptions = new LinkedHashSet<>();

    private final Set<Subscription> laggards = new LinkedHashSet<>();

    private long publishedVersion;
    private long roundVersion;
    private long nextRoundNanos;
    private long debtEndNanos;
    private boolean roundScheduled;
    private boolean sliceScheduled;
    private boolean catchUpScheduled;
    private volatile boolean available = true;

    private static final class Subscription {
        final Connection connection;
        final int id;
        long epoch;
        long version;
        long unacknowledgedBytes;
        Registration closeListener = () -> {};

        Subscription(Connection connection, TopicCursor cursor) {
            this.connection = connection;
            this.id = cursor.getSubscriptionId();
            this.epoch = cursor.getEpoch();
            this.version = cursor.getVersion();
        }
    }

    /** Starts to serve at once. A process has at most one publisher per topic, and may also subscribe to it. */
    public TopicPublisher(RpcTransport transport, Topic topic, TopicSource source) {
        this.topic = topic;
        this.source = source;
        this.encoder = new UpdateEncoder(source);
        this.controlLoop = transport.getControlLoop();
        this.nextRoundNanos = controlLoop.getNanos();
        this.debtEndNanos = nextRoundNanos - MAX_CREDIT_NANOS;
        transport.registerHandler(topic.subscribeType, this::handleSubscribe);
        transport.registerHandler(topic.acknowledgeType, this::handleAcknowledgement);
        transport.registerHandler(topic.unsubscribeType, this::handleUnsubscribe);
        transport.registerHandler(topic.fetchType, this::handleFetch);
    }

    /** Call after the source has gained versions. */
    public void publishChanges() {
        controlLoop.execute(() -> {
            publishedVersion = source.getLog().getLastVersion();
            encoder.clearCache();
            subscriptions.values().stream().limit(PRIORITY_SUBSCRIBER_COUNT).forEach(this::serveIfCurrent);

            long delayNanos = nextRoundNanos - controlLoop.getNanos();
            if (roundScheduled) {
                return;
            } else if (delayNanos <= 0) {
                startRound();
            } else {
                roundScheduled = true;
                controlLoop.schedule(Duration.ofNanos(delayNanos), this::startRound);
            }
        });
    }

    /** Sends the present versions to the subscriber on connection, if any, before the next round. Call on the control loop. */
    public void expediteSubscriber(Connection connection) {
        controlLoop.checkInLoop();
        Subscription subscription = subscriptions.get(connection);
        if (subscription != null) {
            serveIfCurrent(subscription);
        }
    }

    /** Moves the subscriber on connection, if any, to the first position. Call on the control loop. */
    public void prioritizeSubscriber(Connection connection) {
        controlLoop.checkInLoop();
        Subscription subscription = subscriptions.get(connection);
        if (subscription != null) {
            subscriptions.putFirst(connection, subscription);
        }
    }

    /** While unavailable, the publisher refuses fetches and sends its subscribers to their next publisher. */
    public void setAvailable(boolean isAvailable) {
        available = isAvailable;
        if (!isAvailable) {
            controlLoop.execute(() -> {
                for (Subscription subscription : List.copyOf(subscriptions.values())) {
                    sendRefusal(subscription.connection, subscription.id);
                    removeSubscription(subscription.connection);
                }
            });
        }
    }

    private void handleSubscribe(InboundMessage message) {
        Connection connection = message.getConnection();
        Subscription subscription = new Subscription(connection, message.parsePayload(TopicCursor.parser()));
        removeSubscription(connection);
        if (!available) {
            sendRefusal(connection, subscription.id);
            return;
        }
        subscriptions.put(connection, subscription);
        subscription.closeListener = connection.addCloseListener(_ -> removeSubscription(connection));
        enqueueIfLagging(subscription);
    }

    private void handleAcknowledgement(InboundMessage message) {
        TopicAcknowledgement acknowledgement = message.parsePayload(TopicAcknowledgement.parser());
        Subscription subscription = subscriptions.get(message.getConnection());
        if (subscription != null && subscription.id == acknowledgement.getSubscriptionId()) {
            subscription.unacknowledgedBytes -= acknowledgement.getByteCount();
            enqueueIfLagging(subscription);
        }
    }

    private void handleUnsubscribe(InboundMessage message) {
        removeSubscription(message.getConnection());
    }

    private void handleFetch(InboundMessage message) {
        if (!available) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "topic " + topic + " is not available on this node");
        }
        TopicCursor cursor = message.parsePayload(TopicCursor.parser());
        message.respond(encoder.buildUpdate(cursor.getEpoch(), cursor.getVersion()));
    }

    private void sendRefusal(Connection connection, int subscriptionId) {
        connection.send(
                topic.updateType,
                TopicUpdate.newBuilder()
                        .setSubscriptionId(subscriptionId)
                        .setRefused(true)
                        .build());
    }

    private void removeSubscription(Connection connection) {
        controlLoop.checkInLoop();
        Subscription subscription = subscriptions.remove(connection);
        if (subscription != null) {
            waitingSubscriptions.remove(subscription);
            laggards.remove(subscription);

            subscription.closeListener.close();
        }
    }

    private boolean canSend(Subscription subscription) {
        return subscription.unacknowledgedBytes < WINDOW_BYTES
                && (subscription.epoch != source.getEpoch()
                        || subscription.version < source.getLog().getLastVersion());
    }

    private void enqueueIfLagging(Subscription subscription) {
        if (canSend(subscription)) {
            laggards.add(subscription);
            if (!catchUpScheduled) {
                catchUpScheduled = true;
                controlLoop.schedule(CATCH_UP_INTERVAL, this::serveLaggards);
            }
        }
    }

    private boolean isCurrent(Subscription subscription) {
        return waitingSubscriptions.contains(subscription)
                || (subscription.version >= roundVersion && !laggards.contains(subscription));
    }

    private void serveIfCurrent(Subscription subscription) {
        if (isCurrent(subscription)) {
            serveCurrentSubscriber(subscription);
        }
    }

    private void startRound() {
        roundScheduled = false;
        for (Subscription subscription : subscriptions.values()) {
            if (!isCurrent(subscription)) {
                enqueueIfLagging(subscription);
            } else if (canSend(subscription)) {
                waitingSubscriptions.add(subscription);
            }
        }
        roundVersion = publishedVersion;
        long nowNanos = controlLoop.getNanos();
        long debtNanos = Math.max(debtEndNanos - nowNanos, -MAX_CREDIT_NANOS)
                + Math.max(0, waitingSubscriptions.size() - UNMETERED_SUBSCRIBER_COUNT)
                        * topic.sustainedNanosPerMessage;
        debtEndNanos = nowNanos + debtNanos;
        nextRoundNanos = nowNanos + Math.max(debtNanos, waitingSubscriptions.size() * ROUND_NANOS_PER_SUBSCRIBER);
        scheduleSlice();
    }

    private void serveCurrentSubscriber(Subscription subscription) {
        waitingSubscriptions.remove(subscription);
        sendUpdate(subscription);
        enqueueIfLagging(subscription);
    }

    /** A timer runs only after the waiting input has been read, unlike a task. */
    private void scheduleSlice() {
        if (!sliceScheduled && !waitingSubscriptions.isEmpty()) {
            sliceScheduled = true;
            controlLoop.schedule(Duration.ZERO, () -> {
                sliceScheduled = false;
                waitingSubscriptions.stream()
                        .limit(SLICE_SUBSCRIBER_COUNT)
                        .toList()
                        .forEach(this::serveCurrentSubscriber);
                scheduleSlice();
            });
        }
    }

    /** Sends one batch to each lagging subscriber in turn until the interval's budget is spent. */
    private void serveLaggards() {
        encoder.clearCache();
        long budgetBytes = CATCH_UP_BYTES_PER_INTERVAL;
        while (budgetBytes > 0 && !laggards.isEmpty()) {
            Subscription subscription = laggards.iterator().next();
            laggards.remove(subscription);
            budgetBytes -= sendUpdate(subscription);
            enqueueIfLagging(subscription);
        }
        catchUpScheduled = !laggards.isEmpty();
        if (catchUpScheduled) {
            controlLoop.schedule(CATCH_UP_INTERVAL, this::serveLaggards);
        }
    }

    /** Returns the number of bytes sent. */
    private int sendUpdate(Subscription subscription) {
        controlLoop.checkInLoop();
        if (!canSend(subscription)) {
            return 0;
        }
        UpdateEncoder.EncodedUpdate update = encoder.encodeUpdate(subscription.epoch, subscription.version);
        ByteBuf payload = update.createPayload(subscription.id);
        int sizeBytes = payload.readableBytes();
        subscription.epoch = update.epoch();
        subscription.version = update.endVersion();
        subscription.unacknowledgedBytes += sizeBytes;
        subscription.connection.send(topic.updateType, payload);
        return sizeBytes;
    }
}
