package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Balancing of a cluster whose files are all in one replica set. */
@Timeout(240)
class BalancingTest {
    @Test
    void workersThatAreAddedToThreeGetExistingFiles(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of("repair-delay", "1s"))) {
            List<String> expectedSums = cluster.createShipments();
            cluster.nodes().addWorkers(1);

            waitUntil("the added worker holds over half of the mean of 9 files", () -> {
                assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);
                return cluster.listAssignedFiles("worker-4").size() >= 5;
            });
            cluster.nodes().getWorkerNames().forEach(cluster::waitUntilDiskMatchesMetadata);

            cluster.nodes().killAllNodes();
            cluster.nodes().startAllNodes();
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            assertThat(cluster.query(3, SUM_QUERY)).isEqualTo(expectedSums);
        }
    }
}
