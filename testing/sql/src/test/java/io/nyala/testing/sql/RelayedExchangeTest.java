package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins in which every worker sends a few rows to every other, on real processes. */
class RelayedExchangeTest {
    private static LocalCluster cluster;
    private static int executionCount;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 11, 1, 256 << 20, Map.of("query-threads", "1"))
                .awaitFeatureLevel();
        cluster.executeSql(
                0,
                "CREATE TABLE accounts PARTITIONED BY (part) AS SELECT id, id / 16 AS part FROM generate_series(1, 5000) id");
        // Each file spans the ids of all accounts but the last 10, and the ids up to 0 have no account.
        cluster.executeSql(
                0,
                "CREATE TABLE payments PARTITIONED BY (part) AS SELECT id - 1000 AS account_id, (id + copy * 7) % 300 AS part"
                        + " FROM generate_series(1, 5990) id, generate_series(1, 3) copy");
        cluster.stopLoadReports();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /**
     * On a loaded machine the scheduler may choose too few workers for relays, so the query repeats until it has used them. Each
     * execution has the next coordinator, which has not yet measured the latencies that would narrow its choice.
     */
    @ParameterizedTest
    @CsvSource({
        "off, JOIN, 14970", "off, LEFT JOIN, 17970", "off, FULL JOIN, 17980",
        "on, JOIN, 14970", "on, LEFT JOIN, 17970", "on, FULL JOIN, 17980"
    })
    void relayedRowsAreJoinedOnce(String hedging, String joinKeywords, String expectedCount) {
        double initialBytes = sumRelayedBytes();
        Await.waitUntil("a relay has forwarded rows", () -> {
            try (Connection connection = cluster.openConnection(
                    ++executionCount % cluster.getWorkerNames().size())) {
                LocalCluster.executeSql(
                        connection,
                        "SET query_cache = off; SET hedging = %s; SET node_opening_micros = 0;".formatted(hedging)
                                + " SET disabled_optimizer_rules = 'check_benefits,gather_small_inputs,replicate_scans'");
                assertThat(LocalCluster.executeSql(
                                connection,
                                "SELECT count(*), sum(id + account_id) FROM payments %s accounts ON account_id = id"
                                        .formatted(joinKeywords)))
                        .containsExactly(List.of(expectedCount, Long.toString(3L * 4990 * 4991)));
            }
            return sumRelayedBytes() > initialBytes;
        });
    }

    private static double sumRelayedBytes() {
        return cluster.getWorkerNames().stream()
                .mapToDouble(name -> cluster.readMetric(name, "nyala_relayed_bytes_total"))
                .sum();
    }
}
