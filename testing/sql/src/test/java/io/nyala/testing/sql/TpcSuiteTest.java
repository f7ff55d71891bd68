package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares every query of a suite with DuckDB. Small tables need no exchanges, so each query also runs with every shuffle
 * and every cost-based rewrite forced. A query whose expected answer has no value is compared too, but is reported as skipped.
 * -Dtpc.dataDirectory keeps the generated files between runs.
 */
public abstract class TpcSuiteTest {
    private static final int WORKER_COUNT = 4;
    private static final double SCALE_FACTOR = Double.parseDouble(System.getProperty("tpc.scaleFactor", "0.01"));
    private static final long HEAP_BYTES = Long.getLong("tpc.heapMebibytes", SCALE_FACTOR < 1 ? 1_024 : 3_072) << 20;

    protected abstract QuerySuite createSuite(double scaleFactor) throws SQLException;

    /** Returns how many queries may have no row, only NULLs or an error as their answer at scale factor 0.01. */
    protected int getMaxEmptyAnswerCount() {
        return 0;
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
        List<String> emptyQueryNames = new ArrayList<>();
        Stream<DynamicTest> comparisons = suite.readQueries().entrySet().stream()
                .map(query -> dynamicTest("query " + query.getKey(), () -> {
                    if (!compareAnswers(query.getValue(), duckDb, sessions)) {
                        emptyQueryNames.add(query.getKey());
                        abort("the expected answer has no value at scale factor " + SCALE_FACTOR);
                    }
                }));
        DynamicTest emptyAnswerLimit = dynamicTest(
                "empty answers stay within the limit",
                () -> assertThat(emptyQueryNames).hasSizeLessThanOrEqualTo(getMaxEmptyAnswerCount()));
        return Stream.concat(comparisons, Stream.of(emptyAnswerLimit))
                .onClose(() -> closeAll(List.of(sessions.getFirst(), sessions.getLast(), duckDb, cluster)));
    }

    /** Returns whether the answers, which must match, have a value other than NULL. */
    private static boolean compareAnswers(String sql, Connection duckDb, List<Connection> sessions)
            throws SQLException {
        ExpectedAnswer expected;
        try {
            expected = new ExpectedAnswer(duckDb, sql);
        } catch (SQLException e) {
            // Below scale factor 1, a few ratios have an empty denominator.
            assertThat(SCALE_FACTOR).isLessThan(1);
            assertThat(e.getMessage()).contains("Division by zero");
            for (Connection session : sessions) {
                assertThatThrownBy(() -> QueryAnswer.fetchAnswer(session, sql))
                        .hasMessageContaining("division by zero");
            }
            return false;
        }
        boolean hasValue = false;
        for (Connection session : sessions) {
            QueryAnswer actual = QueryAnswer.fetchAnswer(session, sql);
            assertThat(expected.findDifference(actual, 0))
                    .as("session %d: %s", sessions.indexOf(session), sql)
                    .isEmpty();
            hasValue |= actual.rows().stream().flatMap(List::stream).anyMatch(Objects::nonNull);
        }
        return hasValue;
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
