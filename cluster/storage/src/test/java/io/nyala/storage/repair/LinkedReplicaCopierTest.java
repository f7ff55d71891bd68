package io.nyala.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.storage.TestWorkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkedReplicaCopierTest {
    @Test
    void copiesALinkedReplicaThatOnlyAnEarlierVersionUses(@TempDir Path root) throws IOException {
        try (TestWorkers workers = new TestWorkers(root, FeatureLevel.UNRECORDED, "a", "b", "c")) {
            long fileId = workers.addFile("a", "b", "c");
            TestWorkers.Worker worker = workers.getWorker("c");
            Path source = Files.createLink(
                    root.resolve("source.parquet"), worker.replicas().getPath(fileId));
            workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));

            Path marker = root.resolve("links-copied");
            LinkedReplicaCopier copier =
                    new LinkedReplicaCopier(worker.services(), worker.replicas(), worker.copier(), marker);
            copier.copyLinkedReplicas();
            copier.recordCompletion();

            assertThat(worker.replicas().isHardLinked(fileId)).isFalse();
            assertThat(worker.replicas().getPath(fileId)).hasSameBinaryContentAs(source);
            assertThat(marker).as("while a rollback is possible").doesNotExist();

            workers.commit(new Operation.RaiseFeatureLevel(FeatureLevel.SUPPORTED));
            copier.recordCompletion();
            assertThat(marker).exists();
        }
    }
}
