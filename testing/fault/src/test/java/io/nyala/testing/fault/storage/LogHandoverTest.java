package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No periodic load of the system logs runs during this test. */
@Timeout(240)
class LogHandoverTest {
    /** Its disk is never read again if it is removed while it is down. */
    @Test
    void stoppedWorkerLeavesItsAuditRecords(@TempDir Path directory) throws SQLException {
        try (LocalCluster cluster = LocalCluster.start(
                        directory, 3, 1, 512 << 20, Map.of("query-history-interval", "1h"))
                .awaitFeatureLevel()) {
            cluster.executeSql(0, "CREATE ROLE kim LOGIN PASSWORD 'secret'");
            DriverManager.getConnection(cluster.getJdbcUrl(2), "kim", "secret").close();

            cluster.stopNodes("worker-3");

            waitUntil(
                    "the login is recorded once",
                    () -> cluster.executeSql(0, "SELECT event FROM system.audit_log WHERE user_name = 'kim'")
                            .equals(List.of(List.of("login"))));
        }
    }

    @Test
    void removedWorkerLeavesEachOfItsRecordsOnce(@TempDir Path directory) throws SQLException {
        try (LocalCluster cluster = LocalCluster.start(
                        directory, 2, 1, 512 << 20, Map.of("query-history-interval", "1h"))
                .awaitFeatureLevel()) {
            cluster.executeSql(0, "CREATE ROLE kim LOGIN PASSWORD 'secret'; CREATE TABLE payroll (salary int)");
            try (Connection kim = DriverManager.getConnection(cluster.getJdbcUrl(1), "kim", "secret")) {
                assertThatThrownBy(() -> LocalCluster.executeSql(kim, "SELECT * FROM payroll"))
                        .hasFieldOrPropertyWithValue("SQLState", "42501");
            }

            assertThat(NyalaCommand.createCommandLine()
                            .execute("node", "remove", "--url", cluster.getSqlUrl(0), "worker-2"))
                    .isZero();
            waitUntil(
                    "the worker has exited",
                    () -> cluster.findProcess("worker-2").isEmpty());

            assertThat(cluster.executeSql(0, "SELECT event FROM system.audit_log WHERE user_name = 'kim' ORDER BY 1"))
                    .containsExactly(List.of("denial"), List.of("login"));
            assertThat(cluster.executeSql(0, "SELECT sql_state FROM system.query_history WHERE user_name = 'kim'"))
                    .containsExactly(List.of("42501"));
        }
    }
}
