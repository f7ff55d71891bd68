package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.FileTrees;
import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores after the loss of the metadata, into the cluster that wrote the backup. */
@Timeout(240)
class SameClusterRestoreTest {
    private final Path clusterRoot;
    private final Backups backups;

    SameClusterRestoreTest(@TempDir Path root) {
        clusterRoot = root.resolve("cluster");
        backups = new Backups(root.resolve("backup"));
    }

    @Test
    void waitsForANonWitnessWhoseLaterMetadataTakesPrecedence() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(clusterRoot, 6, Map.of())) {
            cluster.query("CREATE TABLE orders (id integer, day integer) PARTITIONED BY (day)");
            cluster.query("INSERT INTO orders SELECT i, i FROM generate_series(1, 20) AS i");
            backups.createBackup(cluster).checkSuccess();
            cluster.query("INSERT INTO orders VALUES (1000, 1)");
            String health = cluster.nodes().fetchPage("worker-1", "/health");
            List<String> witnessNames = cluster.nodes().getWorkerNames().stream()
                    .filter(health.substring(health.indexOf("witnesses"))::contains)
                    .toList();
            String lastName = cluster.nodes().getWorkerNames().stream()
                    .filter(name -> !witnessNames.contains(name))
                    .findFirst()
                    .orElseThrow();
            cluster.query(cluster.nodes().getWorkerNames().indexOf(lastName), "SELECT sum(id) FROM orders");
            cluster.nodes().stopNodes(lastName);

            backups.restoreSameCluster(cluster, witnessNames);
            cluster.nodes().startNodes(LocalCluster.HEALTH, "catalog-1");
            Thread witnessStart =
                    Thread.startVirtualThread(() -> cluster.nodes().startNodes(witnessNames.toArray(String[]::new)));
            waitUntil(
                    "the catalog waits only for the non-witness",
                    () -> cluster.nodes()
                            .fetchPage("catalog-1", "/health")
                            .contains("it waits for " + lastName + ", which"));
            cluster.nodes().startNodes(lastName);
            witnessStart.join();

            waitUntil(
                    "the later commit is served",
                    () -> cluster.query("SELECT sum(id) FROM orders").equals(List.of("1210")));
        }
    }

    /** Three witnesses with older disks satisfy the recovery rule, as if nothing had been lost. */
    @Test
    void fetchesTheFilesThatOlderWorkerDisksLackAndStartsANewUndoHistory() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(clusterRoot, 4, Map.of("deletion-grace-period", "1h"))) {
            List<String> workerNames = cluster.nodes().getWorkerNames();
            waitUntil(
                    "all workers are witnesses",
                    () -> cluster.query("SELECT count(*) FROM system.nodes WHERE is_witness")
                            .equals(List.of("4")));
            cluster.query("CREATE TABLE orders (id integer)");
            cluster.nodes().freezeNodes(workerNames.toArray(String[]::new));
            List<Path> images =
                    workerNames.stream().map(cluster.nodes()::copyDisk).toList();
            cluster.nodes().resumeNodes(workerNames.toArray(String[]::new));
            cluster.query("INSERT INTO orders VALUES (7); CREATE TABLE dropped AS SELECT 1 AS id");
            cluster.query("DROP TABLE dropped");
            backups.createBackup(cluster).checkSuccess();

            backups.restoreSameCluster(cluster, List.of());
            for (int index = 0; index < images.size(); index++) {
                cluster.nodes().replaceDisk(workerNames.get(index), images.get(index));
            }
            Path files = backups.directory().resolve("files");
            Path hiddenFiles = Files.move(files, backups.directory().resolveSibling("hidden"));
            cluster.nodes().startAllNodes();

            assertThat(cluster.query("SELECT table_name FROM " + StorageCluster.USER_FILES
                            + " WHERE '(backup)' = ANY (replicas)"))
                    .as("the files that only the backup has")
                    .containsExactly("orders");
            assertThat(backups.listFiles("restores")).hasSize(1);
            Files.move(hiddenFiles, files);
            waitUntil(
                    "the restore has released its pin",
                    () -> backups.listFiles("restores").isEmpty());
            FileTrees.deleteTree(files);
            assertThat(cluster.query("SELECT id FROM orders")).containsExactly("7");
            assertThatThrownBy(() -> cluster.query("UNDROP TABLE dropped"))
                    .hasFieldOrPropertyWithValue("SQLState", "42P01");
        }
    }

    /** The witnesses prove that no commit is lost, which says nothing about the data files. */
    @Test
    void isIncompleteWhileWorkersWithCurrentMetadataLackAFile() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(clusterRoot, 4, Map.of())) {
            waitUntil(
                    "all workers are witnesses",
                    () -> cluster.query("SELECT count(*) FROM system.nodes WHERE is_witness")
                            .equals(List.of("4")));
            cluster.query("CREATE TABLE orders AS SELECT 7 AS id");
            backups.createBackup(cluster).checkSuccess();
            backups.restoreSameCluster(cluster, List.of());
            cluster.nodes().getWorkerNames().forEach(name -> FileTrees.deleteTree(cluster.getFileDirectory(name)));
            Path files = backups.directory().resolve("files");
            Path hiddenFiles = Files.move(files, backups.directory().resolveSibling("hidden"));
            cluster.nodes().startAllNodes();
            cluster.query("CREATE TABLE later (id integer)");

            assertThat(cluster.query("SELECT table_name FROM system.files WHERE '(backup)' = ANY (replicas)"))
                    .containsExactly("orders");
            Files.move(hiddenFiles, files);
            waitUntil(
                    "the restore has released its pin",
                    () -> backups.listFiles("restores").isEmpty());
            FileTrees.deleteTree(files);
            assertThat(cluster.query("SELECT id FROM orders")).containsExactly("7");
        }
    }

    @Test
    void twoRestoresOfOneBackupShareNoFileId() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(clusterRoot, 1, Map.of())) {
            cluster.query("CREATE TABLE orders (id integer)");
            backups.createBackup(cluster).checkSuccess();

            Set<Path> firstFiles = restoreAndInsert(cluster);

            assertThat(restoreAndInsert(cluster))
                    .as("the files after the second restore")
                    .doesNotContainAnyElementsOf(firstFiles);
        }
    }

    private Set<Path> restoreAndInsert(StorageCluster cluster) throws SQLException {
        backups.restoreSameCluster(cluster, List.of("worker-1"));
        cluster.nodes().startAllNodes();
        for (int id = 0; id < 10; id++) {
            cluster.query("INSERT INTO orders VALUES (" + id + ")");
        }
        return cluster.listAssignedFiles("worker-1");
    }

    @Test
    void asksBeforeItAdoptsMetadataWhoseFilesAreDeleted() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(clusterRoot, 1, Map.of())) {
            cluster.query("CREATE TABLE orders AS SELECT 1 AS id");
            backups.createBackup(cluster).checkSuccess();
            restoreWithoutLaterFiles(cluster);

            cluster.nodes().stopNodes("worker-1");
            FileTrees.deleteTree(cluster.nodes().getDataDirectory("worker-1").resolve("metadata"));
            cluster.nodes().startNodes("worker-1");
            waitUntil(
                    "the backup's rows are served",
                    () -> cluster.query("SELECT id FROM orders").equals(List.of("1")));

            restoreWithoutLaterFiles(cluster);
            CommandRun.executeCommand("recover", "--config", Backups.getConfig(cluster), "--accept-missing-files")
                    .checkSuccess();
            assertThat(cluster.query("SELECT id FROM later")).containsExactly("3");
            assertThatThrownBy(() -> cluster.query("SELECT sum(id) FROM orders"))
                    .hasFieldOrPropertyWithValue("SQLState", "XX001");
        }
    }

    /** A worker that was stopped while the others replaced and deleted the files of orders has the same metadata. */
    private void restoreWithoutLaterFiles(StorageCluster cluster) throws Exception {
        cluster.query("UPDATE orders SET id = 2");
        Set<Path> deletedFiles = cluster.listAssignedFiles("worker-1");
        cluster.query("CREATE TABLE later AS SELECT 3 AS id");
        cluster.nodes().stopNodes("worker-1");
        for (Path file : deletedFiles) {
            Files.delete(file);
        }
        backups.restoreSameCluster(cluster, List.of());
        cluster.nodes().startNodes(LocalCluster.HEALTH, "catalog-1", "worker-1");
        waitUntil(
                "the catalog names the table whose files are deleted",
                () -> cluster.nodes()
                        .fetchPage("catalog-1", "/health")
                        .contains("in 1 tables, including [public.orders]. To restore the backup, stop worker-1,"));
    }

    @Test
    void fetchesTheFilesOfReplacedWorkersAndStartsANewUndoHistory() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(clusterRoot, 1, Map.of("deletion-grace-period", "1h"))) {
            cluster.query("CREATE TABLE orders AS SELECT 7 AS id; CREATE TABLE dropped AS SELECT 1 AS id");
            cluster.query("DROP TABLE dropped");
            backups.createBackup(cluster).checkSuccess();
            cluster.nodes().addWorkers(1);
            CommandRun.executeCommand("node", "remove", "--url", cluster.nodes().getSqlUrl(1), "worker-1")
                    .checkSuccess();
            cluster.query(1, "DROP TABLE orders");

            backups.restoreSameCluster(cluster, List.of("worker-2"));
            FileTrees.deleteTree(cluster.getFileDirectory("worker-2"));
            Files.delete(cluster.nodes().getDataDirectory("worker-2").resolve("membership"));
            cluster.nodes().startNodes(LocalCluster.HEALTH, "catalog-1");
            Thread workerStart = Thread.startVirtualThread(() -> cluster.nodes().startNodes("worker-2"));
            waitUntil(
                    "the worker runs",
                    () -> cluster.nodes().fetchPage("worker-2", "/health").contains("it waits for"));
            Backups.recoverWithout(cluster, "worker-1");
            workerStart.join();

            waitUntil(
                    "the table is readable",
                    () -> cluster.query(1, "SELECT id FROM orders").equals(List.of("7")));
            assertThatThrownBy(() -> cluster.query(1, "UNDROP TABLE dropped"))
                    .hasFieldOrPropertyWithValue("SQLState", "42P01");
            CommandRun.executeCommand("recover", "--config", Backups.getConfig(cluster), "--powered-off", "worker-1")
                    .checkSuccess();
            waitUntil(
                    "the restore has released its pin",
                    () -> backups.listFiles("restores").isEmpty());

            // No membership view has worker-1, so only its fork hold names it.
            CommandRun.executeCommand("node", "remove", "--url", cluster.nodes().getSqlUrl(1), "worker-1")
                    .checkSuccess();
            waitUntil(
                    "the fork hold has ended",
                    () -> !cluster.nodes().fetchPage("catalog-1", "/health").contains("worker-1"));
        }
    }
}
