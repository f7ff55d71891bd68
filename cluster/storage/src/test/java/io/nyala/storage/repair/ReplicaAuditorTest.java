package io.nyala.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.transfer.Throttle;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaAuditorTest {
    @Test
    void scrubFindsCorruptReplicasOfCurrentAndOfEarlierVersions(@TempDir Path root) {
        try (TestWorkers workers = new TestWorkers(root, "a", "b")) {
            long retiredId = workers.addFile("a", "b");
            workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
            long currentId = workers.addFile("a", "b");
            workers.addFile("a", "b");
            List.of(retiredId, currentId).forEach(fileId -> workers.corruptFile(fileId, "a"));
            TestWorkers.Worker worker = workers.getWorker("a");

            new ReplicaAuditor(worker.services(), worker.replicas(), worker.suspects(), Throttle.UNLIMITED)
                    .scrubReplicas();

            assertThat(worker.suspects().copyFileIds()).containsExactlyInAnyOrder(retiredId, currentId);
        }
    }
}
