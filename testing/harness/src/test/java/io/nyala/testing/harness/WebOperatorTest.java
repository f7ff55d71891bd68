package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs operator.test.js on a cluster with a full resource group, and statements that met a pause or a cancellation. */
@Timeout(480)
class WebOperatorTest {
    private static final String LONG_NAME = "w".repeat(62);
    private static final Duration PAUSE = Duration.ofSeconds(3);

    private LocalCluster cluster;

    @Test
    void pagesExplainOverloadAndOutages(@TempDir Path directory) throws Exception {
        BrowserScript script = new BrowserScript("operator.test.js");
        try (ExecutorService executor = Executors.newCachedThreadPool();
                LocalCluster started = LocalCluster.start(
                        directory,
                        3,
                        1,
                        512 << 20,
                        Map.of("query-history-interval", "1s", "slow-statement-threshold", "0s"))) {
            cluster = started.awaitFeatureLevel();
            cluster.executeSql(0, "CREATE RESOURCE GROUP serial WITH (max_concurrent_queries = 1)");
            for (String name : List.of("member0", "member1", "member2", "member3", LONG_NAME)) {
                cluster.executeSql(
                        0, "CREATE USER %1$s PASSWORD 'secret'; ALTER ROLE %1$s RESOURCE GROUP serial".formatted(name));
            }
            for (Map.Entry<String, String> entry :
                    Map.of("ann", "first", "anna", "second").entrySet()) {
                cluster.executeSql(0, "CREATE USER " + entry.getKey() + " PASSWORD 'secret'");
                try (Connection connection =
                        DriverManager.getConnection(cluster.getJdbcUrl(0), entry.getKey(), "secret")) {
                    LocalCluster.executeSql(connection, "SELECT '" + entry.getValue() + "'");
                }
            }
            cluster.executeSql(1, "SELECT 'third'");
            String pausedId = runPausedQuery(executor);
            Connection sleeper = DriverManager.getConnection(cluster.getJdbcUrl(0), LONG_NAME, "secret");
            var _ = executor.submit(() -> LocalCluster.executeSql(sleeper, "SELECT pg_sleep(600)"));
            Await.waitUntil(
                    "the group is full",
                    () -> cluster.executeSql(0, "SELECT running_query_count FROM system.resource_groups")
                            .contains(List.of("1")));
            script.runScript(
                    cluster,
                    Map.of(
                            "LONG_NAME", LONG_NAME,
                            "FINISHED_ID", waitForQueryId("query_history", "text ~ 'third'"),
                            "CANCELED_ID", waitForQueryId("query_history", "state = 'canceled'"),
                            "PAUSED_ID", pausedId,
                            "WORKER_PID",
                                    Long.toString(cluster.findProcess("worker-2")
                                            .orElseThrow()
                                            .pid())));
        }
    }

    /** Pauses the only worker of an endless query, cancels the query, and returns its id. */
    private String runPausedQuery(ExecutorService executor) throws Exception {
        Future<?> query = executor.submit(() ->
                cluster.executeSql(2, "SELECT max(id % 7) FROM generate_series(1, 1000000000000) AS series (id)"));
        String queryId = waitForQueryId("queries", "text LIKE 'SELECT max%' AND cpu_ms > 0");
        cluster.freezeNodes("worker-3");
        Thread.sleep(PAUSE);
        cluster.resumeNodes("worker-3");
        waitForQueryId("queries", "text LIKE 'SELECT max%' AND execution_ms > 5000");
        cluster.executeSql(2, "SELECT cancel_query('" + queryId + "')");
        Await.waitUntil("the query has ended", query::isDone);

        List<String> record = cluster.executeSql(
                        0,
                        "SELECT cpu_ms, profile FROM system.query_history WHERE query_id = '%s'"
                                .formatted(waitForQueryId("query_history", "state = 'canceled'")))
                .getFirst();
        assertThat(Pattern.compile("cpu=([\\d.]+) ms")
                        .matcher(record.getLast())
                        .results()
                        .mapToDouble(match -> Double.parseDouble(match.group(1)))
                        .sum())
                .as("the operators' time in %s", record)
                .isPositive()
                .isLessThan(Double.parseDouble(record.getFirst()) + 1);
        return queryId;
    }

    private String waitForQueryId(String tableName, String condition) throws Exception {
        String sql = "SELECT query_id FROM system." + tableName + " WHERE " + condition;
        Await.waitUntil(sql + " has a row", () -> !cluster.executeSql(0, sql).isEmpty());
        return cluster.executeSql(0, sql).getFirst().getFirst();
    }
}
