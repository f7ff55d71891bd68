package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterLauncher;
import io.nyala.cli.cluster.NodeProcess;
import io.nyala.cli.cluster.Ports;
import io.nyala.common.FileTrees;
import io.nyala.common.PortReservation;
import io.nyala.storage.local.Inode;
import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.harness.Replicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backups through the command line, of a cluster whose files compaction replaces and deletes. */
@Timeout(240)
class BackupTest {
    @TempDir
    Path root;

    @Test
    void restoresIntoItsOwnClusterAndIntoANewOneOfAnotherSize() throws Exception {
        Path backup = root.resolve("backup");
        List<String> expectedSums;
        try (StorageCluster cluster =
                StorageCluster.start(root.resolve("original"), 3, Map.of("compaction-delay", "1s"))) {
            String config = root.resolve("original/run/worker-1.conf").toString();
            cluster.createShipments();
            cluster.query("CREATE ROLE analyst; GRANT SELECT ON shipments TO analyst");
            assertThat(runCommand("backup", "create", "--config", config, backup.toString()))
                    .isZero();
            Map<Path, Object> firstInodes = readInodes(backup);
            assertThat(firstInodes).hasSize(12);

            // The backup has to take these files from other workers.
            for (Path file : cluster.listStoredFiles(cluster.getName(0))) {
                Files.writeString(file, "corrupt");
            }
            cluster.query("ALTER TABLE shipments DROP PARTITION (depot = 0)");
            cluster.query("BEGIN;" + "INSERT INTO shipments SELECT 1, 'x', 99;".repeat(4) + "COMMIT");
            expectedSums = cluster.query(SUM_QUERY);
            Path damaged = firstInodes.keySet().stream()
                    .max(Comparator.comparing(Path::getFileName))
                    .orElseThrow();
            Files.write(damaged, new byte[(int) Files.size(damaged)]);
            assertThat(runCommand("backup", "create", "--config", config, "--verify", "--keep", "1", backup.toString()))
                    .isZero();
            Map<Path, Object> secondInodes = readInodes(backup);
            assertThat(firstInodes.entrySet().stream().filter(secondInodes.entrySet()::contains))
                    .hasSizeBetween(10, 11);

            cluster.query("DROP TABLE shipments");
            cluster.nodes().getWorkerNames().forEach(cluster::waitUntilDiskMatchesMetadata);
            cluster.nodes().killAllNodes();
            cluster.nodes().getWorkerNames().forEach(cluster.nodes()::wipeDisk);
            cluster.nodes().wipeDisk("catalog-1");
            String catalogDirectory =
                    cluster.nodes().getDataDirectory("catalog-1").toString();
            assertThat(runCommand("backup", "restore", "--data-directory", catalogDirectory, backup.toString()))
                    .isZero();
            cluster.nodes().startAllNodes();
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);
        }

        ClusterDirectory copy = new ClusterDirectory(root.resolve("copy"));
        try (PortReservation ports = Ports.reserveNodePorts(7)) {
            assertThat(restoreCluster(copy, ports, backup, 5)).isZero();
            // The restored cluster deletes its own marker in this directory, which would race with a recursive
            // deletion.
            FileTrees.deleteTree(Files.move(backup, root.resolve("moved-backup")));
            try (Connection connection = openCopy(copy, ports)) {
                LocalCluster.executeSql(connection, "CREATE TABLE later AS SELECT 1 AS id");
                assertThat(
                                LocalCluster.executeSql(
                                        connection,
                                        "SELECT count(DISTINCT name), min(replica_count) FROM system.files, unnest(replicas) AS name WHERE table_name = 'shipments'"))
                        .containsExactly(List.of("5", "3"));
                LocalCluster.executeSql(connection, "SET ROLE analyst");
                assertThat(String.join(
                                "|",
                                LocalCluster.executeSql(connection, SUM_QUERY).getFirst()))
                        .isEqualTo(expectedSums.getFirst());
            }
        } finally {
            runCommand("cluster", "stop", "--dir", copy.getRoot().toString());
        }
    }

    @Test
    void aRestoreReturnsOnlyWhenALateWorkerHasItsReplicas() throws Exception {
        Backups backups = new Backups(root.resolve("backup"));
        try (StorageCluster cluster = StorageCluster.start(root.resolve("original"), 1, Map.of())) {
            cluster.createShipments();
            backups.createBackup(cluster).checkSuccess();
        }
        ClusterDirectory copy = new ClusterDirectory(root.resolve("copy"));
        ClusterLauncher launcher = new ClusterLauncher(copy);
        try (PortReservation ports = Ports.reserveNodePorts(4)) {
            Future<Integer> restore = CompletableFuture.supplyAsync(
                    () -> restoreCluster(copy, ports, backups.directory(), 2, "--set=repair-rate=512k"),
                    Thread::startVirtualThread);
            waitUntil(
                    "worker-2 has a process",
                    () -> copy.hasCluster()
                            && !launcher.findProcesses(List.of(copy.readSpec().getNode("worker-2")))
                                    .isEmpty());
            List<ProcessHandle> lateWorker =
                    launcher.findProcesses(List.of(copy.readSpec().getNode("worker-2")));
            NodeProcess.sendSignal("STOP", lateWorker);
            String replicaQuery = "SELECT DISTINCT replicas::text FROM system.files";
            waitUntil(
                    "worker-1 has taken all files from the backup",
                    () -> queryCopy(copy, ports, replicaQuery).equals(List.of(List.of("{worker-1}"))));
            NodeProcess.sendSignal("CONT", lateWorker);

            assertThat(restore.get()).isZero();
            assertThat(queryCopy(copy, ports, replicaQuery)).containsExactly(List.of("{worker-1,worker-2}"));
        } finally {
            runCommand("cluster", "stop", "--dir", copy.getRoot().toString());
        }
    }

    @Test
    void aRestoreListsAndFetchesTheFilesOfATableThatIsDroppedMeanwhile() throws Exception {
        Backups backups = new Backups(root.resolve("backup"));
        try (StorageCluster cluster = StorageCluster.start(root.resolve("original"), 1, Map.of())) {
            cluster.query("CREATE TABLE depots AS SELECT 7 AS id");
            backups.createBackup(cluster).checkSuccess();
            backups.seedNewCluster(cluster, root.resolve("copy")).checkSuccess();
        }
        // As on a worker whose mount is absent.
        Path files = Files.move(backups.directory().resolve("files"), root.resolve("files"));
        Path versionFile = Files.move(backups.directory().resolve("format-version"), root.resolve("format-version"));
        try (StorageCluster copy =
                StorageCluster.start(root.resolve("copy"), 1, Map.of("deletion-grace-period", "1h"))) {
            String pendingQuery = "SELECT table_name IS NULL FROM system.files WHERE '(backup)' = ANY (replicas)";
            copy.query("DROP TABLE depots");
            assertThat(copy.query(pendingQuery))
                    .as("the files that only the backup has")
                    .containsExactly("t");
            Path log = copy.nodes().getDirectory().getRoot().resolve("logs/worker-1.log");
            waitUntil(
                    "a move has failed for the dropped file",
                    () -> Files.readString(log).contains("the backup directory is not accessible"));

            Files.move(files, backups.directory().resolve("files"));
            Files.move(versionFile, backups.directory().resolve("format-version"));
            waitUntil("the restore is complete", () -> copy.query(pendingQuery).isEmpty());
            FileTrees.deleteTree(backups.directory().resolve("files"));

            copy.query("UNDROP TABLE depots");
            assertThat(copy.query("TABLE depots")).containsExactly("7");
        }
    }

    @Test
    void aRestoreThatFailedBeforeItsNodesStartedCanOnlyBeRepeated() throws Exception {
        Backups backups = new Backups(root.resolve("backup"));
        try (StorageCluster cluster = StorageCluster.start(root.resolve("original"), 1, Map.of())) {
            cluster.query("CREATE TABLE depots AS SELECT 7 AS id");
            backups.createBackup(cluster).checkSuccess();
        }
        ClusterDirectory copy = new ClusterDirectory(root.resolve("copy"));
        Path obstacle = copy.getRoot().resolve("data/catalog-1/restored-archive");
        Files.createDirectories(obstacle.resolve("entry"));
        try (PortReservation ports = Ports.reserveNodePorts(3)) {
            assertThat(restoreCluster(copy, ports, backups.directory(), 1)).isOne();
            FileTrees.deleteTree(obstacle);
            assertThat(CommandRun.executeCommand("cluster", "start", "--dir", copy.getRoot())
                            .errorText())
                    .contains("was interrupted");
            // This attempt seeds the catalog, and fails before it starts a node.
            Path startLock = Files.createDirectory(copy.getRoot().resolve("start-lock"));
            assertThat(restoreCluster(copy, ports, backups.directory(), 1)).isOne();
            Files.delete(startLock);

            assertThat(restoreCluster(copy, ports, backups.directory(), 1)).isZero();

            assertThat(queryCopy(copy, ports, "TABLE depots")).containsExactly(List.of("7"));
            assertThat(restoreCluster(copy, ports, backups.directory(), 1)).isOne();
            waitUntil(
                    "no restore pins the backup",
                    () -> backups.listFiles("restores").isEmpty());
        } finally {
            runCommand("cluster", "stop", "--dir", copy.getRoot().toString());
        }
    }

    private static int restoreCluster(
            ClusterDirectory copy, PortReservation ports, Path backup, int workerCount, String... options) {
        Stream<String> arguments = Stream.of(
                "cluster",
                "start",
                "--dir=" + copy.getRoot(),
                "--workers=" + workerCount,
                "--catalog-replicas=1",
                "--heap=512m",
                "--base-port=" + ports.getBasePort(),
                "--set=parent-pid=" + ProcessHandle.current().pid(),
                "--set=warm-up-rounds=0",
                "--restore=" + backup);
        return runCommand(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
    }

    private static Connection openCopy(ClusterDirectory copy, PortReservation ports) throws IOException, SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + ports.getBasePort() + "/nyala", "admin", copy.readAdminPassword());
    }

    private static List<List<@Nullable String>> queryCopy(ClusterDirectory copy, PortReservation ports, String sql)
            throws IOException, SQLException {
        try (Connection connection = openCopy(copy, ports)) {
            return LocalCluster.executeSql(connection, sql);
        }
    }

    private static Map<Path, Object> readInodes(Path backup) throws IOException {
        Map<Path, Object> inodes = new HashMap<>();
        try (Stream<Path> paths = Files.walk(backup.resolve("files"))) {
            for (Path path : paths.filter(Files::isRegularFile)
                    .filter(Replicas::isUserFile)
                    .toList()) {
                inodes.put(path, Inode.readFrom(path));
            }
        }
        return inodes;
    }

    private static int runCommand(String... arguments) {
        return NyalaCommand.createCommandLine().execute(arguments);
    }
}
