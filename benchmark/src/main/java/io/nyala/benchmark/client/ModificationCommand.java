package io.nyala.benchmark.client;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.suite.QueryAnswer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times DELETE, UPDATE and MERGE while a loader appends rows of the same customers and compaction merges its files. */
@Command(name = "modify", showDefaultValues = true, description = "Times DELETE, UPDATE and MERGE beside a loader.")
public final class ModificationCommand implements Callable<Integer> {
    private static final int DAY_COUNT = 100;
    private static final Duration LOAD_PAUSE = Duration.ofMillis(100);

    /** Every day has the even customers. Customer 10001 + 2n has rows on every n-th day, which no file bound reveals. */
    private static final String ROWS_QUERY = """
            SELECT i AS id,
                CASE WHEN i %% 50000 BETWEEN 1 AND 100 AND (%1$s) %% greatest(i %% 50000, 1) = 0 THEN 10001 + 2 * (i %% 50000)
                    ELSE i * 7919 %% 50021 * 2 END AS customer_id,
                (i * 31 %% 997)::integer AS depot, (i * 104729 %% 1000003 * 0.01)::numeric(12,2) AS weight,
                'status-' || i %% 7 AS status, 'NY' || i * 2654435761 %% 1000000007 AS code, (%1$s)::integer AS day
            FROM generate_series(%2$d::bigint, %3$d) i""";

    @Option(names = "--dir", required = true, description = "Holds the cluster")
    private Path directory = Path.of("");

    @Option(names = "--workers")
    private int workerCount = 4;

    @Option(names = "--rows")
    private long initialRowCount = 100_000_000;

    @Option(names = "--cluster-argument", description = "Passed on to nyala cluster start")
    private List<String> clusterArguments = new ArrayList<>();

    private volatile boolean isLoading = true;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
        List<String> arguments = new ArrayList<>(List.of("--set=compaction-delay=1s"));
        arguments.addAll(clusterArguments);
        try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(directory, workerCount, arguments);
                Connection connection = BenchmarkCluster.openConnection(
                        cluster.listWorkers().getFirst().sqlUrl());
                Connection loaderConnection = BenchmarkCluster.openConnection(
                        cluster.listWorkers().getLast().sqlUrl());
                Statement statement = connection.createStatement()) {
            long expectedRowCount = createTable(statement);
            FutureTask<Long> loader = new FutureTask<>(() -> appendRows(loaderConnection));
            Thread.startVirtualThread(loader);
            System.out.printf(
                    "| %,d rows | Changed rows | Replaced files | Seconds |%n|---|--:|--:|--:|%n", expectedRowCount);
            for (int stride : List.of(50, 100, 25, 6, 2, 1)) {
                expectedRowCount -=
                        timeStatement(statement, "DELETE FROM shipments WHERE customer_id = " + (10_001 + 2 * stride));
            }
            timeStatement(statement, "UPDATE shipments SET weight = weight + 1 WHERE id = 12345");
            timeStatement(statement, "UPDATE shipments SET status = 'lost' WHERE day < 10");
            timeStatement(statement, "UPDATE shipments SET day = 98 WHERE day < 10 AND depot = 5");
            statement.execute(
                    "CREATE TABLE corrections AS SELECT * FROM shipments WHERE day BETWEEN 20 AND 29 AND depot < 10");
            timeStatement(
                    statement,
                    "MERGE INTO shipments t USING corrections s ON t.id = s.id WHEN MATCHED THEN UPDATE SET weight = 2 * s.weight WHEN NOT MATCHED THEN INSERT VALUES (s.*)");
            expectedRowCount -=
                    timeStatement(statement, "DELETE FROM shipments WHERE id IN (SELECT id FROM corrections)");
            expectedRowCount -= timeStatement(statement, "DELETE FROM shipments WHERE day BETWEEN 50 AND 99");
            isLoading = false;
            long loadedRowCount = loader.get();
            double rowCount = (Double) QueryAnswer.fetchAnswer(connection, "SELECT count(code) FROM shipments")
                    .rows()
                    .getFirst()
                    .getFirst();
            System.out.printf(
                    "%,d rows were loaded meanwhile; %,.0f remain, of %,d expected%n",
                    loadedRowCount, rowCount, expectedRowCount + loadedRowCount);
            return (long) rowCount == expectedRowCount + loadedRowCount ? 0 : 1;
        }
    }

    private long createTable(Statement statement) throws SQLException {
        long dayRowCount = initialRowCount / DAY_COUNT;
        statement.execute("DROP TABLE IF EXISTS shipments, corrections; CREATE TABLE shipments PARTITIONED BY (day) AS "
                + ROWS_QUERY.formatted(0, 0, -1));
        for (int day = 0; day < DAY_COUNT; day++) {
            statement.execute("INSERT INTO shipments "
                    + ROWS_QUERY.formatted(day, day * dayRowCount, (day + 1) * dayRowCount - 1));
        }
        return dayRowCount * DAY_COUNT;
    }

    /** Every stride divides the day 300, so each DELETE finds rows in the loader's files. */
    private long appendRows(Connection connection) throws SQLException, InterruptedException {
        long nextId = 2 * initialRowCount;
        long rowCount = 0;
        try (Statement statement = connection.createStatement()) {
            for (; isLoading; nextId += 50_000) {
                rowCount += statement.executeLargeUpdate(
                        "INSERT INTO shipments " + ROWS_QUERY.formatted(300, nextId, nextId + 999));
                Thread.sleep(LOAD_PAUSE);
            }
        }
        return rowCount;
    }

    private static long timeStatement(Statement statement, String sql) throws SQLException {
        String filesQuery =
                "SELECT file_id::text FROM system.files WHERE table_name = 'shipments' AND partition NOT LIKE '%300%'";
        Set<Object> replacedFiles = new HashSet<>(
                QueryAnswer.fetchAnswer(statement.getConnection(), filesQuery).rows());
        long startNanos = System.nanoTime();
        long rowCount = statement.executeLargeUpdate(sql);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        int fileCount = replacedFiles.size();
        QueryAnswer.fetchAnswer(statement.getConnection(), filesQuery).rows().forEach(replacedFiles::remove);
        System.out.printf(
                "| `%.62s` | %,d | %d of %d | %.2f |%n", sql, rowCount, replacedFiles.size(), fileCount, seconds);
        return rowCount;
    }
}
