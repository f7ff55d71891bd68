package io.nyala.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.Change;
import io.nyala.metadata.state.MetadataState;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.proto.BackupRequest;
import io.nyala.storage.proto.BackupResponse;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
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
            new BackupServer(worker.directory(), worker.suspects()).registerHandler(worker.transport());
        }
        ClusterServices services = workers.getWorker("a").services();
        copier = new BackupCopier(services.transport(), services.membership()::getView, backup, false);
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
        workers.getWorker("a").directory().deleteFile(mergedId);
        workers.getWorker("b").directory().deleteFile(mergedId);
        Files.writeString(workers.getWorker("a").directory().getPath(replacementId), "corrupt");
        Iterator<MetadataState> states = List.of(firstState, workers.getState()).iterator();

        BackupCopier.Result result = copier.copyFiles(states::next, (_, _) -> {});

        assertThat(result.state()).isSameAs(workers.getState());
        assertThat(result.copiedCount()).isOne();
        assertThat(backup.hasIntactCopy(FileIdentity.of(
                        BackupCopier.streamFiles(result.state()).findFirst().orElseThrow())))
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
}
