package io.nyala.testing.fault.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Clients that repeat one query on their own coordinators, and record every error and wrong answer. */
final class ReadLoad implements AutoCloseable {
    static final String CREATE_TABLE = "CREATE TABLE loaded (id bigint, part bigint) PARTITIONED BY (part)";
    static final String FILL_TABLE =
            "INSERT INTO loaded SELECT id, id % 20 FROM generate_series(1, 20000) AS series (id)";
    private static final String QUERY = "SELECT count(*), sum(id) FROM loaded";
    private static final List<List<String>> EXPECTED_ROWS = List.of(List.of("20000", "200010000"));
    private static final Duration QUERY_INTERVAL = Duration.ofMillis(20);

    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final List<AtomicInteger> queryCounts = new ArrayList<>();
    private final ScheduledExecutorService executor;
    private final List<Connection> connections = new ArrayList<>();

    ReadLoad(LocalCluster cluster, int... workerIndexes) throws SQLException {
        executor = Executors.newScheduledThreadPool(workerIndexes.length);
        for (int workerIndex : workerIndexes) {
            Connection connection = cluster.openConnection(workerIndex);
            LocalCluster.executeSql(connection, "SET query_cache = off");
            AtomicInteger queryCount = new AtomicInteger();
            connections.add(connection);
            queryCounts.add(queryCount);
            executor.scheduleWithFixedDelay(
                    () -> runQuery(connection, queryCount), 0, QUERY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        }
        awaitQueries(1);
    }

    /** Returns when every client has finished queryCount further queries. */
    void awaitQueries(int queryCount) {
        for (AtomicInteger count : queryCounts) {
            int targetCount = count.get() + queryCount;
            Await.waitUntil("a client has run its queries", () -> count.get() >= targetCount);
        }
    }

    /** Keeps the load running for the length of a fault. */
    void runFor(Duration duration) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < duration.toNanos()) {
            awaitQueries(1);
        }
    }

    /** Fails if any query has failed or was wrong. */
    @Override
    public void close() throws SQLException {
        executor.close();
        for (Connection connection : connections) {
            connection.close();
        }
        assertThat(failures).isEmpty();
    }

    private void runQuery(Connection connection, AtomicInteger queryCount) {
        try {
            List<List<String>> rows = LocalCluster.executeSql(connection, QUERY);
            if (!rows.equals(EXPECTED_ROWS)) {
                failures.add("wrong answer " + rows);
            }
        } catch (SQLException e) {
            failures.add(e.getSQLState() + " " + e.getMessage());
        }
        queryCount.incrementAndGet();
    }
}
