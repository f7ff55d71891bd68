package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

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

    /** Each case has its own coordinator, since the latencies of an earlier query can leave too few senders for relays. */
    @ParameterizedTest
    @CsvSource({
        "1, off, JOIN, 14970", "2, off, LEFT JOIN, 17970", "3, off, FULL JOIN, 17980",
        "4, on, JOIN, 14970", "5, on, LEFT JOIN, 17970", "6, on, FULL JOIN, 17980"
    })
    void relayedRowsAreJoinedOnce(int workerIndex, String hedging, String joinKeywords, String expectedCount)
            throws SQLException {
        try (Connection connection = cluster.openConnection(workerIndex)) {
            LocalCluster.executeSql(
                    connection,
                    "SET query_cache = off; SET hedging = %s; SET node_opening_micros = 0;".formatted(hedging)
                            + " SET disabled_optimizer_rules = 'check_benefits,gather_small_inputs,replicate_scans'");
            double initialBytes = sumRelayedBytes();
            assertThat(LocalCluster.executeSql(
                            connection,
                            "SELECT count(*), sum(id + account_id) FROM payments %s accounts ON account_id = id"
                                    .formatted(joinKeywords)))
                    .containsExactly(List.of(expectedCount, Long.toString(3L * 4990 * 4991)));
            assertThat(sumRelayedBytes()).as("the relayed bytes").isGreaterThan(initialBytes);
        }
    }

    private static double sumRelayedBytes() {
        return cluster.getWorkerNames().stream()
                .mapToDouble(name -> cluster.readMetric(name, "nyala_relayed_bytes_total"))
                .sum();
    }
}
