package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Balancing of a cluster whose files are all in one replica set. */
@Timeout(240)
class BalancingTest {
    @Test
    void anOpenSnapshotFindsSplitFilesAfterTheRemovalOfTheirHolders(@TempDir Path root) throws Exception {
        try (StorageCluster cluster =
                StorageCluster.start(root, 1, Map.of("repair-delay", "1s", "deletion-grace-period", "1h"))) {
            List<String> expectedSums = cluster.createShipments();
            // A draining worker gets no file, so the snapshot names only worker-1.
            for (int number = 2; number <= 5; number++) {
                cluster.query("CALL system.set_worker_lifecycle('worker-%d', 'draining')".formatted(number));
            }
            cluster.nodes().addWorkers(4);
            try (Connection reader = cluster.nodes().openConnection(1)) {
                LocalCluster.executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + SUM_QUERY);
                for (int number = 2; number <= 5; number++) {
                    cluster.query("CALL system.set_worker_lifecycle('worker-%d', 'active')".formatted(number));
                }
                waitUntil(
                        "the set is split",
                        () -> cluster.query("SELECT DISTINCT replicas FROM " + StorageCluster.USER_FILES)
                                        .size()
                                > 1);
                CommandRun.executeCommand(
                                "node", "remove", "--url", cluster.nodes().getSqlUrl(1), "worker-1")
                        .checkSuccess();

                assertThat(String.join(
                                "|", LocalCluster.executeSql(reader, SUM_QUERY).getFirst()))
                        .isEqualTo(expectedSums.getFirst());
            }
        }
    }

    @Test
    void aSlowRepairShowsItsProgressAndTheTimeLeft(@TempDir Path root) throws Exception {
        try (StorageCluster cluster =
                StorageCluster.start(root, 1, LocalCluster.withoutSystemLogs(Map.of("repair-rate", "8k")))) {
            cluster.query(
                    "CREATE TABLE notes PARTITIONED BY (day) AS SELECT md5(id::text), id % 100 AS day FROM generate_series(1, 150000) id");

            cluster.nodes().addWorkers(1);

            waitUntil(
                    "the repair has an estimate",
                    () -> cluster.query(
                                    "SELECT node_name, task, detail FROM system.maintenance WHERE seconds_left > 0 AND done_bytes > 0 AND error IS NULL"
                                            + " AND total_bytes = (SELECT sum(size_bytes) FROM system.files)")
                            .equals(List.of("worker-1|repair|from worker-1 to worker-1, worker-2")));
        }
    }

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
