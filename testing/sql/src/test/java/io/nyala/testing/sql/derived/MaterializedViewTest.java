package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MaterializedViewTest extends DerivedDataTestBase {
    @Test
    void keepsItsRowsUntilAnAtomicRefresh() throws SQLException {
        execute("""
                CREATE MATERIALIZED VIEW ranked (name, total) PARTITIONED BY (name) SORT BY (total) AS
                SELECT name, sum(factor), rank() OVER (ORDER BY sum(factor)) FROM kinds GROUP BY name""");
        String rows = "SELECT total, rank FROM %s.ranked ORDER BY name".formatted(schemaName);
        execute(
                "DELETE FROM kinds WHERE factor > 3; ALTER TABLE kinds RENAME factor TO weight; ALTER TABLE kinds RENAME TO renamed");
        assertThat(execute("EXPLAIN SELECT name, sum(weight) FROM renamed GROUP BY name"))
                .doesNotContain("ranked");
        execute("BEGIN; REFRESH MATERIALIZED VIEW CONCURRENTLY ranked");
        assertThat(cluster.executeSql(1, rows)).hasToString("[[11, 3], [7, 1], [9, 2]]");
        assertThat(execute(rows)).isEqualTo("[[2, 1], [3, 2]]");
        execute("COMMIT");
        assertThat(cluster.executeSql(1, rows)).hasToString("[[2, 1], [3, 2]]");
        assertThat(execute("SHOW CREATE VIEW ranked"))
                .contains("CREATE MATERIALIZED VIEW", "PARTITIONED BY (name) SORT BY (total) AS", "sum(weight)");

        execute("BEGIN; REFRESH MATERIALIZED VIEW ranked");
        cluster.executeSql(1, "TRUNCATE %s.renamed; REFRESH MATERIALIZED VIEW %1$s.ranked".formatted(schemaName));
        assertFails("COMMIT", "40001", "ranked");
        assertThat(execute(rows)).isEqualTo("[]");
    }

    @Test
    void failedRefreshKeepsTheRowsAndAnUnpopulatedViewHasNone() throws SQLException {
        execute(
                "CREATE MATERIALIZED VIEW inverse AS SELECT min(60 / factor) FROM kinds WITH NO DATA; CREATE VIEW above AS SELECT * FROM inverse");
        assertFails("SELECT count(*) FROM above", "55000", "has not been populated");
        assertThat(execute("SELECT matviewname, ispopulated FROM pg_matviews")).isEqualTo("[[inverse, f]]");
        execute("REFRESH MATERIALIZED VIEW inverse; INSERT INTO kinds VALUES (0, '', 0)");
        assertFails("REFRESH MATERIALIZED VIEW inverse", "22012", "division by zero");
        assertThat(execute("TABLE above")).isEqualTo("[[8]]");
        execute("REFRESH MATERIALIZED VIEW inverse WITH NO DATA");
        assertFails("TABLE inverse", "55000", "has not been populated");
    }

    @Test
    void isReadOnlyAndDependsOnItsRelations() throws SQLException {
        execute("""
                CREATE VIEW below AS SELECT kind, factor FROM kinds; CREATE MATERIALIZED VIEW stored AS SELECT factor, is_open FROM below, statuses;
                CREATE MATERIALIZED VIEW IF NOT EXISTS stored AS SELECT 1; CREATE VIEW above AS TABLE stored;
                CREATE INDEX ON stored (factor); COMMENT ON MATERIALIZED VIEW stored IS 'note'; ALTER MATERIALIZED VIEW stored RENAME factor TO weight""");
        for (String sql : List.of(
                "INSERT INTO stored VALUES (1)",
                "UPDATE stored SET weight = 1",
                "DELETE FROM stored",
                "TRUNCATE stored",
                "MERGE INTO stored USING kinds ON false WHEN MATCHED THEN DELETE",
                "ALTER TABLE stored ADD c int",
                "ALTER TABLE stored DROP weight",
                "DROP TABLE stored",
                "DROP VIEW stored",
                "CREATE OR REPLACE VIEW stored AS SELECT 1",
                "REFRESH MATERIALIZED VIEW kinds",
                "DROP MATERIALIZED VIEW below")) {
            assertFails(sql, "42809", "is not a");
        }
        for (String sql : List.of(
                "DROP VIEW below",
                "DROP TABLE statuses",
                "ALTER TABLE statuses DROP is_open",
                "DROP MATERIALIZED VIEW stored")) {
            assertFails(sql, "2BP01", "depend");
        }
        execute("REFRESH MATERIALIZED VIEW stored; DROP MATERIALIZED VIEW stored CASCADE");
        execute("UNDROP TABLE stored; REFRESH MATERIALIZED VIEW stored; CREATE VIEW above AS TABLE stored");
        execute("DROP TABLE kinds CASCADE");
        assertThat(execute("SHOW TABLES")).doesNotContain("stored", "above");
        assertFails("UNDROP TABLE stored", "42P01", "has been dropped");
        assertFails(
                "CREATE TEMP TABLE scratch (id int); CREATE MATERIALIZED VIEW stored AS TABLE scratch",
                "0A000",
                "temporary");

        execute("BEGIN; CREATE MATERIALIZED VIEW stored AS TABLE statuses WITH NO DATA");
        cluster.executeSql(1, "ALTER TABLE %s.statuses DROP is_open".formatted(schemaName));
        assertFails("COMMIT", "40001", "");
    }

    @Test
    void refreshRunsAsTheOwner() throws SQLException {
        execute("""
                CREATE ROLE s1; CREATE ROLE reader; GRANT ALL ON SCHEMA %s TO s1, reader; GRANT SELECT ON statuses TO s1;
                INSERT INTO statuses VALUES (current_user, true); ALTER TABLE statuses ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON statuses USING (status IN (current_user, session_user)); SET ROLE s1;
                CREATE MATERIALIZED VIEW own AS SELECT status FROM statuses; GRANT SELECT ON own TO reader; RESET ROLE""".formatted(schemaName));
        execute("REFRESH MATERIALIZED VIEW own; SET ROLE reader");
        assertThat(execute("TABLE own")).isEqualTo("[[s1]]");
        assertFails("REFRESH MATERIALIZED VIEW own", "42501", "must be owner of materialized view");
        execute("RESET ROLE; REVOKE SELECT ON statuses FROM s1");
        assertFails("REFRESH MATERIALIZED VIEW own", "42501", "permission denied for table statuses");
    }
}
