package io.nyala.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.rpc.Lane;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.worker.proto.Frame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One stream between two exchange services on a simulated network. */
class RemoteStreamTest {
    private static final long ATTEMPT_ID = 1;
    private static final int FRAGMENT_ID = 1;

    /** Random values do not compress, so this batch fills a frame. */
    private static final Batch LARGE_BATCH = createBatch(10_000);

    private static final Batch SMALL_BATCH = createBatch(3);

    private final Simulator simulator = new Simulator(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulator);
    private final ExchangeService sender = new ExchangeService(network.startProcess("sender"));
    private final SimulatedTransport receiver = network.startProcess("receiver");
    private final ExchangeService receiverExchange = new ExchangeService(receiver);
    private final ExchangeSource inbox = receiverExchange.openSource(ATTEMPT_ID, FRAGMENT_ID, 1, FileTally.EMPTY);
    private final List<Frame> inlineFrames = new ArrayList<>();
    private final List<String> failedReceiverNames = new ArrayList<>();

    @Test
    void senderWaitsForCreditAndEndsAtTheAcknowledgement() {
        Outbox outbox = openOutbox(false, false);
        int batchCount = 0;
        for (; outbox.getWritableFuture().isDone(); batchCount++) {
            outbox.sendBatch(0, LARGE_BATCH);
        }
        deliverMessages();
        assertThat(outbox.getWritableFuture()).isNotDone();
        assertThat(pollBatchCount()).isEqualTo(batchCount);
        deliverMessages();
        assertThat(outbox.getWritableFuture()).isDone();

        outbox.finishOutput();
        assertThat(outbox.getDeliveryFuture()).isNotDone();
        deliverMessages();

        assertThat(outbox.getDeliveryFuture()).isDone();
        assertThat(inbox.isFinished()).isTrue();
        assertThat(sender.getOpenStreamCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, false, 1", "true, true, 0", "false, false, 0"})
    void onlyASmallStreamToTheCoordinatorIsInlined(boolean isToCoordinator, boolean isLarge, int inlineCount) {
        Outbox outbox = openOutbox(isToCoordinator, true);
        outbox.sendBatch(0, isLarge ? LARGE_BATCH : SMALL_BATCH);
        outbox.finishOutput();
        deliverMessages();

        assertThat(inlineFrames)
                .hasSize(inlineCount)
                .allMatch(frame -> frame.getIsLast() && frame.getTotalBatchCount() == 1);
        assertThat(pollBatchCount()).isEqualTo(1 - inlineCount);
        assertThat(outbox.getDeliveryFuture()).isDone();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void replaceableScanDefersItsFirstFrame(boolean isReplaceable, int receivedCount) {
        openOutbox(false, isReplaceable).sendBatch(0, LARGE_BATCH);
        deliverMessages();

        assertThat(pollBatchCount()).isEqualTo(receivedCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyALargeStreamOpensADataConnection(boolean isLarge) {
        SimulatedTransport process = network.getProcess("sender");
        long incarnation = receiver.getLocalIdentity().incarnation();
        process.getConnection(receiver.getLocalAddress(), incarnation, Lane.CONTROL);
        Outbox outbox = openOutbox(false, false);
        outbox.sendBatch(0, isLarge ? LARGE_BATCH : SMALL_BATCH);
        outbox.finishOutput();
        deliverMessages();
        assertThat(pollBatchCount()).isOne();
        assertThat(outbox.getDeliveryFuture()).isDone();
        assertThat(process.hasConnection(receiver.getLocalAddress(), incarnation, Lane.DATA))
                .isEqualTo(isLarge);
    }

    @Test
    void lostLastFrameFailsTheLink() {
        Outbox outbox = openOutbox(false, false);
        outbox.sendBatch(0, LARGE_BATCH);
        deliverMessages();
        network.isolateMachines(Set.of("receiver"));
        outbox.finishOutput();
        simulator.runFor(Duration.ofSeconds(10));

        assertThat(failedReceiverNames).containsExactly("receiver");
        assertThat(outbox.getDeliveryFuture()).isNotDone();
    }

    @Test
    void closedReceiverStopsTheStreamWithoutAFailure() {
        Outbox outbox = openOutbox(false, false);
        inbox.close();
        outbox.sendBatch(0, LARGE_BATCH);
        deliverMessages();
        network.isolateMachines(Set.of("receiver"));
        simulator.runFor(Duration.ofSeconds(10));

        assertThat(outbox.isAbandoned()).isTrue();
        assertThat(failedReceiverNames).isEmpty();
        assertThat(sender.getOpenStreamCount()).isZero();
    }

    @Test
    void receiverThatEndedLongAgoStopsTheStreamAtOnce() {
        receiverExchange.endAttempt(ATTEMPT_ID);
        simulator.runFor(Duration.ofMinutes(10));
        Outbox outbox = openOutbox(false, false);
        outbox.sendBatch(0, LARGE_BATCH);
        deliverMessages();
        assertThat(outbox.isAbandoned()).isTrue();
        assertThat(receiverExchange.getOpenStreamCount()).isZero();
    }

    @Test
    void abortedStreamNeverEndsItsReceiver() {
        Outbox outbox = openOutbox(false, false);
        outbox.sendBatch(0, LARGE_BATCH);
        outbox.abortOutput();
        outbox.sendBatch(0, LARGE_BATCH);
        outbox.finishOutput();
        deliverMessages();

        assertThat(pollBatchCount()).isOne();
        assertThat(inbox.isFinished()).isFalse();
    }

    private Outbox openOutbox(boolean isToCoordinator, boolean isReplaceable) {
        StreamListener listener = new StreamListener() {
            @Override
            public boolean isCoordinator(Endpoint endpoint) {
                return isToCoordinator;
            }

            @Override
            public void addInlineFrame(Frame frame) {
                inlineFrames.add(frame);
            }

            @Override
            public void finishFragmentOutput(boolean isReplaceableOutput) {}

            @Override
            public void failLink(Endpoint endpoint, NyalaException cause) {
                failedReceiverNames.add(endpoint.name());
            }
        };
        return sender.openOutbox(
                new StreamSource(ATTEMPT_ID, FRAGMENT_ID, 0, 1, FileTally.EMPTY, isReplaceable, null, null),
                List.of(new Endpoint(
                        "receiver", receiver.getLocalIdentity().incarnation(), receiver.getLocalAddress())),
                null,
                listener);
    }

    private void deliverMessages() {
        simulator.runFor(Duration.ofSeconds(1));
    }

    private long pollBatchCount() {
        return Stream.generate(inbox::pollBatch).takeWhile(Objects::nonNull).count();
    }

    private static Batch createBatch(int rowCount) {
        return new Batch(
                new Vector[] {
                    new LongVector(new SplittableRandom(1).longs(rowCount).toArray(), null, rowCount)
                },
                rowCount);
    }
}
