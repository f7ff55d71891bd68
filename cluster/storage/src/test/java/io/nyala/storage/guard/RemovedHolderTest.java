package io.nyala.storage.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.Change;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.storage.TestWorkers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Worker d commits files of which a holder has been removed since they were written. */
class RemovedHolderTest {
    private final TestWorkers workers;
    private final GuardedMetadataService metadata;

    RemovedHolderTest(@TempDir Path root) {
        workers = new TestWorkers(root, "a", "b", "c", "d");
        metadata = new GuardedMetadataService(
                workers.getWorker("d").services(), workers.getWorker("d").copier());
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitOmitsARemovedHolderIfTwoRemain(boolean isRemovedAfterTheChecks) {
        NewFile file = workers.storeFile(metadata.beginWrite(), "a", "b", "c");
        if (isRemovedAfterTheChecks) {
            workers.addCommitHook(() -> removeWorker("c"));
        } else {
            removeWorker("c");
        }

        commitFile(file);

        assertThat(workers.getState().getReplicaSet(0).workerNames()).containsExactly("a", "b");
    }

    @Test
    void removedHolderThatStillRunsConfirmsNoFile() {
        NewFile file = workers.storeFile(metadata.beginWrite(), "a", "b", "c");
        removeWorker("c");
        List.of("a", "b").forEach(workers::restartWithEmptyDisk);

        assertThatThrownBy(() -> commitFile(file)).hasMessageContaining("only 0 of the required 2 workers");
    }

    @Test
    void commitFailsIfOneHolderRemains() {
        NewFile file = workers.storeFile(metadata.beginWrite(), "a", "b", "c");
        List.of("b", "c").forEach(this::removeWorker);

        assertThatThrownBy(() -> commitFile(file)).hasMessageContaining("was removed during the write");
    }

    private void removeWorker(String name) {
        workers.commit(new Change.SetWorkerLifecycle(name, WorkerLifecycle.REMOVED));
    }

    private void commitFile(NewFile file) {
        metadata.commitChanges(
                List.of(new Change.AddFiles(TestWorkers.TABLE_ID, List.of(file), WriteStatistics.EMPTY)),
                List.of(FileIds.getWriteId(file.fileId())),
                true);
    }
}
