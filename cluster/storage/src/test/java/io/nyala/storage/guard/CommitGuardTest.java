package io.nyala.storage.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.proto.ClientOrder;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.repair.OpenWriteHandover;
import io.nyala.storage.repair.TemporaryFileReporter;
import io.nyala.storage.transfer.ClusterServices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Worker d commits files that a, b and c hold, and removes workers. */
class CommitGuardTest {
    private final TestWorkers workers;
    private final GuardedMetadataService metadata;

    CommitGuardTest(@TempDir Path root) {
        workers = new TestWorkers(root, "a", "b", "c", "d");
        metadata = new GuardedMetadataService(
                workers.getWorker("d").services(), workers.getWorker("d").copier());
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void refusesAFileWhoseHoldersAllRestartedWithEmptyDisks() {
        long writeId = beginWrite();
        NewFile file = workers.storeFile(writeId, "a", "b", "c");
        List.of("a", "b", "c").forEach(workers::restartWithEmptyDisk);

        assertThatThrownBy(() -> commitFile(file))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);

        assertThat(workers.getState().isWriteClosed(writeId)).isTrue();
        assertThat(workers.getState().getReplicaSets()).isEmpty();
    }

    @Test
    void refusesAFileWhoseRunningHoldersAllLostItsDisk() throws IOException {
        NewFile file = workers.storeFile(beginWrite(), "a", "b", "c");
        for (String name : file.workerNames()) {
            workers.getWorker(name).replicas().deleteFile(file.fileId());
            metadata.recordDiskChange(name);
        }

        assertThatThrownBy(() -> commitFile(file))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);
    }

    @Test
    void refusesAnOnlyCopyWhoseDiskWasUnmountedBeforeAnyProbe() throws IOException {
        NewFile file = workers.storeFile(beginWrite(), "d");
        Path directory =
                workers.getWorker("d").replicas().getPath(file.fileId()).getParent();
        Files.move(directory, directory.resolveSibling("unmounted"));

        assertThatThrownBy(() -> commitFile(file))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);
    }

    @Test
    void restoresLostReplicasBeforeTheCommit() {
        NewFile file = workers.storeFile(beginWrite(), "a", "b", "c");
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);
        List<String> holdersAtCommit = new ArrayList<>();
        workers.addCommitHook(() -> holdersAtCommit.addAll(workers.findHolders(file.fileId())));

        commitFile(file);

        assertThat(holdersAtCommit).containsExactly("a", "b", "c");
    }

    @Test
    void fileOfAnOpenTransactionSurvivesTheReplacementOfEveryDiskInTurn() {
        NewFile file = workers.storeFile(beginWrite(), "a", "b", "c");
        metadata.announceChanges(
                List.of(new Change.AddFiles(TestWorkers.TABLE_ID, List.of(file), WriteStatistics.EMPTY)));
        for (String name : List.of("a", "b", "c", "a")) {
            workers.restartWithEmptyDisk(name);
            metadata.restoreAnnouncedFiles(_ -> 0);
            assertThat(workers.findHolders(file.fileId())).containsExactly("a", "b", "c");
        }

        commitFile(file);
    }

    @Test
    void aFileThatWasWrittenDuringOneRestartCommitsDuringTheNext() {
        workers.killWorker("c");
        NewFile file = workers.storeFile(beginWrite(), "a", "b");
        workers.startWorker("c");
        workers.killWorker("b");

        commitFile(file);

        assertThat(workers.findHolders(file.fileId())).hasSize(2);
        assertThat(workers.getState().getReplicaSet(0).workerNames())
                .hasSize(3)
                .containsAll(workers.findHolders(file.fileId()));
    }

    @Test
    void needsTwoRunningHolders() {
        NewFile first = workers.storeFile(beginWrite(), "a", "b", "c");
        NewFile second = workers.storeFile(beginWrite(), "a", "b", "c");
        workers.killWorker("a");
        commitFile(first);
        workers.killWorker("b");

        assertThatThrownBy(() -> commitFile(second)).hasMessageContaining("only 1 of the required 2 workers");
    }

    @Test
    void refusesToRemoveTheStoppedWorkerThatHasTheOnlyReplica() {
        long fileId = workers.addFile("a", "b", "c");
        workers.killWorker("c");
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);
        assertThatThrownBy(() -> removeWorkers("c")).hasMessageContaining("may have the only replica");

        workers.startWorker("c");
        removeWorkers("c");

        assertThat(workers.findHolders(fileId)).contains("a");
    }

    @Test
    void aHardLinkThatWasOverwrittenWithItsSourceDoesNotCountForARemoval(@TempDir Path importDirectory)
            throws IOException {
        Path replica = workers.getWorker("a").replicas().getPath(workers.addFile("a", "c"));
        Files.write(Files.createLink(importDirectory.resolve("source"), replica), new byte[(int) Files.size(replica)]);
        workers.killWorker("c");

        assertThatThrownBy(() -> removeWorkers("c")).hasMessageContaining("may have the only replica");
    }

    @Test
    void corruptReplicasOfTheRightSizeDoNotCountForARemoval() {
        long fileId = workers.addFile("a", "b", "c");
        workers.corruptFile(fileId, "a", "b");
        workers.killWorker("c");

        assertThatThrownBy(() -> removeWorkers("c")).hasMessageContaining("may have the only replica");
    }

    @Test
    void refusesToRemoveTheOnlyHolderOfAFileThatAnUndoNeedsUntilItIsPurged() {
        workers.addFile("c");
        workers.commit(new Change.DropRelation(TestWorkers.TABLE_ID, false));
        workers.commit(new Change.SetWorkerLifecycle("c", WorkerLifecycle.DRAINING));
        assertThatThrownBy(() -> removeWorkers("c")).hasFieldOrPropertyWithValue("sqlState", SqlState.OBJECT_IN_USE);

        workers.killWorker("c");
        assertThatThrownBy(() -> removeWorkers("c")).hasMessageContaining("deletion-grace-period");

        workers.purgeRetired();
        removeWorkers("c");
    }

    @Test
    void aRemovalHandsOverRetiredFilesExceptThoseThatNoMemberHasIntact() {
        long lostId = workers.addFile("a", "c");
        long intactId = workers.addFile("a", "c");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        workers.restartWithEmptyDisk("a");
        workers.corruptFile(lostId, "c");

        removeWorkers("c");

        assertThat(workers.findHolders(intactId)).containsExactly("a", "c");
    }

    @Test
    void aFileThatExpiresDuringTheVerificationDoesNotFailARemoval() {
        long expiringId = workers.addFile("a", "b", "c");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        workers.addFile("a", "b", "c");
        workers.killWorker("c");
        workers.addCopyHook(() -> workers.expireFile(expiringId));

        removeWorkers("c");

        assertThat(workers.getState().getWorkerLifecycle("c")).isEqualTo(WorkerLifecycle.REMOVED);
    }

    @Test
    void workersThatAreRemovedTogetherDoNotCountForEachOther() {
        workers.addFile("a", "b");

        assertThatThrownBy(() -> removeWorkers("a", "b")).hasMessageContaining("no other member is running");
    }

    @Test
    void aStoppedWorkerIsRemovedOnlyIfAnotherHolderVerifiesItsTemporaryFiles() {
        registerCoordinator();
        long writeId = createTemporaryFile("a", "b");
        workers.killWorker("a");
        workers.corruptFile(FileIds.createFileId(writeId, 0), "b");
        assertThatThrownBy(() -> removeWorkers("a"))
                .hasMessageContaining("only replica of 1 files of temporary tables");

        workers.storeFile(writeId, "b");
        removeWorkers("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovalFailsIfTheVerifyingHolderOfATemporaryFileIsRemovedFirst(boolean isLevelRaised) {
        if (isLevelRaised) {}
        registerCoordinator();
        createTemporaryFile("a", "b");
        workers.addCopyHook(() -> removeWorkers("b"));

        assertThatThrownBy(() -> removeWorkers("a"))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);
        assertThatThrownBy(() -> removeWorkers("a")).hasMessageContaining("files of temporary tables");
    }

    @Test
    void aTemporaryTableThatIsDroppedDuringItsVerificationDoesNotFailARemoval() {
        registerCoordinator();
        long writeId = createTemporaryFile("a", "b");
        workers.killWorker("a");
        workers.addCopyHook(() -> {
            metadata.abortWrite(writeId);
            workers.expireFile(FileIds.createFileId(writeId, 0));
        });

        removeWorkers("a");

        assertThat(workers.getState().getWorkerLifecycle("a")).isEqualTo(WorkerLifecycle.REMOVED);
    }

    @Test
    void aRunningWorkerThatDoesNotDrainHandsOverTheOpenWritesOfADeadCoordinator() {
        registerHandover("a");
        long fileId = workers.storeFile(beginWrite(), "a").fileId();

        removeWorkers("a");

        assertThat(workers.findHolders(fileId)).hasSize(2);
    }

    @Test
    void anUnreachableWorkerThatIsNotMarkedDeadCanBeRemovedBesideAnOpenWriteOfADeadCoordinator() {
        workers.storeFile(beginWrite(), "a", "b");
        workers.getWorker("a").transport().close();

        removeWorkers("a");

        assertThat(workers.getState().getWorkerLifecycle("a")).isEqualTo(WorkerLifecycle.REMOVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovalOfTwoHoldersInOneCommitVerifiesTheChecksumOnTheThird(boolean areStopped) {
        NewFile file = workers.storeFile(beginWrite(), "a", "b", "c");
        commitFile(file);
        workers.corruptFile(file.fileId(), "c");

        if (areStopped) {
            List.of("a", "b").forEach(workers::killWorker);
            assertThatThrownBy(() -> removeWorkers("a", "b")).hasMessageContaining("may have the only replica");
        } else {
            removeWorkers("a", "b");
            FileIdentity identity = new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum());
            assertThat(workers.getWorker("c").replicas().hasIntactCopy(identity, _ -> {}))
                    .isTrue();
        }
    }

    /** The catalog's leader may still hear that coordinator, or never have heard it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoppedWorkerIsNotRemovedBesideATemporaryWriteOfASilentCoordinator(boolean isMarkedDead) {
        long writeId = workers.getState().getNextWriteId();
        workers.commit(new Operation.BeginWrite(new NodeIdentity("coordinator", 1), true));
        workers.storeFile(writeId, "a");
        if (isMarkedDead) {
            workers.killWorker("a");
        } else {
            workers.getWorker("a").transport().close();
        }
        assertThatThrownBy(() -> removeWorkers("a")).hasMessageContaining("temporary table on coordinator");

        registerHandover("b");
        removeWorkers("b");
        removeWorkers("a", "coordinator");
        assertThat(workers.getState().getWorkerLifecycle("a")).isEqualTo(WorkerLifecycle.REMOVED);
        workers.commit(new Operation.CloseWrite(writeId));
        assertThat(workers.getState().isTemporaryWrite(writeId)).isFalse();
    }

    /** Makes worker d answer for the coordinator that the open writes of TestWorkers name. */
    private void registerCoordinator() {
        WorkerInfo info = workers.getInfo("d");
        workers.putInfo(WorkerInfo.createAlive("coordinator", info.incarnation(), info.address(), "d"));
    }

    private void registerHandover(String name) {
        TestWorkers.Worker worker = workers.getWorker(name);
        new OpenWriteHandover(
                        worker.services(),
                        worker.replicas(),
                        worker.copier(),
                        worker.services().membership()::getView)
                .registerHandler(Thread::startVirtualThread);
    }

    /** Returns its write, which worker d retains. */
    private long createTemporaryFile(String... holderNames) {
        TestWorkers.Worker coordinator = workers.getWorker("d");
        new TemporaryFileReporter(coordinator.services(), coordinator.copier(), metadata.getAnnouncedFiles())
                .registerHandler(Thread::startVirtualThread);
        long writeId = beginWrite();
        metadata.getAnnouncedFiles().addFile(workers.storeFile(writeId, holderNames));
        metadata.retainWrite(writeId);
        return writeId;
    }

    @Test
    void aRemovalWaitsForTheFilesOfATemporaryTableUntilItsWriteExpires() {
        long writeId = createTemporaryFile("a");
        workers.commit(new Change.SetWorkerLifecycle("a", WorkerLifecycle.DRAINING));
        assertThatThrownBy(() -> removeWorkers("a")).hasMessageContaining("1 files of temporary tables");
        WorkerInfo info = workers.getInfo("d");
        workers.putInfo(
                new WorkerInfo("d", info.incarnation(), info.address(), "d", WorkerState.SUSPECT, 0, false, false));
        assertThatThrownBy(() -> removeWorkers("a")).hasMessageContaining("1 files of temporary tables");

        workers.commit(new Operation.CloseWrite(writeId));
        removeWorkers("a");
    }

    @Test
    void aRemovalCopiesTheOpenWritesOfADeadCoordinatorAndReplacesNoCopy() {
        List.of("a", "b").forEach(this::registerHandover);
        // The coordinator of these writes is not in the membership view.
        NewFile sharedFile = workers.storeFile(beginWrite(), "a", "b", "c");
        long lonelyId = workers.storeFile(beginWrite(), "a").fileId();
        workers.corruptFile(sharedFile.fileId(), "a");

        for (String name : List.of("a", "b")) {
            workers.commit(new Change.SetWorkerLifecycle(name, WorkerLifecycle.DRAINING));
            removeWorkers(name);
            workers.killWorker(name);
        }

        assertThat(workers.findHolders(lonelyId)).isNotEmpty();
        FileIdentity identity = new FileIdentity(sharedFile.fileId(), sharedFile.sizeBytes(), sharedFile.checksum());
        assertThat(workers.getWorker("c").replicas().hasIntactCopy(identity, _ -> {}))
                .isTrue();
    }

    @Test
    void drainingWorkersDoNotCountForEachOther() {
        workers.addFile("a", "b");
        List.of("a", "b")
                .forEach(name -> workers.commit(new Change.SetWorkerLifecycle(name, WorkerLifecycle.DRAINING)));

        assertThatThrownBy(() -> removeWorkers("a")).hasFieldOrPropertyWithValue("sqlState", SqlState.OBJECT_IN_USE);
    }

    @Test
    void aDrainingWorkerNeedsTwoMembersThatVerifyItsFiles() {
        long fileId = workers.addFile("a", "b", "c");
        workers.commit(new Change.SetWorkerLifecycle("a", WorkerLifecycle.DRAINING));
        workers.corruptFile(fileId, "c");
        workers.killWorker("c");
        assertThatThrownBy(() -> removeWorkers("a")).hasFieldOrPropertyWithValue("sqlState", SqlState.OBJECT_IN_USE);

        workers.startWorker("c");
        removeWorkers("a");

        assertThat(workers.getWorker("c").replicas().getPath(fileId))
                .hasSameBinaryContentAs(workers.getWorker("b").replicas().getPath(fileId));
    }

    @Test
    void concurrentRemovalsConflict() {
        workers.addFile("a", "b");
        workers.addCommitHook(() -> removeWorkers("b"));

        assertThatThrownBy(() -> removeWorkers("a"))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);
        assertThatThrownBy(() -> removeWorkers("a")).hasMessageContaining("may have the only replica");
    }

    @Test
    void aRemovalFailsIfTheVerifyingMemberIsRemovedBeforeItsCommit() {
        workers.addFile("a", "b");
        workers.addCommitHook(() -> workers.commit(new Change.SetWorkerLifecycle("b", WorkerLifecycle.REMOVED)));

        assertThatThrownBy(() -> removeWorkers("a"))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);
    }

    @Test
    void aRemovalFailsIfAFileThatItHasNotVerifiedKeepsFewerThanTwoHolders() {
        workers.addCommitHook(() -> workers.addFile("a", "b", "c"));
        removeWorkers("a");
        workers.addCommitHook(() -> workers.addFile("b", "d"));

        assertThatThrownBy(() -> removeWorkers("b"))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);
        removeWorkers("b");
    }

    @Test
    @Timeout(60)
    void cancellationEndsTheVerificationOfARemoval() {
        workers.addFile("a", "b");
        NyalaException cancellation = new NyalaException(SqlState.QUERY_CANCELED, "canceled");
        try (NettyTransport stalled = NettyTransport.start(TransportConfig.forLoopback("stalled"))) {
            stalled.registerHandler(ClusterServices.COPY_MESSAGE, _ -> {});
            workers.putInfo(WorkerInfo.createAlive(
                    "b", stalled.getLocalIdentity().incarnation(), stalled.getLocalAddress(), "b"));

            assertThatThrownBy(() -> metadata.commitChanges(
                            List.of(new Change.SetWorkerLifecycle("a", WorkerLifecycle.REMOVED)),
                            List.of(),
                            true,
                            new CommitClient(ClientOrder.getDefaultInstance(), 0, 0, CompletableFuture::new, () -> {
                                throw cancellation;
                            }),
                            MetadataService.TIMEOUT))
                    .isSameAs(cancellation);
        }

        assertThat(workers.getState().getWorkerLifecycle("a")).isNotEqualTo(WorkerLifecycle.REMOVED);
    }

    @Test
    void commitHasTheTimeAtWhichItsChecksHaveEnded() {
        long startMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        workers.commit(new Change.RecordTime(startMicros - 2));
        long expectedVersion = workers.getState().getVersion();

        metadata.commitChanges(
                List.of(new Change.RecordTime(startMicros - TimeUnit.HOURS.toMicros(1))), List.of(), true);

        assertThat(workers.getState().getHistory().findVersion(startMicros - 1, Long.MAX_VALUE))
                .isEqualTo(expectedVersion);
    }

    private long beginWrite() {
        return metadata.beginWrite();
    }

    private void commitFile(NewFile file) {
        metadata.commitChanges(
                List.of(new Change.AddFiles(TestWorkers.TABLE_ID, List.of(file), WriteStatistics.EMPTY)),
                List.of(FileIds.getWriteId(file.fileId())),
                true);
    }

    private void removeWorkers(String... names) {
        metadata.commitChanges(
                Stream.of(names)
                        .map(name -> new Change.SetWorkerLifecycle(name, WorkerLifecycle.REMOVED))
                        .toList(),
                List.of(),
                true);
    }
}
