package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load label compares the source rows of a transaction whose written rows it cannot compare. */
class LabelSourceTest extends ClientTestBase {
    private static final String MERGE = """
            MERGE INTO t USING s ON t.n = s.n WHEN MATCHED THEN UPDATE SET v = t.v + s.v
            WHEN NOT MATCHED THEN INSERT VALUES (s.n, s.v)""";

    private Connection labelled;

    @BeforeEach
    void createTarget() throws SQLException {
        labelled = openConnection(1, Map.of("preferQueryMode", "simple"));
        query(renewLabel(labelled), "CREATE TABLE t (n int, v int); INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)");
        query(labelled, "SET load_label = 'monday'");
    }

    @AfterEach
    void closeLabelled() throws SQLException {
        labelled.close();
    }

    /** The digest of s covers hidden rows, which the reader's condition must therefore not select. */
    @Test
    void repetitionDoesNotShowWhetherAHiddenRowMatches() throws SQLException {
        readSourceUnderPolicy("false");
        execute(
                "CREATE VIEW joined AS SELECT * FROM s JOIN (VALUES (1), (2)) admitted (n) USING (n); GRANT SELECT ON joined TO PUBLIC");
        String sql = "UPDATE t SET v = v + (SELECT count(*) FROM joined WHERE v > %d)";
        for (int guess : List.of(6999, 7000, 6999, 7000)) {
            query(labelled, "SET load_label = '" + guess + "'");
            query(renewLabel(labelled), sql.formatted(guess));
        }

        execute("INSERT INTO s VALUES (3, 7000)");

        for (int guess : List.of(6999, 7000)) {
            query(labelled, "SET load_label = '" + guess + "'");
            assertFails(renewLabel(labelled), sql.formatted(guess), "42710");
        }
    }

    @Test
    void repetitionIgnoresTheRowsThatAPolicyOrItsReaderExcludes() throws SQLException {
        readSourceUnderPolicy("n < 3");
        String sql = "UPDATE t SET v = v + (SELECT count(*) FROM s WHERE v < 9)";
        query(renewLabel(labelled), sql);

        execute("INSERT INTO s VALUES (2, 9), (3, 5)");

        query(renewLabel(labelled), sql);
        assertThat(query("SELECT v FROM t WHERE n = 1")).containsExactly("11");
    }

    private void readSourceUnderPolicy(String condition) throws SQLException {
        execute("""
                CREATE TABLE s AS SELECT 1 n, 5 v;
                CREATE POLICY visible ON s USING (%2$s);
                ALTER TABLE s ENABLE ROW LEVEL SECURITY;
                CREATE ROLE %1$s_reader;
                GRANT USAGE ON SCHEMA %1$s TO PUBLIC;
                GRANT ALL ON s, t TO PUBLIC""".formatted(schemaName, condition));
        query(renewLabel(labelled), "SET ROLE " + schemaName + "_reader");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                MERGE,
                MERGE + "; TRUNCATE s",
                "UPDATE s SET v = abs(v); " + MERGE + "; TRUNCATE s",
                "UPDATE s SET v = t.n FROM t WHERE t.n = s.n; " + MERGE + "; TRUNCATE s",
                "INSERT INTO s SELECT n, 1 FROM t WHERE n = 3; " + MERGE + "; TRUNCATE s",
                "DELETE FROM t USING s WHERE t.n = s.n",
                "DELETE FROM t WHERE EXISTS (SELECT FROM s WHERE s.n = t.n) RETURNING n",
                "UPDATE t SET v = v + (SELECT max(n) FROM s)",
                "WITH c AS (SELECT n FROM s) UPDATE t SET v = v + 1 FROM c a, c b WHERE t.n = a.n AND a.n = b.n",
                "DELETE FROM t WHERE n = 3; INSERT INTO t SELECT * FROM s; TRUNCATE s",
                "INSERT INTO t SELECT s.n + 5, s.v FROM s JOIN t USING (n); DELETE FROM t WHERE n = 3",
                "CREATE TEMP TABLE x AS SELECT n FROM s JOIN t USING (n); DELETE FROM t USING x WHERE t.n = x.n; DROP TABLE x"
            })
    void sameStatementsSucceedOnlyWithTheSameSourceRows(String sql) throws SQLException {
        for (String persistence : List.of("", "TEMP")) {
            runUnlabelled("CREATE " + persistence + " TABLE s AS SELECT 1 n, 5 v");
            query(labelled, "SET load_label = 'monday " + persistence + "'");
            query(renewLabel(labelled), sql);
            List<String> expectedRows = query("SELECT * FROM t ORDER BY n, v");

            // The TRUNCATE of a new table is no repetition.
            runUnlabelled(
                    sql.endsWith("TRUNCATE s")
                            ? "INSERT INTO s VALUES (1, 5)"
                            : "DROP TABLE s; CREATE " + persistence + " TABLE s AS SELECT 1 n, 5 v");
            query(renewLabel(labelled), sql);
            runUnlabelled("TRUNCATE s; INSERT INTO s VALUES (2, 5)");
            assertFails(renewLabel(labelled), sql, "42710");

            assertThat(query(renewLabel(labelled), "SELECT * FROM s")).containsExactly("2|5");
            assertThat(query("SELECT * FROM t ORDER BY n, v")).isEqualTo(expectedRows);
            runUnlabelled("DROP TABLE s; TRUNCATE t; INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE t SET v = t.v + 1 FROM s WHERE t.n = s.n | UPDATE s SET v = 7; ALTER TABLE s ADD other text
            UPDATE t SET v = t.v + 1 FROM s WHERE t.n = s.n AND s.v = 5 | INSERT INTO s VALUES (3, 6)
            UPDATE t SET v = t.v + s.v FROM s WHERE t.n = s.n | TRUNCATE s; INSERT INTO s VALUES (2, 0); INSERT INTO s VALUES (1, 5)
            UPDATE t SET v = t.v + s.v FROM s WHERE t.n = s.n; TRUNCATE s | SELECT 1
            UPDATE t SET v = t.v + s.v FROM s WHERE t.n = s.n; DELETE FROM s | INSERT INTO s VALUES (3, 6)
            INSERT INTO s VALUES (3, 6); UPDATE t SET v = (SELECT count(*) FROM s) | SELECT 1
            UPDATE t SET v = v + (SELECT max(v) FROM t) + (SELECT count(*) FROM s) | SELECT 1
            DELETE FROM t WHERE n = 3; INSERT INTO t SELECT * FROM s; TRUNCATE s | SELECT 1
            CREATE TEMP TABLE x AS SELECT * FROM t; UPDATE t SET v = x.v + 1 FROM x WHERE t.n = x.n; DROP TABLE x | SELECT 1
            UPDATE t SET v = v + 1 WHERE n IN (SELECT n FROM s WHERE CASE WHEN n = t.n - 1 THEN false ELSE n = 1 END) | SELECT 1
            """)
    void changeThatTheStatementsDoNotReadOrHaveMadeIsARepetition(String sql, String change) throws SQLException {
        execute("CREATE TABLE s (n int, v int)", "INSERT INTO s VALUES (1, 5), (2, 0)");
        query(renewLabel(labelled), sql);
        List<String> expectedRows = query("SELECT * FROM t ORDER BY n, v");
        runUnlabelled(change);

        query(renewLabel(labelled), sql);

        assertThat(query("SELECT * FROM t ORDER BY n, v")).isEqualTo(expectedRows);
    }

    @Test
    void otherDefinitionOfANestedViewIsAnError() throws SQLException {
        runUnlabelled("CREATE VIEW base AS SELECT 1 n, 5 v; CREATE VIEW s AS SELECT * FROM base");
        query(renewLabel(labelled), MERGE);
        query(renewLabel(labelled), MERGE);
        runUnlabelled("CREATE OR REPLACE VIEW base AS SELECT 2 n, 5 v");

        assertFails(renewLabel(labelled), MERGE, "42710");
    }

    @Test
    void otherValueOfAnyTypeIsAnError() throws SQLException {
        String sql = "UPDATE t SET v = v + length(s::text) FROM s";
        List<String> values = List.of(
                "'1 mon'::interval",
                "'30 days'::interval",
                "NULL::text",
                "''::text",
                "'\\x00'::bytea",
                "1.5::real",
                "'{\"a\": 1}'::jsonb",
                "'{\"a\": 2}'::json",
                "ARRAY[1, NULL]",
                "named_struct('a', 1)",
                "map(ARRAY['a'], ARRAY[2])",
                "'2026-01-01Z'::timestamptz");
        runUnlabelled("CREATE TABLE s AS SELECT true x");
        query(renewLabel(labelled), sql);
        for (String value : values) {
            runUnlabelled("DROP TABLE s; CREATE TABLE s AS SELECT " + value + " x");
            assertFails(renewLabel(labelled), "/* " + value + " */" + sql, "42710");
            query(labelled, "SET load_label = 'value " + values.indexOf(value) + "'");
            query(renewLabel(labelled), sql);
        }
    }

    @Test
    void filterThatFailsOnlyOnRowsWhichTheStatementSkipsDoesNotFailIt() throws SQLException {
        execute("TRUNCATE t", "CREATE TABLE s AS SELECT 1 n, 0 v");

        query(renewLabel(labelled), "DELETE FROM t USING s WHERE t.n = s.n AND 1 / s.v = 1");

        assertThat(query("SELECT has_load_label('t', 'monday')")).containsExactly("t");
    }

    @Test
    void preparedStatementInABlockIsComparedAfterARollbackToASavepoint() throws SQLException {
        execute("CREATE TABLE s AS SELECT 1 n, 5 v", "CREATE TABLE other AS SELECT 3 n");
        query(renewLabel(labelled), "PREPARE upsert AS " + MERGE);
        query(
                renewLabel(labelled),
                "BEGIN; SAVEPOINT a; DELETE FROM t USING other; ROLLBACK TO a; EXECUTE upsert; COMMIT");
        execute("UPDATE other SET n = 2");
        query(renewLabel(labelled), "EXECUTE upsert");
        execute("UPDATE s SET v = 6");

        assertFails(renewLabel(labelled), "EXECUTE upsert", "42710");
        assertThat(query("SELECT v FROM t ORDER BY n")).containsExactly("15", "20", "30");
    }

    private void runUnlabelled(String sql) throws SQLException {
        query(renewLabel(labelled), "SET LOCAL load_label = ''; " + sql);
    }
}
