package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.fault.query.QueryCluster.Result;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads during a restart of all nodes. The 15 s cover the wait for the catalog and the witnesses, and the execution. */
class RestartLatencyTest {
    /** Needs the fence, and reads no file. */
    private static final String VIEW_QUERY = "SELECT id FROM constants";

    @Test
    void readThatWaitsForRestartingNodesEndsWithinTheDeadline(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3)) {
            cluster.executeSql(0, "CREATE TABLE facts AS SELECT id FROM generate_series(1, 360000) AS series (id)");
            cluster.executeSql(0, "CREATE VIEW constants AS SELECT 1 AS id");
            cluster.killAllNodes();
            cluster.startNodes("worker-1");
            try (Connection viewSession = cluster.openConnection(0);
                    Connection scanSession = cluster.openConnection(0)) {
                assertThat(awaitWithinDeadline(System.nanoTime(), QueryCluster.startQuery(viewSession, VIEW_QUERY))
                                .error())
                        .hasFieldOrPropertyWithValue("SQLState", "57P03");

                long startNanos = System.nanoTime();
                CompletableFuture<Result> viewRead = QueryCluster.startQuery(viewSession, VIEW_QUERY);
                CompletableFuture<Result> scan = QueryCluster.startQuery(scanSession, QueryCluster.SCAN);
                cluster.startAllNodes();

                assertRowsOrRefusal(awaitWithinDeadline(startNanos, viewRead), List.of(List.of("1")));
                assertRowsOrRefusal(awaitWithinDeadline(startNanos, scan), QueryCluster.EXPECTED_ROWS);
                assertThat(LocalCluster.executeSql(scanSession, QueryCluster.SCAN))
                        .isEqualTo(QueryCluster.EXPECTED_ROWS);
            }
        }
    }

    private static Result awaitWithinDeadline(long startNanos, CompletableFuture<Result> read) throws Exception {
        Result result = read.get(1, TimeUnit.MINUTES);
        assertThat(Duration.ofNanos(result.endNanos() - startNanos))
                .as("the duration of the read")
                .isLessThan(QueryCluster.FAILURE_DEADLINE);
        return result;
    }

    private static void assertRowsOrRefusal(Result result, List<?> expectedRows) {
        if (result.error() == null) {
            assertThat(result.rows()).isEqualTo(expectedRows);
        } else {
            assertThat(result.error()).hasFieldOrPropertyWithValue("SQLState", "57P03");
        }
    }
}
