package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.fault.query.QueryCluster.Fault;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** Repeats sql beside one late worker after another, and checks every answer, until the query has needed a remedy. */
record LateNodeScenario(QueryCluster cluster, String sessionSettings, String sql, List<List<String>> expectedRows) {
    private static final List<String> LATE_WORKER_NAMES = List.of("worker-3", "worker-4", "worker-5");

    void freezeWorkersUntilSecondAttempt() throws SQLException {
        try (Connection connection = cluster.openSession(0, sessionSettings)) {
            Await.waitUntil("the query has several attempts", () -> {
                for (String workerName : LATE_WORKER_NAMES) {
                    cluster.injectFault(Fault.FREEZE, workerName);
                    verifyAnswer(connection);
                    cluster.nodes.resumeNodes(workerName);
                }
                return hasQueryWith(connection, "attempt_count > 1");
            });
        }
    }

    void delayWorkersUntilBackupScan() throws SQLException {
        try (Connection connection = cluster.openSession(1, sessionSettings)) {
            Await.waitUntil("the query has backup scans", () -> {
                for (String workerName : LATE_WORKER_NAMES) {
                    cluster.proxy.setDelay(workerName, Duration.ofMillis(100));
                    verifyAnswer(connection);
                    cluster.proxy.setDelay(workerName, Duration.ZERO);
                }
                return hasQueryWith(connection, "backup_scan_count > 0 AND attempt_count = 1");
            });
        }
    }

    private void verifyAnswer(Connection connection) {
        QueryCluster.Result result = QueryCluster.runQuery(connection, sql);
        assertThat(result.error()).isNull();
        assertThat(result.rows()).isEqualTo(expectedRows);
    }

    private boolean hasQueryWith(Connection connection, String condition) throws SQLException {
        return !LocalCluster.executeSql(
                        connection, "SELECT 1 FROM system.queries WHERE text = '%s' AND %s".formatted(sql, condition))
                .isEmpty();
    }
}
