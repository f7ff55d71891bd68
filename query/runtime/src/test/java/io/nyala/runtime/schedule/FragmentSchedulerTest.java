package io.nyala.runtime.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.ScanFile;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.routing.BoundsRouting;
import io.nyala.plan.routing.BoundsRouting.FileRanges;
import io.nyala.plan.routing.KeyRange;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FragmentSchedulerTest {
    private static final int WORKER_COUNT = 250;

    private final List<WorkerInfo> workers = IntStream.range(0, WORKER_COUNT)
            .mapToObj(index ->
                    WorkerInfo.createAlive("worker-" + index, 1, new NodeAddress("localhost", 1 + index), "rack"))
            .collect(Collectors.toCollection(ArrayList::new));
    private final Exclusions exclusions = new Exclusions();
    private final Map<String, Integer> calibrationMicros = new HashMap<>();
    private long nowNanos;
    private long seed = 1;
    private int processorCount = 1;
    private final SchedulingHistory history = new SchedulingHistory(() -> nowNanos);
    private final Set<String> restoringNames = new HashSet<>();

    @Test
    void aQueryOverLocalFilesUsesNoOtherWorker() {
        assertThat(getNames(createSchedule(createFiles(5, 5000, 1), 0).participants()))
                .containsExactly("worker-0");
    }

    @Test
    void aSmallQueryStaysOnOneRemoteWorker() {
        List<DataFile> files = LongStream.range(0, 8)
                .mapToObj(fileId -> new DataFile(fileId, 1, 1000, 0, 40, 0, List.of()))
                .toList();

        assertThat(createSchedule(files, 0).nodesByFragmentId().get(2)).hasSize(1);
    }

    @Test
    void aLargeQueryIsBalancedAndReadsEachFileOnce() {
        List<DataFile> files = createFiles(25_000, 10_000_000, WORKER_COUNT);

        List<Participant> nodes = createSchedule(files, 0).nodesByFragmentId().get(2);

        assertThat(nodes)
                .hasSize(WORKER_COUNT)
                .allSatisfy(node -> assertThat(node.getFilesByScanId().get(0).getFileCount())
                        .isBetween(75, 125));
        assertThat(nodes.stream()
                        .flatMap(node -> node.getFilesByScanId().get(0).listFiles().stream())
                        .collect(Collectors.toSet()))
                .hasSize(files.size());
    }

    @Test
    void smallFilesAreBalancedAmongTheOtherWorkers() {
        Schedule schedule = createSchedule(createFiles(25_000, 100_000, WORKER_COUNT), 0);
        assertThat(workers.subList(1, WORKER_COUNT))
                .allSatisfy(worker ->
                        assertThat(countFiles(schedule, worker.name())).isBetween(75, 125));
        assertThat(countFiles(schedule, "worker-0"))
                .as("the coordinator's share")
                .isLessThanOrEqualTo(125);
    }

    /** Its messages to 249 workers take longer than a full share of the smallest files. */
    @ParameterizedTest
    @CsvSource({"100000, 0, 0", "1000000, 50, 100", "10000000, 75, 125"})
    void theShareOfTheCoordinatorGrowsWithTheFiles(int rowCount, int minFileCount, int maxFileCount) {
        Schedule schedule = createSchedule(createFiles(25_000, rowCount, WORKER_COUNT), 0);

        assertThat(countFiles(schedule, "worker-0")).isBetween(minFileCount, maxFileCount);
        assertThat(workers.stream()
                        .mapToInt(worker -> countFiles(schedule, worker.name()))
                        .sum())
                .isEqualTo(25_000);
    }

    @Test
    void aSmallClusterDividesALargeQueryEvenlyUnlessAWorkerIsOverloaded() {
        workers.subList(3, WORKER_COUNT).clear();
        history.latencies().recordLatency("worker-2", 100_000_000);
        for (int load : new int[] {0, 100, 480}) {
            WorkerInfo worker = workers.get(1);
            workers.set(
                    1,
                    new WorkerInfo(worker.name(), 1, worker.address(), "rack", WorkerState.ALIVE, load, false, false));
            Schedule schedule = createSchedule(createFiles(27, 500_000, 1), 0);
            assertThat(countFiles(schedule, "worker-1")).isEqualTo(load > 100 ? 3 : 9);
            assertThat(countFiles(schedule, "worker-2")).isEqualTo(countFiles(schedule, "worker-0"));
        }
    }

    @Test
    void thePartsOfAFileAreSpreadEvenlyIfTheirExpressionsAreSlow() {
        workers.subList(3, WORKER_COUNT).clear();
        DataFile file = createFiles(1, 120_000, 1).getFirst();
        List<FilePart> parts = LongStream.range(0, 12)
                .mapToObj(index -> new FilePart(file, index * 10_000, (index + 1) * 10_000))
                .toList();
        Expression slowFilter =
                new Expression.Cast(new Expression.Column(1, "flag", DataType.TEXT), DataType.BOOLEAN, false);

        assertThat(countFiles(createSchedule(parts, Literal.TRUE, 0), "worker-0"))
                .isEqualTo(12);
        Schedule schedule = createSchedule(parts, slowFilter, 0);
        assertThat(workers)
                .allSatisfy(worker ->
                        assertThat(countFiles(schedule, worker.name())).isEqualTo(4));
    }

    @Test
    void deadSlowAndExcludedWorkersGetNothing() {
        setWorker(10, WorkerState.DEAD, false);
        setWorker(20, WorkerState.ALIVE, true);
        exclusions.excludeNode(new NodeIdentity("worker-30", 1));
        exclusions.avoidWorker("worker-40");

        List<String> names = getNames(createSchedule(createFiles(25_000, 100_000, WORKER_COUNT), 1L << 40)
                .participants());

        assertThat(names).hasSize(WORKER_COUNT - 4).doesNotContain("worker-10", "worker-20", "worker-30", "worker-40");
    }

    @Test
    void aLateWorkerIsPreferredToASuspectOne() {
        setWorker(1, WorkerState.SUSPECT, false);
        setWorker(3, WorkerState.SUSPECT, false);
        exclusions.avoidWorker("worker-2");

        Schedule schedule = createSchedule(List.of(new DataFile(0, 1, 10, 0, 1, 0, List.of())), 0);

        assertThat(getNames(schedule.nodesByFragmentId().get(2))).containsExactly("worker-2");
    }

    @Test
    void aWorkerGetsAnUnconfirmedReplicaOnlyIfNoOtherCanBeReached() {
        List<DataFile> files = List.of(new DataFile(0, 1, 10, 0, 0, 0, List.of()));
        restoringNames.addAll(List.of("worker-0", "worker-1"));
        exclusions.avoidWorker("worker-2");
        assertThat(getNames(createSchedule(files, 0).nodesByFragmentId().get(2)))
                .containsExactly("worker-2");
        setWorker(2, WorkerState.DEAD, false);
        assertThat(getNames(createSchedule(files, 0).nodesByFragmentId().get(2)))
                .containsExactly("worker-0");
    }

    @Test
    void aFileWithoutAUsableReplicaIsAnError() {
        setWorker(1, WorkerState.DEAD, false);
        exclusions.excludeReplica("worker-0", 0);
        exclusions.excludeReplica("worker-2", 0);

        assertThatThrownBy(() -> createSchedule(createFiles(1, 10, 1), 0))
                .hasMessageContaining("no usable replica of data file 0000000000000000.parquet of table readings");
    }

    @Test
    void theWidthOfAShuffleFollowsItsSize() {
        List<DataFile> files = createFiles(1000, 100_000, WORKER_COUNT);

        assertThat(createSchedule(files, 1000).nodesByFragmentId().get(1)).hasSize(1);
        assertThat(createSchedule(files, 80L << 20).nodesByFragmentId().get(1).size())
                .isBetween(2, 20);
        assertThat(createSchedule(files, 1L << 40).nodesByFragmentId().get(1)).hasSize(WORKER_COUNT);
    }

    @Test
    void aSlowMachineAndTheReceiversOfAShuffleGetFewerFiles() {
        workers.forEach(
                worker -> calibrationMicros.put(worker.name(), worker.name().equals("worker-7") ? 400 : 100));
        assertThat(countFiles(createSchedule(createFiles(25_000, 100_000, WORKER_COUNT), 0), "worker-7"))
                .isBetween(15, 35);
        Schedule schedule = createSchedule(createFiles(750, 100_000, WORKER_COUNT), 600L << 20);
        List<String> receiverNames = getNames(schedule.nodesByFragmentId().get(1));
        assertThat(receiverNames).hasSizeGreaterThan(10);
        // An even share is three files each. Three adjacent receivers hold all replicas of some files.
        assertThat(receiverNames.stream()
                        .mapToInt(name -> countFiles(schedule, name))
                        .sum())
                .isLessThan(10);
    }

    @Test
    void aReturningWorkerGetsItsShareGradually() {
        List<DataFile> files = createFiles(25_000, 100_000, WORKER_COUNT);
        history.returningWorkers().recordView(new MembershipView(workers));
        workers.set(7, WorkerInfo.createAlive("worker-7", 2, workers.get(7).address(), "rack"));
        history.returningWorkers().recordView(new MembershipView(workers));
        assertThat(countFiles(createSchedule(files, 0), "worker-7")).isLessThan(3);
        nowNanos = 15_000_000_000L;
        assertThat(countFiles(createSchedule(files, 0), "worker-7")).isBetween(20, 50);
        nowNanos = 20_000_000_000L;
        assertThat(countFiles(createSchedule(files, 0), "worker-7")).isGreaterThan(75);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 32})
    void theProcessorTimeOfAQueryDoesNotDependOnTheProcessorCount(int workerProcessorCount) {
        List<DataFile> files = List.of(new DataFile(5, 1, 10_000_000, 0, 40, 0, List.of()));
        double expectedNanos = createSchedule(files, 0).estimateCostNanos();
        processorCount = workerProcessorCount;
        assertThat(createSchedule(files, 0).estimateCostNanos()).isEqualTo(expectedNanos);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 8})
    void onlyAPopularFileOnBusyReplicasIsScannedFromACache(int workerProcessorCount) {
        processorCount = workerProcessorCount;
        recordLoads(1, index -> index >= 40 && index < 43 ? 100 : 0);
        List<DataFile> files = List.of(new DataFile(5, 1, 1_000_000, 0, 40, 0, List.of()));
        List<Participant> scanners = Stream.generate(() ->
                        createSchedule(files, 0).nodesByFragmentId().get(2).getFirst())
                .limit(10L * processorCount)
                .toList();
        assertThat(scanners.getFirst().readsRemoteFiles()).isFalse();
        assertThat(scanners.getLast().getSourceNames(files.getFirst()))
                .containsExactlyInAnyOrder("worker-40", "worker-41", "worker-42");
        exclusions.avoidWorker("worker-99");
        assertThat(createSchedule(files, 0).participants()).noneMatch(Participant::readsRemoteFiles);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 4", "false, 32"})
    void aFileThatMayReceiveAllRoutedRowsIsScannedFromACache(boolean areSendersClustered, int workerProcessorCount) {
        processorCount = workerProcessorCount;
        recordLoads(1, index -> index >= 40 && index < 43 ? 300 : 0);
        List<DataFile> files = createFiles(77, 200_000, WORKER_COUNT);
        Map<Long, KeyRange> ranges = files.stream()
                .collect(Collectors.toMap(DataFile::fileId, file -> new KeyRange(file.fileId(), file.fileId())));
        Map<Long, KeyRange> sentRanges = new HashMap<>(ranges);
        sentRanges.replaceAll((_, range) -> areSendersClustered ? range : KeyRange.ALL);
        PlanNode consumer = new PlanNode.UnionAll(
                List.of(
                        new TableScan(0, 1, "accounts", List.of(), Literal.TRUE, List.of(), false),
                        new RemoteSource(2, List.of())),
                List.of(List.of(), List.of()),
                List.of());
        DistributedPlan plan = new DistributedPlan(List.of(
                new Fragment(
                        0,
                        new RemoteSource(1, List.of()),
                        Fragment.Placement.COORDINATOR,
                        Fragment.Output.RESULT,
                        List.of(),
                        0,
                        0),
                new Fragment(1, consumer, Fragment.Placement.SOURCE, Fragment.Output.BROADCAST, List.of(), 0, 1),
                new Fragment(
                                2,
                                new TableScan(1, 2, "payments", List.of(), Literal.TRUE, List.of(), false),
                                Fragment.Placement.SOURCE,
                                Fragment.Output.BOUNDS,
                                List.of(),
                                0,
                                2)
                        .withRouting(new BoundsRouting(
                                new FileRanges(0, ranges), new FileRanges(1, sentRanges), false, 1e6))));

        assertThat(createSchedule(plan, files).participants()).noneMatch(Participant::readsRemoteFiles);
        assertThat(Stream.generate(() -> createSchedule(plan, files))
                        .limit(3L * processorCount)
                        .flatMap(schedule -> schedule.participants().stream())
                        .anyMatch(Participant::readsRemoteFiles))
                .isEqualTo(!areSendersClustered);
    }

    @Test
    void theCoordinatorOfAWideQueryScansLess() {
        assertThat(countFiles(createSchedule(createFiles(10_000, 5000, WORKER_COUNT), 0), "worker-0"))
                .isZero();
        assertThat(countFiles(createSchedule(createFiles(25_000, 10_000_000, WORKER_COUNT), 0), "worker-0"))
                .isBetween(75, 125);
    }

    @Test
    void aShuffleToManyReceiversHasFewerSenders() {
        List<DataFile> files = createFiles(2500, 500_000, WORKER_COUNT);

        assertThat(createSchedule(files, 0).nodesByFragmentId().get(2)).hasSizeGreaterThan(240);
        assertThat(createSchedule(files, 2L << 30).nodesByFragmentId().get(2)).hasSizeLessThan(200);
    }

    @Test
    void aWorkerThatWasOverloadedDoesNotGetItsFullShareAsSoonAsItIsIdle() {
        List<DataFile> files = createFiles(25_000, 100_000, WORKER_COUNT);
        recordLoads(1, _ -> 0);
        recordLoads(20, index -> index == 7 ? 2000 : 0);

        recordLoads(10, _ -> 0);
        assertThat(countFiles(createSchedule(files, 0), "worker-7")).isBetween(15, 45);
        recordLoads(80, _ -> 0);
        assertThat(countFiles(createSchedule(files, 0), "worker-7")).isGreaterThan(75);
    }

    @Test
    void coordinatorsOfABusyClusterDoNotAllChooseTheReplicaWithASmallLead() {
        recordLoads(1, index -> index == 41 ? 32 : 48);
        List<DataFile> files = List.of(new DataFile(5, 1, 1000, 0, 40, 0, List.of()));

        int choiceCount = 0;
        for (seed = 0; seed < 200; seed++) {
            choiceCount += countFiles(createSchedule(files, 0), "worker-41");
        }

        assertThat(choiceCount).isBetween(100, 170);
    }

    @Test
    void aShuffleToAllWorkersOmitsTheSlowTheOverloadedAndTheReturning() {
        workers.forEach(
                worker -> calibrationMicros.put(worker.name(), worker.name().equals("worker-7") ? 250 : 100));
        recordLoads(30, index -> index == 70 ? 150 : 40);
        history.returningWorkers().recordView(new MembershipView(workers));
        workers.set(
                170, WorkerInfo.createAlive("worker-170", 2, workers.get(170).address(), "rack"));
        history.returningWorkers().recordView(new MembershipView(workers));
        Schedule schedule = createSchedule(createFiles(8000, 130_000, WORKER_COUNT), 20L << 30);
        List<String> slowNames = List.of("worker-7", "worker-70", "worker-170");
        assertThat(getNames(schedule.nodesByFragmentId().get(1)))
                .hasSize(WORKER_COUNT - 3)
                .doesNotContainAnyElementsOf(slowNames);
        assertThat(slowNames)
                .allSatisfy(name -> assertThat(countFiles(schedule, name)).isLessThan(16));
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "250, 250"})
    void aRepeatedLargeScanReadsMostFilesOnTheSameReplica(int workerCount, int replicaSetCount) {
        workers.subList(workerCount, WORKER_COUNT).clear();
        List<DataFile> files = createFiles(100 * workerCount, 10_000_000, replicaSetCount);
        Set<String> readReplicas = new HashSet<>();
        for (seed = 0; seed < 3; seed++) {
            for (Participant node : createSchedule(files.subList((int) seed, files.size()), 0)
                    .nodesByFragmentId()
                    .get(2)) {
                node.getFilesByScanId()
                        .get(0)
                        .listFiles()
                        .forEach(file -> readReplicas.add(node.getWorker().name() + " " + file.fileId()));
            }
        }
        assertThat(readReplicas.size()).isLessThan(files.size() * 14 / 10);
    }

    @Test
    void theSendersOfAWideShuffleGetEqualShares() {
        Schedule schedule = createSchedule(createFiles(8000, 130_000, WORKER_COUNT), 20L << 30);
        assertThat(workers.subList(10, WORKER_COUNT - 10))
                .allSatisfy(worker ->
                        assertThat(countFiles(schedule, worker.name())).isBetween(24, 40));
    }

    @ParameterizedTest
    @CsvSource({"0, 149, false", "0, 150, true", "100, 399, false", "100, 400, true", "600, 600, true"})
    void aWorkerIsBackloggedFarAboveTheMedianLoadOrWhenItIsCongested(int medianLoad, int load, boolean isBacklogged) {
        recordLoads(1, index -> index == 7 ? load : medianLoad);
        assertThat(history.loadTrends().isBacklogged(workers.get(7))).isEqualTo(isBacklogged);
    }

    private void recordLoads(int secondCount, IntUnaryOperator loadsByIndex) {
        for (int index = 0; index < WORKER_COUNT; index++) {
            WorkerInfo worker = workers.get(index);
            workers.set(
                    index,
                    new WorkerInfo(
                            worker.name(),
                            1,
                            worker.address(),
                            "rack",
                            WorkerState.ALIVE,
                            loadsByIndex.applyAsInt(index),
                            false,
                            false));
        }
        for (int second = 0; second < secondCount; second++) {
            history.loadTrends().recordLoads(new MembershipView(workers));
        }
    }

    private static int countFiles(Schedule schedule, String workerName) {
        return schedule.participants().stream()
                .filter(node -> node.getWorker().name().equals(workerName))
                .mapToInt(node ->
                        node.getFilesByScanId().getOrDefault(0, ScanSet.EMPTY).getFileCount())
                .sum();
    }

    private Schedule createSchedule(List<DataFile> files, long shuffleBytes) {
        return createSchedule(files, Literal.TRUE, shuffleBytes);
    }

    private Schedule createSchedule(List<? extends ScanFile> files, Expression filter, long shuffleBytes) {
        TableScan scan = new TableScan(0, 1, "readings", List.of(), filter, List.of(), false);
        DistributedPlan plan = new DistributedPlan(List.of(
                new Fragment(
                        0,
                        new RemoteSource(1, List.of()),
                        Fragment.Placement.COORDINATOR,
                        Fragment.Output.RESULT,
                        List.of(),
                        0,
                        0),
                new Fragment(
                        1,
                        new RemoteSource(2, List.of()),
                        Fragment.Placement.HASH,
                        Fragment.Output.BROADCAST,
                        List.of(),
                        shuffleBytes,
                        1),
                new Fragment(2, scan, Fragment.Placement.SOURCE, Fragment.Output.HASH, List.of(), 0, 0)));
        return createSchedule(plan, files);
    }

    private Schedule createSchedule(DistributedPlan plan, List<? extends ScanFile> files) {
        SchedulingInput input = new SchedulingInput(
                new MembershipView(workers, calibrationMicros),
                workers.getFirst(),
                replicaSetId -> IntStream.range(0, 3)
                        .mapToObj(offset -> "worker-" + (replicaSetId + offset) % WORKER_COUNT)
                        .toList(),
                worker -> _ -> !restoringNames.contains(worker.name()),
                exclusions,
                history,
                processorCount,
                4_000_000,
                true,
                new SplittableRandom(seed),
                Map.of());
        return FragmentScheduler.createSchedule(plan, _ -> ScanSet.ofFiles(files), input);
    }

    private void setWorker(int index, WorkerState state, boolean isSlow) {
        WorkerInfo worker = workers.get(index);
        workers.set(index, new WorkerInfo(worker.name(), 1, worker.address(), worker.rack(), state, 0, isSlow, false));
    }

    private static List<DataFile> createFiles(int fileCount, long rowCount, int replicaSetCount) {
        return IntStream.range(0, fileCount)
                .mapToObj(index -> new DataFile(index, 1, rowCount, 0, index % replicaSetCount, 0, List.of()))
                .toList();
    }

    private static List<String> getNames(List<Participant> participants) {
        return participants.stream()
                .map(participant -> participant.getWorker().name())
                .toList();
    }
}
