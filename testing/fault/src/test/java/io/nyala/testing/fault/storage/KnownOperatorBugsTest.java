package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.fault.query.BlockedFileCalls;
import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bugs of backups, of the system logs and of repair. */
@Timeout(300)
class KnownOperatorBugsTest {
    /** The position of the format version in a pack, after the magic number. */
    private static final int FORMAT_VERSION_OFFSET = 4;

    private static StorageCluster cluster;

    private final Path root;
    private final Backups backups;

    KnownOperatorBugsTest(@TempDir Path root) {
        this.root = root;
        backups = new Backups(root.resolve("backup"));
    }

    @BeforeAll
    static void startCluster(@TempDir Path clusterRoot) {
        cluster = StorageCluster.start(
                clusterRoot, 4, Map.of("query-history-interval", "1s", "repair-delay", "2s", "scrub-interval", "1s"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTable() throws Exception {
        cluster.query("""
                DROP TABLE IF EXISTS readings;
                CREATE TABLE readings PARTITIONED BY (sensor) AS SELECT id, id % 40 AS sensor FROM generate_series(1, 400) id""");
    }

    @Test
    void aBackupEndsIfItsDirectoryIsBlockedOnAWorker() throws Exception {
        backups.createBackup(cluster).checkSuccess();
        BlockedFileCalls.restartWorkers(cluster.nodes(), root.resolve("faults.so"));
        cluster.query("INSERT INTO readings SELECT id, id FROM generate_series(1, 400) id");
        // Only worker-4 keeps the library.
        cluster.nodes().killNodes("worker-1", "worker-2", "worker-3");
        cluster.nodes().startAllNodes();
        Path triggerFile = Files.createFile(backups.directory().resolve("block-writes"));

        CompletableFuture<CommandRun> run = CompletableFuture.supplyAsync(() -> backups.createBackup(cluster));
        try {
            waitUntil("the backup has ended", run::isDone);
            assertThat(backups.directory().resolve("has-blocked")).exists();
        } finally {
            Files.delete(triggerFile);
            run.join().checkSuccess();
        }
    }

    @Test
    void aBackupEndsIfTheOnlyDiskOfAWorkerIsBlocked() throws Exception {
        BlockedFileCalls.restartWorkers(cluster.nodes(), root.resolve("faults.so"));
        cluster.query("INSERT INTO readings SELECT id, id FROM generate_series(1, 400) id");
        Set<Path> replicas = cluster.listStoredFiles("worker-4");
        Path triggerFile =
                Files.createFile(cluster.nodes().getDataDirectory("worker-4").resolve("files/block-writes"));
        // The library blocks only writes, and opening a named pipe blocks a read.
        ProcessBuilder pipeCreator = new ProcessBuilder("mkfifo");
        for (Path replica : replicas) {
            Files.deleteIfExists(replica);
            pipeCreator.command().add(replica.toString());
        }
        assertThat(pipeCreator.start().waitFor()).isZero();

        CompletableFuture<CommandRun> run = CompletableFuture.supplyAsync(() -> backups.createBackup(cluster));
        try {
            waitUntil("the backup has ended", run::isDone);
        } finally {
            cluster.nodes().killNodes("worker-4");
            run.join();
            Files.delete(triggerFile);
            for (Path replica : replicas) {
                Files.deleteIfExists(replica);
            }
            cluster.nodes().startAllNodes();
        }
        run.join().checkSuccess();
    }

    @Test
    void aBackupNeedsNoLookupOfTheHostName() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + Files.createFile(root.resolve("empty-hosts")),
                        "-cp",
                        System.getProperty("java.class.path"),
                        NyalaCommand.class.getName(),
                        "backup",
                        "create",
                        "--config",
                        Backups.getConfig(cluster).toString(),
                        backups.directory().toString())
                .redirectErrorStream(true)
                .start();
        List<String> outputLines = process.inputReader().lines().toList();

        assertThat(process.waitFor())
                .as("the exit status after %s", outputLines)
                .isZero();
    }

    @Test
    void auditRecordsOutlastAnErrorOfTheirDisk() throws Exception {
        Path spoolDirectory = cluster.nodes().getDataDirectory("worker-3").resolve("system-logs/audit_log");
        String loginQuery =
                "SELECT event FROM system.audit_log WHERE event = 'login' AND coordinator_name = 'worker-3'";

        Path movedDirectory = Files.move(spoolDirectory, spoolDirectory.resolveSibling("moved"));
        try {
            cluster.query(2, "SELECT 1");
            waitUntil(
                    "a write of the spool has failed",
                    () -> cluster.nodes().readLog("worker-3").contains("Cannot store the records of system.audit_log"));
        } finally {
            Files.move(movedDirectory, spoolDirectory);
        }
        String endTime = cluster.query("SELECT now()").getFirst();
        cluster.query(2, "SELECT 1");
        waitUntil(
                "the later login is loaded",
                () -> !cluster.query(loginQuery + " AND event_time > '" + endTime + "'")
                        .isEmpty());

        assertThat(cluster.query(loginQuery + " AND event_time <= '" + endTime + "'"))
                .as("the logins during the disk error")
                .hasSize(1);
    }

    @Test
    void anAuditFileWhoseHoldersAreStoppedCannotBeDropped() throws Exception {
        String holderQuery =
                "SELECT array_to_string(replicas, ',') FROM system.files WHERE table_name = 'audit_log' LIMIT 1";
        waitUntil("the audit log has a file", () -> !cluster.query(holderQuery).isEmpty());
        List<String> holderNames = List.of(cluster.query(holderQuery).getFirst().split(",", -1));
        String otherName = cluster.nodes().getWorkerNames().stream()
                .filter(name -> !holderNames.contains(name))
                .findFirst()
                .orElseThrow();
        int otherIndex = cluster.nodes().getWorkerNames().indexOf(otherName);
        try (Connection session = cluster.nodes().openConnection(otherIndex)) {
            // Only a commit needs the stopped witnesses.
            LocalCluster.executeSql(session, "BEGIN; CREATE SCHEMA uncommitted");
            cluster.nodes().killNodes(holderNames.toArray(String[]::new));
            waitUntil(
                    "the holders are not alive",
                    () -> cluster.query(otherIndex, "SELECT count(*) FROM system.nodes WHERE state = 'alive'")
                            .equals(List.of(Integer.toString(4 - holderNames.size()))));
            assertThatThrownBy(() -> LocalCluster.executeSql(
                            session, "ALTER TABLE pg_log.audit_log DROP PARTITION (day > '2000-01-01')"))
                    .hasMessageContaining("is lost");
        } finally {
            cluster.nodes().startAllNodes();
        }
    }

    @Test
    void keepSparesTheBackupOfALaterRelease() throws Exception {
        backups.createBackup(cluster).checkSuccess();
        Path archive = backups.directory().resolve("metadata/1");
        try (RandomAccessFile file = new RandomAccessFile(archive.toFile(), "rw")) {
            file.seek(FORMAT_VERSION_OFFSET);
            file.writeInt(1000);
        }

        backups.createBackup(cluster, "--keep", 1);

        assertThat(archive).as("the archive of a later release").exists();
    }

    @Test
    void aReplicaThatAFullWorkerHasLostIsReplaced() throws Exception {
        String countQuery = "SELECT min(live_replica_count) FROM system.files WHERE table_name = 'readings'";
        // Repair replaces no member while all workers are full, or while only worker-1 runs.
        restartWorkers("99999g", "worker-1", "worker-2", "worker-3", "worker-4");
        restartWorkers("128m", "worker-2", "worker-3", "worker-4");
        try {
            waitUntil(
                    "every file has three live replicas",
                    () -> cluster.query(countQuery).equals(List.of("3")));
            for (Path replica : cluster.listAssignedFiles("worker-1")) {
                Files.writeString(replica, "damaged");
            }
            waitUntil(
                    "the scrub has found the damage",
                    () -> cluster.nodes().readMetric("worker-1", "nyala_damaged_replicas") > 0
                            || cluster.nodes().readMetric("worker-1", "nyala_restored_replicas_total") > 0);

            waitUntil(
                    "worker-1 has no damaged replica left",
                    Duration.ofSeconds(30),
                    () -> cluster.nodes().readMetric("worker-1", "nyala_damaged_replicas") == 0
                            && cluster.query(countQuery).equals(List.of("3")));
        } finally {
            restartWorkers("128m", "worker-1");
        }
    }

    @Test
    void verifyFailsForACorruptArchive() throws Exception {
        backups.createBackup(cluster).checkSuccess();
        Files.writeString(backups.directory().resolve("metadata/1"), "damaged");

        assertThat(backups.createBackup(cluster, "--verify").exitStatus())
                .as("the exit status of --verify")
                .isOne();
    }

    private static void restartWorkers(String diskReserve, String... workerNames) {
        cluster.nodes().killNodes(workerNames);
        CommandRun.executeCommand(
                        "cluster",
                        "start",
                        "--dir",
                        cluster.nodes().getDirectory().getRoot(),
                        "--set",
                        "disk-reserve=" + diskReserve)
                .checkSuccess();
    }
}
