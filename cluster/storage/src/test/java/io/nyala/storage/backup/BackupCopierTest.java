package io.nyala.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.metadata.Change;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.ChecksumFiles;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.ReadListener;
import io.nyala.storage.proto.BackupRequest;
import io.nyala.storage.proto.BackupResponse;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.RestoreSource;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCopierTest {
    private final TestWorkers workers;
    private final BackupDirectory backup;
    private final BackupCopier copier;

    BackupCopierTest(@TempDir Path root) throws IOException {
        workers = new TestWorkers(root, "a", "b", "c");
        backup = BackupDirectory.createDirectory(root.resolve("backup"));
        for (String name : List.of("a", "b")) {
            TestWorkers.Worker worker = workers.getWorker(name);
            new BackupServer(worker.replicas(), worker.suspects()).registerHandler(worker.transport());
        }
        copier = createCopier(false);
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void continuesWithALaterVersionWhenAFileIsDeletedBeforeItsTurn() throws IOException {
        long mergedId = workers.addFile("a", "b");
        MetadataState firstState = workers.getState();
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        long replacementId = workers.addFile("a", "b");
        workers.getWorker("a").replicas().deleteFile(mergedId);
        workers.getWorker("b").replicas().deleteFile(mergedId);
        Files.writeString(workers.getWorker("a").replicas().getPath(replacementId), "corrupt");
        Iterator<MetadataState> states = List.of(firstState, workers.getState()).iterator();

        BackupCopier.Result result = copier.copyFiles(states::next, (_, _) -> {});

        assertThat(result.state()).isSameAs(workers.getState());
        assertThat(result.copiedCount()).isOne();
        assertThat(backup.hasIntactCopy(FileReferences.ofLiveFiles(result.state())
                        .streamIdentities()
                        .findFirst()
                        .orElseThrow()))
                .isTrue();
    }

    @Test
    void reportsAFileWithoutAnIntactReplicaAndCopiesTheOthers() throws IOException {
        long lostId = workers.addFile("b");
        workers.addFile("b");
        workers.corruptFile(lostId, "b");

        BackupCopier.Result result = copier.copyFiles(workers::getState, (_, _) -> {});

        assertThat(result.lostFiles()).extracting(FileIdentity::fileId).containsExactly(lostId);
        assertThat(result.copiedCount()).isOne();
    }

    @Test
    void reportsAFileWhoseReplicasAreUnreadableAndCopiesTheOthers() throws IOException {
        long lostId = workers.addFile("a", "b");
        makeUnreadable(workers.getWorker("a").replicas().getPath(lostId));
        makeUnreadable(workers.getWorker("b").replicas().getPath(lostId));
        makeUnreadable(workers.getWorker("a").replicas().getPath(workers.addFile("a", "b")));
        makeUnreadable(workers.getWorker("b").replicas().getPath(workers.addFile("a", "b")));

        BackupCopier.Result result = copier.copyFiles(workers::getState, (_, _) -> {});

        assertThat(result.lostFiles()).extracting(FileIdentity::fileId).containsExactly(lostId);
        assertThat(result.copiedCount()).isEqualTo(2);
        assertThat(workers.getWorker("a").suspects().copyFileIds()).contains(lostId);
    }

    @Test
    void failsForAWriteErrorOfTheBackupDirectory() throws IOException {
        workers.addFile("a");
        Files.createFile(backup.getPath(getFirstFile()).resolve("..").normalize());

        assertThatThrownBy(() -> copier.copyFiles(workers::getState, (_, _) -> {}))
                .hasMessageContainingAll("of table public.t", "a: could not copy", "FileAlreadyExistsException");
        assertThat(workers.getWorker("a").suspects().copyFileIds()).isEmpty();
    }

    @Test
    void aWorkerReplacesAnUnreadableFileOfTheBackupDirectory(@TempDir Path linkTarget) throws IOException {
        // A link to a directory has the size of that directory, and each read of it fails, also for root.
        Files.createFile(linkTarget.resolve("entry"));
        Path replicaPath =
                Files.write(workers.getWorker("a").replicas().getPath(1), new byte[(int) Files.size(linkTarget)]);
        FileIdentity file = new FileIdentity(
                1,
                Files.size(replicaPath),
                ChecksumFiles.computeChecksums(replicaPath).fileChecksum());
        Files.createDirectories(backup.getPath(file).resolve("..").normalize());
        Files.createSymbolicLink(backup.getPath(file), linkTarget);
        BackupRequest request = BackupRequest.newBuilder()
                .setDirectory(backup.root().toString())
                .addFiles(file.encode())
                .build();

        Futures.awaitResult(workers.getWorker("b")
                .services()
                .sendRequest(
                        "a", ClusterServices.BACKUP_MESSAGE, request, BackupResponse.parser(), Duration.ofMinutes(2)));

        assertThat(backup.hasIntactCopy(file)).isTrue();
    }

    @Test
    void omitsAFileOfARestoreOnlyIfItsBackupIsKnownToLackIt(@TempDir Path catalogDirectory) throws IOException {
        long fileId = workers.addFile("a");
        FileIdentity file = getFirstFile();
        BackupDirectory source = BackupDirectory.createDirectory(catalogDirectory.resolve("source"));
        source.addFile(file, workers.getWorker("a").replicas().getPath(fileId), ReadListener.NONE);
        workers.corruptFile(fileId, "a");
        startRestore();
        assertThatThrownBy(() -> copier.copyFiles(workers::getState, (_, _) -> {}))
                .hasMessageContaining("did not name the backup directory");

        RestoreSource.saveSource(catalogDirectory, source);
        RestoreSource.serveSource(catalogDirectory, workers.getWorker("c").transport());
        assertThatThrownBy(() -> copier.copyFiles(workers::getState, (_, _) -> {}))
                .hasMessageContaining("of table public.t (the restore has yet to fetch it)");

        Path unmountedPath = Files.move(source.root(), catalogDirectory.resolve("unmounted"));
        assertThatThrownBy(() -> copier.copyFiles(workers::getState, (_, _) -> {}))
                .hasMessageContainingAll(source.root().toString(), "not accessible");

        Files.move(unmountedPath, source.root());
        Files.write(source.getPath(file), new byte[(int) file.sizeBytes()]);
        assertThat(copier.copyFiles(workers::getState, (_, _) -> {}).lostFiles())
                .containsExactly(file);
    }

    @Test
    void restoreSourceOutlastsAnOutageOfTheCatalog(@TempDir Path catalogDirectory) throws Exception {
        long fileId = workers.addFile("a");
        List<FileIdentity> files = List.of(getFirstFile());
        backup.addFile(files.getFirst(), workers.getWorker("a").replicas().getPath(fileId), ReadListener.NONE);
        startRestore();
        RestoreSource.saveSource(catalogDirectory, backup);
        RestoreSource.serveSource(catalogDirectory, workers.getWorker("c").transport());
        RestoreSource source = workers.getWorker("a").copier().getRestoreSource();
        assertThat(source.omitDamagedFiles(files)).isEqualTo(files);

        workers.killWorker("c");
        // The path is requested again after 3 s.
        Thread.sleep(3100);

        assertThat(source.omitDamagedFiles(files)).isEqualTo(files);
    }

    @Test
    void omitsALostFileAfterTheRestoreOfABackupWithoutDataFiles(@TempDir Path catalogDirectory) throws IOException {
        workers.corruptFile(workers.addFile("a"), "a");
        startRestore();
        RestoreSource.serveSource(catalogDirectory, workers.getWorker("c").transport());

        assertThat(copier.copyFiles(workers::getState, (_, _) -> {}).lostFiles())
                .containsExactly(getFirstFile());
    }

    @Test
    void failsForACopyIntoAnotherDirectoryBesideALostFile() {
        long lostId = workers.addFile("c");
        workers.addFile("c");
        // The answer of a worker that has copied the second file into another mount.
        BackupResponse response =
                BackupResponse.newBuilder().addMissingFileIds(lostId).build();
        workers.getWorker("c")
                .transport()
                .registerHandler(ClusterServices.BACKUP_MESSAGE, message -> message.respond(response));

        assertThatThrownBy(() -> copier.copyFiles(workers::getState, (_, _) -> {}))
                .hasMessageContaining("is another directory");
    }

    @Test
    void failsForAFileWhoseOnlyIntactReplicaMayBeOnAStoppedWorker() {
        workers.corruptFile(workers.addFile("a", "b"), "a");
        workers.killWorker("b");

        assertThatThrownBy(() -> copier.copyFiles(workers::getState, (_, _) -> {}))
                .hasMessageContaining("a has no intact replica")
                .hasMessageContaining("b: it is not running");
    }

    /** Opening a named pipe blocks as a hung mount does. */
    @Test
    void aBlockedBackupDirectoryLeavesVirtualThreadsRunning() throws Exception {
        Path pipe = backup.root().resolve("format-version");
        Files.delete(pipe);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        BackupRequest request = BackupRequest.newBuilder()
                .setDirectory(backup.root().toString())
                .build();
        ClusterServices services = workers.getWorker("b").services();
        try (FileChannel _ = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE);
                Closeable _ = () -> Files.delete(pipe)) {
            for (int index = 0; index < 2 * Runtime.getRuntime().availableProcessors(); index++) {
                services.sendRequest(
                        "a", ClusterServices.BACKUP_MESSAGE, request, BackupResponse.parser(), Duration.ofMinutes(2));
            }

            // This request follows the others on their connection, and runs on a virtual thread.
            assertThat(workers.getWorker("b").copier().requestCopies("a", List.of(), List.of(), CopyMode.WRITE))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
    }

    private BackupCopier createCopier(boolean verifiesExistingFiles) {
        ClusterServices services = workers.getWorker("a").services();
        return new BackupCopier(
                services.transport(),
                services.membership()::getView,
                workers.getWorker("a").copier().getRestoreSource(),
                backup,
                verifiesExistingFiles);
    }

    /** Adds the backup to replica set 0. The transport of worker c serves as that of the catalog replica. */
    private void startRestore() {
        RestoredState.registerBackupMember().forEach(workers::commit);
        workers.moveSet(0, RestoredState.BACKUP_MEMBER_NAME, "a");
        workers.addCatalogAddress(workers.getInfo("c").address());
    }

    private FileIdentity getFirstFile() {
        return FileReferences.ofLiveFiles(workers.getState())
                .streamIdentities()
                .findFirst()
                .orElseThrow();
    }

    /** Replaces the file at path with a directory, so that each read fails, also for root. */
    private static void makeUnreadable(Path path) throws IOException {
        Files.delete(path);
        Files.createDirectory(path);
    }
}
