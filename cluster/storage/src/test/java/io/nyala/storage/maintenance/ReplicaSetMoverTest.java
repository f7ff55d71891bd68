package io.nyala.storage.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.storage.TestWorkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Worker a leads the moves of the replica set a, b, c. */
class ReplicaSetMoverTest {
    private final TestWorkers workers;

    ReplicaSetMoverTest(@TempDir Path root) {
        workers = new TestWorkers(root, "a", "b", "c", "d");
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void replacesADeadMemberOnlyAfterTheRepairDelay() {
        long fileId = workers.addFile("a", "b", "c");
        ReplicaSetMover mover = createMover(Duration.ofMinutes(5));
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
        assertThat(workers.getWorker("d").directory().copyFileIds()).hasSize(2).containsAll(fileIds);
    }

    @Test
    void keepsADeadMemberThatHasTheOnlyReplicaAndRetriesLater() {
        long lonelyId = workers.addFile("a", "b", "c");
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);
        long otherId = workers.addFile("a", "b", "c");
        workers.killWorker("c");
        ReplicaSetMover mover = createMover(Duration.ofSeconds(1));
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
        Path replica = workers.getWorker("a").directory().getPath(fileId);
        Path source = Files.createLink(importDirectory.resolve("source"), replica);
        List.of("c", "d")
                .forEach(name -> workers.commit(new Change.SetWorkerLifecycle(name, WorkerLifecycle.DRAINING)));

        createMover(Duration.ofMinutes(5)).moveReplicaSets();
        Files.writeString(source, "a later export");

        assertThat(getMembers()).containsExactly("a", "b");
        assertThat(replica)
                .hasSameBinaryContentAs(workers.getWorker("b").directory().getPath(fileId));
    }

    private List<String> getMembers() {
        return workers.getState().getReplicaSet(0).workerNames();
    }

    private ReplicaSetMover createMover(Duration repairDelay) {
        TestWorkers.Worker worker = workers.getWorker("a");
        return new ReplicaSetMover(worker.services(), worker.copier(), repairDelay, workers.getClock());
    }
}
