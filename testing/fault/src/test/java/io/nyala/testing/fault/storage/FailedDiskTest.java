package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker that keeps running on a disk that returns only errors. */
@Timeout(240)
class FailedDiskTest {
    @Test
    void isUnhealthyAndRepairedElsewhereUntilItsDiskWorks(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of("repair-delay", "1s"))) {
            List<String> expectedSums = cluster.createShipments();
            // The first member of a replica set would otherwise lead its repair.
            Path fileDirectory = cluster.getFileDirectory("worker-1");
            FileTrees.deleteTree(fileDirectory);
            Files.createFile(fileDirectory);

            waitUntil("the failed worker is unhealthy", () -> {
                assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);
                return cluster.nodes().fetchPage("worker-1", "/health").contains("\"status\":\"disk_failed\"");
            });
            assertThat(cluster.nodes().fetchPage("worker-1", "/health"))
                    .contains("the disk of the data files has failed");
            waitUntil(
                    "the other workers hold all files",
                    () -> cluster.listAssignedFiles("worker-1").isEmpty());
            cluster.waitUntilEveryFileHasLiveReplicas(3);

            Files.delete(fileDirectory);
            Files.createDirectory(fileDirectory);
            waitUntil(
                    "the worker is healthy again",
                    () -> cluster.nodes().fetchPage("worker-1", "/health").contains("\"status\":\"serving\""));
            assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);
        }
    }

    /** A disk that stores no new file and lacks a replica fails its probes and stays readable, like a read-only one. */
    @Test
    void filesLeaveDisksThatHaveAllFailed(@TempDir Path root) throws Exception {
        Map<String, String> settings = Map.of("repair-delay", "1s", "scrub-interval", "1s");
        try (StorageCluster cluster = StorageCluster.start(root, 6, settings)) {
            // Draining workers get no file, so no repair starts before all three disks have failed.
            setSpareLifecycle(cluster, "draining");
            List<String> expectedSums = cluster.createShipments();
            List<String> workerNames = List.of("worker-1", "worker-2", "worker-3");
            for (String name : workerNames) {
                Path temporaryDirectory = cluster.getFileDirectory(name).resolveSibling("temporary");
                FileTrees.deleteTree(temporaryDirectory);
                Files.createFile(temporaryDirectory);
                List<Path> replicas =
                        cluster.listAssignedFiles(name).stream().sorted().toList();
                Files.delete(replicas.get(workerNames.indexOf(name)));
            }
            for (String name : workerNames) {
                waitUntil(
                        name + " is unhealthy",
                        () -> cluster.nodes().fetchPage(name, "/health").contains("disk_failed"));
            }

            setSpareLifecycle(cluster, "active");

            for (String name : workerNames) {
                waitUntil(
                        "the files leave the disk of " + name,
                        () -> cluster.listAssignedFiles(name).isEmpty());
            }
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            assertThat(cluster.query(3, SUM_QUERY)).isEqualTo(expectedSums);
        }
    }

    private static void setSpareLifecycle(StorageCluster cluster, String lifecycle) throws SQLException {
        for (int number = 4; number <= 6; number++) {
            cluster.query("CALL system.set_worker_lifecycle('worker-%d', '%s')".formatted(number, lifecycle));
        }
    }
}
