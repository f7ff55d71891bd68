package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartLatencyTest {
    /** RestartWaitSimulationTest bounds the wait. The execution on new JVMs has no deadline. */
    @Test
    void readThatWaitsForRestartingNodesEndsWithItsRowsOrAnError(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3)) {
            cluster.executeSql(0, "CREATE TABLE facts AS SELECT id FROM generate_series(1, 360000) AS series (id)");
            cluster.killAllNodes();
            cluster.startNodes("worker-1");
            try (Connection connection = cluster.openConnection(0)) {
                CompletableFuture<QueryCluster.Result> future = QueryCluster.startQuery(connection, QueryCluster.SCAN);
                cluster.startAllNodes();
                QueryCluster.Result result = future.get(1, TimeUnit.MINUTES);

                assertThat(result.rows()).isEqualTo(result.error() == null ? QueryCluster.EXPECTED_ROWS : List.of());
            }
        }
    }
}
