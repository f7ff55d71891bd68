package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.testing.simulation.MembershipCluster;
import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Schedules that were derived from defects, with what a client or an operator must observe on the way. */
enum RecoveryScenario {
    OLD_MACHINE(3, 3, run -> loseOneMachine(run, Disk.OLD)),
    EMPTY_MACHINE(3, 3, run -> loseOneMachine(run, Disk.EMPTY)),
    RESTORED_CATALOG(3, 3, run -> loseCatalog(run, Disk.BACKUP, Disk.BACKUP)),
    TWO_EMPTY_CATALOG_DISKS(3, 3, run -> loseCatalog(run, Disk.EMPTY, Disk.INTACT)),
    RESTORED_CATALOG_THAT_FAILS_AGAIN(3, 3, RecoveryScenario::loseCatalogTwice),
    ONLY_CATALOG_DISK_PRECEDES_THE_FIRST_START(1, 3, RecoveryScenario::repeatFirstStart),
    WORKERS_JOIN_WITHOUT_HEALTH_SERVICE(3, 8, RecoveryScenario::joinWithoutHealthService),
    BOOTSTRAP_ON_EMPTY_CATALOG_DISKS(3, 3, RecoveryScenario::bootstrapAgain),
    RESTARTED_WITNESSES(3, 3, RecoveryScenario::restartWitnessesWithoutCatalog),
    ROLLING_RESTART_WITHOUT_CATALOG(3, 3, RecoveryScenario::restartWitnessesInTurn),
    FOREIGN_WORKER(3, 3, run -> startForeignWorker(run, Disk.FOREIGN)),
    FOREIGN_WORKER_WITHOUT_ID(1, 3, run -> startForeignWorker(run, Disk.FOREIGN_WITHOUT_ID)),
    ONE_OF_THREE_FROZEN_WITNESSES_REMOVED(3, 6, run -> RemovalSchedules.removeFrozenWitnesses(run, 1)),
    ALL_THREE_FROZEN_WITNESSES_REMOVED(3, 6, run -> RemovalSchedules.removeFrozenWitnesses(run, 3)),
    FORMER_WITNESSES_FORM_A_READ_QUORUM(3, 8, RemovalSchedules::isolateFormerWitnesses),
    FOUR_OF_FIVE_WITNESSES_PAUSE_WITHOUT_CATALOG(3, 5, run -> pauseWitnessesWithoutCatalog(run, 1)),
    THREE_OF_FIVE_WITNESSES_PAUSE_WITHOUT_CATALOG(3, 5, run -> pauseWitnessesWithoutCatalog(run, 2)),
    FOUR_WITNESSES_AND_THE_STANDBYS_PAUSE_WITHOUT_CATALOG(3, 8, run -> pauseWitnessesWithoutCatalog(run, 1)),
    ISOLATED_WITNESS_REMOVED(3, 5, RecoveryScenario::removeIsolatedWitness),
    ISOLATED_READ_QUORUM_REMOVED(
            3, 6, run -> RemovalSchedules.removeIsolatedWitnesses(run, 3, RemovalSchedules.Order.SEQUENTIAL)),
    POWERED_OFF_WITNESSES_START_BEHIND_A_PARTITION(3, 6, RemovalSchedules::restartPoweredOffWitnesses),
    RUNNING_WITNESS_REMOVED_BESIDE_A_DEAD_ONE(3, 3, RemovalSchedules::removeRunningAndDeadWitness),
    COMMIT_WITHOUT_SYNC_OR_WITNESSES(3, 3, RecoveryScenario::commitWithoutWitnesses),
    WITNESS_REVERTS_AFTER_ITS_REPORT(3, 3, RecoveryScenario::revertAfterReport),
    UNACKNOWLEDGED_COMPACTION_IS_LOST(1, 5, RecoveryScenario::loseCompaction),
    ABORT_IS_LOST_BEFORE_THE_COMMIT(1, 5, RecoveryScenario::loseAbort),
    LOST_COMMIT_RETURNS_AFTER_ITS_ABORT(1, 5, RecoveryScenario::recoverAbortedCommit),
    OBSERVED_COMMIT_LACKS_WITNESSES(1, 6, StabilitySchedules::loseCommitOfOneWorker),
    COMMIT_OF_ONE_WORKER_IS_LOST_WITH_EMPTY_DISKS(3, 10, StabilitySchedules::loseCommitWithEmptyDisks),
    COMMIT_BECOMES_STABLE_BEHIND_A_PARTITION(3, 3, StabilitySchedules::completeCommitBehindPartition),
    COMMIT_BECOMES_STABLE_DURING_A_RECOVERY(1, 6, StabilitySchedules::stabilizeCommitDuringRecovery),
    WITNESSES_ARE_LOST_DURING_A_COMMIT(3, 5, StabilitySchedules::loseWitnessesDuringCommit),
    CATALOG_IS_LOST_DURING_A_COMMIT(3, 5, StabilitySchedules::loseCatalogDuringCommit),
    CATALOG_AND_ONE_OF_TWO_WORKERS_ARE_LOST(3, 2, StabilitySchedules::loseCatalogAndCoordinator),
    ALLOCATION_OF_OBJECT_IDS_IS_LOST(1, 6, RecoveryScenario::loseAllocation),
    EPOCH_WITH_AN_OPEN_WRITE_IS_LOST(3, 5, RecoveryScenario::loseEpoch),
    EMPTY_REPLICAS_BESIDE_A_FOREIGN_MACHINE(3, 3, run -> startEmptyReplicasBesideForeignOne(run, Disk.FOREIGN)),
    EMPTY_REPLICAS_AND_WORKER_BESIDE_A_FOREIGN_REPLICA(
            3, 3, run -> startEmptyReplicasBesideForeignOne(run, Disk.EMPTY)),
    EMPTY_WORKERS_BESIDE_A_FOREIGN_WORKER(3, 3, RecoveryScenario::startEmptyWorkersBesideForeignWorker),
    OLD_CATALOG_DISK_HAS_A_SUPERSEDED_COMMIT(1, 3, RecoveryScenario::restoreSupersededCommit),
    OPERATOR_ABANDONS_A_MAJORITY_OF_THE_WITNESSES(3, 5, StabilitySchedules::abandonWitnesses),
    OPERATOR_ABANDONS_INTACT_MACHINE(3, 3, RecoveryScenario::abandonIntactMachine);

    private static final Duration RECOVERY_TIME = Duration.ofSeconds(15);

    private final int replicaCount;
    private final int workerCount;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Consumer<RecoveryRun> schedule;

    RecoveryScenario(int replicaCount, int workerCount, Consumer<RecoveryRun> schedule) {
        this.replicaCount = replicaCount;
        this.workerCount = workerCount;
        this.schedule = schedule;
    }

    /** Returns the violations. */
    List<String> runSchedule(long seed, Set<FenceRule> rules) {
        try (RecoveryRun run = new RecoveryRun(seed, replicaCount, workerCount, rules)) {
            return run.checkSchedule(
                    schedule,
                    Set.of(UNACKNOWLEDGED_COMPACTION_IS_LOST, OPERATOR_ABANDONS_INTACT_MACHINE)
                            .contains(this));
        }
    }

    private static void loseOneMachine(RecoveryRun run, Disk disk) {
        stopAllWithLaggingMachine(run);
        run.replaceDisk("catalog-0", disk);
        run.replaceDisk("worker-0", disk);
        run.startNodes(List.of("catalog-0", "worker-0", "catalog-2", "worker-2"));
        run.runClients(RECOVERY_TIME);
        assertAwaited(run, "catalog-1:7400", "worker-1");
    }

    private static void loseCatalog(RecoveryRun run, Disk firstTwoDisks, Disk lastDisk) {
        stopAllWithLaggingMachine(run);
        run.replaceDisk("catalog-0", firstTwoDisks);
        run.replaceDisk("catalog-1", firstTwoDisks);
        run.replaceDisk("catalog-2", lastDisk);
        startCatalogWithLaggingWorker(run);
    }

    private static void loseCatalogTwice(RecoveryRun run) {
        loseCatalog(run, Disk.BACKUP, Disk.BACKUP);
        run.killNodes(run.cluster.catalog.names);
        run.startNodes(run.cluster.getWorkerNames());
        run.runClients(RECOVERY_TIME);
    }

    private static void bootstrapAgain(RecoveryRun run) {
        stopAllWithLaggingMachine(run);
        run.cluster.catalog.bootstrapDisks();
        startCatalogWithLaggingWorker(run);
    }

    /** One machine returns first, with an image from before the first start. The health service is late. */
    private static void repeatFirstStart(RecoveryRun run) {
        run.killNodes(run.nodeNames);
        run.cluster.catalog.bootstrapDisks();
        run.replaceDisk("worker-2", Disk.EMPTY);
        run.cluster.membership.replaceDisk("worker-2", List.of());
        run.pauseNodes(List.of(MembershipCluster.HEALTH));
        run.startNodes(List.of("catalog-0", "worker-2"));
        run.runClients(RECOVERY_TIME);
        run.resumeNodes(List.of(MembershipCluster.HEALTH));
        run.runClients(RECOVERY_TIME);
        assertAwaited(run, "worker-0", "worker-1");
    }

    /** Three workers start on empty disks while nothing can tell the others their addresses. */
    private static void joinWithoutHealthService(RecoveryRun run) {
        List<String> witnessNames = run.getWitnessNames();
        List<String> newNames = run.listOtherWorkers(witnessNames);
        run.cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
        run.killNodes(run.cluster.getWorkerNames());
        for (String name : run.cluster.getWorkerNames()) {
            run.cluster.membership.replaceDisk(
                    name,
                    run.cluster.membership.readDisk(name).stream()
                            .filter(member -> !newNames.contains(name) && !newNames.contains(member.getName()))
                            .toList());
        }
        run.startNodes(run.nodeNames);
        run.killNodes(witnessNames.subList(0, 2));
        run.simulator.runFor(RECOVERY_TIME);
        run.killNodes(run.cluster.catalog.names);
        assertThat(run.waitFor(run.workload.startRead(witnessNames.getLast())))
                .as("a read without both services")
                .isTrue();
        assertThat(run.cluster.getService(witnessNames.getLast()).getSnapshot().getWitnessNames())
                .doesNotContainAnyElementsOf(newNames);
    }

    private static void restartWitnessesWithoutCatalog(RecoveryRun run) {
        stopAllWithLaggingMachine(run);
        run.replaceDisk("worker-0", Disk.OLD);
        run.replaceDisk("worker-1", Disk.EMPTY);
        run.startNodes(run.cluster.getWorkerNames());
        run.runClients(RECOVERY_TIME);
        assertAwaited(run, "catalog-0:7400", "catalog-1:7400", "catalog-2:7400");
    }

    private static void restartWitnessesInTurn(RecoveryRun run) {
        ThreeMachineSchedules.commitRows(run, false, true);
        run.killNodes(run.cluster.catalog.names);
        for (String name : run.cluster.getWorkerNames()) {
            run.killNodes(List.of(name));
            run.replaceDisk(name, Disk.OLD);
            run.startNodes(List.of(name));
            run.simulator.runFor(Duration.ofSeconds(2));
            assertThat(run.waitFor(run.workload.startRead(name)))
                    .as("a read on " + name)
                    .isTrue();
        }
    }

    /** The silent witnesses are no OverrideQuorum, so the others cannot have been replaced during their pause. */
    private static void pauseWitnessesWithoutCatalog(RecoveryRun run, int silentCount) {
        run.killNodes(run.getWitnessNames().subList(0, silentCount));
        run.killNodes(run.cluster.catalog.names);
        List<String> runningNames = run.listRunningWorkers();
        run.pauseNodes(runningNames);
        run.simulator.runFor(Duration.ofSeconds(4));
        run.resumeNodes(runningNames);
        assertThat(run.waitFor(run.workload.startRead(runningNames.getFirst())))
                .as("a read after the pause")
                .isTrue();
    }

    /** The catalog restarts too, so that it verifies its log against the foreign worker. */
    private static void startForeignWorker(RecoveryRun run, Disk disk) {
        run.killNodes(List.of("worker-2"));
        run.killNodes(run.cluster.catalog.names);
        run.replaceDisk("worker-2", disk);
        run.startNodes(run.nodeNames);
        run.runClients(RECOVERY_TIME);
        assertThat(run.cluster.getService("worker-2").getHaltReason()).isCompleted();
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
    }

    private static void removeIsolatedWitness(RecoveryRun run) {
        run.isolateNodes(List.of("worker-2", "worker-3", "worker-4"));
        assertThat(run.waitFor(run.removeWorker("worker-2", "worker-0"))).isTrue();
        run.waitFor(run.workload.startAppend("worker-0", true));
        assertThat(run.waitFor(run.workload.startRead("worker-3")))
                .as("a read that cannot tell this from an outage")
                .isTrue();
    }

    /** The two witnesses that lack the commit keep running, so they answer reads, and the recovery needs neither the third nor the replica. */
    private static void commitWithoutWitnesses(RecoveryRun run) {
        run.isolateNodes(List.of("worker-1", "worker-2"));
        run.simulator.runFor(RECOVERY_TIME);
        run.waitFor(run.workload.startAppend("worker-0", false));
        run.simulator.runFor(RECOVERY_TIME);
        assertThat(run.waitFor(run.workload.startRead("worker-1")))
                .as("a read behind the partition")
                .isTrue();
        run.killNodes(List.of("catalog-2"));
        run.simulator.runFor(RECOVERY_TIME);
        run.waitFor(run.workload.startAppend("worker-0", false));
        run.killNodes(List.of("catalog-0", "catalog-1", "worker-0"));
        run.replaceDisk("catalog-0", Disk.OLD);
        run.replaceDisk("worker-0", Disk.OLD);
        run.healNetwork();
        run.startNodes(List.of("catalog-0", "catalog-2", "worker-0"));
        run.runClients(RECOVERY_TIME);
    }

    /** worker-0 reports a commit, loses it, and recovers from the two others just before worker-1 completes the majority. */
    private static void revertAfterReport(RecoveryRun run) {
        WorkerMetadataService coordinator = run.cluster.getService("worker-1");
        CompletableFuture<Long> writeId = coordinator.submitWriteStart(true, false, MetadataService.TIMEOUT);
        run.waitFor(writeId);
        run.saveDisks();
        run.addPartition(
                "catalog to worker-2",
                (sender, receiver) -> sender.startsWith("catalog") && receiver.equals("worker-2"));
        Runnable resumeDeltas = run.cluster.network.addPartition(
                (sender, receiver) -> sender.startsWith("catalog") && receiver.equals("worker-1"))::close;
        CompletableFuture<CommitResult> write = run.workload.commitRow(coordinator, writeId.join(), true);
        run.simulator.runFor(Duration.ofMillis(100));
        run.addPartition(
                "worker-0 and catalog",
                (sender, receiver) ->
                        (sender + receiver).contains("worker-0") && (sender + receiver).contains("catalog"));
        run.killNodes(List.of("worker-0"));
        run.replaceDisk("worker-0", Disk.OLD);
        run.startNodes(List.of("worker-0"));
        run.simulator.runFor(Duration.ofMillis(1500));
        resumeDeltas.run();
        run.waitFor(write);
        run.isolateNodes(List.of("worker-0", "worker-2"));
        run.waitFor(run.workload.startRead("worker-2"));
    }

    /** Only a minority of the witnesses applies a compaction, and the catalog loses it after the grace period. */
    private static void loseCompaction(RecoveryRun run) {
        run.pauseNodes(List.of("worker-2", "worker-3", "worker-4"));
        run.isolateNodes(List.of("worker-2", "worker-3", "worker-4"));
        run.workload.startCompaction("worker-0");
        run.simulator.runFor(RECOVERY_TIME);
        run.killNodes(List.of("catalog-0", "worker-0", "worker-1", "worker-2", "worker-3", "worker-4"));
        run.replaceDisk("catalog-0", Disk.OLD);
        run.healNetwork();
        run.simulator.runFor(RECOVERY_TIME);
        run.startNodes(List.of("catalog-0", "worker-2", "worker-3", "worker-4"));
        run.simulator.runFor(RECOVERY_TIME);
        run.abandonNodes(List.of("worker-0", "worker-1"));
        run.runClients(RECOVERY_TIME);
    }

    /** Only worker-0 applies the abort of a write, as after write-timeout. The catalog loses it, and then gets the commit. */
    private static void loseAbort(RecoveryRun run) {
        long writeId = run.beginWrite("worker-1");
        run.saveDisks();
        run.isolateNodes(List.of("catalog-0", "worker-0"));
        CompletableFuture<CommitResult> commit =
                run.workload.commitRow(run.cluster.getService("worker-1"), writeId, true);
        run.cluster.getService("worker-0").abortWrite(writeId);
        run.simulator.runFor(Duration.ofSeconds(1));
        run.killNodes(List.of("catalog-0", "worker-0"));
        run.replaceDisk("catalog-0", Disk.OLD);
        restartCatalogWithoutPendingDeltas(run);
        assertThat(run.waitFor(commit)).isTrue();
    }

    /**
     * Only worker-4 applies a commit that the catalog then loses. Its coordinator times out and aborts the write, and
     * worker-4 returns during the next election, before any other commit.
     */
    private static void recoverAbortedCommit(RecoveryRun run) {
        long writeId = run.beginWrite("worker-0");
        run.saveDisks();
        run.addPartition(
                "catalog-0 to all but worker-4",
                (sender, receiver) -> sender.equals("catalog-0") && !receiver.equals("worker-4"));
        CompletableFuture<CommitResult> commit =
                run.workload.commitRow(run.cluster.getService("worker-0"), writeId, true);
        run.simulator.runFor(Duration.ofMillis(500));
        run.killNodes(List.of("catalog-0", "worker-4"));
        run.replaceDisk("catalog-0", Disk.OLD);
        assertThat(run.waitFor(commit)).isFalse();
        restartCatalogWithoutPendingDeltas(run);
        run.simulator.runFor(Duration.ofSeconds(4));
        run.killNodes(List.of("catalog-0"));
        run.startNodes(List.of("catalog-0", "worker-4"));
        run.simulator.runFor(RECOVERY_TIME);
    }

    /** Only worker-0 follows a new leader, and asks it for a write id. Two old catalog disks then undo that election. */
    private static void loseEpoch(RecoveryRun run) {
        run.isolateNodes(List.of("worker-1", "worker-2", "worker-3", "worker-4"));
        List<String> leaderNames = run.cluster.catalog.names.stream()
                .filter(name -> run.cluster.catalog.getReplica(name).getLeaderTerm() != 0)
                .toList();
        run.killNodes(leaderNames);
        run.simulator.runFor(RECOVERY_TIME);
        run.startNodes(leaderNames);
        run.simulator.runFor(RECOVERY_TIME);
        CompletableFuture<Long> lostWriteId =
                run.cluster.getService("worker-0").submitWriteStart(true, false, MetadataService.TIMEOUT);
        boolean hasBegun = run.waitFor(lostWriteId);
        run.isolateNodes(List.of("worker-0"));
        run.killNodes(run.cluster.catalog.names);
        run.replaceDisk("catalog-0", Disk.OLD);
        run.replaceDisk("catalog-1", Disk.OLD);
        run.healNetwork();
        run.isolateNodes(List.of("worker-0"));
        run.startNodes(List.of("catalog-0", "catalog-1"));
        run.simulator.runFor(RECOVERY_TIME);
        long writeId = run.beginWrite("worker-1");
        if (hasBegun && writeId == lostWriteId.join()) {
            run.workload.violations.add("two open writes have the id " + writeId);
        }
    }

    /** Only a worker that is no witness applies the allocation. It is paused while an old catalog disk recovers. */
    private static void loseAllocation(RecoveryRun run) {
        List<String> witnessNames = run.getWitnessNames();
        String otherName = run.listOtherWorkers(witnessNames).getFirst();
        run.killNodes(witnessNames);
        CompletableFuture<Integer> lostId =
                run.cluster.getService(otherName).submitIdAllocation(MetadataService.TIMEOUT);
        boolean isAllocated = run.waitFor(lostId);
        run.pauseNodes(List.of(otherName));
        run.killNodes(run.cluster.catalog.names);
        run.replaceDisk("catalog-0", Disk.OLD);
        run.startNodes(run.nodeNames);
        CompletableFuture<Integer> id =
                run.cluster.getService(witnessNames.getFirst()).submitIdAllocation(MetadataService.TIMEOUT);
        assertThat(run.waitFor(id)).isTrue();
        if (isAllocated && id.join().equals(lostId.join())) {
            run.workload.violations.add("two objects have the id " + id.join());
        }
    }

    /** The intact workers are first cut off, and then let the two replicas serve beside the foreign one. */
    private static void startEmptyReplicasBesideForeignOne(RecoveryRun run, Disk workerDisk) {
        run.isolateNodes(List.of("worker-1", "worker-2"));
        run.killNodes(List.of("catalog-0", "catalog-1", "catalog-2", "worker-0"));
        run.replaceDisk("catalog-0", Disk.FOREIGN);
        run.replaceDisk("worker-0", workerDisk);
        Stream.of("catalog-1", "catalog-2").forEach(name -> run.replaceDisk(name, Disk.EMPTY));
        run.startNodes(run.nodeNames);
        run.runClients(RECOVERY_TIME);
        run.healNetwork();
        run.runClients(RECOVERY_TIME);
        assertThat(run.waitFor(run.workload.startAppend("worker-1", true))).isTrue();
    }

    private static void startEmptyWorkersBesideForeignWorker(RecoveryRun run) {
        run.killNodes(run.nodeNames);
        run.replaceDisk("worker-0", Disk.FOREIGN);
        Stream.of("worker-1", "worker-2").forEach(name -> run.replaceDisk(name, Disk.EMPTY));
        run.startNodes(run.cluster.getWorkerNames());
        run.runClients(RECOVERY_TIME);
        assertThat(run.cluster.getService("worker-1").getSnapshot().getVersion())
                .isZero();
    }

    /** A copy of the catalog's disk has an unacknowledged commit, which a recovery has superseded since. */
    private static void restoreSupersededCommit(RecoveryRun run) {
        long writeId = run.beginWrite("worker-0");
        run.addPartition("catalog-0 to all", (sender, _) -> sender.equals("catalog-0"));
        CompletableFuture<CommitResult> commit =
                run.workload.commitRow(run.cluster.getService("worker-0"), writeId, true);
        run.simulator.runFor(Duration.ofMillis(500));
        run.saveDisks();
        MetadataState supersededState =
                run.cluster.catalog.getReplica("catalog-0").store.getState();
        run.killNodes(run.cluster.catalog.names);
        run.replaceDisk("catalog-0", Disk.EMPTY);
        assertThat(run.waitFor(commit)).isFalse();
        restartCatalogWithoutPendingDeltas(run);
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
        run.killNodes(run.cluster.catalog.names);
        run.replaceDisk("catalog-0", Disk.OLD);
        run.startNodes(run.nodeNames);
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
        assertThat(run.cluster.catalog.disks.get("catalog-0").archivedStates)
                .extracting(MetadataState::getPosition)
                .contains(supersededState.getPosition());
    }

    /** A partition holds back messages, so it must outlast the connections that carry them. */
    private static void restartCatalogWithoutPendingDeltas(RecoveryRun run) {
        run.simulator.runFor(Duration.ofMillis(7500));
        run.healNetwork();
        run.startNodes(run.cluster.catalog.names);
    }

    /** The operator accepts the loss, and the intact worker then keeps its side of the fork through a restart. */
    private static void abandonIntactMachine(RecoveryRun run) {
        loseOneMachine(run, Disk.OLD);
        MetadataState intactState = run.cluster.getDisk("worker-1").getState();
        run.simulator.runFor(RECOVERY_TIME);
        run.workload.visibleRows.clear();
        run.workload.observedRows.clear();
        run.abandonNodes(List.of("catalog-1:7400", "worker-1"));
        run.runClients(RECOVERY_TIME);
        for (int startCount = 0; startCount < 2; startCount++) {
            run.killNodes(List.of("worker-1"));
            run.startNodes(run.nodeNames);
            run.runClients(RECOVERY_TIME);
            Stream.of("worker-0", "worker-1").forEach(name -> run.workload.checkFiles(name, intactState));
            assertThat(run.cluster.getService("worker-1").getHaltReason()).isCompleted();
            assertThat(run.cluster.getDisk("worker-1").getState()).isSameAs(intactState);
        }
    }

    private static void stopAllWithLaggingMachine(RecoveryRun run) {
        ThreeMachineSchedules.commitRows(run, true, true);
        run.killNodes(run.nodeNames);
        run.healNetwork();
    }

    private static void startCatalogWithLaggingWorker(RecoveryRun run) {
        run.startNodes(List.of("catalog-0", "catalog-1", "catalog-2", "worker-2"));
        run.runClients(RECOVERY_TIME);
        assertAwaited(run, "worker-0", "worker-1");
    }

    private static void assertAwaited(RecoveryRun run, String... expectedNames) {
        assertThat(run.cluster.getService("worker-2").getRecoveryStatus().getAwaitedNamesList())
                .containsExactly(expectedNames);
    }
}
