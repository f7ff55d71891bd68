package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FileTrees;
import io.nyala.testing.harness.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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

    /** Inconclusive without the privilege to make a directory immutable. */
    @Test
    @KnownBug(id = "operations-42", failure = "the files leave the read-only disks", isIntermittent = true)
    void filesLeaveDisksThatAreAllReadOnly(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 6, Map.of("repair-delay", "5s"))) {
            cluster.query("CREATE TABLE single AS SELECT 1 AS id");
            List<String> workerNames = new ArrayList<>();
            for (String name : cluster.nodes().getWorkerNames()) {
                if (!cluster.listAssignedFiles(name).isEmpty()) {
                    workerNames.add(name);
                }
            }
            try {
                for (String name : workerNames) {
                    changeAttribute("+i", cluster.getFileDirectory(name));
                }
                for (String name : workerNames) {
                    waitUntil(
                            name + " is unhealthy",
                            () -> cluster.nodes().fetchPage(name, "/health").contains("disk_failed"));
                }

                waitUntil(
                        "the files leave the read-only disks",
                        Duration.ofSeconds(30),
                        () -> cluster.listAssignedFiles(workerNames.getFirst()).isEmpty());
            } finally {
                for (String name : workerNames) {
                    changeAttribute("-i", cluster.getFileDirectory(name));
                }
            }
        }
    }

    private static void changeAttribute(String change, Path directory) throws Exception {
        assertThat(new ProcessBuilder("chattr", change, directory.toString())
                        .start()
                        .waitFor())
                .isZero();
    }
}
