package io.nyala.testing.sql.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Has the plan of a prepared query stored, and then changes each input of the analyzer and of the optimizer. */
class PreparedPlanTest extends CacheTestBase {
    private static final String EXECUTE = "EXECUTE prepared_query";

    @BeforeEach
    void disableQueryCache() throws SQLException {
        execute("SET query_cache = off");
    }

    @Test
    void eachParameterValueHasItsOwnPlan() throws SQLException {
        double formerCount = readReuseCount();
        try (PreparedStatement statement = session.prepareStatement("SELECT min(id) FROM facts WHERE part = ?")) {
            for (int index = 0; index < 12; index++) {
                statement.setInt(1, 1 + index % 2);
                ResultSet rows = statement.executeQuery();
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(1 + index % 2);
            }
        }
        assertThat(readReuseCount()).isGreaterThan(formerCount);
    }

    @Test
    void equalValuesWithDifferentTextsHaveDifferentPlans() throws SQLException {
        execute("PREPARE prepared_query(numeric, float8, interval) AS SELECT $1::text, $2::text, $3::text");
        for (String values : List.of("1.0, 0, 1 day", "1.00, 0, 1 day", "1.0, -0, 1 day", "1.0, 0, 24:00:00")) {
            for (int index = 0; index < 4; index++) {
                assertThat(execute(EXECUTE + "('" + values.replace(", ", "', '") + "')"))
                        .isEqualTo("[[%s]]", values);
            }
        }
    }

    @Test
    void changesOfOtherTablesKeepThePlan() throws SQLException {
        execute("PREPARE prepared_query AS SELECT sum(id) FROM facts");
        storePlan(session);
        execute("INSERT INTO kinds VALUES (9, 'added', 1)");
        double formerCount = readReuseCount();
        assertThat(execute(EXECUTE)).isEqualTo("[[18003000]]");
        assertThat(readReuseCount()).isEqualTo(formerCount + 1);
    }

    @Test
    void changedRowsAndDefinitionsApply() throws SQLException {
        checkChanges(
                "SELECT count(*), sum(kind) FROM facts WHERE part > 3",
                "INSERT INTO facts (kind, part) VALUES (1, 5)",
                "BEGIN; INSERT INTO facts (kind, part) VALUES (2, 5); SAVEPOINT inserted",
                "DELETE FROM facts WHERE id = 4",
                "ROLLBACK TO inserted",
                "ROLLBACK",
                "UPDATE facts SET kind = 7 WHERE id = 5",
                "ALTER TABLE facts DROP PARTITION (part = 4)",
                "ALTER TABLE facts RENAME kind TO former_kind; ALTER TABLE facts RENAME id TO kind",
                "ALTER TABLE facts DROP COLUMN kind; ALTER TABLE facts ADD COLUMN kind int",
                "TRUNCATE facts",
                "DROP TABLE facts; CREATE VIEW facts AS SELECT kind, 4 AS part FROM kinds",
                "CREATE OR REPLACE VIEW facts AS SELECT kind, factor AS part FROM kinds");
    }

    @Test
    void searchPathAndTemporaryTablesApply() throws SQLException {
        checkChanges(
                "SELECT sum(kind) FROM kinds",
                "CREATE TEMPORARY TABLE kinds AS SELECT 70 AS kind",
                "INSERT INTO kinds VALUES (1)",
                "DROP TABLE kinds; CREATE TEMPORARY TABLE kinds AS SELECT 80 AS kind",
                "DROP TABLE kinds",
                "CREATE SCHEMA other; CREATE TABLE other.kinds AS SELECT 90 AS kind; SET search_path = other");
    }

    @Test
    void timeZoneApplies() throws SQLException {
        checkChanges(
                "SELECT count(*) FROM facts WHERE at::date = '2025-03-01' AND id > extract(hour FROM to_timestamp(0))",
                "SET TIME ZONE 'Asia/Tokyo'",
                "SET TIME ZONE 'Asia/Kolkata'");
    }

    @Test
    void pinnedSnapshotKeepsItsPlan() throws SQLException {
        String prepare = "PREPARE prepared_query AS SELECT count(*) FROM facts";
        execute(prepare);
        try (Connection reader = openSession(0)) {
            LocalCluster.executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + prepare);
            storePlan(reader);
            appendFile();
            assertThat(storePlan(session)).isEqualTo("[[6010]]");
            assertThat(storePlan(reader)).isEqualTo("[[6000]]");
            LocalCluster.executeSql(reader, "COMMIT");
            assertThat(LocalCluster.executeSql(reader, EXECUTE)).hasToString("[[6010]]");
        }
    }

    @Test
    void revokedPrivilegeApplies() throws SQLException {
        execute(
                "CREATE USER reader PASSWORD 'secret'; GRANT USAGE ON SCHEMA %s TO reader; GRANT SELECT ON facts TO reader"
                        .formatted(schemaName));
        try (Connection reader =
                configureSession(DriverManager.getConnection(cluster.getJdbcUrl(0), "reader", "secret"))) {
            LocalCluster.executeSql(reader, "PREPARE prepared_query AS SELECT sum(id) FROM facts");
            storePlan(reader);
            execute("REVOKE USAGE ON SCHEMA " + schemaName + " FROM reader");
            assertFails(reader, EXECUTE, "42P01");
            execute("GRANT USAGE ON SCHEMA " + schemaName + " TO reader; REVOKE SELECT ON facts FROM reader");
            assertFails(reader, EXECUTE, "42501");
        }
    }

    @Test
    void stableAndVolatileFunctionsAreEvaluatedAgain() throws SQLException {
        for (String expression : List.of(
                "now()",
                "statement_timestamp()",
                "localtime",
                "lower('NOW')::timestamptz",
                "(SELECT max(now() - at) FROM facts WHERE id = factor)",
                "(SELECT min(step) FROM generate_series(now(), '3000-01-01', '2000 years') step)",
                "random()",
                "current_setting('app.counter')")) {
            execute("DEALLOCATE ALL; PREPARE prepared_query AS SELECT " + expression + " FROM kinds WHERE kind = 1");
            String formerRows = "";
            for (int index = 0; index < 5; index++) {
                execute("SET app.counter = " + index);
                String rows = execute(EXECUTE);
                assertThat(rows).as(expression).isNotEqualTo(formerRows);
                formerRows = rows;
            }
        }
    }

    /** Asserts that each of changes alters the result of sql, and that of its prepared form equally. */
    private void checkChanges(String sql, String... changes) throws SQLException {
        execute("PREPARE prepared_query AS " + sql);
        for (String change : changes) {
            String formerRows = storePlan(session);
            execute(change);
            assertThat(execute(EXECUTE)).as(change).isEqualTo(execute(sql)).isNotEqualTo(formerRows);
        }
    }

    /** Executes the prepared query until its plan is reused, and returns its rows. */
    private static String storePlan(Connection connection) throws SQLException {
        double formerCount = readReuseCount();
        String rows = "";
        for (int index = 0; index < 4; index++) {
            rows = LocalCluster.executeSql(connection, EXECUTE).toString();
        }
        assertThat(readReuseCount()).isGreaterThan(formerCount);
        return rows;
    }

    private static double readReuseCount() {
        return cluster.readMetric("worker-1", "nyala_reused_plans_total");
    }
}
