package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first start of a cluster that was restored as a new one, and the later return of its catalog's first disk. */
@Timeout(300)
class FirstStartTest {
    private static final Map<String, String> BOOTSTRAP_SETTINGS = Map.of("bootstrap", "true", "bootstrap-workers", "1");

    @Test
    void restoredCatalogDiskStartsANewClusterOnlyOnce(@TempDir Path directory) throws Exception {
        Backups backups = new Backups(directory.resolve("backup"));
        try (StorageCluster cluster = StorageCluster.start(directory.resolve("cluster"), 2, Map.of())) {
            LocalCluster nodes = cluster.nodes();
            cluster.query("CREATE TABLE shipments AS SELECT 1 AS id");
            backups.createBackup(cluster).checkSuccess();
            nodes.killAllNodes();
            List.of("catalog-1", "worker-1", "worker-2").forEach(nodes::wipeDisk);
            CommandRun.executeCommand(
                            "backup",
                            "restore",
                            "--new-cluster",
                            "--data-directory",
                            nodes.getDataDirectory("catalog-1"),
                            backups.directory())
                    .checkSuccess();
            Path firstDisk = nodes.copyDisk("catalog-1");
            nodes.startAllNodes();
            cluster.query("INSERT INTO shipments VALUES (2)");
            waitUntil(
                    "the restore is complete",
                    () -> backups.listFiles("restores").isEmpty());

            nodes.killAllNodes();
            nodes.replaceDisk("catalog-1", firstDisk);
            nodes.wipeDisk("worker-1");
            assertCatalogWaitsForSecondWorker(cluster);
        }
    }

    @Test
    void forgottenBootstrapStartsNoSecondClusterOnEmptyDisks(@TempDir Path directory) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(directory, 2, BOOTSTRAP_SETTINGS)) {
            LocalCluster nodes = cluster.nodes();
            cluster.query("CREATE TABLE shipments (id) AS VALUES (1), (2)");
            waitUntil(
                    "the catalog records the first start",
                    () -> nodes.readLog("catalog-1").contains("as recorded in"));
            nodes.killAllNodes();
            List.of("catalog-1", "worker-1").forEach(nodes::wipeDisk);

            assertCatalogWaitsForSecondWorker(cluster);
        }
    }

    @Test
    void touchOfThePasswordFileCreatesAClusterAfterAStartThatIgnoredBootstrap(@TempDir Path directory)
            throws Exception {
        try (StorageCluster cluster = StorageCluster.start(directory, 1, BOOTSTRAP_SETTINGS)) {
            LocalCluster nodes = cluster.nodes();
            waitUntil(
                    "the catalog records the first start",
                    () -> nodes.readLog("catalog-1").contains("as recorded in"));
            nodes.killAllNodes();
            List.of("catalog-1", "worker-1").forEach(nodes::wipeDisk);
            nodes.startNodes("catalog-1");
            waitUntil(
                    "the catalog waits",
                    () -> nodes.fetchPage("catalog-1", "/health").contains("setting bootstrap"));
            nodes.killAllNodes();

            Files.setLastModifiedTime(directory.resolve("admin-password"), FileTime.from(Instant.now()));
            nodes.startAllNodes();

            cluster.query("CREATE TABLE shipments AS SELECT 1 AS id");
            assertThat(cluster.query("TABLE shipments")).containsExactly("1");
        }
    }

    @Test
    void bootstrapWithoutTheNumberOfWorkersCreatesNoCluster(@TempDir Path directory) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(directory, 1, Map.of("bootstrap", "true"))) {
            LocalCluster nodes = cluster.nodes();
            cluster.query("CREATE TABLE shipments AS SELECT 1 AS id");
            nodes.killAllNodes();
            Files.setLastModifiedTime(directory.resolve("admin-password"), FileTime.from(Instant.now()));
            nodes.startAllNodes();
            assertThat(cluster.query("TABLE shipments")).containsExactly("1");

            nodes.killAllNodes();
            nodes.wipeDisk("catalog-1");
            Files.setLastModifiedTime(directory.resolve("admin-password"), FileTime.from(Instant.now()));
            assertThatThrownBy(() -> nodes.startNodes("catalog-1"))
                    .hasMessageContaining("bootstrap requires bootstrap-workers");
        }
    }

    /** Starts the stopped cluster, whose worker-1 is empty and whose worker-2 has the rows 1 and 2. */
    private static void assertCatalogWaitsForSecondWorker(StorageCluster cluster) throws InterruptedException {
        LocalCluster nodes = cluster.nodes();
        nodes.startNodes(LocalCluster.HEALTH, "catalog-1");
        Thread workerStart = Thread.startVirtualThread(() -> nodes.startNodes("worker-1"));
        waitUntil("the empty worker learns why the catalog waits, or serves", () -> {
            String health = nodes.fetchPage("worker-1", "/health");
            return health.contains("setting bootstrap") || health.contains("\"status\":\"serving\"");
        });
        assertThat(nodes.fetchPage("worker-1", "/health")).contains("setting bootstrap");

        nodes.startNodes("worker-2");
        workerStart.join();
        waitUntil(
                "both rows are readable",
                () -> cluster.query("SELECT id FROM shipments ORDER BY id").equals(List.of("1", "2")));
    }
}
