package io.nyala.benchmark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.cli.connection.ConnectionOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs many large statements at once on a running cluster, and times a short query beside them. */
@Command(
        name = "overload",
        description =
                "Runs many large statements at once on a running cluster, and times a short query on the first worker.")
public final class OverloadCommand implements Callable<Integer> {
    private static final int DAY_COUNT = 10;
    private static final int SEQUENTIAL_RUN_COUNT = 5;
    private static final int COPY_ROW_COUNT = 400_000;
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(50);
    private static final String PROBE_QUERY =
            "SELECT count(*) FROM overload WHERE day = 0 AND amount > customer % 1000";

    /** The statement of a scenario returns one value, which must be the same in every run. */
    private enum Scenario {
        GROUPING(
                "SELECT count(*) FROM (SELECT reference, sum(amount) FROM overload WHERE day < 2 GROUP BY 1) AS groups"),
        JOIN("SELECT count(*) FROM overload a JOIN overload b USING (reference) WHERE a.day < 2 AND b.day < 2"),
        SCAN("SELECT count(*) FROM overload WHERE day < 3 AND md5(reference) LIKE 'abc%'"),
        COPY("COPY overload_target FROM STDIN"),
        /** State of many small objects, the worst case for the garbage collector. */
        OBJECTS(
                "SELECT max(total) FROM (SELECT sum(amount / (customer + 1)) OVER (ORDER BY id) AS total FROM overload) AS totals");

        private final String sql;

        Scenario(String sql) {
            this.sql = sql;
        }
    }

    @Parameters(
            arity = "1..*",
            paramLabel = "URL",
            description = "The workers. The statements are spread over all of them.")
    private List<String> urls = List.of();

    @Option(names = "--clients", description = "Concurrent statements. Default: ${DEFAULT-VALUE}.")
    private int clientCount = 64;

    @Option(names = "--rows", description = "Rows of the table. Default: ${DEFAULT-VALUE}.")
    private long rowCount = 20_000_000;

    @Option(
            names = "--scenarios",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all but OBJECTS.")
    private List<Scenario> scenarios = List.of(Scenario.GROUPING, Scenario.JOIN, Scenario.SCAN, Scenario.COPY);

    @Option(
            names = "--drop-partitions",
            description =
                    "Afterwards, drops ranges of 100,000 partitions by their second key, and times an unrelated INSERT.")
    private boolean dropsPartitions;

    @Option(
            names = "--slow-millis",
            description =
                    "Prints the due time of each probe that took at least this long, for comparison with the workers' logs.")
    private long slowMillis = Long.MAX_VALUE;

    private byte[] copyInput = new byte[0];

    @Override
    public Integer call() throws Exception {
        Random random = new Random(1);
        copyInput = IntStream.range(0, COPY_ROW_COUNT)
                .mapToObj(index ->
                        index + "\t" + Long.toHexString(random.nextLong()).repeat(6) + "\n")
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        runStatement(
                0,
                "DROP TABLE IF EXISTS overload, overload_target; CREATE TABLE overload_target (id bigint, note text)");
        runStatement(0, """
                CREATE TABLE overload PARTITIONED BY (day) AS
                SELECT id, id * 2654435761 %% 1000003 AS customer, (id * 31 %% 100000 / 100.0)::numeric(12,2) AS amount,
                       'REF-' || id * 2654435761 %% 1000000000039 AS reference, (id %% %d)::int AS day
                FROM generate_series(1::bigint, %d) AS series (id)""".formatted(DAY_COUNT, rowCount));
        measureIdleProbe(PROBE_QUERY);
        for (Scenario scenario : scenarios) {
            runScenario(scenario);
        }
        if (dropsPartitions) {
            measurePartitionDrops();
        }
        return 0;
    }

    private void measureIdleProbe(String probeSql) throws Exception {
        measureProbe(probeSql, startTimer(3));
        System.out.println("idle: " + measureProbe(probeSql, startTimer(2)));
    }

    private static CompletableFuture<Void> startTimer(int delaySeconds) {
        return CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(delaySeconds, TimeUnit.SECONDS));
    }

    private void measurePartitionDrops() throws Exception {
        runStatement(0, "DROP TABLE IF EXISTS overload_history");
        runStatement(0, """
                CREATE TABLE overload_history PARTITIONED BY (depot, day) AS
                SELECT id, id % 100 AS depot, id / 100 AS day FROM generate_series(0, 99999) AS series (id)""");
        String probeSql = "INSERT INTO overload_target VALUES (0, 'probe')";
        measureIdleProbe(probeSql);
        for (int endDay : List.of(30, 395, 1000)) {
            CompletableFuture<Long> dropMillis = startTimer(1).thenApplyAsync(_ -> {
                long startNanos = System.nanoTime();
                runStatement(1, "ALTER TABLE overload_history DROP PARTITION (day < %d)".formatted(endDay));
                return (System.nanoTime() - startNanos) / 1_000_000;
            });
            String latencies = measureProbe(probeSql, dropMillis.thenCompose(_ -> startTimer(1)));
            System.out.printf("DROP up to day %d: %d ms with login, %s%n", endDay, dropMillis.join(), latencies);
        }
    }

    private void runScenario(Scenario scenario) throws Exception {
        String incarnations = listIncarnations();
        String expected = runStatement(0, scenario.sql);
        int sequentialCount = Math.min(clientCount, SEQUENTIAL_RUN_COUNT);
        long startNanos = System.nanoTime();
        for (int index = 0; index < sequentialCount; index++) {
            runStatement(index, scenario.sql);
        }
        double sequentialSeconds = (double) (System.nanoTime() - startNanos) / 1e9 * clientCount / sequentialCount;
        // Logins and uploads on virtual threads would delay the probes inside this process.
        List<Connection> connections = new ArrayList<>();
        for (int index = 0; index < clientCount; index++) {
            connections.add(openConnection(index, "overload"));
        }
        startNanos = System.nanoTime();
        List<CompletableFuture<Boolean>> outcomes = connections.stream()
                .map(connection -> CompletableFuture.supplyAsync(
                        () -> runAndClose(connection, scenario.sql).equals(expected), Thread.ofPlatform()::start))
                .toList();
        String latencies =
                measureProbe(PROBE_QUERY, CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new)));
        System.out.printf(
                "%s: %.1f s (in turn %.1f s), %d failed, %d wrong, %s, %s%n",
                scenario,
                (double) (System.nanoTime() - startNanos) / 1e9,
                sequentialSeconds,
                outcomes.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count(),
                outcomes.stream()
                        .filter(outcome -> !outcome.exceptionally(_ -> true).join())
                        .count(),
                incarnations.equals(listIncarnations()) ? "no death" : "FALSE DEATH",
                latencies);
    }

    /** Probes at fixed times until end is done. A latency counts from the time at which its probe was due. */
    private String measureProbe(String probeSql, CompletableFuture<?> end) throws Exception {
        Queue<Long> latencyMillis = new ConcurrentLinkedQueue<>();
        AtomicInteger failureCount = new AtomicInteger();
        BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();
        while (connections.size() < 8) {
            connections.add(openConnection(0, "probe"));
        }
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            while (!end.isDone()) {
                long dueNanos = System.nanoTime();
                executor.submit(() -> {
                    Connection connection = connections.take();
                    try (Statement statement = connection.createStatement()) {
                        statement.execute(probeSql);
                    } catch (SQLException _) {
                        failureCount.incrementAndGet();
                    }
                    long millis = (System.nanoTime() - dueNanos) / 1_000_000;
                    latencyMillis.add(millis);
                    if (millis >= slowMillis) {
                        System.out.printf(
                                "slow probe: due at %s, %d ms%n", Instant.now().minusMillis(millis), millis);
                    }
                    return connections.add(connection);
                });
                Thread.sleep(PROBE_INTERVAL);
            }
        }
        for (Connection connection : connections) {
            connection.close();
        }
        List<Long> sorted = latencyMillis.stream().sorted().toList();
        return sorted.isEmpty()
                ? "no probe"
                : "%d probes, p50 %d p99 %d max %d ms, %d failed"
                        .formatted(
                                sorted.size(),
                                sorted.get(sorted.size() / 2),
                                sorted.get(sorted.size() * 99 / 100),
                                sorted.getLast(),
                                failureCount.get());
    }

    private String listIncarnations() {
        return runStatement(0, "SELECT string_agg(incarnation::text, ',' ORDER BY name) FROM system.nodes");
    }

    private Connection openConnection(int clientIndex, String applicationName) throws SQLException {
        return BenchmarkCluster.disableQueryCache(
                ConnectionOptions.openConnection(urls.get(clientIndex % urls.size()), applicationName));
    }

    private String runStatement(int clientIndex, String sql) {
        try {
            return runAndClose(openConnection(clientIndex, "overload"), sql);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private String runAndClose(Connection connection, String sql) {
        try (connection;
                Statement statement = connection.createStatement()) {
            if (sql.startsWith("COPY")) {
                return Long.toString(connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn(sql, new ByteArrayInputStream(copyInput)));
            }
            return statement.execute(sql) && statement.getResultSet().next()
                    ? statement.getResultSet().getString(1)
                    : "";
        } catch (SQLException | IOException e) {
            throw new IllegalStateException(e);
        }
    }
}
