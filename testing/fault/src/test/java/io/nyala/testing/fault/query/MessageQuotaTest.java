package io.nyala.testing.fault.query;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One worker, whose quota for messages holds one of these statements but not two. */
@Timeout(120)
class MessageQuotaTest {
    private static final String PADDING = " /*" + "x".repeat(3_500_000) + "*/ ";
    private static final String QUOTA_SERIES = "nyala_buffer_memory_bytes{quota=\"messages\"}";
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 1, 1, 256 << 20, Map.of());
        cluster.executeSql(0, "CREATE TABLE t AS SELECT 0 AS n");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkThatTheQuotaIsFree() {
        waitUntil("the quota is free", () -> cluster.readMetric("worker-1", QUOTA_SERIES) == 0);
    }

    @Test
    void aStatementThatWaitsForALockHoldsNoQuota() throws SQLException {
        Connection holder = openConnection();
        Connection waiter = openConnection();
        try {
            LocalCluster.executeSql(holder, "BEGIN; UPDATE t SET n = n + 1");
            CompletableFuture<QueryCluster.Result> update =
                    QueryCluster.startQuery(waiter, "UPDATE t" + PADDING + "SET n = n + 1 RETURNING n");
            waitUntil(
                    "the second update runs",
                    () -> cluster.executeSql(
                                    0,
                                    "SELECT count(*) FROM system.queries WHERE state = 'running' AND text LIKE 'UPDATE t /*%'")
                            .equals(List.of(List.of("1"))));
            CompletableFuture<QueryCluster.Result> commit = QueryCluster.startQuery(holder, PADDING + "COMMIT");
            assertThat(commit).succeedsWithin(TIMEOUT);
            assertThat(update).succeedsWithin(TIMEOUT);
            assertThat(update.join().rows()).containsExactly(List.of("2"));
        } finally {
            holder.abort(Runnable::run);
            waiter.abort(Runnable::run);
        }
    }

    /** One statement waits for the quota of syntax trees, and holds that of messages meanwhile. */
    @Test
    void aMessageThatWaitsForTheQuotaTimesOut() throws SQLException {
        String longText = " /*" + ",".repeat(200_000) + "x".repeat(3_300_000) + "*/ ";
        List<Connection> sleepers = List.of(openConnection(), openConnection());
        Connection connection = openConnection();
        try {
            sleepers.forEach(sleeper -> {
                CompletableFuture<QueryCluster.Result> _ =
                        QueryCluster.startQuery(sleeper, longText + "SELECT pg_sleep(3600)");
            });
            waitUntil(
                    "one statement runs and the other holds the quota",
                    () -> cluster.executeSql(
                                                    0,
                                                    "SELECT 1 FROM system.queries WHERE state = 'running' AND text LIKE 'SELECT pg_sleep%'")
                                            .size()
                                    == 1
                            && cluster.readMetric("worker-1", QUOTA_SERIES) > 10e6);
            LocalCluster.executeSql(connection, "SET statement_timeout = 500");
            CompletableFuture<QueryCluster.Result> result = QueryCluster.startQuery(connection, PADDING + "SELECT 1");
            assertThat(result).succeedsWithin(TIMEOUT);
            assertThat(result.join().error()).hasFieldOrPropertyWithValue("SQLState", "57014");
            assertThat(connection.isValid(60)).isTrue();
        } finally {
            connection.abort(Runnable::run);
            for (Connection sleeper : sleepers) {
                sleeper.abort(Runnable::run);
            }
        }
    }

    private static Connection openConnection() throws SQLException {
        return DriverManager.getConnection(
                cluster.getJdbcUrl(0) + "?preferQueryMode=simple",
                ClusterDirectory.ADMIN_NAME,
                cluster.getAdminPassword());
    }
}
