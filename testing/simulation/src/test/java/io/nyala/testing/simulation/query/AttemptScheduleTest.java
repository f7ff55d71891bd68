package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.attempt.FaultDeadline;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.history.QueryDetail;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.testing.simulation.query.ModelQuery.Shape;
import io.nyala.testing.simulation.query.QueryCluster.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Schedules that follow from the code of the attempt protocol. Every run that returns rows checks them. */
class AttemptScheduleTest {
    private static final int WORKER_COUNT = 12;
    private static final String COORDINATOR = "worker-0";
    private static final Duration FAILURE_DEADLINE = Duration.ofSeconds(15);
    private static final RunOptions ONE_ATTEMPT = new RunOptions(1, 0, true, 0, false);
    private static final RunOptions NO_HEDGING = new RunOptions(3, 0, false, 0, false);
    private static final RunOptions DEFAULT = new RunOptions(3, 0, true, 0, false);

    enum Fault {
        KILL,
        PAUSE,
        ISOLATE,
        CANCEL
    }

    /** The network delays a message by up to 2 ms, so steps of 0.5 ms reach every phase of the protocol. */
    @ParameterizedTest
    @EnumSource(Fault.class)
    void aFaultAtAnyMomentCostsOnlyTime(Fault fault) {
        for (Shape shape : Shape.values()) {
            for (int step = 0; step < 30; step++) {
                QueryCluster cluster = new QueryCluster(step, WORKER_COUNT);
                Run run = cluster.startQuery(COORDINATOR, createWideQuery(shape, step % 3 == 0 ? 9000 : 5), DEFAULT);
                cluster.simulator.runFor(Duration.ofNanos(step * 500_000L));
                String name = "worker-" + (1 + step % (WORKER_COUNT - 1));
                switch (fault) {
                    case KILL -> cluster.network.getProcess(name).killProcess();
                    case PAUSE -> cluster.network.getProcess(name).pauseProcess();
                    case ISOLATE -> cluster.network.isolateMachines(Set.of(name));
                    case CANCEL -> run.cancelQuery();
                }
                run.awaitEnd(FAILURE_DEADLINE);
                if (fault != Fault.CANCEL) {
                    assertThat(run.error).as("%s at step %d", shape, step).isNull();
                }
                cluster.network.getProcess(name).resumeProcess();
                awaitRelease(cluster);
            }
        }
    }

    @Test
    void oneAttemptReturnsTheFailureOfAFrozenWorkerWithinTheDeadline() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.network.getProcess("worker-5").pauseProcess();
        Run run = cluster.startQuery(COORDINATOR, createWideQuery(Shape.GATHER, 5), ONE_ATTEMPT)
                .awaitEnd(FAILURE_DEADLINE);
        assertThat(run.error).hasMessageContaining("worker-5");
        assertThat(run.supervisor.getAttemptCount()).isEqualTo(1);
    }

    /** Of each file, only the replica on a worker whose number is a multiple of 3 is intact. */
    @Test
    void damagedReplicasOnManyWorkersDoNotUseUpTheAttempts() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.isReplicaDamaged = (name, _) -> Integer.parseInt(name.substring("worker-".length())) % 3 != 0;
        Run run = cluster.startQuery(COORDINATOR, createWideQuery(Shape.GATHER, 5), NO_HEDGING)
                .awaitEnd(FAILURE_DEADLINE);
        assertThat(run.error).isNull();
        assertThat(run.supervisor.getAttemptCount()).isGreaterThan(NO_HEDGING.maxAttemptCount());
    }

    @Test
    void aFileIsReportedAsCorruptOnlyIfNoneOfItsHoldersIsDown() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.isReplicaDamaged = (_, _) -> true;
        ModelQuery query = ModelQuery.create(Shape.GATHER, WORKER_COUNT, 5, 4);
        assertThat(cluster.startQuery(COORDINATOR, query, NO_HEDGING)
                        .awaitEnd(FAILURE_DEADLINE)
                        .error
                        .getSqlState())
                .isEqualTo(SqlState.DATA_CORRUPTED);

        cluster.network.getProcess("worker-5").killProcess();
        cluster.simulator.runFor(FAILURE_DEADLINE);
        assertThat(cluster.startQuery(COORDINATOR, query, NO_HEDGING)
                        .awaitEnd(FAILURE_DEADLINE)
                        .error
                        .getSqlState())
                .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    }

    @Test
    void aFileIsNotReportedAsCorruptIfTheDownloadFromOneHolderFailed() {
        for (int seed = 0; seed < 10; seed++) {
            QueryCluster cluster = new QueryCluster(seed, WORKER_COUNT);
            cluster.isReplicaDamaged = (name, _) -> !name.equals("worker-5");
            NyalaException cause = new NyalaException(SqlState.CONNECTION_FAILURE, "the node is stopping");
            cluster.scanErrors.put("worker-5", new ReplicaFailureException("worker-5", 1, cause));
            ModelQuery query = ModelQuery.create(Shape.GATHER, WORKER_COUNT, 5, 4);

            assertThat(cluster.startQuery(COORDINATOR, query, NO_HEDGING)
                            .awaitEnd(FAILURE_DEADLINE)
                            .error
                            .getSqlState())
                    .isIn(SqlState.CANNOT_CONNECT_NOW, SqlState.CONNECTION_FAILURE);
        }
    }

    @Test
    void aRetryAvoidsABrokenLinkBetweenTwoWorkers() {
        for (int seed = 0; seed < 20; seed++) {
            QueryCluster cluster = new QueryCluster(seed, WORKER_COUNT);
            cluster.network.addPartition((sender, receiver) ->
                    sender.equals("worker-3") && receiver.startsWith("worker-") && !receiver.equals(COORDINATOR));
            Run run = cluster.startQuery(COORDINATOR, createWideQuery(Shape.SHUFFLE, 5), NO_HEDGING)
                    .awaitEnd(Duration.ofSeconds(20));
            assertThat(run.error == null || run.error.getSqlState() == SqlState.CONNECTION_FAILURE)
                    .isTrue();
            assertThat(run.supervisor.getAttemptCount()).isGreaterThan(1);
        }
    }

    /** As the search and the rewrite of an UPDATE. The coordinator reaches every worker, so its view shows no fault. */
    @Test
    void theSecondQueryOfAStatementAvoidsALinkThatTheFirstFoundSilent() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.network.addPartition((sender, receiver) ->
                sender.equals("worker-3") && receiver.startsWith("worker-") && !receiver.equals(COORDINATOR));
        Set<String> suspectNames = new HashSet<>();
        FaultDeadline faultDeadline = new FaultDeadline();
        List<Integer> attemptCounts = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            Run run = cluster.startQuery(
                            COORDINATOR, createWideQuery(Shape.SHUFFLE, 5), NO_HEDGING, suspectNames, faultDeadline)
                    .awaitEnd(FAILURE_DEADLINE);
            assertThat(run.error).isNull();
            attemptCounts.add(run.supervisor.getAttemptCount());
        }
        assertThat(attemptCounts).containsExactly(2, 1);
        assertThat(suspectNames).contains("worker-3");
    }

    /** The rows of a shuffle and the reports of their senders use different connections. */
    @Test
    void reportsThatArriveAfterTheResultAreAddedToTheStatement() {
        int lateCount = 0;
        for (int seed = 0; seed < 30; seed++) {
            QueryCluster cluster = new QueryCluster(seed, WORKER_COUNT);
            ModelQuery query = createWideQuery(Shape.SHUFFLE, 9000);
            Run run = cluster.startQuery(COORDINATOR, query, NO_HEDGING).awaitEnd(FAILURE_DEADLINE);
            QueryHistory history = new QueryHistory(run.process, cluster.membership.getClient(COORDINATOR));
            TrackedQuery statement = history.startQuery("user", "text");
            statement.recordSuccess(
                    query.createRequest(NO_HEDGING).query().plan(), run.result.profile(), run.result.lateReports());
            statement.finishQuery(null);
            lateCount += run.result.profile().nodeCount()
                    - run.result.profile().nodes().size();

            cluster.simulator.runFor(Duration.ofSeconds(1));

            QueryDetail detail = history.findLocalDetail(statement.getQueryId()).orElseThrow();
            assertThat(detail.profile().nodes()).hasSize(detail.info().getNodeCount());
            assertThat(detail.info().getInstanceCount())
                    .isEqualTo(detail.profile().nodes().stream()
                            .mapToInt(node -> node.statistics().getInstanceCount())
                            .sum());
        }
        assertThat(lateCount).isPositive();
    }

    @Test
    void aFailedSecondAttemptDoesNotFailTheRunningFirstOne() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.slowdowns.put("worker-5", 1000);
        Run run = cluster.startQuery(COORDINATOR, createWideQuery(Shape.GATHER, 5), DEFAULT);
        cluster.simulator.runFor(Duration.ofMillis(12));
        for (String name : cluster.membership.getWorkerNames()) {
            if (!name.equals("worker-5")) {
                cluster.scanErrors.put(name, new NyalaException(SqlState.OUT_OF_MEMORY, "no memory"));
            }
        }
        run.awaitEnd(FAILURE_DEADLINE);
        assertThat(run.error).isNull();
        assertThat(run.supervisor.getAttemptCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"GATHER", "RELAY"})
    void backupScansReplaceAFrozenWorkerAtTheCostOfItsFiles(Shape shape) {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.network.getProcess("worker-5").pauseProcess();
        Run run = cluster.startQuery(COORDINATOR, createWideQuery(shape, 5), DEFAULT)
                .awaitEnd(Duration.ofMillis(60));
        assertThat(run.error).isNull();
        assertThat(run.supervisor.getAttemptCount()).isEqualTo(1);
        assertThat(cluster.scanningWorkerNames).hasSize(2 * WORKER_COUNT);
    }

    /** The late worker and its backup scans finish together, so the receivers of one shuffle choose differently. */
    @Test
    void aRaceBetweenAWorkerAndItsBackupScansCountsEachFileOnce() {
        int repeatedScanCount = 0;
        for (int slowdown = 1; slowdown <= 200; slowdown++) {
            QueryCluster cluster = new QueryCluster(slowdown, WORKER_COUNT);
            cluster.network.setConditions(Duration.ofMillis(6), 0);
            cluster.slowdowns.put("worker-5", 5 + slowdown / 8);
            Run run = cluster.startQuery(COORDINATOR, createWideQuery(Shape.SHUFFLE, 50), DEFAULT)
                    .awaitEnd(FAILURE_DEADLINE);
            assertThat(run.error).isNull();
            repeatedScanCount += cluster.scanningWorkerNames.size() - 2 * WORKER_COUNT;
        }
        assertThat(repeatedScanCount).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE"})
    void aFaultOfABackupScanAtAnyMomentLeavesTheQueryRunning(Fault fault) {
        for (int step = 0; step < 40; step++) {
            QueryCluster cluster = new QueryCluster(step, WORKER_COUNT);
            Run run = cluster.startQuery(
                    COORDINATOR, ModelQuery.create(Shape.RELAY, WORKER_COUNT, 5, 4, 4), RunOptions.DEFAULT);
            List<String> holderNames = new ArrayList<>(List.of("worker-4", "worker-5", "worker-6"));
            holderNames.forEach(name -> cluster.slowdowns.put(name, 100));
            cluster.simulator.runFor(Duration.ofMillis(10));
            holderNames.remove(cluster.scanningWorkerNames.getFirst());
            holderNames.forEach(cluster.slowdowns::remove);
            cluster.simulator.runFor(Duration.ofMillis(step));
            for (String name : holderNames) {
                if (fault == Fault.KILL) {
                    cluster.network.getProcess(name).killProcess();
                } else {
                    cluster.network.getProcess(name).pauseProcess();
                }
            }
            assertThat(run.awaitEnd(FAILURE_DEADLINE).error).isNull();
            assertThat(run.supervisor.getAttemptCount()).isEqualTo(1);
        }
    }

    @Test
    void everyWorkerAvoidsASilentRackWithinASecondAndNoQueryWaitsForItsDeath() {
        int workerCount = 50;
        QueryCluster cluster = new QueryCluster(1, workerCount);
        Set<String> rack = Set.of("worker-3", "worker-13", "worker-23", "worker-33", "worker-43");
        cluster.network.isolateMachines(rack);
        ModelQuery query = ModelQuery.create(
                Shape.SHUFFLE,
                workerCount,
                5,
                IntStream.range(0, 2 * workerCount).map(index -> index / 2).toArray());
        List<Run> runs = IntStream.range(0, 20)
                .mapToObj(index -> "worker-" + index)
                .filter(name -> !rack.contains(name))
                .map(name -> cluster.startQuery(name, query, DEFAULT))
                .toList();
        cluster.simulator.runFor(Duration.ofMillis(500));
        assertThat(cluster.membership.getClient("worker-49").getView().getWorkers())
                .filteredOn(WorkerInfo::slow)
                .extracting(WorkerInfo::name)
                .containsExactlyInAnyOrderElementsOf(rack);
        assertThat(runs).allMatch(run -> run.isEnded && run.error == null);
    }

    /** A query in flight finds only some of the rack's workers late, and has one second attempt. */
    @Test
    void noQueryWaitsForTheDeathOfARackThatIsCutOffUnderLoad() {
        int workerCount = 100;
        Set<String> rack = IntStream.range(0, workerCount / 10)
                .mapToObj(index -> "worker-" + (10 * index + 3))
                .collect(Collectors.toSet());
        List<Duration> elapsedTimes = new ArrayList<>();
        for (int seed = 0; seed < 12; seed++) {
            QueryCluster cluster = new QueryCluster(seed, workerCount);
            RandomGenerator random = cluster.simulator.getRandom();
            int intervalMillis = 5 << (seed % 6);
            List<Run> runs = new ArrayList<>();
            for (int index = 0; index < 80; index++) {
                int[] replicaSetIds =
                        random.ints(2L << random.nextInt(7), 0, workerCount).toArray();
                runs.add(cluster.startQuery(
                        "worker-" + 2 * random.nextInt(workerCount / 2),
                        ModelQuery.create(Shape.values()[index % Shape.values().length], workerCount, 5, replicaSetIds),
                        DEFAULT));
                if (index == 10) {
                    cluster.network.isolateMachines(rack);
                }
                cluster.simulator.runFor(Duration.ofMillis(intervalMillis));
            }
            for (Run run : runs) {
                assertThat(run.awaitEnd(FAILURE_DEADLINE).error).isNull();
                elapsedTimes.add(run.elapsed);
            }
        }
        assertThat(elapsedTimes)
                .filteredOn(elapsed -> elapsed.toMillis() > 1000)
                .isEmpty();
    }

    @Test
    void anErrorOfTheStatementIsNotRetried() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.scanErrors.put("worker-5", new NyalaException(SqlState.DIVISION_BY_ZERO, "division by zero"));
        Run run = cluster.startQuery(COORDINATOR, createWideQuery(Shape.SHUFFLE, 5), DEFAULT)
                .awaitEnd(FAILURE_DEADLINE);
        assertThat(run.error.getSqlState()).isEqualTo(SqlState.DIVISION_BY_ZERO);
        assertThat(run.supervisor.getAttemptCount()).isEqualTo(1);
        awaitRelease(cluster);
    }

    @Test
    void aPauseOfTheCoordinatorMakesNoWorkerLate() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        Run run = cluster.startQuery(COORDINATOR, createWideQuery(Shape.SHUFFLE, 5), DEFAULT);
        cluster.simulator.runFor(Duration.ofNanos(1));
        run.process.pauseProcess();
        cluster.simulator.runFor(Duration.ofSeconds(2));
        run.process.resumeProcess();
        run.awaitEnd(FAILURE_DEADLINE);
        assertThat(run.error).isNull();
        assertThat(run.supervisor.getAttemptCount()).isEqualTo(1);
        assertThat(cluster.scanningWorkerNames).hasSize(2 * WORKER_COUNT);
    }

    @Test
    void workersDropTheFragmentsOfAFrozenCoordinator() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.membership.getWorkerNames().forEach(name -> cluster.slowdowns.put(name, 1_000_000));
        Run run = cluster.startQuery(COORDINATOR, createWideQuery(Shape.SHUFFLE, 5), DEFAULT);
        cluster.simulator.runFor(Duration.ofMillis(10));
        assertThat(cluster.getResourceCount()).isPositive();
        cluster.network.isolateMachines(Set.of(COORDINATOR));
        run.process.killProcess();
        cluster.simulator.runUntil(
                "all fragments are dropped", FAILURE_DEADLINE, () -> cluster.getResourceCount() == 0);
    }

    static ModelQuery createWideQuery(Shape shape, int rowsPerFile) {
        return ModelQuery.create(
                shape,
                WORKER_COUNT,
                rowsPerFile,
                IntStream.range(0, 2 * WORKER_COUNT).map(index -> index / 2).toArray());
    }

    /** Rows whose start message never arrives are kept for 35 s. */
    static void awaitRelease(QueryCluster cluster) {
        cluster.simulator.runUntil(
                "no fragment or stream is left", Duration.ofSeconds(45), () -> cluster.getResourceCount() == 0);
    }
}
