package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Only an execution runs the calls that an analysis folds, and it runs each once. */
class DefinitionEffectTest extends ClientTestBase {
    /** Appends a character to the setting app.calls, and returns a small positive number. */
    private static final String CALL =
            "least(length(set_config('app.calls', current_setting('app.calls') || 'x', false)), 1)";

    private static final List<String> FOLDED_CLAUSES = List.of(
            "SELECT id FROM t LIMIT %s",
            "SELECT id FROM t OFFSET %s",
            "SELECT id FROM t ORDER BY id FETCH FIRST (%s) ROWS WITH TIES",
            "SELECT sum(id) OVER (ORDER BY id ROWS %s PRECEDING) AS id FROM t",
            "SELECT sum(id) OVER (ORDER BY id RANGE %s PRECEDING) AS id FROM t",
            "SELECT id FROM t TABLESAMPLE BERNOULLI (%s)");

    @BeforeEach
    void createTables() throws SQLException {
        execute(
                "CREATE TABLE t AS SELECT 1 AS id",
                "CREATE TABLE target (id int PRIMARY KEY)",
                "CREATE FUNCTION count_call() RETURNS int RETURN " + CALL,
                "SET app.calls = ''");
    }

    static Stream<String> listQueries() {
        return FOLDED_CLAUSES.stream()
                .flatMap(clause -> Stream.of(clause.formatted(CALL), clause.formatted("count_call()")));
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void onlyAnExecutionRunsACall(String query) throws SQLException {
        for (String sql : List.of(
                "CREATE VIEW v AS " + query,
                "CREATE OR REPLACE VIEW v AS " + query,
                "CREATE VIEW outer_view AS TABLE v",
                "CREATE MATERIALIZED VIEW m AS TABLE v WITH NO DATA",
                "CREATE TABLE copy AS TABLE v WITH NO DATA",
                "CREATE POLICY p ON target USING (id IN (" + query + "))",
                "ALTER POLICY p ON target WITH CHECK (id IN (TABLE v))",
                "CREATE FUNCTION get_outer() RETURNS int RETURN count_call()",
                "CREATE FUNCTION get_quoted() RETURNS int LANGUAGE sql AS 'SELECT count_call()'",
                "CREATE TABLE alike (LIKE v)",
                "ALTER TABLE t RENAME id TO number",
                "ALTER TABLE t RENAME TO renamed",
                "SELECT definition FROM pg_views",
                "SELECT definition FROM pg_matviews",
                "SELECT view_definition FROM information_schema.views",
                "SELECT pg_get_viewdef('v'), pg_get_viewdef('outer_view'), pg_get_viewdef('m')",
                "SELECT qual, with_check FROM pg_policies",
                "SELECT prosrc, pg_get_functiondef(oid) FROM pg_proc",
                "SHOW CREATE VIEW v",
                "SHOW CREATE TABLE target",
                "SHOW CREATE TABLE m",
                "SELECT pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid) FROM pg_policy",
                "SHOW FUNCTIONS",
                "DESCRIBE v",
                "DROP MATERIALIZED VIEW m",
                "UNDROP TABLE m",
                "EXPLAIN TABLE v",
                "EXPLAIN INSERT INTO target TABLE v",
                "EXPLAIN DELETE FROM target WHERE id IN (TABLE v)",
                "EXPLAIN UPDATE target SET id = get_outer() WHERE id IN (TABLE v)",
                "EXPLAIN MERGE INTO target USING v ON v.id = target.id WHEN MATCHED THEN DELETE",
                "PREPARE inserting AS INSERT INTO target TABLE v",
                "PREPARE prepared AS TABLE v",
                "EXPLAIN EXECUTE prepared")) {
            execute(sql);
            assertThat(query("SHOW app.calls")).as(sql).containsExactly("");
        }
        try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM v WHERE id = ?")) {
            assertThat(statement.getMetaData().getColumnCount()).isOne();
        }
        assertThat(query("SHOW app.calls")).as("Describe").containsExactly("");

        for (String sql : List.of(
                "TABLE outer_view",
                "EXECUTE prepared",
                "EXPLAIN ANALYZE TABLE v",
                "INSERT INTO target TABLE v",
                "INSERT INTO target TABLE v ON CONFLICT DO NOTHING")) {
            execute("SET app.calls = ''", sql);
            assertThat(query("SHOW app.calls")).as(sql).containsExactly("x");
        }
        execute("SET app.calls = ''", "SELECT * FROM v a, v b");
        assertThat(query("SHOW app.calls")).as("two references").containsExactly("xx");
    }

    @Test
    void explainRunsNoCallOfAStatement() throws SQLException {
        execute(
                "CREATE TABLE parts (id int, part int) PARTITIONED BY (part)",
                "EXPLAIN INSERT INTO parts PARTITION (part = count_call()) SELECT 1",
                "EXPLAIN SELECT * FROM t FOR SYSTEM_VERSION AS OF metadata_version() * count_call()");

        assertThat(query("SHOW app.calls")).containsExactly("");
    }

    @Test
    void listingCallsNoSessionFunctionOfAView() throws SQLException {
        execute(
                "CREATE VIEW v AS SELECT 1 AS id",
                "CREATE OR REPLACE VIEW v AS SELECT 1 AS id LIMIT length(pg_get_viewdef('v'))");

        assertThat(query("SELECT pg_get_viewdef('v')"))
                .containsExactly("SELECT 1 AS id LIMIT length(pg_get_viewdef('v'));");
    }

    @Test
    void upsertUsesOneValueOfAVolatilePartition() throws SQLException {
        execute(
                "CREATE TABLE counters (id int, total int, bucket int, PRIMARY KEY (id, bucket)) PARTITIONED BY (bucket)",
                "INSERT INTO counters SELECT 1, 0, bucket FROM generate_series(0, 9) bucket");
        for (int count = 0; count < 6; count++) {
            execute("INSERT INTO counters PARTITION (bucket = floor(random() * 10)) VALUES (1, 1)"
                    + " ON CONFLICT (id, bucket) DO UPDATE SET total = counters.total + 1");
        }

        assertThat(query("SELECT count(*), sum(total) FROM counters")).containsExactly("10|6");
    }

    @Test
    void constantExpressionEvaluatesTheArgumentOfAFunctionOnce() throws SQLException {
        execute(
                "CREATE FUNCTION subtract_itself(x float8) RETURNS float8 RETURN x - x",
                "PREPARE prepared (float8, float8, float8) AS SELECT $1, $2 = $3");

        assertThat(query("EXECUTE prepared(subtract_itself(random()), random(), random())"))
                .containsExactly("0|f");
    }
}
