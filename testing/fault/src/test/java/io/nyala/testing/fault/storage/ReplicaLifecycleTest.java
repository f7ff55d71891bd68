package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.cli.NyalaCommand;
import io.nyala.common.FileTrees;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Workers that lose their disks, die, join and leave, and files that are merged or dropped. */
@Timeout(240)
class ReplicaLifecycleTest {
    private static final String LOG_FILES = "system.files WHERE schema_name = 'pg_log'";
    private static final String LOG_QUERY =
            "SELECT text FROM system.audit_log WHERE text LIKE 'ALTER ROLE%' UNION ALL SELECT text FROM system.query_history WHERE text LIKE 'ALTER ROLE%'";

    @TempDir
    Path root;

    @Test
    void wipingEveryDiskInTurnLosesNoColdFile() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of())) {
            List<String> expectedSums = cluster.createShipments();
            waitUntil(
                    "both system logs have a file",
                    () -> cluster.query("SELECT count(DISTINCT table_name) FROM " + LOG_FILES)
                            .equals(List.of("2")));
            List<String> expectedRecords = cluster.query(LOG_QUERY);
            assertThat(expectedRecords).hasSize(2);
            for (String name : cluster.nodes().getWorkerNames()) {
                cluster.nodes().killNodes(name);
                cluster.nodes().wipeDisk(name);
                cluster.nodes().startNodes(name);
                cluster.waitUntilDiskMatchesMetadata(name);
                waitUntil(
                        name + " has every file of the system logs",
                        () -> cluster.listReplicaPaths(name, LOG_FILES).stream().allMatch(Files::exists));
            }
            assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);
            assertThat(cluster.query(LOG_QUERY)).containsExactlyInAnyOrderElementsOf(expectedRecords);

            cluster.nodes().killNodes(cluster.getName(2));
            cluster.query("INSERT INTO shipments VALUES (0, '', 99)");
            assertThat(cluster.query("SELECT min(replica_count) FROM " + StorageCluster.USER_FILES))
                    .containsExactly("2");
            cluster.nodes().startNodes(cluster.getName(2));
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            cluster.waitUntilDiskMatchesMetadata(cluster.getName(2));
        }
    }

    @Test
    void replicasLeaveDeadAndDrainingWorkersAndReachNewOnes() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of("repair-delay", "2s"))) {
            List<String> expectedSums = cluster.createShipments();
            String deadName = cluster.getName(3);
            cluster.nodes().killNodes(deadName);
            waitUntil(
                    "no file names the dead worker",
                    () -> cluster.listAssignedFiles(deadName).isEmpty());
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            assertThat(removeWorker(cluster, deadName)).isZero();

            cluster.nodes().addWorkers(1);
            String newName = cluster.getName(4);
            waitUntil(
                    "the new worker holds replicas",
                    () -> !cluster.listAssignedFiles(newName).isEmpty());
            cluster.waitUntilDiskMatchesMetadata(cluster.getName(0));

            assertThat(removeWorker(cluster, cluster.getName(1))).isZero();
            assertThat(removeWorker(cluster, cluster.getName(2))).isZero();
            cluster.waitUntilEveryFileHasLiveReplicas(2);
            cluster.waitUntilDiskMatchesMetadata(newName);
            assertThat(cluster.listStoredFiles(newName)).hasSize(12);
            assertThat(cluster.query(4, SUM_QUERY)).isEqualTo(expectedSums);
        }
    }

    @Test
    void workerThatReturnsAfterTheLogsRetentionDeletesTheFilesThatItNoLongerHolds() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of("repair-delay", "2s"))) {
            cluster.createShipments();
            String absentName = cluster.getName(3);
            cluster.waitUntilDiskMatchesMetadata(absentName);
            cluster.nodes().stopNodes(absentName);
            waitUntil(
                    "no file names the absent worker",
                    () -> cluster.listAssignedFiles(absentName).isEmpty());
            cluster.query("ALTER TABLE shipments DROP PARTITION (depot = 0)");
            cluster.waitUntilDiskMatchesMetadata(cluster.getName(0));
            // 40 MB of deltas push the deletion records out of the catalog's log.
            for (int index = 0; index < 80; index++) {
                cluster.query("CREATE OR REPLACE VIEW filler AS SELECT '" + "x".repeat(500_000) + "'::text AS filler");
            }
            List<String> expectedSums = cluster.query(SUM_QUERY);
            assertThat(cluster.listStoredFiles(absentName)).isNotEmpty();

            cluster.nodes().startNodes(absentName);

            cluster.waitUntilDiskMatchesMetadata(absentName);
            assertThat(cluster.query(3, SUM_QUERY)).isEqualTo(expectedSums);
        }
    }

    @Test
    void replicasThatWereLostWhileTheirWriteWasOpenAreRestoredBeforeItsCommit() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of());
                Connection first = cluster.nodes().openConnection(0);
                Connection second = cluster.nodes().openConnection(0)) {
            cluster.createShipments();
            for (Connection connection : List.of(first, second)) {
                LocalCluster.executeSql(
                        connection, "BEGIN; INSERT INTO shipments SELECT 0, '', 0 FROM generate_series(1, 2)");
            }
            String faultyName = cluster.getName(2);
            Set<Path> expectedFiles = cluster.listStoredFiles(faultyName);
            cluster.nodes().killNodes(faultyName);
            cluster.nodes().wipeDisk(faultyName);
            cluster.nodes().startNodes(faultyName);
            waitUntil(
                    "the disk has the uncommitted files too",
                    () -> cluster.listStoredFiles(faultyName).equals(expectedFiles));
            for (Connection connection : List.of(first, second)) {
                LocalCluster.executeSql(connection, "COMMIT");
            }
            assertThat(cluster.listStoredFiles(faultyName))
                    .hasSize(14)
                    .isEqualTo(cluster.listAssignedFiles(faultyName));
        }
    }

    @Test
    void replicasThatNoWorkerConfirmsDoNotCountForRemovalOrSystemFiles() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of())) {
            List<String> expectedSums = cluster.createShipments();
            String lastName = cluster.getName(2);
            cluster.nodes().killNodes(cluster.getName(0), cluster.getName(1), lastName);
            for (String name : List.of(cluster.getName(0), cluster.getName(1))) {
                FileTrees.deleteTree(cluster.getFileDirectory(name));
            }
            cluster.nodes().startNodes(cluster.getName(0), cluster.getName(1));
            waitUntil(
                    "the stopped worker is dead",
                    () -> cluster.query("SELECT name FROM system.nodes WHERE state = 'dead'")
                            .equals(List.of(lastName)));

            assertThat(cluster.query(
                            "SELECT DISTINCT replica_count, live_replica_count FROM " + StorageCluster.USER_FILES))
                    .containsExactly("3|0");
            assertThat(removeWorker(cluster, lastName)).isNotZero();

            cluster.nodes().startNodes(lastName);
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);

            // A worker that has lost its metadata has missed the deletion records.
            cluster.nodes().killNodes(lastName);
            FileTrees.deleteTree(cluster.nodes().getDataDirectory(lastName).resolve("metadata"));
            cluster.query("ALTER TABLE shipments DROP PARTITION (depot = 0)");
            cluster.waitUntilDiskMatchesMetadata(cluster.getName(0));
            cluster.nodes().startNodes(lastName);
            cluster.waitUntilDiskMatchesMetadata(lastName);
        }
    }

    @Test
    void importGoesOnWithoutAStoppedWorkerAndAddsItsFilesLater() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of());
                Connection connection = cluster.nodes().openConnection(0);
                Statement statement = connection.createStatement()) {
            String stoppedName = cluster.getName(2);
            cluster.writeSource(0, 1);
            cluster.writeSource(2, 1);
            cluster.writeSource(2, 10);
            statement.execute("CREATE TABLE t (id bigint)");
            cluster.nodes().killNodes(stoppedName);
            waitUntil(
                    "the stopped worker is dead",
                    () -> !cluster.query("SELECT 1 FROM system.nodes WHERE state = 'dead'")
                            .isEmpty());
            assertThatThrownBy(() -> statement.execute("ALTER TABLE t IMPORT FILES FROM 'tree'"))
                    .hasMessageContaining("SKIP_STOPPED_WORKERS");

            statement.execute("ALTER TABLE t IMPORT FILES FROM 'tree' (SKIP_STOPPED_WORKERS) MOVE");
            assertThat(statement.getWarnings().getMessage()).contains(stoppedName);
            assertThat(cluster.query("SELECT sum(id) FROM t")).containsExactly("1");

            cluster.nodes().stopNodes(cluster.getName(1), "catalog-1");
            cluster.nodes().startAllNodes();
            cluster.query(2, "ALTER TABLE t IMPORT NEW FILES FROM 'tree'");
            assertThat(cluster.query("SELECT sum(id) FROM t")).containsExactly("11");
        }
    }

    @Test
    void smallFilesAreMergedAcrossSchemaChangesAndUnusedFilesAreDeleted() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of("compaction-delay", "1s"));
                Connection connection = cluster.nodes().openConnection(1)) {
            cluster.query("CREATE TABLE events (id integer, old text, day integer) PARTITIONED BY (day)");
            for (int id = 1; id <= 3; id++) {
                cluster.query("INSERT INTO events VALUES (" + id + ", 'a', 1), (" + id + ", 'b', NULL)");
            }
            cluster.query("ALTER TABLE events ALTER COLUMN id TYPE bigint");
            cluster.query("ALTER TABLE events RENAME COLUMN old TO note");
            cluster.query("ALTER TABLE events ADD COLUMN old integer");
            cluster.query("INSERT INTO events VALUES (5000000000, 'c', 1, 7), (4, 'd', NULL, 8)");
            waitUntil(
                    "each partition has one file",
                    () -> cluster.query("SELECT count(*) FROM " + StorageCluster.USER_FILES)
                            .equals(List.of("2")));
            assertThat(
                            cluster.query(
                                    "SELECT day, string_agg(concat(id, note, old), ' ' ORDER BY id) FROM events GROUP BY 1 ORDER BY 1"))
                    .containsExactly("1|1a 2a 3a 5000000000c7", "null|1b 2b 3b 4d8");

            LocalCluster.executeSql(connection, "BEGIN");
            LocalCluster.executeSql(
                    connection, "INSERT INTO events SELECT i, 'x', i, i FROM generate_series(1, 20) AS i");
            LocalCluster.executeSql(connection, "ROLLBACK");
            cluster.query("ALTER TABLE events DROP PARTITION (day = 1)");
            cluster.nodes().getWorkerNames().forEach(cluster::waitUntilDiskMatchesMetadata);
            assertThat(cluster.query("SELECT sum(id) FROM events")).containsExactly("10");
        }
    }

    @Test
    void aCompactionDoesNotFailAnOverwriteOfTheSamePartition() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of("compaction-delay", "1s"));
                Connection connection = cluster.nodes().openConnection(1)) {
            cluster.query("CREATE TABLE events (id integer)");
            LocalCluster.executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            cluster.query("BEGIN;" + "INSERT INTO events SELECT 1;".repeat(4) + "COMMIT");
            LocalCluster.executeSql(connection, "INSERT OVERWRITE events SELECT sum(id) FROM events");
            waitUntil(
                    "the partition has one file",
                    () -> cluster.query("SELECT count(*) FROM " + StorageCluster.USER_FILES)
                            .equals(List.of("1")));
            LocalCluster.executeSql(connection, "COMMIT");
            assertThat(cluster.query("SELECT id FROM events")).containsExactly("4");
        }
    }

    @Test
    void removalOfTheOnlyHolderWaitsForTheFilesOfADroppedTable() throws Exception {
        try (StorageCluster cluster =
                StorageCluster.start(root, 1, Map.of("deletion-grace-period", "1h", "repair-rate", "1m"))) {
            List<String> expectedSums = cluster.createShipments();
            cluster.query("DROP TABLE shipments");
            cluster.nodes().addWorkers(1);

            assertThat(NyalaCommand.createCommandLine()
                            .execute("node", "remove", "--url", cluster.nodes().getSqlUrl(1), cluster.getName(0)))
                    .isZero();

            assertThat(cluster.listStoredFiles(cluster.getName(1))).hasSize(12);
            waitUntil(
                    "the removed worker has exited",
                    () -> cluster.nodes().findProcess(cluster.getName(0)).isEmpty());
            cluster.query(1, "UNDROP TABLE shipments");
            assertThat(cluster.query(1, SUM_QUERY)).isEqualTo(expectedSums);
        }
    }

    @Test
    void aFullDiskRefusesWritesAndLeavesNothing() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 2, Map.of("disk-reserve", "99999g"))) {
            assertThatThrownBy(cluster::createShipments)
                    .hasFieldOrPropertyWithValue("SQLState", "53100")
                    .hasMessageContaining("is full");
            assertThat(cluster.query("SELECT count(*) FROM shipments")).containsExactly("0");
            cluster.nodes().getWorkerNames().forEach(cluster::waitUntilDiskMatchesMetadata);
        }
    }

    private static int removeWorker(StorageCluster cluster, String name) {
        return NyalaCommand.createCommandLine()
                .execute("node", "remove", "--url", cluster.nodes().getSqlUrl(0), name);
    }
}
