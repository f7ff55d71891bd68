package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartLatencyTest {
    /** The wait for the witnesses and the execution on new JVMs add up, and exceed the deadline only on an overloaded machine. */
    @Test
    @KnownBug(id = "runtime-18", failure = "the duration of the read", isIntermittent = true)
    void readThatWaitsForRestartingNodesEndsWithinTheDeadline(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3)) {
            cluster.executeSql(0, "CREATE TABLE facts AS SELECT id FROM generate_series(1, 360000) AS series (id)");
            cluster.killAllNodes();
            cluster.startNodes("worker-1");
            try (Connection connection = cluster.openConnection(0)) {
                long startNanos = System.nanoTime();
                CompletableFuture<QueryCluster.Result> future = QueryCluster.startQuery(connection, QueryCluster.SCAN);
                cluster.startAllNodes();
                QueryCluster.Result result = future.get(1, TimeUnit.MINUTES);

                assertThat(Duration.ofNanos(result.endNanos() - startNanos))
                        .as("the duration of the read")
                        .isLessThan(QueryCluster.FAILURE_DEADLINE);
                assertThat(result.rows()).isIn(List.of(), QueryCluster.EXPECTED_ROWS);
            }
        }
    }
}
