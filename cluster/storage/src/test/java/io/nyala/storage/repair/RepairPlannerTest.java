package io.nyala.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.RestoredState;
import io.nyala.metadata.state.Snapshots;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.NodeAddress;
import io.nyala.storage.references.FileIndex;
import io.nyala.storage.references.SetSizes;
import io.nyala.storage.transfer.ReplicaPlacement;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement, repair and balancing decisions, on clusters whose worker n is in rack n % 5. */
class RepairPlannerTest {
    private static final Duration DELAY = Duration.ofMinutes(5);
    private static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;

    private MetadataSnapshot snapshot = Snapshots.createEmpty();
    private Set<String> cutOffNames = Set.of();

    @Test
    void filesSpreadEvenlyOverFewSetsOfThreeRacks() {
        MembershipView view = createView(250);
        placeFiles(view, 6000);
        assertThat(snapshot.getReplicaSets())
                .hasSizeBetween(1990, 2000)
                .allSatisfy(set -> assertThreeRacks(view, set.workerNames()));
        assertThat(countSetsByWorker().values())
                .hasSize(250)
                .allSatisfy(count -> assertThat(count).isBetween(22L, 24L));
    }

    @Test
    void manyWorkersShareTheRepairOfOne() {
        placeFiles(createView(250), 2000);
        List<Move> moves = planAllRepairs(createView(250, 7), DELAY);
        assertThat(moves).hasSize(24);
        assertThat(moves.stream().flatMap(move -> move.getAddedNames().stream()).distinct())
                .hasSize(24);
        assertThat(moves.stream()
                        .flatMap(move -> move.set().workerNames().stream())
                        .distinct())
                .hasSizeGreaterThan(25);
    }

    @Test
    void aDeadWorkerIsReplacedOnlyAfterTheDelayAndByOneLeaderPerSet() {
        placeFiles(createView(50), 50);
        MembershipView view = createView(50, 7);
        assertThat(planAllRepairs(view, DELAY.minusSeconds(1))).isEmpty();

        List<Move> moves = planAllRepairs(view, DELAY);
        assertThat(moves).hasSize(3).extracting(Move::set).doesNotHaveDuplicates();
        assertThat(moves).allSatisfy(move -> {
            assertThat(move.workerNames()).doesNotContain("w7");
            assertThat(move.getAddedNames()).hasSize(1);
            assertThreeRacks(view, move.workerNames());
        });
    }

    @Test
    void workerThatIsCutOffFromTheCatalogLeadsOnlyIfAllMembersAre() {
        placeFiles(createView(4), 20);
        MembershipView view = createView(4, 3);
        List<Move> expectedMoves = planAllRepairs(view, DELAY);
        RepairPlanner planner = new RepairPlanner("w0", DELAY);
        planner.planRepairs(snapshot, view, Set.of(), _ -> Set.of(), 0);
        assertThat(planner.planRepairs(snapshot, view, Set.of(), _ -> Set.of(), DELAY.toNanos()))
                .isNotEmpty();

        cutOffNames = Set.of("w0");
        planner.setCutOffTest(cutOffNames::contains);
        assertThat(planner.planRepairs(snapshot, view, Set.of(), _ -> Set.of(), DELAY.toNanos()))
                .isEmpty();
        assertThat(planAllRepairs(view, DELAY)).containsExactlyInAnyOrderElementsOf(expectedMoves);

        cutOffNames = Set.of("w0", "w1", "w2");
        assertThat(planAllRepairs(view, DELAY)).containsExactlyElementsOf(expectedMoves);
    }

    @Test
    void aDeadWorkerStaysInItsSetsWhileNobodyCanReplaceIt() {
        placeFiles(createView(3), 3);
        assertThat(planAllRepairs(createView(3, 1), DELAY)).isEmpty();

        snapshot = snapshot.withUncommitted(List.of(new Change.SetWorkerLifecycle("w1", WorkerLifecycle.REMOVED)));
        assertThat(planAllRepairs(createView(3, 1), Duration.ZERO))
                .extracting(Move::workerNames)
                .containsExactly(List.of("w0", "w2"));
    }

    @Test
    void aDrainingWorkerWaitsForADeadOneThatCouldReplaceIt() {
        placeFiles(createView(3), 3);
        snapshot = snapshot.withUncommitted(List.of(new Change.SetWorkerLifecycle("w0", WorkerLifecycle.DRAINING)));
        assertThat(planAllRepairs(createView(4, 3), Duration.ZERO)).isEmpty();
        assertThat(planAllRepairs(createView(4), Duration.ZERO))
                .extracting(Move::workerNames)
                .containsExactly(List.of("w1", "w2", "w3"));
    }

    @Test
    void balancingFillsNewWorkersAndThenStops() {
        placeFiles(createView(20), 20);

        assertThat(balanceWorkers(createView(25))).isEqualTo(10);
        assertThat(countSetsByWorker().values()).hasSize(25).containsOnly(2L, 3L);
    }

    @Test
    void balancingOverSeveralRingsGivesEveryWorkerMostOfTheMeanVolume() {
        placeFiles(createView(20), 200);

        assertThat(balanceWorkers(createView(25))).isLessThan(100);
        checkBalance(25);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 10})
    void balancingSplitsTheOnlySetOfThreeWorkers(int workerCount) {
        placeFiles(createView(3), 20_000);

        assertThat(balanceWorkers(createView(workerCount))).isLessThan(100);
        checkBalance(workerCount);
    }

    @Test
    void balancingFillsAllNewWorkersAtOnceWhileOthersAreDown() {
        placeFiles(createView(250), 2000);
        MembershipView view = createView(275, 0, 7);
        BalancePlanner planner = new BalancePlanner("w1", new FileIndex("w1"), DELAY, 0);

        List<Move> moves = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            planner.planMove(snapshot, view, moves, DELAY.toNanos()).ifPresent(moves::add);
        }

        assertThat(moves)
                .hasSize(25)
                .extracting(Move::set)
                .doesNotHaveDuplicates()
                .allSatisfy(set -> assertThat(set.workerNames()).doesNotContain("w0", "w7"));
        assertThat(moves).flatExtracting(Move::getAddedNames).doesNotHaveDuplicates();
    }

    @Test
    void workerThatIsCutOffFromTheCatalogBalancesOnlyIfAllAre() {
        placeFiles(createView(20), 160);
        MembershipView view = createView(25);
        assertThat(listBalancingWorkers(view)).containsExactly("w0");

        cutOffNames = Set.of("w0");
        assertThat(listBalancingWorkers(view)).containsExactly("w1");

        cutOffNames = view.getWorkers().stream().map(WorkerInfo::name).collect(Collectors.toSet());
        assertThat(listBalancingWorkers(view)).containsExactly("w0");
    }

    private List<String> listBalancingWorkers(MembershipView view) {
        return view.getWorkers().stream()
                .map(WorkerInfo::name)
                .filter(name -> {
                    BalancePlanner planner = new BalancePlanner(name, new FileIndex(name), DELAY, 0);
                    planner.setCutOffTest(cutOffNames::contains);
                    return planner.planMove(snapshot, view, List.of(), DELAY.toNanos())
                            .isPresent();
                })
                .toList();
    }

    @Test
    void balancingLeavesASingleFileAlone() {
        placeFiles(createView(3), 1);

        assertThat(balanceWorkers(createView(4))).isZero();
    }

    @Test
    void smallFilesBesideALargeOneDoNotCreateASetPerRound() {
        placeFiles(createView(3), 1);
        for (int round = 1; round <= 20; round++) {
            NewFile file = new NewFile(
                    round, 1, 1, 0, List.of("w0", "w1", "w2"), new ColumnMapping(Map.of(1, "id")), List.of());
            snapshot = snapshot.withUncommitted(
                    List.of(new Change.AddFiles(TABLE_ID, List.of(file), WriteStatistics.EMPTY)));
            balanceWorkers(createView(4));
        }

        assertThat(snapshot.getReplicaSets()).hasSize(1);
    }

    @Test
    void workerThatIsCutOffFromTheCatalogLeadsNoRestoreWhileAnotherCan() {
        MembershipView view = createView(3);
        placeFiles(view, 1);
        snapshot = snapshot.withUncommitted(RestoredState.registerBackupMember());
        snapshot = snapshot.withUncommitted(List.of(new Change.UpdateReplicaSet(
                0, snapshot.getReplicaSet(0).modifiedVersion(), List.of(RestoredState.BACKUP_MEMBER_NAME))));

        cutOffNames = Set.of("w0");
        assertThat(planRepairs("w0", view, DELAY)).isEmpty();
        assertThat(planAllRepairs(view, DELAY)).hasSize(1);

        cutOffNames = Set.of("w0", "w1", "w2");
        assertThat(planAllRepairs(view, DELAY)).hasSize(1);
    }

    @Test
    void balancingLeavesARestoredSetToRepair() {
        placeFiles(createView(3), 1);
        snapshot = snapshot.withUncommitted(RestoredState.registerBackupMember());
        snapshot = snapshot.withUncommitted(List.of(new Change.UpdateReplicaSet(
                0, snapshot.getReplicaSet(0).modifiedVersion(), List.of(RestoredState.BACKUP_MEMBER_NAME))));

        assertThat(balanceWorkers(createView(3))).isZero();
    }

    @Test
    void aSetThatCannotBeSplitDoesNotKeepAnotherFromIt() {
        placeFiles(createView(3), 100);
        NewFile file = new NewFile(
                100, 120_000, 1, 0, List.of("w3", "w4", "w5"), new ColumnMapping(Map.of(1, "id")), List.of());
        snapshot =
                snapshot.withUncommitted(List.of(new Change.AddFiles(TABLE_ID, List.of(file), WriteStatistics.EMPTY)));

        balanceWorkers(createView(7));

        assertThat(countSetsByWorker()).containsKey("w6");
    }

    private void checkBalance(int workerCount) {
        Map<String, Long> bytesByWorker = new HashMap<>();
        sumBytesBySetId()
                .forEach((setId, byteCount) -> snapshot.getReplicaSet(setId)
                        .workerNames()
                        .forEach(name -> bytesByWorker.merge(name, byteCount, Long::sum)));
        double meanBytes = bytesByWorker.values().stream()
                .mapToLong(Long::longValue)
                .average()
                .orElseThrow();
        assertThat(bytesByWorker.values()).hasSize(workerCount).allMatch(byteCount -> byteCount >= 0.7 * meanBytes);
    }

    @Test
    void setsThatWereFormedWhileARackWasDownGainThatRack() {
        MembershipView view = createView(15);
        placeFiles(createView(15, 2, 3, 4, 7, 8, 9, 12, 13, 14), 1);

        balanceWorkers(view);

        snapshot.getReplicaSets().forEach(set -> assertThreeRacks(view, set.workerNames()));
    }

    /** Returns the number of moves, of at most 100. */
    private int balanceWorkers(MembershipView view) {
        BalancePlanner planner =
                new BalancePlanner(view.getAvailableWorkers().getFirst().name(), new FileIndex("w0"), DELAY, 0);
        int moveCount = 0;
        for (; moveCount < 100; moveCount++) {
            Optional<Move> move = planner.planMove(snapshot, view, List.of(), DELAY.toNanos());
            if (move.isEmpty()) {
                break;
            }
            ReplicaSet set = move.get().set();
            assertThreeRacks(view, move.get().workerNames());
            Change update = new Change.UpdateReplicaSet(
                    set.id(), set.modifiedVersion(), move.get().workerNames());
            snapshot = snapshot.withUncommitted(
                    List.of(move.get().split().map(Change.class::cast).orElse(update)));
        }
        return moveCount;
    }

    /** Returns what all live workers decide, elapsed after they first saw view. */
    private List<Move> planAllRepairs(MembershipView view, Duration elapsed) {
        return view.getAvailableWorkers().stream()
                .flatMap(worker -> planRepairs(worker.name(), view, elapsed).stream())
                .toList();
    }

    private List<Move> planRepairs(String workerName, MembershipView view, Duration elapsed) {
        RepairPlanner planner = new RepairPlanner(workerName, DELAY);
        planner.setCutOffTest(cutOffNames::contains);
        planner.planRepairs(snapshot, view, Set.of(), _ -> Set.of(), 0);
        return planner.planRepairs(snapshot, view, Set.of(), _ -> Set.of(), elapsed.toNanos());
    }

    private void placeFiles(MembershipView view, int fileCount) {
        ReplicaPlacement placement = new ReplicaPlacement(view, snapshot);
        ColumnMapping mapping = new ColumnMapping(Map.of(1, "id"));
        List<NewFile> files = IntStream.range(0, fileCount)
                .mapToObj(index -> new NewFile(
                        index, 1000, 1, 0, placement.chooseWorkers(index, List.of(), Set.of()), mapping, List.of()))
                .toList();
        snapshot = snapshot.withUncommitted(List.of(
                new Change.CreateTable(
                        TABLE_ID, 2200, "t", 10, List.of(new Column(1, "id", DataType.BIGINT, false)), List.of()),
                new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY)));
    }

    private Map<String, Long> countSetsByWorker() {
        return snapshot.getReplicaSets().stream()
                .flatMap(set -> set.workerNames().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    private static void assertThreeRacks(MembershipView view, List<String> workerNames) {
        assertThat(workerNames.stream().map(name -> view.findWorker(name).rack()))
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    private static MembershipView createView(int workerCount, Integer... deadIndexes) {
        return new MembershipView(IntStream.range(0, workerCount)
                .mapToObj(index -> new WorkerInfo(
                        "w" + index,
                        1,
                        new NodeAddress("localhost", 1),
                        "rack" + index % 5,
                        List.of(deadIndexes).contains(index) ? WorkerState.DEAD : WorkerState.ALIVE,
                        0,
                        false,
                        false))
                .toList());
    }

    private Int2LongMap sumBytesBySetId() {
        return new SetSizes().sumBytesBySetId(new FileIndex("w0").getFiles(snapshot));
    }
}
