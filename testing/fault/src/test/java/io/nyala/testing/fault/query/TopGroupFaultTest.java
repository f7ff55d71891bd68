package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.fault.query.QueryCluster.Fault;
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

/** The nodes of a TopGroupFilter wait for each other's bounds. A late one must cost neither the answer nor backup scans. */
class TopGroupFaultTest {
    private static final String FORCE_FILTER = "SET disabled_optimizer_rules = 'check_benefits'; SET query_cache = off";
    private static final String TOP_GROUPS =
            "SELECT item, count(*), sum(id) FROM sales GROUP BY item ORDER BY 2 DESC, 1 LIMIT 2";

    private static QueryCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = new QueryCluster(directory, 1);
        cluster.nodes.executeSql(0, """
                CREATE TABLE sales PARTITIONED BY (part) AS
                SELECT id, CASE WHEN id % 10 < 2 THEN id % 10 ELSE id % 3000 END AS item, id / 1000 AS part FROM generate_series(0, 29999) id""");
        try (Connection connection = cluster.openSession(0, FORCE_FILTER)) {
            assertThat(LocalCluster.executeSql(connection, "EXPLAIN " + TOP_GROUPS)
                            .toString())
                    .contains("Top Group Filter");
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
    void answersBesideAFrozenNode() throws SQLException {
        try (Connection connection = cluster.openSession(0, FORCE_FILTER)) {
            Await.waitUntil("a filtered query has several attempts", () -> {
                for (String workerName : List.of("worker-3", "worker-4", "worker-5")) {
                    cluster.injectFault(Fault.FREEZE, workerName);
                    verifyAnswer(connection);
                    cluster.nodes.resumeNodes(workerName);
                }
                return hasQueryWith(connection, "attempt_count > 1");
            });
        }
    }

    @Test
    void backupScansRunWithoutTheFilter() throws SQLException {
        try (Connection connection = cluster.openSession(1, FORCE_FILTER)) {
            Await.waitUntil("a filtered query has backup scans", () -> {
                for (String workerName : List.of("worker-3", "worker-4", "worker-5")) {
                    cluster.proxy.setDelay(workerName, Duration.ofMillis(80));
                    verifyAnswer(connection);
                    cluster.proxy.setDelay(workerName, Duration.ZERO);
                }
                return hasQueryWith(connection, "backup_scan_count > 0 AND attempt_count = 1");
            });
        }
    }

    private static boolean hasQueryWith(Connection connection, String condition) throws SQLException {
        return !LocalCluster.executeSql(
                        connection,
                        "SELECT 1 FROM system.queries WHERE text = '%s' AND %s".formatted(TOP_GROUPS, condition))
                .isEmpty();
    }

    private static void verifyAnswer(Connection connection) {
        QueryCluster.Result result = QueryCluster.runQuery(connection, TOP_GROUPS);
        assertThat(result.error()).isNull();
        assertThat(result.rows())
                .isEqualTo(List.of(List.of("0", "3000", "44985000"), List.of("1", "3000", "44988000")));
    }
}
