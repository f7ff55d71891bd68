package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class KnownOverloadBugsTest {

    private interface SessionTask {
        void runStatement(Connection connection, int sessionIndex) throws SQLException, IOException;
    }

    @Test
    @KnownBug(id = "runtime-18", failure = "the errors of the cold cluster", isIntermittent = true)
    void overloadedColdClusterFailsQueriesOnlyByAdmission(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 1, 512 << 20, Map.of("query-threads", "2"))) {
            cluster.executeSql(0, """
                    CREATE TABLE facts PARTITIONED BY (part) AS SELECT id, id % 12 AS part FROM generate_series(1, 200000) id;
                    ALTER ROLE admin SET query_cache = off""");

            List<SQLException> errors = runSessions(cluster, 100, 20, (connection, sessionIndex) -> {
                if (sessionIndex < 2) {
                    LocalCluster.executeSql(connection, "INSERT INTO facts VALUES (0, 0)");
                } else {
                    assertThat(LocalCluster.executeSql(connection, "SELECT sum(id % 2) FROM facts"))
                            .containsExactly(List.of("100000"));
                }
            });

            assertThat(errors)
                    .as("the errors of the cold cluster")
                    .allMatch(error -> "53000".equals(error.getSQLState()));
        }
    }

    /** Runs task repeatCount times in each of sessionCount concurrent sessions of worker-1, and returns the errors. */
    private static List<SQLException> runSessions(
            LocalCluster cluster, int sessionCount, int repeatCount, SessionTask task)
            throws InterruptedException, ExecutionException {
        Queue<SQLException> errors = new ConcurrentLinkedQueue<>();
        List<Future<?>> sessions = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            while (sessions.size() < sessionCount) {
                int sessionIndex = sessions.size();
                sessions.add(executor.submit(() -> {
                    try (Connection connection = cluster.openConnection(0)) {
                        for (int round = 0; round < repeatCount; round++) {
                            task.runStatement(connection, sessionIndex);
                        }
                    } catch (SQLException e) {
                        errors.add(e);
                    }
                    return true;
                }));
            }
            for (Future<?> session : sessions) {
                session.get();
            }
        }
        return List.copyOf(errors);
    }
}
