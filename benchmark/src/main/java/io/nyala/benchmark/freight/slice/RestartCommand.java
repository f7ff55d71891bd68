package io.nyala.benchmark.freight.slice;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.daemon.config.DaemonSetting;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures how soon restarted workers reach their steady rate of small queries. */
@Command(
        name = "restart",
        description = "Restarts pinned workers, saturates them with small queries, and prints their rate over time.")
public final class RestartCommand implements Callable<Integer> {
    private static final int PERIOD_SECONDS = 5;
    private static final int PACED_PERIOD_SECONDS = 15;
    private static final int STATEMENT_COUNT = 2000;
    private static final int DAY_COUNT = 60;
    private static final int ROWS_PER_DAY = 20_000;
    private static final String SETUP = """
            CREATE TABLE accounts AS SELECT id AS account_id, 'tier ' || id %% 9 AS tier FROM generate_series(0, 1999) id;
            CREATE TABLE orders PARTITIONED BY (day) AS
            SELECT id, (id * 7919 %% 2000)::integer AS account_id, (id * 31 %% 9973 / 10.0)::numeric(9, 1) AS price,
                'channel ' || id * 13 %% 6 AS channel, md5(id::text) AS reference, DATE '2026-01-01' + (id / %d)::integer AS day
            FROM generate_series(0::bigint, %d) id""".formatted(ROWS_PER_DAY, DAY_COUNT * ROWS_PER_DAY - 1);

    private record Query(String sql, List<String> expectedValues) {}

    @Option(names = "--dir", required = true, description = "A new directory for the cluster")
    private Path directory = Path.of("");

    @Option(names = "--nyala", description = "The bin/nyala to measure. Default: that of this checkout")
    private @Nullable Path otherCommand;

    @Option(names = "--workers", description = "Default: ${DEFAULT-VALUE}")
    private int workerCount = 4;

    @Option(names = "--cores", description = "Processors per worker. Default: ${DEFAULT-VALUE}")
    private int coreCount = 4;

    @Option(names = "--seconds", description = "The last 10 give the steady rate. Default: ${DEFAULT-VALUE}")
    private int durationSeconds = 60;

    @Option(
            names = "--idle-seconds",
            description = "The wait between the start and the traffic. Default: ${DEFAULT-VALUE}")
    private int idleSeconds = 0;

    @Option(
            names = "--pause-ms",
            description = "Measures the latency of one session with this pause between queries instead")
    private int pauseMillis = 0;

    @Option(names = "--cluster-argument", description = "Passed on to nyala cluster start")
    private List<String> clusterArguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException, ExecutionException {
        Path nyalaCommand = otherCommand == null ? BenchmarkCluster.getOwnCommand() : otherCommand;
        List<String> arguments = Stream.concat(
                        Stream.of("--tls", "--set=warm-up-rounds=" + DaemonSetting.WARM_UP_ROUNDS.defaultValue()),
                        clusterArguments.stream())
                .toList();
        try (BenchmarkCluster launched =
                BenchmarkCluster.startCluster(nyalaCommand, directory, workerCount, arguments)) {
            List<String> urls = launched.listWorkers().stream()
                    .map(BenchmarkCluster.Worker::sqlUrl)
                    .toList();
            List<Query> queries = createQueries(urls.getFirst());
            SliceCluster cluster = new SliceCluster(directory, coreCount);
            cluster.launcher.stopNodes(cluster.workers);
            long startNanos = System.nanoTime();
            cluster.startNodes(nyalaCommand, cluster.workers);
            System.out.printf("Serving after %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
            TimeUnit.SECONDS.sleep(idleSeconds);
            if (pauseMillis > 0) {
                printPacedLatencies(urls.getFirst(), queries);
                printThreadTimes(cluster, cluster.workers.getFirst());
                return 0;
            }
            int[] rates = measureRates(urls, queries);
            printThreadTimes(cluster, cluster.workers.getFirst());
            double steadyRate = (rates[rates.length - 1] + rates[rates.length - 2]) / 2.0;
            System.out.printf(
                    "Answers/s per %d s: %s%nSeconds 5 to 10: %d/s, %.0f%% of the steady rate%n",
                    PERIOD_SECONDS, Arrays.toString(rates), rates[1], 100 * rates[1] / steadyRate);
        }
        return 0;
    }

    /** Loads the tables. The answers before the restart are the expected ones. */
    private static List<Query> createQueries(String url) throws SQLException {
        Random random = new Random(1);
        List<Query> queries = new ArrayList<>();
        try (Connection connection = BenchmarkCluster.openConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute(SETUP);
            while (queries.size() < STATEMENT_COUNT) {
                String sql = drawStatement(random);
                queries.add(new Query(sql, queryValues(statement, sql)));
            }
        }
        return queries;
    }

    private static String drawStatement(Random random) {
        int id = random.nextInt(DAY_COUNT * ROWS_PER_DAY);
        String day = "DATE '2026-01-01' + " + id / ROWS_PER_DAY;
        return switch (random.nextInt(4)) {
            case 0, 1 ->
                "SELECT account_id, price, channel, reference FROM orders WHERE day = %s AND id = %d"
                        .formatted(day, id);
            case 2 -> """
                    SELECT tier, count(*), sum(price) FROM orders JOIN accounts USING (account_id)
                    WHERE day = %s AND price > %d GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 5""".formatted(day, id % 900);
            default -> """
                    SELECT channel, max(price), count(*) FROM orders WHERE day BETWEEN %1$s - 5 AND %1$s AND account_id < %2$d
                    GROUP BY 1 ORDER BY 1""".formatted(day, id % 2000);
        };
    }

    private static List<String> queryValues(Statement statement, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    values.add(rows.getString(column));
                }
            }
        }
        return values;
    }

    /** Runs two sessions per processor, and returns the answers per second in each period. Throws at a wrong answer. */
    private int[] measureRates(List<String> urls, List<Query> queries) throws InterruptedException, ExecutionException {
        AtomicIntegerArray answerCounts = new AtomicIntegerArray(durationSeconds / PERIOD_SECONDS);
        long startNanos = System.nanoTime();
        List<Callable<Integer>> sessions = IntStream.range(0, 2 * coreCount * urls.size())
                .<Callable<Integer>>mapToObj(index -> () -> {
                    runSession(urls.get(index % urls.size()), queries, new Random(index), startNanos, answerCounts);
                    return index;
                })
                .toList();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Integer> session : executor.invokeAll(sessions)) {
                session.get();
            }
        }
        return IntStream.range(0, answerCounts.length())
                .map(period -> answerCounts.get(period) / PERIOD_SECONDS)
                .toArray();
    }

    private static void runSession(
            String url, List<Query> queries, Random random, long startNanos, AtomicIntegerArray answerCounts)
            throws SQLException {
        try (Connection connection = BenchmarkCluster.openConnection(url);
                Statement statement = connection.createStatement()) {
            while (true) {
                checkAnswer(statement, queries.get(random.nextInt(queries.size())));
                int period = (int) (TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) / PERIOD_SECONDS);
                if (period >= answerCounts.length()) {
                    return;
                }
                answerCounts.incrementAndGet(period);
            }
        }
    }

    private void printPacedLatencies(String url, List<Query> queries) throws SQLException, InterruptedException {
        List<String> summaries = new ArrayList<>();
        int queryIndex = 0;
        try (Connection connection = BenchmarkCluster.openConnection(url);
                Statement statement = connection.createStatement()) {
            while (summaries.size() < durationSeconds / PACED_PERIOD_SECONDS) {
                double[] millis = new double[Math.ceilDiv(PACED_PERIOD_SECONDS * 1000, pauseMillis)];
                for (int index = 0; index < millis.length; index++) {
                    TimeUnit.MILLISECONDS.sleep(pauseMillis);
                    long startNanos = System.nanoTime();
                    checkAnswer(statement, queries.get(queryIndex++ % queries.size()));
                    millis[index] = (System.nanoTime() - startNanos) / 1e6;
                }
                Arrays.sort(millis);
                summaries.add("%.1f/%.1f".formatted(millis[millis.length / 2], millis[millis.length * 9 / 10]));
            }
        }
        System.out.printf("Latency p50/p90 in ms per %d s: %s%n", PACED_PERIOD_SECONDS, summaries);
    }

    private static void checkAnswer(Statement statement, Query query) throws SQLException {
        if (!queryValues(statement, query.sql()).equals(query.expectedValues())) {
            throw new SQLException("wrong answer to " + query.sql());
        }
    }

    private static void printThreadTimes(SliceCluster cluster, NodeSpec worker) throws IOException {
        Map<String, Long> secondsByName = new TreeMap<>();
        for (ProcessHandle process : cluster.launcher.findProcesses(List.of(worker))) {
            ThreadTime.readTimes(process)
                    .values()
                    .forEach(time -> secondsByName.merge(time.name(), time.getTicks(), Long::sum));
        }
        secondsByName.replaceAll((_, ticks) -> Math.round(ticks / 100.0));
        secondsByName.values().removeIf(seconds -> seconds == 0);
        System.out.println("Processor seconds of " + worker.name() + ": " + secondsByName);
    }
}
