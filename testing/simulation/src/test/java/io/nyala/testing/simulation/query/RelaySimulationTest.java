package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.SqlState;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.testing.simulation.query.ModelQuery.Shape;
import io.nyala.testing.simulation.query.QueryCluster.Run;
import io.nyala.worker.exchange.MessageTypes;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shuffles from every worker to every worker, in two groups of senders and two of receivers. Each run checks its rows. */
class RelaySimulationTest {
    private static final int WORKER_COUNT = 40;
    private static final String COORDINATOR = "worker-0";

    private final QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);

    /** The requests and responses of each message type. */
    private final int[] messageCounts = new int[256];

    private int fileCount = 4 * WORKER_COUNT;

    @BeforeEach
    void countMessages() {
        cluster.network.setMessageDelays((messageType, _) -> {
            messageCounts[messageType]++;
            return Duration.ZERO;
        });
    }

    @Test
    void smallStreamsTakeMessagesInProportionToTheWorkers() {
        assertThat(runShuffle(20, 1).error).isNull();
        assertThat(sumDirectFrameBytes()).isZero();
        assertThat(messageCounts[MessageTypes.RELAY] + messageCounts[MessageTypes.FRAME_BUNDLE])
                .isBetween(1, 8 * WORKER_COUNT);
    }

    @Test
    void largeStreamsAreSentDirectly() {
        fileCount = 20;
        assertThat(runShuffle(30_000, 1).error).isNull();
        assertThat(sumDirectFrameBytes()).isPositive();
        assertThat(messageCounts[MessageTypes.FRAME_BUNDLE]).isZero();
    }

    @Test
    void backupScansReplaceASlowSenderAtTheRelaysAndInItsOwnInbox() {
        cluster.slowdowns.put("worker-7", 5000);
        Run run = runShuffle(20, 3);
        assertThat(cluster.scanningWorkerNames).contains("worker-7");
        assertThat(run.supervisor.getAttemptCount()).isOne();
        assertThat(run.elapsed).isLessThan(Duration.ofMillis(150));
    }

    @Test
    void relayForwardsTheFinishedSendersBeforeALateOne() {
        cluster.slowdowns.put("worker-7", 5000);
        Run run = startShuffle(20, 1);
        cluster.simulator.runFor(Duration.ofSeconds(1));
        assertThat(run.isEnded).isFalse();
        assertThat(messageCounts[MessageTypes.FRAME_BUNDLE]).isGreaterThan(3 * WORKER_COUNT);
        assertThat(run.awaitEnd(Duration.ofMinutes(1)).error).isNull();
    }

    @Test
    void senderThatOutlastsItsGroupIsStillForwarded() {
        cluster.slowdowns.put("worker-7", 20_000);
        Run run = runShuffle(20, 1);
        assertThat(run.error).isNull();
        assertThat(run.elapsed).isGreaterThan(Duration.ofSeconds(35));
    }

    @ParameterizedTest
    @CsvSource({
        MessageTypes.RELAY + ", 1",
        MessageTypes.RELAY + ", 3",
        MessageTypes.FRAME_BUNDLE + ", 1",
        MessageTypes.FRAME_BUNDLE + ", 3"
    })
    void messageThatIsLostOnEitherHopFailsTheAttempt(int lostType, int maxAttemptCount) {
        cluster.network.setMessageDelays((messageType, connection) -> {
            if (messageType != lostType || messageCounts[messageType]++ > 0) {
                return Duration.ZERO;
            }
            connection.close("injected fault");
            return Duration.ofDays(1);
        });
        Run run = runShuffle(20, maxAttemptCount);
        assertThat(run.elapsed).isLessThan(Duration.ofSeconds(1));
        if (maxAttemptCount == 1) {
            assertThat(run.error.getSqlState()).isEqualTo(SqlState.CONNECTION_FAILURE);
        } else {
            assertThat(run.error).isNull();
            assertThat(run.supervisor.getAttemptCount()).isEqualTo(2);
        }
    }

    private long sumDirectFrameBytes() {
        return cluster.membership.getWorkerNames().stream()
                .mapToLong(name -> cluster.network.getProcess(name).getReceivedBytes(MessageTypes.FRAME))
                .sum();
    }

    private Run runShuffle(int rowsPerFile, int maxAttemptCount) {
        Run run = startShuffle(rowsPerFile, maxAttemptCount).awaitEnd(Duration.ofMinutes(10));
        AttemptScheduleTest.awaitRelease(cluster);
        return run;
    }

    private Run startShuffle(int rowsPerFile, int maxAttemptCount) {
        return cluster.startQuery(
                COORDINATOR,
                ModelQuery.create(
                                Shape.SHUFFLE,
                                WORKER_COUNT,
                                rowsPerFile,
                                IntStream.range(0, fileCount)
                                        .map(index -> index % WORKER_COUNT)
                                        .toArray())
                        .toWideShuffle(),
                new RunOptions(maxAttemptCount, 0, true, 0, false));
    }
}
