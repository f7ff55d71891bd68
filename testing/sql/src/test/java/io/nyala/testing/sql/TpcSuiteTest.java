package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.nyala.benchmark.suite.ExpectedAnswer;
import io.nyala.benchmark.suite.QueryAnswer;
import io.nyala.benchmark.suite.QuerySuite;
import io.nyala.benchmark.suite.SuiteData;
import io.nyala.benchmark.suite.SuiteEngines;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares every query of a suite with DuckDB. Small tables need no exchanges, so each query also runs with every shuffle
 * and every cost-based rewrite forced. Every answer must have a value other than NULL and 0. Where that needs other
 * parameters, the query also runs with the standard ones.
 * -Dtpc.dataDirectory keeps the generated files between runs.
 */
public abstract class TpcSuiteTest {
    private static final int WORKER_COUNT = 4;
    private static final double SCALE_FACTOR = Double.parseDouble(System.getProperty("tpc.scaleFactor", "0.01"));
    private static final long HEAP_BYTES = Long.getLong("tpc.heapMebibytes", SCALE_FACTOR < 1 ? 1_024 : 3_072) << 20;

    protected abstract QuerySuite createSuite(double scaleFactor) throws SQLException;

    /** Returns the shape of a SyntheticSuite with a few row groups per file. */
    protected static Map<String, String> createShape(double scaleFactor, String cardinality) {
        return Map.of(
                "rows",
                Long.toString(Math.round(6e6 * scaleFactor)),
                "file_rows",
                "20000",
                "row_group_rows",
                "8192",
                "null_fraction",
                "0.1",
                "cardinality",
                cardinality);
    }

    @TestFactory
    Stream<DynamicTest> matchesDuckDb(@TempDir Path directory) throws Exception {
        QuerySuite suite = createSuite(SCALE_FACTOR);
        SuiteData data = new SuiteData(
                suite,
                Path.of(System.getProperty(
                        "tpc.dataDirectory", directory.resolve("data").toString())));
        data.generateFiles();
        Connection duckDb = SuiteEngines.openDuckDb(data);
        LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), WORKER_COUNT, 1, HEAP_BYTES, Map.of());
        List<Path> importDirectories = cluster.getWorkerNames().stream()
                .map(cluster::getImportDirectory)
                .toList();
        List<Connection> sessions = List.of(cluster.openConnection(0), cluster.openConnection(1));
        for (Connection session : sessions) {
            SuiteEngines.prepareNyala(data, session, importDirectories);
        }
        LocalCluster.executeSql(
                sessions.getLast(),
                "SET disabled_optimizer_rules = 'replicate_scans,broadcast_joins,gather_small_inputs,check_benefits'");
        Map<String, String> standardQueries = suite.readQueries();
        return readQueries(suite).entrySet().stream()
                .map(query -> dynamicTest("query " + query.getKey(), () -> {
                    for (QueryAnswer answer : compareAnswers(query.getValue(), duckDb, sessions)) {
                        assertThat(answer.rows().stream().flatMap(List::stream))
                                .as("the answer of %s", query.getValue())
                                .anyMatch(value ->
                                        value instanceof Number number ? number.doubleValue() != 0 : value != null);
                    }
                    String standardSql = Objects.requireNonNull(standardQueries.get(query.getKey()));
                    if (!standardSql.equals(query.getValue())) {
                        compareAnswersOrErrors(standardSql, duckDb, sessions);
                    }
                }))
                .onClose(() -> closeAll(List.of(sessions.getFirst(), sessions.getLast(), duckDb, cluster)));
    }

    /** Below scale factor 1, applies the lines of the suite's file in the resource directory parameters. */
    private static Map<String, String> readQueries(QuerySuite suite) {
        Map<String, String> queries = new LinkedHashMap<>(suite.readQueries());
        if (SCALE_FACTOR < 1) {
            String path = "/parameters/" + suite.getName().replaceFirst("_.*", ".txt");
            QuerySuite.readResource(path)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .forEach(line -> {
                        String[] fields = line.split(" => ", 3);
                        for (String name : fields[0].split(",", -1)) {
                            assertThat(queries.get(name)).as(line).containsPattern(fields[1]);
                            queries.put(name, queries.get(name).replaceAll(fields[1], fields[2]));
                        }
                    });
        }
        return queries;
    }

    /** Below scale factor 1, a few ratios have an empty denominator. */
    private static void compareAnswersOrErrors(String sql, Connection duckDb, List<Connection> sessions)
            throws SQLException {
        Throwable error = catchThrowable(() -> QueryAnswer.fetchAnswer(duckDb, sql));
        if (error == null) {
            compareAnswers(sql, duckDb, sessions);
            return;
        }
        assertThat(error).hasMessageContaining("Division by zero");
        for (Connection session : sessions) {
            assertThatThrownBy(() -> QueryAnswer.fetchAnswer(session, sql)).hasMessageContaining("division by zero");
        }
    }

    /** Returns the answer of each session. */
    private static List<QueryAnswer> compareAnswers(String sql, Connection duckDb, List<Connection> sessions)
            throws SQLException {
        ExpectedAnswer expected = new ExpectedAnswer(duckDb, sql);
        List<QueryAnswer> answers = new ArrayList<>();
        for (Connection session : sessions) {
            answers.add(QueryAnswer.fetchAnswer(session, sql));
            assertThat(expected.findDifference(answers.getLast(), 0))
                    .as("session %d: %s", sessions.indexOf(session), sql)
                    .isEmpty();
        }
        return answers;
    }

    private static void closeAll(List<AutoCloseable> resources) {
        for (AutoCloseable resource : resources) {
            try {
                resource.close();
            } catch (Exception e) {
                throw new IllegalStateException("could not close " + resource, e);
            }
        }
    }
}
