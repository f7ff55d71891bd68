package io.nyala.benchmark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures the latency of ten light roles while other roles saturate a running cluster. A wrong answer ends the run. */
@Command(
        name = "fairness",
        description = "Times the checked queries of ten light roles while other roles saturate a running cluster.")
public final class FairnessCommand implements Callable<Integer> {
    private static final int DAY_COUNT = 100;
    private static final long ROWS_PER_DAY = 200_000;
    private static final int LIGHT_SESSION_COUNT = 120;
    private static final Duration LIGHT_PERIOD = Duration.ofSeconds(2);
    private static final List<String> LIGHT_ROLES =
            IntStream.range(0, 10).mapToObj(index -> "fairness_light" + index).toList();
    private static final List<String> GREEDY_ROLES = List.of("fairness_greedy");
    private static final List<String> WEIGHTED_ROLES = List.of("fairness_weight3", "fairness_weight1");
    private static final String SCAN_SQL =
            "SELECT region, sum(weight) FROM fairness WHERE day < 40 AND customer % 7 = 1 GROUP BY 1";
    private static final String GROUPING_SQL =
            "SELECT count(*) FROM (SELECT id, max(customer) FROM fairness GROUP BY id HAVING count(*) > 1) AS groups";

    private enum Scenario {
        ALONE,
        SMALL_SCANS,
        PEAK,
        SCANS,
        DISTINCT_COUNTS,
        GROUPINGS,
        SINGLE_INSERTS,
        INSERTS,
        VALUES_INSERTS,
        BATCH_INSERTS,
        LARGE_INSERTS,
        COPY,
        WEIGHTED_SMALL_SCANS,
        WEIGHTED_SCANS,
        WEIGHTED_GROUPINGS
    }

    private interface Action {
        void runStatement(Connection connection) throws SQLException, IOException;
    }

    /** @param period between the statements of a session; zero for a closed loop */
    private record Load(
            List<String> roleNames,
            int sessionCount,
            Duration period,
            Action action,
            Queue<Long> latencyNanos,
            Queue<SQLException> errors) {
        Load(List<String> roleNames, int sessionCount, Duration period, Action action) {
            this(roleNames, sessionCount, period, action, new ConcurrentLinkedQueue<>(), new ConcurrentLinkedQueue<>());
        }

        String formatResult() {
            double[] millis = latencyNanos.stream()
                    .mapToDouble(nanos -> nanos / 1e6)
                    .sorted()
                    .toArray();
            return "%d done, %d failed%s"
                            .formatted(
                                    millis.length,
                                    errors.size(),
                                    errors.isEmpty()
                                            ? ""
                                            : " (" + errors.element().getSQLState() + ")")
                    + (millis.length == 0
                            ? ""
                            : ", p50 %.0f, p99 %.0f ms"
                                    .formatted(millis[millis.length / 2], millis[millis.length * 99 / 100]));
        }
    }

    @Parameters(arity = "2..*", paramLabel = "URL", description = "The workers, with a superuser and its password.")
    private List<String> urls = List.of();

    @Option(names = "--scenarios", split = ",", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    private List<Scenario> scenarios = List.of(Scenario.values());

    @Option(names = "--seconds", description = "The duration of each scenario. Default: ${DEFAULT-VALUE}.")
    private int durationSeconds = 15;

    @Option(
            names = "--slow-millis",
            description = "Prints the due time of each light query that took at least this long.")
    private long slowMillis = Long.MAX_VALUE;

    private final String password = UUID.randomUUID().toString();

    @Override
    public Integer call() throws Exception {
        try (Connection admin = BenchmarkCluster.openConnection(urls.getFirst())) {
            createObjects(admin);
            for (Scenario scenario : scenarios) {
                runScenario(scenario);
                executeSql(admin, "TRUNCATE fairness_target");
            }
        }
        return 0;
    }

    private void createObjects(Connection admin) throws SQLException {
        executeSql(admin, """
                CREATE TABLE IF NOT EXISTS fairness PARTITIONED BY (day) AS
                SELECT i::bigint AS id, (i::bigint * 7919 %% 1000003)::int AS customer, i %% 900 AS weight,
                       'r' || i %% 8 AS region, i / %d AS day
                FROM generate_series(0, %d) AS i""".formatted(ROWS_PER_DAY, DAY_COUNT * ROWS_PER_DAY - 1));
        executeSql(admin, "CREATE TABLE IF NOT EXISTS fairness_target (id bigint, note text)");
        executeSql(admin, "GRANT SELECT, INSERT ON fairness, fairness_target TO PUBLIC");
        for (String name : Stream.of(LIGHT_ROLES, GREEDY_ROLES, WEIGHTED_ROLES)
                .flatMap(List::stream)
                .toList()) {
            executeSql(admin, "DROP ROLE IF EXISTS " + name);
            executeSql(admin, "CREATE USER %s PASSWORD '%s'".formatted(name, password));
        }
        for (String name : WEIGHTED_ROLES) {
            executeSql(admin, "DROP RESOURCE GROUP IF EXISTS " + name);
            executeSql(
                    admin, "CREATE RESOURCE GROUP %s WITH (weight = %s)".formatted(name, name.replaceAll("\\D", "")));
            executeSql(admin, "ALTER ROLE %1$s RESOURCE GROUP %1$s".formatted(name));
        }
    }

    private void runScenario(Scenario scenario) throws Exception {
        Load light =
                new Load(LIGHT_ROLES, LIGHT_SESSION_COUNT, LIGHT_PERIOD, connection -> runCheckedScan(connection, 1));
        List<Load> floods = createFloods(scenario);
        List<Connection> connections = new ArrayList<>();
        List<Load> loadsByConnection = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Load load : Stream.concat(Stream.of(light), floods.stream()).toList()) {
                for (int index = 0; index < load.sessionCount; index++) {
                    // Each role has sessions on all workers.
                    URI url = URI.create(urls.get(index / load.roleNames.size() % urls.size()));
                    String roleName = load.roleNames.get(index % load.roleNames.size());
                    connections.add(BenchmarkCluster.openConnection(
                            "postgresql://%s:%s@%s:%d%s?preferQueryMode=extendedForPrepared"
                                    .formatted(roleName, password, url.getHost(), url.getPort(), url.getPath())));
                    loadsByConnection.add(load);
                }
            }
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
            List<Callable<Boolean>> sessions = IntStream.range(0, connections.size())
                    .<Callable<Boolean>>mapToObj(index -> () -> {
                        runSession(loadsByConnection.get(index), connections.get(index), endNanos);
                        return true;
                    })
                    .toList();
            for (Future<Boolean> session : executor.invokeAll(sessions)) {
                session.get();
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
        System.out.printf("%s: light %s", scenario, light.formatResult());
        floods.forEach(flood -> System.out.print("; flood " + flood.formatResult()));
        if (floods.size() == 2) {
            System.out.printf(
                    "; ratio %.2f",
                    (double) floods.getFirst().latencyNanos.size()
                            / floods.getLast().latencyNanos.size());
        }
        System.out.println();
    }

    private static List<Load> createFloods(Scenario scenario) {
        String insertSql = "INSERT INTO fairness_target ";
        return switch (scenario) {
            case ALONE -> List.of();
            case SMALL_SCANS -> createLoads(GREEDY_ROLES, 200, connection -> runCheckedScan(connection, 1));
            case PEAK -> createLoads(GREEDY_ROLES, 60, connection -> runCheckedScan(connection, 10));
            case SCANS -> createLoads(GREEDY_ROLES, 200, SCAN_SQL);
            case DISTINCT_COUNTS ->
                createLoads(
                        GREEDY_ROLES,
                        200,
                        "SELECT region, count(DISTINCT customer) FROM fairness WHERE day BETWEEN 10 AND 14 GROUP BY 1");
            case GROUPINGS -> createLoads(GREEDY_ROLES, 32, GROUPING_SQL);
            case SINGLE_INSERTS -> createLoads(GREEDY_ROLES, 200, insertSql + "VALUES (1, 'note')");
            case INSERTS ->
                createLoads(
                        GREEDY_ROLES, 200, insertSql + "SELECT i, md5(i::text) FROM generate_series(1, 10000) AS i");
            case VALUES_INSERTS ->
                createLoads(GREEDY_ROLES, 200, insertSql + "VALUES " + formatRows(10_000, "(%d, '%x')", ", "));
            case BATCH_INSERTS ->
                createLoads(GREEDY_ROLES, 200, connection -> {
                    try (PreparedStatement insert = connection.prepareStatement(insertSql + "VALUES (?, 'note')")) {
                        for (int id = 0; id < 1000; id++) {
                            insert.setLong(1, id);
                            insert.addBatch();
                        }
                        connection.setAutoCommit(false);
                        insert.executeBatch();
                        connection.commit();
                    }
                });
            case LARGE_INSERTS ->
                createLoads(GREEDY_ROLES, 16, insertSql + "SELECT id, region FROM fairness WHERE day < 25");
            case COPY -> {
                byte[] input = formatRows(200_000, "%d\t%x\n", "").getBytes(UTF_8);
                yield createLoads(
                        GREEDY_ROLES,
                        100,
                        connection -> connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyIn("COPY fairness_target FROM STDIN", new ByteArrayInputStream(input)));
            }
            case WEIGHTED_SMALL_SCANS -> createLoads(WEIGHTED_ROLES, 60, connection -> runCheckedScan(connection, 1));
            case WEIGHTED_SCANS -> createLoads(WEIGHTED_ROLES, 40, SCAN_SQL);
            case WEIGHTED_GROUPINGS -> createLoads(WEIGHTED_ROLES, 12, GROUPING_SQL);
        };
    }

    private static List<Load> createLoads(List<String> roleNames, int sessionCount, String sql) {
        return createLoads(roleNames, sessionCount, connection -> executeSql(connection, sql));
    }

    private static List<Load> createLoads(List<String> roleNames, int sessionCount, Action action) {
        return roleNames.stream()
                .map(name -> new Load(List.of(name), sessionCount, Duration.ZERO, action))
                .toList();
    }

    private static String formatRows(int rowCount, String rowFormat, String separator) {
        Random random = new Random(1);
        return IntStream.range(0, rowCount)
                .mapToObj(index -> rowFormat.formatted(index, random.nextInt()))
                .collect(Collectors.joining(separator));
    }

    /** A latency counts from the due time. A closed loop does not count the statement that ends after endNanos. */
    private void runSession(Load load, Connection connection, long endNanos) throws IOException, InterruptedException {
        long periodNanos = load.period.toNanos();
        long dueNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(periodNanos + 1);
        while (dueNanos < endNanos) {
            TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
            try {
                load.action.runStatement(connection);
                long latencyNanos = System.nanoTime() - dueNanos;
                if (periodNanos > 0 || dueNanos + latencyNanos < endNanos) {
                    load.latencyNanos.add(latencyNanos);
                }
                if (periodNanos > 0 && latencyNanos / 1_000_000 >= slowMillis) {
                    System.out.printf(
                            "slow: due at %s, %d ms%n",
                            Instant.now().minusNanos(latencyNanos), latencyNanos / 1_000_000);
                }
            } catch (SQLException e) {
                load.errors.add(e);
            }
            dueNanos = periodNanos > 0 ? dueNanos + periodNanos : System.nanoTime();
        }
    }

    private static void runCheckedScan(Connection connection, int dayCount) throws SQLException {
        int firstDay = ThreadLocalRandom.current().nextInt(DAY_COUNT - dayCount + 1);
        String sql = "SELECT region, sum(id) FROM fairness WHERE day >= " + firstDay + " AND day < "
                + (firstDay + dayCount) + " GROUP BY 1";
        long actualSum = 0;
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                actualSum += rows.getLong(2);
            }
        }
        long rowCount = dayCount * ROWS_PER_DAY;
        long expectedSum = rowCount * (2L * firstDay * ROWS_PER_DAY + rowCount - 1) / 2;
        if (actualSum != expectedSum) {
            throw new IllegalStateException(
                    "%s returned a total of %d instead of %d".formatted(sql, actualSum, expectedSum));
        }
    }

    private static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        }
    }
}
