package io.nyala.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs joins whose estimates are far too low, and compares them with their plans without revisions. */
class AdaptiveJoinTest {
    private static final int WORKER_COUNT = 3;
    private static final int FILE_ROW_COUNT = 400_000;

    /** One tag of 50,000 has half of the facts, so their join is estimated at a few rows and becomes a build side. */
    private static final String FREQUENT_TAG_JOIN =
            "facts JOIN tags USING (tag_id) JOIN notes USING (note_id) WHERE name = 'tag 0'";

    private static final String FREQUENT_TAG_QUERY =
            "SELECT count(*), sum(id % length(note)) FROM " + FREQUENT_TAG_JOIN;

    private static LocalCluster cluster;
    private Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, WORKER_COUNT, 1, 512 << 20, Map.of())
                .awaitFeatureLevel();
        cluster.executeSql(0, """
                CREATE TABLE tags AS SELECT i AS tag_id, 'tag ' || i AS name FROM generate_series(0, 49999) i;
                CREATE TABLE notes AS SELECT i AS note_id, 'note ' || i AS note FROM generate_series(0, 59999) i;
                CREATE TABLE facts (id integer, tag_id integer, note_id integer, part integer) PARTITIONED BY (part)""");
        cluster.executeSql(
                0,
                "INSERT INTO facts SELECT i, i %% 2 * (i %% 49999), i %% 59999, i %% 3 FROM generate_series(1, %d) i"
                        .formatted(3 * FILE_ROW_COUNT));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openConnection() throws SQLException {
        connection = cluster.openConnection(1);
        executeSql("SET query_cache = off; SET node_opening_micros = 0");
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "sample_joins", "replicate_scans", "sample_joins,replicate_scans"})
    void replacesAPlanThatBuildsOnAFrequentValue(String disabledRules) throws SQLException {
        List<List<String>> expectedRows = executeWithoutRevisions(FREQUENT_TAG_QUERY);
        disableRules(disabledRules);

        assertThat(executeSql(FREQUENT_TAG_QUERY)).isEqualTo(expectedRows);
        assertThat(explainQuery(FREQUENT_TAG_QUERY))
                .contains("Plan Revisions: 1")
                .doesNotContainPattern("Receive from fragment \\d+ +\\(rows=\\d{7}");
    }

    @Test
    void keepsAPlanWhoseEstimatesHold() throws SQLException {
        assertThat(explainQuery(FREQUENT_TAG_QUERY.replace("tag 0", "tag 7"))).doesNotContain("Plan Revisions");
    }

    /** The few build keys include the tag 0, so the semi join of reduce_probe_sides keeps half of the facts. */
    @Test
    void keepsAPlanWhoseProbeSideIsReducedLessThanEstimated() throws SQLException {
        disableRules(
                "replicate_scans,route_by_bounds,aggregate_eagerly,query_build_keys,sample_joins,spread_frequent_keys");

        assertThat(
                        explainQuery(
                                "SELECT sum(id + note_id + length(name)) FROM tags LEFT JOIN facts USING (tag_id) WHERE name = 'tag 0'"))
                .contains("Semi Join")
                .doesNotContain("Plan Revisions");
    }

    @Test
    void keepsThePlanOfAStatementThatCannotBeRetried() throws SQLException {
        executeSql("SET max_query_attempts = 1");

        assertThat(explainQuery(FREQUENT_TAG_QUERY)).doesNotContain("Plan Revisions");
    }

    @Test
    void writesEachRowOnce() throws SQLException {
        executeSql("CREATE TABLE copies (id integer, note text)");

        assertThat(explainQuery("INSERT INTO copies SELECT id, note FROM " + FREQUENT_TAG_JOIN))
                .contains("Plan Revisions: 1");
        assertThat(executeSql("SELECT count(*), sum(id % length(note)) FROM copies"))
                .isEqualTo(executeWithoutRevisions(FREQUENT_TAG_QUERY));
    }

    @Test
    void revisesAReusedPlan() throws SQLException {
        List<List<String>> expectedRows = executeWithoutRevisions(FREQUENT_TAG_QUERY);
        disableRules("");
        executeSql("PREPARE frequent AS " + FREQUENT_TAG_QUERY);

        for (int execution = 0; execution < 4; execution++) {
            assertThat(executeSql("EXECUTE frequent")).isEqualTo(expectedRows);
        }
        assertThat(explainQuery("EXECUTE frequent")).contains("Plan Revisions: 1");
    }

    @Test
    void repeatsNoStoppedAttemptWithTheQueryCache() throws SQLException {
        List<List<String>> expectedRows = executeWithoutRevisions(FREQUENT_TAG_QUERY);
        executeSql("RESET disabled_optimizer_rules; SET query_cache = on");
        long earlierCount = countStoppedAttempts();

        for (int execution = 0; execution < 3; execution++) {
            assertThat(executeSql(FREQUENT_TAG_QUERY)).isEqualTo(expectedRows);
        }

        assertThat(countStoppedAttempts() - earlierCount).isOne();
    }

    /** A sample has no runtime filter, so it evaluates condition for the tag 0, whose rows the statement never reads. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "id / facts.tag_id > 0",
                "length(repeat('x', CASE facts.tag_id WHEN 0 THEN 2000000000 ELSE id % 2 END)) > 0",
                "cardinality(array_fill(repeat('x', 1000), ARRAY[CASE facts.tag_id WHEN 0 THEN 4000000 ELSE id % 2 END])) > 0",
                "date_part(CASE facts.tag_id WHEN 0 THEN 'timezone' ELSE 'day' END, to_timestamp(id)::timestamp) > 0"
            })
    void ignoresAnErrorOfASample(String condition) throws SQLException {
        disableRules("check_benefits,reorder_joins,choose_build_sides,aggregate_eagerly,route_by_bounds");

        assertThat(executeSql(
                        "SELECT count(*) FROM facts JOIN tags USING (tag_id) WHERE name LIKE '%none' AND " + condition))
                .containsExactly(List.of("0"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "facts a JOIN facts b ON a.tag_id = b.id - 1",
                "facts a LEFT JOIN facts b ON nullif(a.tag_id, 0) = b.id * 2",
                "facts a JOIN facts b ON a.tag_id::text = (b.id - 1)::text AND a.tag_id / 7 = (b.id - 1) / 7",
                "facts a LEFT JOIN facts b ON a.tag_id * 2 + 5000000000 = b.id"
            })
    void spreadsAFrequentKeyOverAllReceivers(String join) throws SQLException {
        String sql = "SELECT count(*), count(b.id), sum(a.note_id % (b.note_id + 1)) FROM " + join;
        List<List<String>> expectedRows = executeWithoutRevisions(sql);
        disableRules("replicate_scans,broadcast_joins,route_by_bounds,choose_build_sides,check_benefits");

        assertThat(executeSql(sql)).isEqualTo(expectedRows);
        assertThat(explainQuery(sql)).contains("spread where", "copied where");
    }

    private List<List<String>> executeWithoutRevisions(String sql) throws SQLException {
        disableRules("sample_joins,revise_joins,spread_frequent_keys");
        return executeSql(sql);
    }

    private static long countStoppedAttempts() {
        return cluster.readLog(cluster.getWorkerNames().get(1))
                .lines()
                .filter(line -> line.contains("is planned again"))
                .count();
    }

    private void disableRules(String names) throws SQLException {
        executeSql("SET disabled_optimizer_rules = '" + names + "'");
    }

    private String explainQuery(String sql) throws SQLException {
        return executeSql("EXPLAIN ANALYZE " + sql).stream().map(List::getFirst).collect(Collectors.joining("\n"));
    }

    private List<List<String>> executeSql(String sql) throws SQLException {
        return LocalCluster.executeSql(connection, sql);
    }
}
