package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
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
        createScenario().freezeWorkersUntilSecondAttempt();
    }

    @Test
    void backupScansRunWithoutTheFilter() throws SQLException {
        createScenario().delayWorkersUntilBackupScan();
    }

    private static LateNodeScenario createScenario() {
        return new LateNodeScenario(
                cluster,
                FORCE_FILTER,
                TOP_GROUPS,
                List.of(List.of("0", "3000", "44985000"), List.of("1", "3000", "44988000")));
    }
}
