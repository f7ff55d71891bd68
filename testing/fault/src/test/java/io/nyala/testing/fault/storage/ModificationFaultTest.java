package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static io.nyala.testing.harness.LocalCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** DELETE and UPDATE beside compaction, and with a lock holder that fails. */
@Timeout(180)
class ModificationFaultTest {
    private static StorageCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) {
        cluster = StorageCluster.start(root, 3, Map.of("compaction-delay", "1s", "deletion-grace-period", "10min"));
        cluster.nodes().awaitFeatureLevel();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void compactionWaitsForAnOpenTransaction() throws SQLException {
        cluster.query(
                "CREATE TABLE locked (id integer); CREATE TABLE unlocked (id integer); INSERT INTO locked VALUES (1), (2)");
        try (Connection connection = cluster.nodes().openConnection(1)) {
            executeSql(connection, "BEGIN; DELETE FROM locked WHERE id = 1");
            for (int round = 0; round < 2; round++) {
                for (int count = 0; count < 4; count++) {
                    cluster.query("INSERT INTO locked VALUES (10); INSERT INTO unlocked VALUES (10)");
                }
                waitUntilMerged("unlocked");
            }
            executeSql(connection, "COMMIT");
        }
        waitUntilMerged("locked");
        assertThat(cluster.query("SELECT sum(id) FROM locked")).containsExactly("82");
    }

    @Test
    void repeatableReadChangesRowsThatCompactionHasMerged() throws SQLException {
        List<String> tableNames = List.of("plain", "sorted", "emptied", "pruned", "contended");
        for (String name : tableNames) {
            cluster.query(
                    "CREATE TABLE %s (id integer, n integer, part integer) PARTITIONED BY (part)".formatted(name));
            cluster.query("INSERT INTO %s VALUES (1, 0, 1), (2, 0, 1), (3, 0, 2)".formatted(name));
            cluster.query("INSERT INTO %s VALUES (4, 0, 1), (5, 0, 1)".formatted(name));
        }
        try (Connection connection = cluster.nodes().openConnection(1)) {
            executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE plain");
            cluster.query("ALTER TABLE sorted SORT BY (id); ALTER TABLE plain ADD note text, ALTER n TYPE bigint");
            cluster.query("INSERT INTO plain VALUES (6, 1e10, 1, 'late')");
            for (int round = 0; round < 2; round++) {
                for (int count = 0; count < 3; count++) {
                    cluster.query(tableNames.stream()
                            .map("INSERT INTO %s VALUES (10, 1, 1);"::formatted)
                            .collect(Collectors.joining()));
                }
                tableNames.forEach(ModificationFaultTest::waitUntilMerged);
            }
            cluster.query("UPDATE contended SET n = 7 WHERE id = 1");
            for (String name : List.of("plain", "sorted", "pruned")) {
                executeSql(connection, "DELETE FROM %s WHERE id IN (1, 3, 10)".formatted(name));
                executeSql(connection, "SAVEPOINT s; DELETE FROM %s; ROLLBACK TO s".formatted(name));
                executeSql(connection, "UPDATE %s SET n = 100, part = 3 WHERE id = 2".formatted(name));
            }
            executeSql(connection, "DELETE FROM sorted WHERE id = 4; DELETE FROM emptied; SAVEPOINT s");
            assertThatThrownBy(() -> executeSql(connection, "DELETE FROM contended WHERE id = 1"))
                    .hasFieldOrPropertyWithValue("SQLState", "40001");
            executeSql(connection, "ROLLBACK TO s; ALTER TABLE pruned DROP PARTITION (part = 3)");
            assertThatThrownBy(() -> cluster.query("SET lock_timeout = 20; DELETE FROM plain WHERE id = 6"))
                    .hasFieldOrPropertyWithValue("SQLState", "55P03");
            assertThat(executeSql(connection, "SELECT sum(id) FROM plain")).containsExactly(List.of("11"));
            executeSql(connection, "COMMIT");
        }
        String summary = "SELECT id, sum(n) FROM %s GROUP BY id ORDER BY id";
        assertThat(cluster.query(summary.formatted("plain")))
                .containsExactly("2|100", "4|0", "5|0", "6|10000000000", "10|6");
        assertThat(cluster.query("SELECT max(note) FROM plain")).containsExactly("late");
        assertThat(cluster.query(summary.formatted("sorted"))).containsExactly("2|100", "5|0", "10|6");
        assertThat(cluster.query(summary.formatted("emptied"))).containsExactly("10|6");
        assertThat(cluster.query(summary.formatted("pruned"))).containsExactly("4|0", "5|0", "10|6");
    }

    @Test
    void repeatableReadConflictsWithARemovalOfTheMergedFile() throws SQLException {
        cluster.query("CREATE TABLE truncated AS SELECT generate_series(1, 2) AS id");
        try (Connection connection = cluster.nodes().openConnection(1)) {
            executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE truncated");
            for (int count = 0; count < 4; count++) {
                cluster.query("INSERT INTO truncated VALUES (10)");
            }
            waitUntilMerged("truncated");
            executeSql(connection, "DELETE FROM truncated WHERE id = 1");
            assertThat(executeSql(connection, "SELECT 1")).containsExactly(List.of("1"));
            cluster.query("TRUNCATE truncated");

            assertThatThrownBy(() -> executeSql(connection, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
        }
    }

    @Test
    void aLockSurvivesTheCatalogAndEndsWithItsCoordinator() throws SQLException {
        String increment = "UPDATE counter SET n = n + 1";
        cluster.query("CREATE TABLE counter AS SELECT 0 AS n");
        try (Connection connection = cluster.nodes().openConnection(1)) {
            executeSql(connection, "BEGIN; UPDATE counter SET n = n + 100");
            cluster.nodes().killNodes("catalog-1");
            cluster.nodes().startNodes("catalog-1");
            waitUntil(
                    "the catalog serves",
                    () -> cluster.nodes().readMetric(cluster.getName(0), "nyala_service_reachable{service=\"catalog\"}")
                            == 1);
            assertThatThrownBy(() -> cluster.query("SET lock_timeout = 1200; " + increment))
                    .hasFieldOrPropertyWithValue("SQLState", "55P03");

            cluster.nodes().freezeNodes(cluster.getName(1));
            waitUntil(
                    "the holder is dead",
                    () -> !cluster.query("SELECT 1 FROM system.nodes WHERE state = 'dead'")
                            .isEmpty());
            cluster.query(increment);
            cluster.nodes().resumeNodes(cluster.getName(1));
            assertThatThrownBy(() -> executeSql(connection, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
        }
        assertThat(cluster.query("TABLE counter")).containsExactly("1");
    }

    @Test
    void aLockEndsWithItsCoordinatorWithoutTheHealthService() throws SQLException {
        cluster.query("CREATE TABLE orphaned AS SELECT 0 AS n");
        try (Connection connection = cluster.nodes().openConnection(1)) {
            executeSql(connection, "BEGIN; UPDATE orphaned SET n = n + 100");
            cluster.nodes().killNodes(LocalCluster.HEALTH, cluster.getName(1));

            cluster.query("SET lock_timeout = '60s'; UPDATE orphaned SET n = n + 1");
        } finally {
            cluster.nodes().startNodes(LocalCluster.HEALTH, cluster.getName(1));
        }
        assertThat(cluster.query("TABLE orphaned")).containsExactly("1");
    }

    @Test
    void aPausedWorkerCommitsOnlyForClientsThatAreStillConnected() throws Exception {
        cluster.query("CREATE TABLE abandoned (id integer)");
        List<Connection> connections = new ArrayList<>();
        for (int id = 0; id < 5; id++) {
            connections.add(cluster.nodes().openConnection(1));
            executeSql(connections.getLast(), "BEGIN; INSERT INTO abandoned SELECT " + id);
        }
        try (Connection waitingConnection = connections.removeFirst();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> commit;
            cluster.nodes().freezeNodes(cluster.getName(1));
            try {
                commit = executor.submit(() -> executeSql(waitingConnection, "COMMIT"));
                for (Connection connection : connections) {
                    connection.setNetworkTimeout(Runnable::run, 1000);
                    assertThatThrownBy(() -> executeSql(connection, "COMMIT"))
                            .hasFieldOrPropertyWithValue("SQLState", "08006");
                    connection.close();
                }
            } finally {
                cluster.nodes().resumeNodes(cluster.getName(1));
            }
            commit.get();
            waitUntil(
                    "the sessions of the closed connections have ended",
                    () -> cluster.nodes().readMetric(cluster.getName(1), "nyala_client_connections") == 1);
        }
        assertThat(cluster.query("TABLE abandoned")).containsExactly("0");
    }

    /** Compaction leaves up to three files in each partition. */
    private static void waitUntilMerged(String tableName) {
        waitUntil(
                "the files of " + tableName + " are merged",
                () -> cluster.query(
                                "SELECT 1 FROM system.files WHERE table_name = '%s' GROUP BY partition HAVING count(*) >= 4"
                                        .formatted(tableName))
                        .isEmpty());
    }
}
