package io.nyala.testing.simulation.topic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import io.nyala.topic.Topic;
import io.nyala.topic.TopicLog;
import io.nyala.topic.TopicPublisher;
import io.nyala.topic.TopicSink;
import io.nyala.topic.TopicSnapshot;
import io.nyala.topic.TopicSource;
import io.nyala.topic.TopicSubscriber;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the real publisher and subscriber on a topic whose delta n holds the number n. */
class TopicSimulationTest {
    private static final String PUBLISHER = "publisher";
    private static final int PRIORITY_MESSAGE = 99;
    private static final int DELTA_BYTES = 100;

    private Simulator simulator;
    private SimulatedNetwork network;
    private Replica source;
    private final Map<String, Replica> replicas = new TreeMap<>();

    /** Applies deltas to a counter, and serves them to peers. */
    private final class Replica implements TopicSink, TopicSource {
        final SimulatedTransport process;
        final TopicLog log;
        final TopicPublisher publisher;
        final TopicSubscriber subscriber;
        int snapshotCount;
        int batchCount;

        Replica(String name, long version, long retainedBytes) {
            process = network.startProcess(name);
            log = new TopicLog(version, retainedBytes);
            publisher = new TopicPublisher(process, Topic.METADATA, this);
            subscriber = new TopicSubscriber(
                    process, Topic.METADATA, () -> List.of(SimulatedNetwork.getAddress(PUBLISHER)), this, process);
        }

        @Override
        public long getEpoch() {
            return 0;
        }

        @Override
        public long getVersion() {
            return log.getLastVersion();
        }

        @Override
        public TopicLog getLog() {
            return log;
        }

        @Override
        public void applyDeltas(List<ByteString> deltas) {
            batchCount++;
            deltas.forEach(
                    delta -> assertThat(delta.asReadOnlyByteBuffer().getLong()).isEqualTo(log.appendDelta(delta)));
        }

        @Override
        public void applySnapshot(long epoch, TopicSnapshot snapshot, NodeAddress sourceAddress) {
            assertThat(snapshot.version()).isGreaterThan(getVersion());
            snapshotCount++;
            log.resetTo(snapshot.version());
        }

        @Override
        public TopicSnapshot getSnapshot() {
            return new TopicSnapshot(getVersion(), ByteString.EMPTY);
        }
    }

    static LongStream getSeeds() {
        return LongStream.range(0, Integer.getInteger("nyala.simulation.seeds", 8));
    }

    @Test
    void frozenSubscribersCostOneWindowEachAndCatchUpFromDeltas() {
        startCluster(0, 25, 64 << 20);
        List<Replica> frozen = List.copyOf(replicas.values()).subList(0, 20);
        frozen.forEach(replica -> replica.process.pauseProcess());
        for (int index = 0; index < 10_000; index++) {
            publishDelta();
            simulator.runFor(Duration.ofMillis(3));
            assertThat(replicas.values().stream().filter(this::isCurrent).count())
                    .isEqualTo(5);
        }
        assertThat(source.process.getSentBytes()).isLessThan(5 * 10_000 * 130 + 20 * (300L << 10));

        frozen.forEach(replica -> replica.process.resumeProcess());
        awaitAllCurrent(Duration.ofSeconds(1));
        assertThat(replicas.values()).allMatch(replica -> replica.snapshotCount == 0);
    }

    @Test
    void thousandSubscribersEachReceiveOnlyTheDelta() {
        startCluster(0, 1000, 1 << 20);
        publishDelta();
        awaitAllCurrent(Duration.ofMillis(10));
        assertThat(replicas.values())
                .allMatch(replica -> Topic.METADATA.getReceivedBytes(replica.process) <= DELTA_BYTES + 20);
    }

    @Test
    void prioritizedSubscriberIsServedInTheFirstSliceAndNoneIsStarved() {
        startCluster(0, 100, 1 << 20);
        Replica prioritized = replicas.get("subscriber-99");
        source.process.registerHandler(
                PRIORITY_MESSAGE, message -> source.publisher.prioritizeSubscriber(message.getConnection()));
        prioritized
                .process
                .getConnection(SimulatedNetwork.getAddress(PUBLISHER), Lane.CONTROL)
                .send(PRIORITY_MESSAGE, Unpooled.EMPTY_BUFFER);
        simulator.runFor(Duration.ofSeconds(1));

        publishDelta();
        // This task follows the first slice, and pausing holds back the timers of the others.
        source.process.execute(source.process::pauseProcess);
        simulator.runFor(Duration.ofMillis(100));
        assertThat(replicas.values())
                .filteredOn(this::isCurrent)
                .contains(prioritized)
                .hasSizeLessThan(50);

        publishDelta();
        source.process.resumeProcess();
        awaitAllCurrent(Duration.ofMillis(10));
    }

    @Test
    void frequentVersionsShareMessagesExceptForAnExpeditedSubscriber() {
        startCluster(0, 1000, 1 << 20);
        Replica expedited = replicas.get("subscriber-999");
        AtomicReference<Connection> connection = new AtomicReference<>();
        source.process.registerHandler(PRIORITY_MESSAGE, message -> connection.set(message.getConnection()));
        expedited
                .process
                .getConnection(SimulatedNetwork.getAddress(PUBLISHER), Lane.CONTROL)
                .send(PRIORITY_MESSAGE, Unpooled.EMPTY_BUFFER);
        simulator.runFor(Duration.ofSeconds(1));

        for (int index = 0; index < 200; index++) {
            publishDelta();
            source.process.execute(() -> source.publisher.expediteSubscriber(Objects.requireNonNull(connection.get())));
            simulator.runFor(Duration.ofMillis(5));
            assertThat(isCurrent(expedited)).isTrue();
        }

        awaitAllCurrent(Duration.ofMillis(60));
        assertThat(replicas.values().stream()
                        .mapToInt(replica -> replica.batchCount)
                        .sum())
                .isLessThan(25_000);
    }

    @Test
    void steadyVersionsAreSentAtTheSustainedRate() {
        startCluster(0, 250, 1 << 20);

        for (int index = 0; index < 1000; index++) {
            publishDelta();
            simulator.runFor(Duration.ofMillis(10));
        }

        awaitAllCurrent(Duration.ofMillis(110));
        assertThat(replicas.values().stream()
                        .mapToInt(replica -> replica.batchCount)
                        .sum())
                .isLessThan(70_000);
    }

    @Test
    void unavailablePublisherServesNothingUntilItIsAvailable() {
        startCluster(0, 2, 1 << 20);
        source.publisher.setAvailable(false);
        publishDelta();
        simulator.runFor(Duration.ofSeconds(5));
        assertThat(replicas.values()).noneMatch(this::isCurrent);
        source.publisher.setAvailable(true);
        awaitAllCurrent(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void deltasApplyInOrderByEveryRouteUnderFaults(long seed) {
        startCluster(seed, 12, 20_000);
        network.setConditions(Duration.ofMillis(30), 0.03);
        List<String> names = List.copyOf(replicas.keySet());
        for (int step = 0; step < 3000; step++) {
            publishDelta();
            String name = simulator.chooseElement(names);
            Replica replica = replicas.get(name);
            Duration duration = simulator.chooseDuration(Duration.ofSeconds(12));
            switch (simulator.getRandom().nextInt(100)) {
                case 0 -> {
                    replica.process.pauseProcess();
                    simulator.schedule(duration, replica.process::resumeProcess);
                }
                case 1 ->
                    simulator.schedule(duration, network.addPartition((_, receiver) -> receiver.equals(name))::close);
                case 2 -> simulator.schedule(duration, network.addPartition((sender, _) -> sender.equals(name))::close);
                case 3 -> startSubscriber(name, simulator.getRandom().nextLong(replica.getVersion() + 1));
                default ->
                    replica.subscriber
                            .fetchFrom(
                                    SimulatedNetwork.getAddress(simulator.chooseElement(names)),
                                    Lane.BULK,
                                    Duration.ofSeconds(5))
                            .exceptionallyAsync(this::rethrowViolation, Runnable::run);
            }
            simulator.runFor(simulator.chooseDuration(Duration.ofMillis(50)));
        }
        awaitAllCurrent(Duration.ofSeconds(30));
    }

    private Void rethrowViolation(Throwable error) {
        if (error.getCause() instanceof AssertionError violation) {
            simulator.schedule(Duration.ZERO, () -> {
                throw violation;
            });
        }
        return null;
    }

    private void startCluster(long seed, int subscriberCount, long retainedBytes) {
        simulator = new Simulator(seed);
        network = new SimulatedNetwork(simulator);
        source = new Replica(PUBLISHER, 0, retainedBytes);
        IntStream.range(0, subscriberCount).forEach(index -> startSubscriber("subscriber-" + index, 0));
        simulator.runFor(Duration.ofSeconds(1));
    }

    private void startSubscriber(String name, long version) {
        Replica replica = new Replica(name, version, 20_000);
        replicas.put(name, replica);
        replica.subscriber.start();
    }

    private void publishDelta() {
        source.log.appendDelta(ByteString.copyFrom(ByteBuffer.allocate(DELTA_BYTES)
                .putLong(source.getVersion() + 1)
                .array()));
        source.publisher.publishChanges();
    }

    private boolean isCurrent(Replica replica) {
        return replica.getVersion() == source.getVersion();
    }

    private void awaitAllCurrent(Duration bound) {
        simulator.runUntil(
                "all subscribers are current",
                bound,
                () -> replicas.values().stream().allMatch(this::isCurrent));
    }
}
