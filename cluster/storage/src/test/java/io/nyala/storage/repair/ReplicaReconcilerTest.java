package io.nyala.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.state.RestoredState;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.proto.TaskStatus;
import io.nyala.storage.transfer.ReplicaPlacement;
import io.nyala.storage.transfer.RestoreSource;
import io.nyala.storage.transfer.Throttle;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Worker a leads the moves of the replica set a, b, c. */
class ReplicaReconcilerTest {
    private final TestWorkers workers;

    ReplicaReconcilerTest(@TempDir Path root) {
        workers = new TestWorkers(root, "a", "b", "c", "d");
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void replacesADeadMemberOnlyAfterTheRepairDelay() {
        long fileId = workers.addFile("a", "b", "c");
        ReplicaReconciler mover = createMover(Duration.ofMinutes(5));
        workers.killWorker("c");
        mover.moveReplicaSets();
        workers.advanceClock(Duration.ofSeconds(299));
        mover.moveReplicaSets();
        assertThat(getMembers()).containsExactly("a", "b", "c");

        workers.advanceClock(Duration.ofSeconds(1));
        mover.moveReplicaSets();

        assertThat(getMembers()).containsExactly("a", "b", "d");
        assertThat(workers.findHolders(fileId)).containsExactly("a", "b", "d");
    }

    @Test
    void retryOfTheCommitCopiesAgainWhatTheTargetHasLost() {
        List<Long> fileIds = new ArrayList<>(List.of(workers.addFile("a", "b", "c")));
        workers.commit(new Change.SetWorkerLifecycle("c", WorkerLifecycle.DRAINING));
        workers.addCommitHook(() -> {
            workers.restartWithEmptyDisk("d");
            fileIds.add(workers.addFile("a", "b", "c"));
        });

        createMover(Duration.ofMinutes(5)).moveReplicaSets();

        assertThat(getMembers()).containsExactly("a", "b", "d");
        assertThat(workers.getWorker("d").replicas().copyFileIds()).hasSize(2).containsAll(fileIds);
    }

    @Test
    void keepsADeadMemberThatHasTheOnlyReplicaAndRetriesLater() {
        long lonelyId = workers.addFile("a", "b", "c");
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);
        long otherId = workers.addFile("a", "b", "c");
        workers.killWorker("c");
        ReplicaReconciler mover = createMover(Duration.ofSeconds(1));
        mover.moveReplicaSets();
        workers.advanceClock(Duration.ofSeconds(1));
        mover.moveReplicaSets();
        assertThat(getMembers()).containsExactly("a", "b", "c");
        assertThat(workers.findHolders(otherId)).contains("d");

        workers.startWorker("c");
        workers.commit(new Change.SetWorkerLifecycle("c", WorkerLifecycle.DRAINING));
        mover.moveReplicaSets();
        assertThat(getMembers()).as("before the retry delay").contains("c");
        workers.advanceClock(Duration.ofSeconds(11));
        mover.moveReplicaSets();

        assertThat(getMembers()).containsExactly("a", "b", "d");
        assertThat(workers.findHolders(lonelyId)).contains("d");
    }

    @Test
    void shrinkingASetGivesTheRemainingMembersCopiesThatShareNoInode(@TempDir Path importDirectory) throws IOException {
        long fileId = workers.addFile("a", "b", "c");
        Path replica = workers.getWorker("a").replicas().getPath(fileId);
        Path source = Files.createLink(importDirectory.resolve("source"), replica);
        List.of("c", "d")
                .forEach(name -> workers.commit(new Change.SetWorkerLifecycle(name, WorkerLifecycle.DRAINING)));

        createMover(Duration.ofMinutes(5)).moveReplicaSets();
        Files.writeString(source, "a later export");

        assertThat(getMembers()).containsExactly("a", "b");
        assertThat(replica)
                .hasSameBinaryContentAs(workers.getWorker("b").replicas().getPath(fileId));
    }

    @Test
    void keepsADeadMemberThatHasTheOnlyReplicaOfARetiredFile() {
        long fileId = workers.addFile("a", "b", "c");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);
        workers.commit(new Change.SetWorkerLifecycle("c", WorkerLifecycle.DRAINING));
        workers.killWorker("c");
        createMover(Duration.ZERO).moveReplicaSets();
        assertThat(getMembers()).containsExactly("a", "b", "c");

        workers.startWorker("c");
        createMover(Duration.ZERO).moveReplicaSets();
        assertThat(getMembers()).containsExactly("a", "b", "d");
        assertThat(workers.findHolders(fileId)).contains("d");
    }

    @Test
    void droppingAFileWithoutAnIntactReplicaUnblocksTheMove() {
        workers.corruptFile(workers.addFile("a", "b", "c"), "a", "b", "c");
        workers.commit(new Change.SetWorkerLifecycle("c", WorkerLifecycle.DRAINING));
        createMover(Duration.ZERO).moveReplicaSets();
        assertThat(getMembers()).containsExactly("a", "b", "c");

        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        createMover(Duration.ZERO).moveReplicaSets();
        assertThat(getMembers()).containsExactly("a", "b", "d");
    }

    @Test
    void aRestoredSetWithAnUnreadableFileGainsMembersAndKeepsTheBackup() {
        long damagedId = workers.addFile("a");
        long intactId = workers.addFile("a");
        workers.corruptFile(damagedId, "a");
        workers.killWorker("d");
        workers.commit(new Change.SetWorkerLifecycle(RestoredState.BACKUP_MEMBER_NAME, WorkerLifecycle.REMOVED));
        workers.moveSet(0, RestoredState.BACKUP_MEMBER_NAME, "a");

        createMover(Duration.ZERO).moveReplicaSets();

        assertThat(getMembers()).containsExactly(RestoredState.BACKUP_MEMBER_NAME, "a", "b", "c");
        assertThat(workers.findHolders(intactId)).containsExactly("a", "b", "c");
    }

    @Test
    void aHealthyWorkerRepairsASetWhoseOnlyRunningMemberHasAFailedDisk() {
        long fileId = workers.addFile("a", "b", "c");
        List.of("a", "b", "c").forEach(workers::killWorker);
        TestWorkers.Worker worker = workers.getWorker("d");
        MembershipView repairView = worker.services().membership().getView();
        workers.startWorker("a");
        ReplicaReconciler mover = ReplicaReconciler.forCommittedFiles(
                worker.services(),
                worker.copier(),
                () -> repairView,
                _ -> false,
                Duration.ofMinutes(5),
                workers.getClock());
        mover.moveReplicaSets();
        assertThat(getMembers()).containsExactly("a", "b", "c");

        workers.advanceClock(Duration.ofMinutes(5));
        mover.moveReplicaSets();

        assertThat(getMembers()).contains("d");
        assertThat(workers.findHolders(fileId)).contains("d");
    }

    @Test
    void aDrainingMemberStaysUntilTwoOtherMembersRun() {
        long fileId = workers.addFile("a", "b", "c");
        List.of("b", "c").forEach(workers::killWorker);
        workers.commit(new Change.SetWorkerLifecycle("a", WorkerLifecycle.DRAINING));
        createMover(Duration.ofMinutes(5)).moveReplicaSets();
        assertThat(getMembers()).contains("a", "d");
        assertThat(workers.findHolders(fileId)).containsExactly("a", "d");

        workers.startWorker("b");
        createMover(Duration.ofMinutes(5)).moveReplicaSets();

        assertThat(getMembers()).containsExactly("b", "c", "d");
    }

    @Test
    void allMembersOfASetThatShrinksVerifyItsFiles() {
        long fileId = workers.addFile("a", "b", "c");
        workers.corruptFile(fileId, "c");
        List.of("a", "b")
                .forEach(name -> workers.commit(new Change.SetWorkerLifecycle(name, WorkerLifecycle.DRAINING)));

        createMover(Duration.ofMinutes(5)).moveReplicaSets();

        assertThat(getMembers()).containsExactly("c", "d");
        assertThat(workers.getWorker("c").replicas().getPath(fileId))
                .hasSameBinaryContentAs(workers.getWorker("d").replicas().getPath(fileId));
    }

    @Test
    void balancingPassesOverASetThatCannotMove() {
        workers.corruptFile(workers.addFile("a", "b", "c"), "a", "b", "c");
        workers.startWorker("e");
        List<Long> fileIds = List.of(workers.addFile("a", "b", "d"), workers.addFile("a", "c", "d"));

        runBalancingRounds();

        assertThat(fileIds).anyMatch(fileId -> workers.findHolders(fileId).contains("e"));
    }

    @Test
    void balancingPassesOverATargetThatAcceptsNoFile() throws IOException {
        List.of("e", "f").forEach(workers::startWorker);
        List<Long> fileIds =
                List.of(workers.addFile("a", "b", "c"), workers.addFile("a", "b", "d"), workers.addFile("a", "c", "d"));
        Files.delete(workers.getWorker("e").replicas().createTemporaryPath().getParent());

        runBalancingRounds();

        assertThat(fileIds).anyMatch(fileId -> workers.findHolders(fileId).contains("f"));
    }

    @Test
    void aFileThatExpiresDuringAMoveDoesNotFailIt() {
        long expiringId = workers.addFile("a", "b", "c");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        long fileId = workers.addFile("a", "b", "c");
        workers.killWorker("c");
        workers.addCopyHook(() -> workers.expireFile(expiringId));

        createMover(Duration.ZERO).moveReplicaSets();

        assertThat(getMembers()).containsExactly("a", "b", "d");
        assertThat(workers.findHolders(fileId)).containsExactly("a", "b", "d");
    }

    @Test
    void aRestoredSetKeepsTheBackupUntilTwoMembersRun() {
        workers.addFile("a");
        List.of("b", "c", "d").forEach(workers::killWorker);
        workers.commit(new Change.SetWorkerLifecycle(RestoredState.BACKUP_MEMBER_NAME, WorkerLifecycle.REMOVED));
        workers.moveSet(0, RestoredState.BACKUP_MEMBER_NAME, "a");
        createMover(Duration.ZERO).moveReplicaSets();
        assertThat(getMembers()).containsExactly(RestoredState.BACKUP_MEMBER_NAME, "a");

        workers.startWorker("b");
        createMover(Duration.ZERO).moveReplicaSets();

        assertThat(getMembers()).containsExactly("a", "b");
    }

    @Test
    void repairTriesEveryTargetBeforeItRepeatsOne() throws IOException {
        long fileId = workers.addFile("a", "b", "c");
        List.of("e", "f", "g", "h").forEach(workers::startWorker);
        workers.killWorker("c");
        ReplicaPlacement placement = workers.getWorker("a").services().createPlacement();
        Set<String> fullNames = new HashSet<>();
        while (fullNames.size() < 4) {
            String name = placement
                    .chooseWorkers(HashCommon.murmurHash3(0), List.of("a", "b"), fullNames)
                    .getFirst();
            Files.delete(
                    workers.getWorker(name).replicas().createTemporaryPath().getParent());
            fullNames.add(name);
        }

        ReplicaReconciler mover = createMover(Duration.ZERO);
        for (int attempt = 0; attempt < 5; attempt++) {
            mover.moveReplicaSets();
            workers.advanceClock(Duration.ofSeconds(11));
        }

        assertThat(getMembers()).hasSize(3).isEqualTo(workers.findHolders(fileId));
    }

    @Test
    void aDrainingMemberThatDoesNotAnswerStaysUntilTwoOtherMembersRun() {
        workers.addFile("a", "b", "c");
        workers.commit(new Change.SetWorkerLifecycle("d", WorkerLifecycle.REMOVED));
        workers.commit(new Change.SetWorkerLifecycle("b", WorkerLifecycle.DRAINING));
        List.of("b", "c").forEach(workers::killWorker);

        createMover(Duration.ofMinutes(5)).moveReplicaSets();

        assertThat(getMembers()).containsExactly("a", "b", "c");
    }

    @Test
    void aFileThatExpiresAfterItsChecksumWasReadDoesNotFailItsBatch() {
        FileIdentity file = new FileIdentity(workers.addFile("a"), 0, 0);
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        workers.expireFile(file.fileId());
        NyalaException error = new NyalaException(SqlState.IO_ERROR, "could not write a data file");

        assertThat(RetainedFiles.requestBatch(
                                workers.getWorker("a").services(),
                                List.of(file),
                                batch -> batch.isEmpty()
                                        ? CompletableFuture.completedFuture(true)
                                        : CompletableFuture.failedFuture(error))
                        .join())
                .isTrue();
    }

    @Test
    void aCancelledDrainLeavesThreeVerifiedReplicas() {
        long fileId = workers.addFile("a", "b", "c");
        List.of("b", "c").forEach(workers::killWorker);
        workers.commit(new Change.SetWorkerLifecycle("a", WorkerLifecycle.DRAINING));
        ReplicaReconciler mover = createMover(Duration.ofMinutes(5));
        mover.moveReplicaSets();
        workers.commit(new Change.SetWorkerLifecycle("a", WorkerLifecycle.ACTIVE));
        workers.startWorker("b");
        mover.moveReplicaSets();
        assertThat(getMembers()).as("while a member is down").hasSize(4);

        workers.startWorker("c");
        workers.corruptFile(fileId, "b", "c", "d");
        mover.moveReplicaSets();

        assertThat(getMembers())
                .hasSize(3)
                .allSatisfy(
                        name -> assertThat(workers.getWorker(name).replicas().getPath(fileId))
                                .content()
                                .startsWith("content"));
    }

    @Test
    void balancingMovesTheFilesOfASetThatReceivesAFileDuringEveryCommit() {
        workers.commit(new Operation.RaiseFeatureLevel(FeatureLevel.SUPPORTED));
        workers.startWorker("e");
        long fileId = workers.addFile("a", "b", "c");
        for (int index = 0; index < 400; index++) {
            workers.addFile("a", "b", "d");
            workers.addCommitHook(() -> workers.addFile("a", "b", "c"));
        }
        // Only the set of a, b and c can move: the other has a lost file.
        workers.corruptFile(workers.addFile("a", "b", "d"), "a", "b", "d");

        runBalancingRounds();

        DataFile file = workers.getState()
                .findTable(TestWorkers.TABLE_ID)
                .orElseThrow()
                .findFilesById(List.of(fileId))
                .getFirst();
        assertThat(workers.getState().getReplicaSet(file.replicaSetId()).workerNames())
                .contains("e");
    }

    @ParameterizedTest
    @Timeout(60)
    @CsvSource({"false, false", "true, false", "true, true"})
    void aRetiredFileOfARestoreIsGivenUpOnlyIfTheBackupIsSeenToLackIt(
            boolean doesCatalogAnswer, boolean isDirectoryKnown, @TempDir Path root) throws IOException {
        workers.corruptFile(workers.addFile("a"), "a");
        workers.commit(new Change.SetWorkerLifecycle(RestoredState.BACKUP_MEMBER_NAME, WorkerLifecycle.REMOVED));
        workers.moveSet(0, RestoredState.BACKUP_MEMBER_NAME, "a");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        try (NettyTransport catalog = NettyTransport.start(TransportConfig.forLoopback("catalog"))) {
            workers.addCatalogAddress(catalog.getLocalAddress());
            if (isDirectoryKnown) {
                RestoreSource.saveSource(root, BackupDirectory.createDirectory(root.resolve("backup")));
            }
            if (doesCatalogAnswer) {
                RestoreSource.serveSource(root, catalog);
            }

            // A lookup that times out on a loaded machine keeps the backup, so the move is repeated.
            do {
                createMover(Duration.ZERO).moveReplicaSets();
            } while (isDirectoryKnown && getMembers().contains(RestoredState.BACKUP_MEMBER_NAME));

            assertThat(getMembers().contains(RestoredState.BACKUP_MEMBER_NAME))
                    .as("whether the set keeps the backup")
                    .isEqualTo(!isDirectoryKnown);
        }
    }

    @Test
    void aRestoredSetGainsNoMemberWhileTheBackupDirectoryIsUnknown() {
        workers.corruptFile(workers.addFile("a"), "a");
        workers.commit(new Change.SetWorkerLifecycle(RestoredState.BACKUP_MEMBER_NAME, WorkerLifecycle.REMOVED));
        workers.moveSet(0, RestoredState.BACKUP_MEMBER_NAME, "a");
        // A worker does not answer the request for that directory.
        workers.addCatalogAddress(workers.getInfo("d").address());

        createMover(Duration.ZERO).moveReplicaSets();

        assertThat(getMembers()).containsExactly(RestoredState.BACKUP_MEMBER_NAME, "a");
    }

    @Test
    void aLargeSetIsRepairedInUnitsByDifferentWorkers() {
        List.of("e", "f", "g").forEach(workers::startWorker);
        // Each unit takes ten minutes at 50 MiB/s.
        workers.addAbsentFiles(400, 300L << 20, "a", "b", "c");
        workers.killWorker("c");
        ReplicaReconciler mover = createMover(Duration.ZERO);

        mover.moveReplicaSets();

        assertThat(mover.streamTasks())
                .hasSize(4)
                .allSatisfy(task -> {
                    assertThat(task.getKind()).isEqualTo("repair");
                    assertThat(task.getTotalBytes()).isEqualTo(30_000L << 20);
                    assertThat(task.getError()).contains("worker c is not running");
                })
                .extracting(TaskStatus::getDetail)
                .doesNotHaveDuplicates();
        assertThat(workers.getState().getReplicaSets())
                .allSatisfy(set -> assertThat(set.workerNames()).containsExactly("a", "b", "c"));
    }

    @Test
    @Timeout(120)
    void aRunningMoveDoesNotDelayTheRepairOfAnotherSet() {
        List.of("e", "f").forEach(workers::startWorker);
        workers.addFile("a", "b", "c");
        workers.commit(new Change.SetWorkerLifecycle("f", WorkerLifecycle.DRAINING));
        workers.killWorker("c");
        workers.addCopyHook(() -> {
            workers.addFile("a", "b", "f");
            while (workers.getState().getReplicaSet(1).workerNames().contains("f")) {
                Throttle.sleepFor(Duration.ofMillis(10));
            }
        });

        createMover(Duration.ZERO).moveReplicaSets();

        assertThat(getMembers()).doesNotContain("c");
    }

    @Test
    void steadyDeletionsOfRowsDoNotKeepASetFromItsRepair() {
        long fileId = workers.addFile("a", "b", "c");
        workers.killWorker("c");
        for (int index = 0; index < 100; index++) {
            workers.addCommitHook(() -> workers.deleteRow("a", "b", "d"));
        }

        createMover(Duration.ZERO).moveReplicaSets();

        assertThat(getMembers()).containsExactly("a", "b", "d").isEqualTo(workers.findHolders(fileId));
    }

    private void runBalancingRounds() {
        ReplicaReconciler mover = createMover(Duration.ofMinutes(5));
        for (int round = 0; round < 3; round++) {
            workers.advanceClock(Duration.ofMinutes(5));
            mover.moveReplicaSets();
        }
    }

    private List<String> getMembers() {
        return workers.getState().getReplicaSet(0).workerNames();
    }

    private ReplicaReconciler createMover(Duration repairDelay) {
        TestWorkers.Worker worker = workers.getWorker("a");
        return ReplicaReconciler.forCommittedFiles(
                worker.services(),
                worker.copier(),
                worker.services().membership()::getView,
                _ -> false,
                repairDelay,
                workers.getClock());
    }
}
