package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

@Timeout(600)
class HolderBurstTest {
    /** Each coordinator stays within its bound of running queries, but three workers scan the file for all of them. */
    @Test
    void burstThroughManyCoordinatorsFitsTheHoldersOfOneFile(@TempDir Path directory) throws Exception {
        int workerCount = 9;
        try (LocalCluster cluster =
                LocalCluster.start(directory, workerCount, 1, 200 << 20, Map.of("query-threads", "2"))) {
            cluster.executeSql(0, """
                    CREATE TABLE notes AS SELECT id, repeat(md5(id::text), 20) AS body FROM generate_series(1, 6000) id;
                    ALTER ROLE admin SET query_cache = off""");
            List<Connection> connections = new ArrayList<>();
            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                while (connections.size() < 35 * workerCount) {
                    connections.add(cluster.openConnection(connections.size() % workerCount));
                }
                List<Callable<Long>> exports = connections.stream()
                        .<Callable<Long>>map(connection -> () -> connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyOut("COPY notes TO STDOUT", OutputStream.nullOutputStream()))
                        .toList();
                var _ = executor.invokeAll(exports, 40, TimeUnit.SECONDS);
                for (Connection connection : connections) {
                    connection.abort(Runnable::run);
                }
            }

            assertThat(cluster.getWorkerNames())
                    .as("the workers with a full heap")
                    .noneMatch(name -> Stream.of(
                                    "OutOfMemoryError", "out of memory: Java", "out of memory: GC", "heap is full")
                            .anyMatch(cluster.readLog(name)::contains));
        }
    }
}
