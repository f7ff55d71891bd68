package io.nyala.testing.fault.query;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class CollectionPauseTest {
    /** Holds a hash table of about 900 MB until it is cancelled. */
    private static final String ENDLESS_JOIN = """
            SELECT count(*) FROM generate_series(1, 1000000000000) AS probe (id)
            JOIN (SELECT id, repeat('x', 1000) || id AS note FROM generate_series(1, 900000) AS id) AS build
            ON probe.id = build.id AND md5(note) <> probe.id::text""";

    /** A signal stands for the collection, whose duration depends on the host. Other nodes cannot tell the two apart. */
    @Test
    void workerWithLargeQueryStateIsNotDeclaredDeadInAPause(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 2, 1, 3L << 30, Map.of("query-threads", "2"));
                Connection writer = cluster.openConnection(0);
                Connection reader = cluster.openConnection(0);
                Statement join = reader.createStatement()) {
            cluster.executeSql(0, "CREATE TABLE events AS SELECT 1 AS id");
            LocalCluster.executeSql(writer, "BEGIN; UPDATE events SET id = 2");
            double incarnation = cluster.readMetric("worker-1", "nyala_incarnation");
            Thread.startVirtualThread(new FutureTask<>(() -> join.execute(ENDLESS_JOIN)));
            waitUntil(
                    "the join holds its hash table",
                    () -> cluster.readMetric("worker-1", "nyala_query_memory_bytes") > 850e6);
            Thread.sleep(Duration.ofSeconds(3)); // For a heartbeat.

            cluster.freezeNodes("worker-1");
            Thread.sleep(Duration.ofSeconds(6));
            cluster.resumeNodes("worker-1");
            join.cancel();

            LocalCluster.executeSql(writer, "COMMIT");
            assertThat(cluster.executeSql(1, "SELECT id FROM events")).containsExactly(List.of("2"));
            assertThat(cluster.readMetric("worker-1", "nyala_incarnation"))
                    .as("the worker's incarnation")
                    .isEqualTo(incarnation);
        }
    }
}
