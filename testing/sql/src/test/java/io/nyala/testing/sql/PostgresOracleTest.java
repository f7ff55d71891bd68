package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.logic.SqliteSuiteRunner;
import io.nyala.testing.sql.random.DifferentialRun;
import io.nyala.testing.sql.random.KeyedTransactionRun;
import io.nyala.testing.sql.random.ModificationRun;
import io.nyala.testing.sql.random.PostgresDefectRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Compares a four-worker cluster with PostgreSQL. The defaults are a quick slice; system properties enlarge it. */
class PostgresOracleTest {
    private static final int WORKER_COUNT = 4;
    private static final long FIRST_SEED = Long.getLong("nyala.oracle.seed", 1);
    private static final int SCHEMA_COUNT = Integer.getInteger("nyala.oracle.schemas", 2);
    private static final int QUERIES_PER_SCHEMA = Integer.getInteger("nyala.oracle.queries", 250);
    private static final int SUITE_QUERY_STRIDE = Integer.getInteger("nyala.oracle.stride", 50);
    private static final int FILES_PER_RANDOM_GROUP = Integer.getInteger("nyala.oracle.files", 1);
    private static final Map<String, Integer> RANDOM_FILE_COUNTS =
            new TreeMap<>(Map.of("aggregates", 130, "expr", 120, "groupby", 14, "select", 127));
    private static final Pattern FINAL_ORDER_BY = Pattern.compile("ORDER BY[^)]*$");

    private static final long HEAP_BYTES = 1L << 30;

    /** Ends the cross products of queries whose optimizer rules are disabled. */
    private static final String SPILL_LIMIT = "256m";

    private static final String SPILL_THRESHOLD = System.getProperty("nyala.oracle.spillThreshold", "4k");

    /** The spilling run has schemas of its own, in the same PostgreSQL database. */
    private static final long SPILL_SEED_OFFSET = 1_000_000;

    private static final long MODIFICATION_SEED_OFFSET = 2_000_000;
    private static final long AGGREGATION_SEED_OFFSET = 3_000_000;

    /** These also run with spilling. */
    private static final List<String> SCRIPT_NAMES =
            List.of("wide-sums.sql", "inexact-numerics.sql", "join-conditions.sql", "window-partitions.sql");

    private static PostgresServer postgres;
    private static LocalCluster cluster;

    private interface Comparison {
        List<String> findFailures(Connection nyalaConnection, Connection postgresConnection) throws Exception;
    }

    @BeforeAll
    static void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        postgres = PostgresServer.start();
        cluster = startCluster(directory, Map.of("spill-limit", SPILL_LIMIT));
    }

    private static LocalCluster startCluster(Path directory, Map<String, String> settings) {
        return LocalCluster.start(directory, WORKER_COUNT, 1, HEAP_BYTES, settings)
                .awaitFeatureLevel();
    }

    @AfterAll
    static void stopServers() {
        postgres.close();
        cluster.close();
    }

    @Test
    void matchesOnRandomQueries() throws Exception {
        compareRandomQueries(cluster, FIRST_SEED, QUERIES_PER_SCHEMA);
    }

    @Test
    void matchesWithSpillingForced(@TempDir Path directory) throws Exception {
        try (LocalCluster spillingCluster =
                startCluster(directory, Map.of("spill-limit", SPILL_LIMIT, "spill-threshold", SPILL_THRESHOLD))) {
            compareRandomQueries(spillingCluster, FIRST_SEED + SPILL_SEED_OFFSET, QUERIES_PER_SCHEMA / 2);
            runComparisons(
                    spillingCluster,
                    SCRIPT_NAMES.stream()
                            .map(PostgresOracleTest::createScriptComparison)
                            .toList());
            assertThat(spillingCluster.executeSql(
                            0, "SELECT count(*) > 0 FROM system.queries WHERE spilled_byte_count > 0"))
                    .containsExactly(List.of("t"));
        }
    }

    /** A table is full at 31 groups, so the random tables take every path of PreAggregator that needs no long tail. */
    @Test
    void matchesWithTinyAggregationTables(@TempDir Path directory) throws Exception {
        try (LocalCluster tinyCluster =
                startCluster(directory, Map.of("spill-limit", SPILL_LIMIT, "aggregation-divisor", "8192"))) {
            compareRandomQueries(tinyCluster, FIRST_SEED + AGGREGATION_SEED_OFFSET, QUERIES_PER_SCHEMA / 2);
            runComparisons(tinyCluster, List.of(PostgresOracleTest::compareLateGroups));
            // Shows that the setting takes effect.
            tinyCluster.executeSql(0, """
                    CREATE TABLE pages AS SELECT md5(i::text) AS url FROM generate_series(0, 119) i;
                    CREATE TABLE visits AS SELECT md5((i % 100)::text) AS url, i FROM generate_series(1, 1000) i""");
            String query =
                    "SELECT DISTINCT p.url FROM pages p LEFT JOIN visits v ON v.url = p.url WHERE v.i IS DISTINCT FROM 0";
            try (Connection connection = tinyCluster.openConnection(0)) {
                LocalCluster.executeSql(connection, "SET instances_per_node = 1");
                assertThat(LocalCluster.executeSql(connection, query)).hasSize(120);
                assertThat(LocalCluster.executeSql(connection, "EXPLAIN ANALYZE " + query)
                                .toString())
                        .contains("frozen tables");
            }
        }
    }

    /**
     * Compares random aggregations in which a few groups arrive from a later pipeline, after about as many groups as freeze a table.
     * DifferentialRun has none: a later instance with more than one group partitions the tables.
     */
    private static List<String> compareLateGroups(Connection nyalaConnection, Connection postgresConnection)
            throws Exception {
        Random random = new Random(FIRST_SEED + AGGREGATION_SEED_OFFSET);
        List<String> inputs = List.of(
                "SELECT late.k FROM (%s) early RIGHT JOIN (%s) late ON late.k = early.k",
                "SELECT early.k FROM (%s) early FULL JOIN (%s) late ON late.k = early.k",
                "SELECT k FROM (%s) early UNION ALL (SELECT k FROM (%s) late ORDER BY i DESC LIMIT 1)");
        List<String> aggregations = List.of(
                "SELECT DISTINCT k FROM (%s) s",
                "SELECT count(DISTINCT k) FROM (%s) s", "SELECT k, count(*), max(k) FROM (%s) s GROUP BY k");
        List<String> statements = new ArrayList<>();
        for (int index = 0; index < QUERIES_PER_SCHEMA / 4; index++) {
            int groupCount = random.nextInt(20, 80);
            String keys = "SELECT i, " + (random.nextBoolean() ? "md5((i %% %d)::text)" : "i %% %d * 1000003")
                    + " AS k FROM generate_series(0, %d) i";
            int lateCount = groupCount + random.nextInt(3);
            String input = inputs.get(random.nextInt(inputs.size()))
                    .formatted(
                            keys.formatted(groupCount, groupCount * random.nextInt(1, 9) - 1),
                            keys.formatted(lateCount, lateCount - 1));
            statements.add(aggregations.get(random.nextInt(aggregations.size())).formatted(input));
        }
        List<String> failures = compareStatements(nyalaConnection, postgresConnection, statements);
        LocalCluster.executeSql(nyalaConnection, "SET instances_per_node = 1");
        failures.addAll(compareStatements(nyalaConnection, postgresConnection, statements));
        return failures;
    }

    private static void compareRandomQueries(LocalCluster nyala, long firstSeed, int queryCount) throws Exception {
        List<Comparison> comparisons = new ArrayList<>();
        for (int index = 0; index < SCHEMA_COUNT; index++) {
            long seed = firstSeed + index;
            comparisons.add((nyalaConnection, postgresConnection) -> {
                DifferentialRun.Report report =
                        new DifferentialRun(nyalaConnection, postgresConnection, seed).compareQueries(queryCount);
                assertThat(report.skippedCount()).isLessThanOrEqualTo(queryCount / 100);
                assertThat(report.nonEmptyCount()).isGreaterThan(report.comparedCount() / 4);
                return report.differences();
            });
        }
        runComparisons(nyala, comparisons);
    }

    @Test
    void matchesOnInterleavedKeyedTransactions() throws Exception {
        try (Connection firstNyala = cluster.openConnection(0);
                Connection secondNyala = cluster.openConnection(1);
                Connection firstPostgres = postgres.openConnection();
                Connection secondPostgres = postgres.openConnection()) {
            KeyedTransactionRun.Report report = new KeyedTransactionRun(
                            List.of(firstNyala, secondNyala), List.of(firstPostgres, secondPostgres), FIRST_SEED)
                    .compareStatements(QUERIES_PER_SCHEMA);
            System.out.println("Compared " + report.comparedCount() + " statements of interleaved transactions");
            assertThat(report.failures()).isEmpty();
            assertThat(report.comparedCount()).isGreaterThan(QUERIES_PER_SCHEMA / 2);
        }
    }

    @Test
    void matchesOnRandomModifications() throws Exception {
        List<Comparison> comparisons = new ArrayList<>();
        int statementCount = QUERIES_PER_SCHEMA / 5;
        for (int index = 0; index < SCHEMA_COUNT; index++) {
            long seed = FIRST_SEED + MODIFICATION_SEED_OFFSET + index;
            comparisons.add((nyalaConnection, postgresConnection) -> {
                ModificationRun.Report report = new ModificationRun(nyalaConnection, postgresConnection, seed)
                        .compareStatements(statementCount);
                if (report.difference() != null) {
                    return List.of(report.difference());
                }
                System.out.printf(
                        "schema %d: %d of %d statements changed rows%n", seed, report.effectiveCount(), statementCount);
                assertThat(report.effectiveCount()).isGreaterThan(statementCount / 5);
                return List.of();
            });
        }
        runComparisons(cluster, comparisons);
    }

    @Test
    void matchesOnTheShapesThatPostgresAnswersWrongly() throws Exception {
        runComparisons(
                cluster,
                List.of((nyalaConnection, postgresConnection) -> new PostgresDefectRun(
                                nyalaConnection, postgresConnection, FIRST_SEED)
                        .compareStatements(QUERIES_PER_SCHEMA / 5)));
    }

    @Test
    void matchesOnSqllogictestSuite() throws Exception {
        List<Comparison> comparisons = new ArrayList<>();
        for (String resourceName : listSuiteFiles()) {
            comparisons.add((nyalaConnection, postgresConnection) -> {
                SqliteSuiteRunner.Report report = new SqliteSuiteRunner(nyalaConnection, postgresConnection)
                        .runFile(resourceName, SUITE_QUERY_STRIDE);
                System.out.printf(
                        "%s: %d queries, %d equal to the file, %d failures%n",
                        resourceName,
                        report.queryCount(),
                        report.fileMatchCount(),
                        report.failures().size());
                assertThat(report.queryCount()).isPositive();
                return report.failures();
            });
        }
        runComparisons(cluster, comparisons);
    }

    @Test
    void matchesOnAnalystQueries() throws Exception {
        runComparisons(cluster, List.of(PostgresOracleTest::compareAnalystQueries));
    }

    @ParameterizedTest
    @FieldSource("SCRIPT_NAMES")
    void matchesOnScript(String fileName) throws Exception {
        runComparisons(cluster, List.of(createScriptComparison(fileName)));
    }

    private static Comparison createScriptComparison(String fileName) {
        return (nyalaConnection, postgresConnection) ->
                compareStatements(nyalaConnection, postgresConnection, readAnalystStatements(fileName));
    }

    @Test
    void matchesOnDbtBuilds() throws Exception {
        List<String> statements = new ArrayList<>(readAnalystStatements("dbt-first-build.sql"));
        for (int run = 1; run <= 3; run++) {
            for (String sql : readAnalystStatements("dbt-later-build.sql")) {
                statements.add(
                        sql.replace("${run}", Integer.toString(run)).replace("${previous}", Integer.toString(run - 1)));
            }
        }
        try (Connection connection = postgres.openConnection()) {
            LocalCluster.executeSql(connection, "CREATE DATABASE nyala");
        }
        try (Connection nyalaConnection = cluster.openConnection(0);
                Connection postgresConnection = postgres.openConnection("nyala")) {
            assertThat(compareStatements(nyalaConnection, postgresConnection, statements))
                    .isEmpty();
        }
    }

    private static List<String> compareAnalystQueries(Connection nyalaConnection, Connection postgresConnection)
            throws Exception {
        for (String statement : readAnalystStatements("schema.sql")) {
            LocalCluster.executeSql(nyalaConnection, statement);
            LocalCluster.executeSql(postgresConnection, PostgresServer.removePartitioning(statement));
        }
        List<String> failures =
                compareStatements(nyalaConnection, postgresConnection, readAnalystStatements("answered.sql"));
        for (String sql : readAnalystStatements("refused.sql")) {
            assertThat(QueryOutcome.executeStatement(nyalaConnection, sql).sqlState())
                    .as(sql)
                    .isIn("0A000", "42883");
        }
        return failures;
    }

    private static List<String> compareStatements(
            Connection nyalaConnection, Connection postgresConnection, List<String> statements) {
        List<String> failures = new ArrayList<>();
        for (String sql : statements) {
            QueryOutcome expected =
                    QueryOutcome.executeStatement(postgresConnection, PostgresServer.removePartitioning(sql));
            QueryOutcome actual = QueryOutcome.executeStatement(nyalaConnection, sql);
            assertThat(expected.sqlState())
                    .as("%s: %s", sql, expected.errorMessage())
                    .isNull();
            String difference = OutcomeComparison.findDifference(
                    expected, actual, FINAL_ORDER_BY.matcher(sql).find());
            if (difference != null || !expected.columnNames().equals(actual.columnNames())) {
                failures.add("%s; columns %s%n  %s".formatted(difference, actual.columnNames(), sql));
            }
        }
        return failures;
    }

    /** The file has one statement per line. */
    private static List<String> readAnalystStatements(String fileName) throws IOException {
        return Files.readAllLines(Path.of("src/test/resources/analyst", fileName)).stream()
                .filter(line -> line.endsWith(";"))
                .toList();
    }

    private static List<String> listSuiteFiles() {
        List<String> names = new ArrayList<>();
        IntStream.rangeClosed(1, 5).forEach(number -> names.add("test/select" + number + ".test"));
        Random random = new Random(FIRST_SEED);
        RANDOM_FILE_COUNTS.forEach((group, fileCount) -> random.ints(0, fileCount)
                .distinct()
                .limit(Math.min(FILES_PER_RANDOM_GROUP, fileCount))
                .forEach(number -> names.add("test/random/" + group + "/slt_good_" + number + ".test")));
        return names;
    }

    private static void runComparisons(LocalCluster nyala, List<Comparison> comparisons) throws Exception {
        List<Future<List<String>>> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(WORKER_COUNT)) {
            for (Comparison comparison : comparisons) {
                int workerIndex = results.size() % WORKER_COUNT;
                results.add(executor.submit(() -> {
                    try (Connection nyalaConnection = nyala.openConnection(workerIndex);
                            Connection postgresConnection = postgres.openConnection()) {
                        return comparison.findFailures(nyalaConnection, postgresConnection);
                    }
                }));
            }
        }
        List<String> failures = new ArrayList<>();
        for (Future<List<String>> result : results) {
            failures.addAll(result.get());
        }
        failures.sort(Comparator.comparingInt(String::length));
        assertThat(failures)
                .withFailMessage(() -> failures.size() + " failures, shortest first:\n"
                        + failures.stream().limit(20).collect(Collectors.joining("\n")))
                .isEmpty();
    }
}
