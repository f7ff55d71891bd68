package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.random.RoutingRun;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Joins and groupings by file bounds on real processes. -Dnyala.oracle.seed and -Dnyala.oracle.schemas enlarge the run. */
class RoutingOracleTest {
    private static final long FIRST_SEED = Long.getLong("nyala.oracle.seed", 1);
    private static final int SCHEMA_COUNT = Integer.getInteger("nyala.oracle.schemas", 3);
    private static final int QUERIES_PER_SCHEMA = Integer.getInteger("nyala.oracle.queries", 40);
    private static final int WORKER_COUNT = Integer.getInteger("nyala.workerCount", 7);
    private static final long HEAP_BYTES = 256 << 20;

    @Test
    void matchesPostgres(@TempDir Path directory) throws SQLException {
        try (PostgresServer postgres = PostgresServer.start();
                LocalCluster cluster = LocalCluster.start(directory, WORKER_COUNT, 1, HEAP_BYTES, Map.of());
                Connection postgresConnection = postgres.openConnection()) {
            List<Connection> workers = new ArrayList<>();
            for (int index = 0; index < WORKER_COUNT; index++) {
                workers.add(cluster.openConnection(index));
            }
            int routedCount = 0;
            for (long seed = FIRST_SEED; seed < FIRST_SEED + SCHEMA_COUNT; seed++) {
                RoutingRun.Report report =
                        new RoutingRun(workers, postgresConnection, seed).compareQueries(QUERIES_PER_SCHEMA);
                assertThat(report.differences()).as("seed %d", seed).isEmpty();
                routedCount += report.routedCount();
            }
            for (Connection worker : workers) {
                worker.close();
            }
            assertThat(routedCount).isGreaterThan(SCHEMA_COUNT * QUERIES_PER_SCHEMA / 4);
        }
    }
}
