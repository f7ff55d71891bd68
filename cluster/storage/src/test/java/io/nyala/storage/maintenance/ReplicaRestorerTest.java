package io.nyala.storage.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.storage.TestWorkers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The members a and b lose their disks, and only c has a copy. */
class ReplicaRestorerTest {
    @Test
    void restoresFromAFormerMemberDuringItsGracePeriod(@TempDir Path root) throws InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b", "c")) {
            long fileId = workers.addFile("a", "b", "c");
            workers.moveSet(0, "a", "b");
            assertRestored(workers, fileId);
        }
    }

    @Test
    void restoresFromTheTargetOfAnUnfinishedMove(@TempDir Path root) throws IOException, InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b", "c")) {
            long fileId = workers.addFile("a", "b");
            workers.getWorker("c")
                    .directory()
                    .linkFile(fileId, workers.getWorker("a").directory().getPath(fileId));
            assertRestored(workers, fileId);
        }
    }

    @Test
    void restoresAFileThatLeftItsTableAfterItWasFoundMissing(@TempDir Path root) throws InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b", "c")) {
            long fileId = workers.addFile("a", "b", "c");
            workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
            assertRestored(workers, fileId);
        }
    }

    @Test
    void givesUpARetiredFileOnlyIfNoMemberHasIt(@TempDir Path root) throws IOException, InterruptedException {
        try (TestWorkers workers = new TestWorkers(root, "a", "b")) {
            long fileId = workers.addFile("a", "b");
            long lostId = workers.addFile("a", "b");
            workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
            workers.restartWithEmptyDisk("a");
            workers.getWorker("b").directory().deleteFile(lostId);
            TestWorkers.Worker worker = workers.getWorker("a");
            ReplicaRestorer restorer = new ReplicaRestorer(worker.services(), worker.copier(), worker.suspects());
            worker.suspects().addFile(fileId);
            worker.suspects().addFile(lostId);

            // b is unreachable, and still listed as alive.
            workers.getWorker("b").transport().close();
            restorer.restoreReplicas();
            workers.startWorker("b");
            assertThat(worker.suspects().copyFileIds()).containsExactlyInAnyOrder(fileId, lostId);
            restorer.restoreReplicas();

            assertThat(workers.findHolders(fileId)).containsExactly("a", "b");
            assertThat(worker.suspects().copyFileIds()).isEmpty();
        }
    }

    private static void assertRestored(TestWorkers workers, long fileId) throws InterruptedException {
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);
        TestWorkers.Worker worker = workers.getWorker("a");
        worker.suspects().addFile(fileId);

        new ReplicaRestorer(worker.services(), worker.copier(), worker.suspects()).restoreReplicas();

        assertThat(workers.findHolders(fileId)).containsExactly("a", "c");
    }
}
