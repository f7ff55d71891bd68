package io.nyala.storage.deletion;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.Futures;
import io.nyala.metadata.Change;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.history.ForkHolds;
import io.nyala.metadata.state.MetadataState;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaPins;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Worker c applies deletion records. */
class FileDeleterTest {
    private final TestWorkers workers;

    FileDeleterTest(@TempDir Path root) {
        workers = new TestWorkers(root, "a", "b", "c", "d");
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void deletesAbortedAndPurgedFilesOnly() {
        long droppedId = workers.addFile("a", "b", "c");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        long keptId = workers.addFile("a", "b", "c");
        long openId = workers.storeFile(workers.beginWrite(), "c").fileId();
        long abortedWriteId = workers.beginWrite();
        workers.storeFile(abortedWriteId, "c");
        workers.getWorker("c").services().metadata().abortWrite(abortedWriteId);
        assertThat(workers.findHolders(droppedId)).contains("c");

        workers.purgeRetired().forEach(createDeleter()::submitDeletion);

        assertThat(workers.getWorker("c").replicas().copyFileIds()).containsExactlyInAnyOrder(keptId, openId);
    }

    @Test
    void releasedWorkerHandsOverTheLastCopyBeforeItDeletesIt() {
        long fileId = workers.addFile("a", "b", "c");
        workers.moveSet(0, "a", "b", "d");
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);

        applyRelease(createDeleter());

        assertThat(workers.findHolders(fileId)).containsExactly("a", "b", "d");
    }

    @Test
    void releasedWorkerKeepsItsCopyUntilTwoMembersConfirm() {
        long fileId = workers.addFile("a", "b", "c");
        workers.moveSet(0, "a", "b", "d");
        List.of("a", "b").forEach(workers::killWorker);
        FileDeleter deleter = createDeleter();
        applyRelease(deleter);
        assertThat(workers.findHolders(fileId)).containsExactly("c", "d");

        workers.startWorker("a");
        deleter.deleteReleasedSets();
        assertThat(workers.findHolders(fileId)).as("before the retry delay").contains("c");
        workers.advanceClock(FileDeleter.RETRY_DELAY);
        deleter.deleteReleasedSets();
        assertThat(workers.findHolders(fileId)).containsExactly("a", "d");
    }

    @Test
    void releasedWorkerReplacesCorruptReplicasBeforeItDeletesTheIntactOne() throws IOException {
        long fileId = workers.addFile("a", "b", "c");
        byte[] content = Files.readAllBytes(workers.getWorker("c").replicas().getPath(fileId));
        workers.moveSet(0, "a", "b");
        workers.corruptFile(fileId, "a", "b");

        applyRelease(createDeleter());

        assertThat(workers.findHolders(fileId)).containsExactly("a", "b");
        assertThat(workers.getWorker("a").replicas().getPath(fileId)).hasBinaryContent(content);
    }

    @Test
    void replayedReleaseSparesASetThatTheWorkerHasRejoined() {
        long fileId = workers.addFile("a", "b", "c");
        workers.moveSet(0, "a", "b");
        FileDeleter deleter = createDeleter();
        workers.purgeRetired().forEach(deleter::submitDeletion);
        workers.moveSet(0, "a", "b", "c");

        deleter.deleteReleasedSets();

        assertThat(workers.findHolders(fileId)).containsExactly("a", "b", "c");
    }

    @Test
    void releaseSparesCopiesThatAMoveHasConfirmedUntilThatMoveIsAbandoned() {
        long fileId = workers.addFile("a", "b", "c");
        workers.moveSet(0, "a", "b");
        FileDeleter deleter = createDeleter();
        workers.purgeRetired().forEach(deleter::submitDeletion);
        List<FileIdentity> files = FileReferences.ofLiveFiles(workers.getState())
                .streamFiles()
                .map(StoredFile::identity)
                .toList();
        Futures.awaitResult(workers.getWorker("a")
                .copier()
                .requestSetCopies("c", files, workers.getState().getReplicaSet(0), CopyMode.CONFIRMATION));

        deleter.deleteReleasedSets();
        assertThat(workers.findHolders(fileId)).contains("c");

        workers.advanceClock(ReplicaPins.TIMEOUT);
        deleter.deleteReleasedSets();
        assertThat(workers.findHolders(fileId)).containsExactly("a", "b");
    }

    @Test
    void reclaimsTheFilesWhoseDeletionRecordsWereMissed() {
        createDeleter().reclaimFiles();
        workers.addFile("a", "b", "c");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        workers.purgeRetired();
        long retiredId = workers.addFile("a", "b", "c");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        long liveId = workers.addFile("a", "b", "c");
        long openId = workers.storeFile(workers.beginWrite(), "c").fileId();
        FileDeleter deleter = createDeleter();

        deleter.reclaimFiles();

        assertThat(workers.getWorker("c").replicas().copyFileIds())
                .containsExactlyInAnyOrder(retiredId, liveId, openId);
        assertThat(deleter.getUnknownCount()).isZero();
    }

    @Test
    void keepsTheFilesOfBothPartsOfASplitSetForTheGracePeriod() {
        FileDeleter deleter = createDeleter();
        deleter.reclaimFiles();
        long fileId = workers.addFile("a", "b", "c");
        workers.moveSet(0, "a", "b");
        workers.commit(new Change.SplitReplicaSet(0, Map.of(TestWorkers.TABLE_ID, List.of(fileId))));

        deleter.reclaimFiles();
        deleter.deleteReleasedSets();
        assertThat(workers.findHolders(fileId)).contains("c");

        applyRelease(deleter);
        assertThat(workers.findHolders(fileId)).containsExactly("a", "b");
    }

    @Test
    void reclaimsASetThatItHasLeftOnlyAfterTheGracePeriod() {
        FileDeleter deleter = createDeleter();
        deleter.reclaimFiles();
        long fileId = workers.addFile("a", "b", "c");
        workers.moveSet(0, "a", "b");
        deleter.reclaimFiles();
        deleter.deleteReleasedSets();
        assertThat(workers.findHolders(fileId)).contains("c");

        workers.purgeRetired();
        deleter.reclaimFiles();
        deleter.deleteReleasedSets();

        assertThat(workers.findHolders(fileId)).containsExactly("a", "b");
    }

    @Test
    void keepsTheFilesOfAnotherHistoryUntilTheForkIsResolved() {
        long releasedId = workers.addFile("a", "b", "c");
        long abortedWriteId = workers.beginWrite();
        long abortedId = workers.storeFile(abortedWriteId, "c").fileId();
        workers.commit(ForkHolds.createChange(workers.getState(), Set.of("d")).orElseThrow());
        workers.getWorker("c").services().metadata().abortWrite(abortedWriteId);
        workers.moveSet(0, "a", "b");
        FileDeleter deleter = createDeleter();

        applyRelease(deleter);
        deleter.reclaimFiles();
        deleter.deleteHeldFiles();
        assertThat(workers.getWorker("c").replicas().copyFileIds()).containsExactlyInAnyOrder(releasedId, abortedId);

        workers.commit(ForkHolds.createChange(workers.getState(), Set.of()).orElseThrow());
        workers.advanceClock(FileDeleter.RETRY_DELAY);
        deleter.deleteReleasedSets();
        deleter.deleteHeldFiles();
        assertThat(workers.getWorker("c").replicas().copyFileIds()).isEmpty();
    }

    @Test
    void keepsTheFilesOfCommitsThatARestoredBackupLacks() {
        FileDeleter deleter = createDeleter();
        deleter.reclaimFiles();
        MetadataState backup = workers.getState();
        long lostId = workers.addFile("a", "b", "c");
        workers.restoreState(backup);

        deleter.reclaimFiles();

        assertThat(workers.findHolders(lostId)).contains("c");
        assertThat(deleter.getUnknownCount()).isOne();
    }

    @Test
    void keepsTheFilesThatAnotherClusterLeftInTheDirectory() throws IOException {
        workers.getWorker("c").replicas().claimForCluster(99);
        long writeId = workers.beginWrite();
        workers.getWorker("c").services().metadata().abortWrite(writeId);
        long foreignId = workers.storeFile(writeId, "c").fileId();
        workers.killWorker("c");
        workers.startWorker("c");

        createDeleter().reclaimFiles();

        assertThat(workers.findHolders(foreignId)).containsExactly("c");
    }

    @Test
    void aPurgeFreesOnlyTheFilesThatNoLaterEntryNamesAlsoOutsideTheSetsOfTheWorker() {
        long contentId = workers.addFile("a", "b", "c");
        workers.deleteRow("b", "c", "d");
        long vectorId = workers.deleteRow("b", "c", "d");
        List<FileDeletion> deletions = workers.purgeRetired();
        workers.moveSet(0, "a", "b");

        deletions.forEach(createDeleter()::submitDeletion);

        assertThat(workers.getWorker("c").replicas().copyFileIds()).containsExactlyInAnyOrder(contentId, vectorId);
    }

    @Test
    void aReleaseKeepsContentThatAnEarlierVersionNamesInASetOfTheWorker() {
        long contentId = workers.addFile("a", "b", "c");
        long entryId = workers.deleteRow("a", "b", "d") + 1;
        workers.commit(new Change.SplitReplicaSet(0, Map.of(TestWorkers.TABLE_ID, List.of(entryId))));
        workers.moveSet(2, "a", "b");
        FileDeleter deleter = createDeleter("d");

        workers.moveSet(0, "a", "b", "c", "d");
        TestWorkers.Worker worker = workers.getWorker("d");
        Futures.awaitResult(worker.copier()
                .requestSetCopies(
                        "d",
                        FileReferences.ofLiveFiles(workers.getState())
                                .streamIdentities()
                                .toList(),
                        workers.getState().getReplicaSet(0),
                        CopyMode.REPAIR));
        // Reclamation does the same after an abandoned move of set 2 to d.
        deleter.submitDeletion(new FileDeletion.ReleasedReplicas(2, "d"));
        deleter.deleteReleasedSets();

        assertThat(workers.findHolders(contentId)).contains("d");
    }

    private void applyRelease(FileDeleter deleter) {
        workers.purgeRetired().forEach(deleter::submitDeletion);
        deleter.deleteReleasedSets();
    }

    private FileDeleter createDeleter() {
        return createDeleter("c");
    }

    private FileDeleter createDeleter(String workerName) {
        TestWorkers.Worker worker = workers.getWorker(workerName);
        return new FileDeleter(
                worker.services(),
                worker.replicas(),
                worker.copier(),
                worker.pins(),
                Runnable::run,
                workers.getClock());
    }
}
