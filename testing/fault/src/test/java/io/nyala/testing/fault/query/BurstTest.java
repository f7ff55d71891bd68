package io.nyala.testing.fault.query;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Many scans at once, each too small for a permit, whose pages together exceed the heap. */
@Timeout(300)
class BurstTest {
    private static final int SESSION_COUNT = Integer.getInteger("nyala.sessionCount", 200);
    private static final String AGGREGATES =
            "count(*), max(first_code), max(second_code), max(third_code) FROM shipments";

    private static LocalCluster cluster;
    private static List<List<String>> incarnations;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 2, 1, 256 << 20, Map.of("query-threads", "2"));
        cluster.executeSql(0, """
                CREATE TABLE shipments PARTITIONED BY (depot) AS
                SELECT id % 4 AS depot, md5(id::text) AS first_code, md5(id || 'b') AS second_code, md5(id || 'c') AS third_code
                FROM generate_series(1, 400000) AS series (id);
                ALTER ROLE admin SET query_cache = off""");
        incarnations = listIncarnations();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkThatMemoryReturnedAndNoWorkerWasDeclaredDead() throws SQLException {
        for (String name : cluster.getWorkerNames()) {
            assertThat(cluster.readLog(name)).doesNotContain("OutOfMemoryError");
            for (String series : List.of("nyala_permits", "nyala_hosted_attempts", "nyala_query_memory_bytes")) {
                waitUntil(series + " of " + name + " is 0", () -> cluster.readMetric(name, series) == 0);
            }
        }
        assertThat(listIncarnations()).isEqualTo(incarnations);
    }

    @Test
    void everyQueryOfABurstGetsItsAnswer() throws SQLException {
        String sql = "SELECT " + AGGREGATES + " WHERE first_code LIKE '%a%' OR second_code LIKE '%b%'";
        List<List<String>> expectedRows = cluster.executeSql(0, sql);
        List<Connection> connections = new ArrayList<>();
        try {
            while (connections.size() < SESSION_COUNT) {
                connections.add(cluster.openConnection(connections.size() % 2));
            }
            List<CompletableFuture<QueryCluster.Result>> futures = connections.stream()
                    .map(connection -> QueryCluster.startQuery(connection, sql))
                    .toList();
            for (CompletableFuture<QueryCluster.Result> future : futures) {
                assertThat(future).succeedsWithin(Duration.ofMinutes(4));
                assertThat(future.join().error()).isNull();
                assertThat(future.join().rows()).isEqualTo(expectedRows);
            }
        } finally {
            for (Connection connection : connections) {
                connection.abort(Runnable::run);
            }
        }
    }

    @Test
    void aUnionOfManyScansGetsItsAnswer() throws SQLException {
        String union = IntStream.range(0, 100)
                .mapToObj(index -> "SELECT " + AGGREGATES + " WHERE first_code <> '" + index + "'")
                .collect(Collectors.joining(" UNION ALL "));
        assertThat(cluster.executeSql(
                        0, "SELECT sum(n), min(length(a || b || c)) FROM (" + union + ") AS branches (n, a, b, c)"))
                .containsExactly(List.of("40000000", "96"));
    }

    private static List<List<String>> listIncarnations() throws SQLException {
        return cluster.executeSql(0, "SELECT name, incarnation FROM system.nodes ORDER BY name");
    }
}
