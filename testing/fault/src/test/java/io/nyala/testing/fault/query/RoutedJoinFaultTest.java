package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each attempt of a join that is routed by file bounds has its own routes, and a backup scan has those of its original. */
class RoutedJoinFaultTest {
    private static final String FORCE_ROUTING =
            "SET disabled_optimizer_rules = 'check_benefits,gather_small_inputs,replicate_scans'";
    private static final String ROUTED_JOIN =
            "SELECT count(*), sum(o.id), sum(l.id) FROM orders o FULL JOIN lines l ON o.id = l.id";
    private static final List<String> EXPECTED_ROW = List.of("31000", "450015000", "480015000");

    private static QueryCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = new QueryCluster(directory, 1);
        cluster.nodes.executeSql(
                0,
                "CREATE TABLE orders PARTITIONED BY (part) AS SELECT id, id / 16000 AS part FROM generate_series(1, 30000) id");
        cluster.nodes.executeSql(
                0,
                "CREATE TABLE lines PARTITIONED BY (part) AS SELECT id, id / 1000 + id % 2 AS part FROM generate_series(1001, 31000) id");
        try (Connection connection = cluster.openSession(0, FORCE_ROUTING)) {
            assertThat(LocalCluster.executeSql(connection, "EXPLAIN " + ROUTED_JOIN)
                            .toString())
                    .contains("output: bounds");
        }
    }

    @AfterEach
    void repairCluster() {
        cluster.repairCluster();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void laterAttemptRoutesToOtherReplicas() throws SQLException {
        createScenario().freezeWorkersUntilSecondAttempt();
    }

    @Test
    void backupScansReplaceALateSender() throws SQLException {
        createScenario().delayWorkersUntilBackupScan();
    }

    @Test
    void statementWithBackupScansCountsAllScannedRows() throws SQLException {
        checkScannedRowCounts("SELECT sum(id % 7) FROM lines", false);
    }

    /** Rows beyond one frame travel apart from the figures of their sender. */
    @Test
    void statementWithALargeResultCountsAllScannedRows() throws SQLException {
        checkScannedRowCounts("SELECT md5(id::text) FROM lines", true);
    }

    private static void checkScannedRowCounts(String sql, boolean allowsLateReports) throws SQLException {
        try (Connection connection = cluster.openSession(1, FORCE_ROUTING + "; SET query_cache = off")) {
            for (int index = 0; index < 30; index++) {
                String workerName = "worker-" + (3 + index % 3);
                cluster.proxy.setDelay(workerName, Duration.ofMillis(20L * (1 + index / 3)));
                LocalCluster.executeSql(connection, sql);
                cluster.proxy.setDelay(workerName, Duration.ZERO);
            }

            String search =
                    "SELECT scanned_row_count, backup_scan_count FROM system.queries WHERE text = '%s' AND scanned_row_count < 30000"
                            .formatted(sql);
            if (allowsLateReports) {
                Await.waitUntil(
                        "no statement reports too few scanned rows",
                        () -> LocalCluster.executeSql(connection, search).isEmpty());
            }
            assertThat(LocalCluster.executeSql(connection, search))
                    .as("statements that report too few scanned rows")
                    .isEmpty();
        }
    }

    private static LateNodeScenario createScenario() {
        return new LateNodeScenario(cluster, FORCE_ROUTING, ROUTED_JOIN, List.of(EXPECTED_ROW));
    }
}
