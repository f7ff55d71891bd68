package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static io.nyala.testing.harness.LocalCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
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
    void aLockSurvivesTheCatalogAndEndsWithItsCoordinator() throws SQLException {
        String increment = "UPDATE counter SET n = n + 1";
        cluster.query("CREATE TABLE counter AS SELECT 0 AS n");
        try (Connection connection = cluster.nodes().openConnection(1)) {
            executeSql(connection, "BEGIN; UPDATE counter SET n = n + 100");
            cluster.nodes().killNodes("catalog-1");
            cluster.nodes().startNodes("catalog-1");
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

    private static void waitUntilMerged(String tableName) {
        waitUntil(
                "the files of " + tableName + " are merged",
                () -> cluster.query("SELECT 1 FROM system.files WHERE table_name = '" + tableName + "'")
                                .size()
                        < 4);
    }
}
