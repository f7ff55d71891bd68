package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.ConnectionClosedException.Reason;
import io.nyala.runtime.attempt.FaultDeadline;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.simulation.MembershipCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilentWorkersTest {
    private static final int WORKER_COUNT = 8;
    private static final int SEED_COUNT = 10;
    private static final Duration LONG_FILE_TIME = Duration.ofMillis(500);

    /** The holders of a file fail together, but a retry finds each silent one only after its own timeout. */
    @Test
    void errorComesWithinTheDeadlineOfOneFaultThatSeveralAttemptsMeet() {
        int maxAttemptCount = 0;
        for (int killedNumber = 4; killedNumber <= 6; killedNumber++) {
            QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
            cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
            for (int number = 4; number <= 6; number++) {
                if (number == killedNumber) {
                    cluster.network.getProcess("worker-" + number).killProcess();
                } else {
                    cluster.network.getProcess("worker-" + number).pauseProcess();
                }
            }

            QueryCluster.Run run = cluster.startQuery(
                            "worker-0",
                            ModelQuery.create(ModelQuery.Shape.GATHER, WORKER_COUNT, 5, 4),
                            new RunOptions(3, 0, false, 0, false))
                    .awaitEnd(Duration.ofSeconds(30));

            assertThat(run.error).isNotNull();
            assertThat(run.elapsed).isLessThan(Duration.ofSeconds(15));
            maxAttemptCount = Math.max(maxAttemptCount, run.supervisor.getAttemptCount());
        }
        assertThat(maxAttemptCount).isEqualTo(3);
    }

    /** The seed decides how early the membership's probes start the silence timeout of a connection. */
    @Test
    void errorComesWithinTheDeadlineOfOneFaultThatTwoQueriesOfAStatementMeet() {
        int workerCount = 16;
        RunOptions options = new RunOptions(3, 0, false, 0, false);
        ModelQuery firstQuery = ModelQuery.create(ModelQuery.Shape.GATHER, workerCount, 5, 1, 1, 1, 1, 1, 1);
        ModelQuery secondQuery = ModelQuery.create(ModelQuery.Shape.GATHER, workerCount, 5, 12);
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            QueryCluster cluster = new QueryCluster(seed, workerCount);
            cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
            // One holder of the first query's files, and all holders of the second one's.
            for (String name : List.of("worker-1", "worker-12", "worker-13", "worker-14")) {
                cluster.network.getProcess(name).pauseProcess();
            }
            Set<String> suspectNames = new HashSet<>();
            FaultDeadline faultDeadline = new FaultDeadline();

            QueryCluster.Run firstRun = cluster.startQuery("worker-0", firstQuery, options, suspectNames, faultDeadline)
                    .awaitEnd(Duration.ofSeconds(30));
            QueryCluster.Run secondRun = cluster.startQuery(
                            "worker-0", secondQuery, options, suspectNames, faultDeadline)
                    .awaitEnd(Duration.ofSeconds(30));

            assertThat(firstRun.error).isNull();
            assertThat(secondRun.error).isNotNull();
            assertThat(firstRun.elapsed.plus(secondRun.elapsed))
                    .as("the time from the fault to the error of the statement, with seed %d", seed)
                    .isLessThan(Duration.ofSeconds(15));
        }
    }

    /** One worker dies, and the others lose their links to each other, but not to the coordinator. */
    @Test
    void errorComesWithinTheDeadlineOfOneFaultThatCutsLinksBetweenOtherWorkers() {
        int workerCount = 16;
        ModelQuery query = ModelQuery.create(ModelQuery.Shape.SHUFFLE, workerCount, 5, 4);
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            QueryCluster cluster = new QueryCluster(seed, workerCount);
            cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
            cluster.network.getProcess("worker-4").killProcess();
            cluster.network.addPartition((sender, receiver) ->
                    !sender.equals(receiver) && !sender.equals("worker-0") && !receiver.equals("worker-0"));

            QueryCluster.Run run = cluster.startQuery("worker-0", query, new RunOptions(3, 0, false, 0, false))
                    .awaitEnd(Duration.ofSeconds(30));

            assertThat(run.error).isNotNull();
            assertThat(run.elapsed)
                    .as("the time from the fault to the error of the query, with seed %d", seed)
                    .isLessThan(Duration.ofSeconds(15));
        }
    }

    /** Each attempt's second file is on holders that its reader cannot reach, which it finds after the silence timeout and a tick. */
    @Test
    @KnownBug(id = "runtime-702", failure = "the time from the fault to the error of the query")
    void errorComesWithinTheDeadlineOfOneFaultThatSilencesTheReplicasOfTwoAttempts() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.membership.getWorkerNames().forEach(name -> cluster.slowdowns.put(name, 7500));
        cluster.isReplicaDamaged = (name, fileId) -> {
            if (cluster.scanningWorkerNames.contains(name)) {
                cluster.scanningWorkerNames.clear();
                throw new ReplicaFailureException(
                        "worker-7",
                        fileId,
                        "it is silent",
                        new ConnectionClosedException(Reason.SILENCE, "no response"));
            }
            return false;
        };

        QueryCluster.Run run = cluster.startQuery(
                        "worker-0",
                        ModelQuery.create(ModelQuery.Shape.GATHER, WORKER_COUNT, 5, 1, 1, 1, 1),
                        new RunOptions(3, 0, false, 0, false))
                .awaitEnd(Duration.ofSeconds(30));

        assertThat(run.error).isNotNull();
        assertThat(run.elapsed)
                .as("the time from the fault to the error of the query")
                .isLessThan(Duration.ofSeconds(15));
    }

    @Test
    void longThirdAttemptAnswersAfterADeathAndOneCutLink() {
        for (int seed = 0; seed < 20; seed++) {
            QueryCluster cluster = createClusterAfterADeath(seed, "worker-6"::equals);

            QueryCluster.Run run = startLongShuffle(cluster).awaitEnd(Duration.ofSeconds(60));

            assertThat(run.error).as("seed %d", seed).isNull();
            assertThat(run.supervisor.getAttemptCount()).isEqualTo(3);
            assertThat(run.elapsed).isGreaterThan(Duration.ofSeconds(20));
        }
    }

    /**
     * The first link that is found silent decides which receiver is excluded, and so the files of the other workers. Without
     * worker-3, only worker-2 holds some files, and finds a further silent link when it has scanned them.
     */
    @Test
    void deadlineEndsNoLongThirdAttemptAfterADeathAndTheCutLinksOfOneSender() {
        int answeredCount = 0;
        for (int seed = 0; seed < 20; seed++) {
            QueryCluster cluster =
                    createClusterAfterADeath(seed, name -> name.startsWith("worker-") && !name.equals("worker-0"));
            QueryCluster.Run run = startLongShuffle(cluster);
            cluster.simulator.runUntil(
                    "the third attempt has started",
                    Duration.ofSeconds(26),
                    () -> run.supervisor.getAttemptCount() == 3);
            long startNanos = cluster.simulator.getNanos();

            run.awaitEnd(Duration.ofSeconds(60));

            Duration attemptTime = Duration.ofNanos(cluster.simulator.getNanos() - startNanos);
            Map<String, Long> fileCounts = cluster.scannerNamesByFileId.values().stream()
                    .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
            Duration expectedTime;
            if (fileCounts.containsKey("worker-3")) {
                answeredCount++;
                assertThat(run.error).as("seed %d", seed).isNull();
                expectedTime = LONG_FILE_TIME.multipliedBy(Collections.max(fileCounts.values()));
            } else {
                assertThat(run.error).hasMessageContaining("cannot send rows").hasMessageNotContaining("cannot retry");
                expectedTime =
                        LONG_FILE_TIME.multipliedBy(fileCounts.get("worker-2")).plusSeconds(7);
            }
            assertThat(attemptTime).as("seed %d", seed).isCloseTo(expectedTime, Duration.ofSeconds(1));
            assertThat(run.supervisor.getAttemptCount()).isEqualTo(3);
        }
        assertThat(answeredCount).isGreaterThanOrEqualTo(15);
    }

    /** @param isCutOff selects the receivers that worker-2 cannot reach */
    private static QueryCluster createClusterAfterADeath(int seed, Predicate<String> isCutOff) {
        QueryCluster cluster = new QueryCluster(seed, WORKER_COUNT);
        cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
        cluster.network.getProcess("worker-4").killProcess();
        cluster.network.addPartition((sender, receiver) -> sender.equals("worker-2") && isCutOff.test(receiver));
        cluster.membership
                .getWorkerNames()
                .forEach(name -> cluster.slowdowns.put(name, (int) LONG_FILE_TIME.toMillis()));
        return cluster;
    }

    private static QueryCluster.Run startLongShuffle(QueryCluster cluster) {
        ModelQuery query = ModelQuery.create(
                        ModelQuery.Shape.SHUFFLE,
                        WORKER_COUNT,
                        5,
                        IntStream.range(0, 240)
                                .map(index -> index % WORKER_COUNT)
                                .toArray())
                .toWideShuffle();
        return cluster.startQuery("worker-0", query, new RunOptions(3, 0, false, 0, false));
    }

    /** The second query starts after the deadline of the first fault, and so has a retry for a worker that pauses then. */
    @Test
    void laterQueryOfALongStatementIsRetriedAfterANewFault() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
        Set<String> suspectNames = new HashSet<>();
        FaultDeadline faultDeadline = new FaultDeadline();
        for (int number : List.of(1, 5)) {
            cluster.network.getProcess("worker-" + number).pauseProcess();
            ModelQuery query = ModelQuery.create(
                    ModelQuery.Shape.GATHER,
                    WORKER_COUNT,
                    5,
                    IntStream.generate(() -> number).limit(12).toArray());

            QueryCluster.Run run = cluster.startQuery(
                            "worker-0", query, new RunOptions(3, 0, false, 0, false), suspectNames, faultDeadline)
                    .awaitEnd(Duration.ofSeconds(30));

            assertThat(run.error).isNull();
            assertThat(run.supervisor.getAttemptCount()).isEqualTo(2);
            cluster.simulator.runFor(Duration.ofSeconds(10));
        }
    }

    @Test
    void thirdAttemptAnswersAfterTwoSilentWorkersWithoutTheHealthService() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
        cluster.network.getProcess("worker-5").pauseProcess();
        ModelQuery query = ModelQuery.create(
                ModelQuery.Shape.GATHER,
                WORKER_COUNT,
                5,
                IntStream.range(0, 2 * WORKER_COUNT).map(index -> index / 2).toArray());
        QueryCluster.Run run = cluster.startQuery("worker-0", query, new RunOptions(3, 0, false, 0, false));
        while (run.supervisor.getAttemptCount() < 2 && !run.isEnded) {
            cluster.simulator.runFor(Duration.ofNanos(50_000));
        }
        cluster.network.getProcess("worker-1").pauseProcess();

        run.awaitEnd(Duration.ofSeconds(30));

        assertThat(run.error).as("the error of a query with an attempt left").isNull();
    }
}
