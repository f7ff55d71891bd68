package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollectionPauseTest {
    /** A collection exceeds the failure detector's threshold only on a host that is slow to provide new pages. */
    @Test
    @KnownBug(id = "runtime-21", failure = "the worker's incarnation", isIntermittent = true)
    void workerWhoseHeapGrowsIsNotDeclaredDead(@TempDir Path directory) throws SQLException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1)) {
            double incarnation = cluster.readMetric("worker-1", "nyala_incarnation");

            assertThat(cluster.executeSql(
                            0, "SELECT count(DISTINCT md5(id::text)) FROM generate_series(1, 5000000) AS id"))
                    .containsExactly(List.of("5000000"));

            assertThat(cluster.readMetric("worker-1", "nyala_incarnation"))
                    .as("the worker's incarnation")
                    .isEqualTo(incarnation);
        }
    }
}
