package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JoinRollupTest extends DerivedDataTestBase {
    private static final String ROWS = " FROM scans s JOIN facts f ON f.id = s.fact_id";
    private static final String CREATE_TOTALS =
            "CREATE ROLLUP totals AS SELECT dock, kind, status, sum(fee), sum(price), count(DISTINCT customer)" + ROWS
                    + " GROUP BY 1, 2, 3";
    private static final String TOTALS =
            "SELECT dock, status, count(*), sum(fee), sum(price)" + ROWS + " GROUP BY 1, 2";

    @BeforeEach
    void createScans() throws SQLException {
        createScanTable();
    }

    @Test
    void coversConditionsAndAggregatesOfBothTables() throws SQLException {
        execute(CREATE_TOTALS);
        assertThat(execute("SELECT table_name, coverage, error FROM system.rollups"))
                .isEqualTo("[[scans, 1, null]]");
        for (String sql : List.of(
                TOTALS,
                "SELECT count(DISTINCT customer), sum(fee) FROM facts, scans WHERE fact_id = id AND dock > 1 AND status <> 's1'",
                "SELECT part, shift, sum(price)" + ROWS + " WHERE part IN (1, 2) AND shift > 0 GROUP BY CUBE (1, 2)",
                "SELECT count(*)" + ROWS + " WHERE (part = 1 AND kind = 2) OR (part = 2 AND kind IS NULL)",
                "SELECT name, sum(fee), sum(factor)" + ROWS + " JOIN kinds USING (kind) WHERE factor > 3 GROUP BY 1",
                "SELECT a, b FROM (SELECT sum(fee) a%s WHERE part = 1) x, (SELECT sum(fee) b%1$s WHERE part = 2) y"
                        .formatted(ROWS))) {
            assertCovered(sql);
        }
        checkResult("SELECT count(*), sum(fee)" + ROWS + " WHERE part = 9");
        for (String rows : List.of("scans", "scans JOIN facts ON id = dock", "scans LEFT JOIN facts ON id = fact_id")) {
            assertThat(execute("EXPLAIN SELECT sum(fee) FROM " + rows))
                    .contains("Rollup totals does not match: the query lacks its join");
        }
    }

    @Test
    void refusesSelfJoin() {
        assertFails(
                "CREATE ROLLUP totals AS SELECT p.id, sum(c.price) FROM facts c JOIN facts p ON c.kind = p.id GROUP BY 1",
                "0A000",
                "two different tables");
    }

    @Test
    void aMissingEntryGivesAnOrdinaryJoin() throws Exception {
        execute(CREATE_TOTALS);
        execute("SET query_cache = on; SET max_query_attempts = 1; SET deletion_vectors = always");
        for (String change : List.of(
                "DELETE FROM facts WHERE id % 10 = 3",
                "INSERT INTO facts " + selectFacts(1, 50, "7"), "UPDATE scans SET fee = 0 WHERE dock = 1")) {
            checkResult(TOTALS);
            execute("BEGIN; " + change);
            assertThat(execute("EXPLAIN ANALYZE " + TOTALS))
                    .contains("Plan Revisions: 1", "it does not cover all files");
            checkResult(TOTALS);
            execute("CREATE TEMP TABLE copied ON COMMIT DROP AS SELECT sum(fee)" + ROWS);
            assertThat(execute("TABLE copied")).isEqualTo(execute("SELECT sum(abs(fee))" + ROWS));
            execute("COMMIT");
            waitUntilCovered(TOTALS);
        }
        damageDerivedFiles(new Random(1));
        execute("SET query_cache = off");
        checkResult(TOTALS);
        waitUntilCovered(TOTALS);
    }

    @Test
    void followsTheSchemaOfTheSecondTable() throws SQLException {
        execute(CREATE_TOTALS);
        execute("BEGIN; DROP TABLE facts; SELECT sum(fee) FROM scans; ROLLBACK");
        assertCovered(TOTALS);
        execute("ALTER TABLE facts RENAME price TO cost; ALTER TABLE facts ADD price int");
        assertCovered("SELECT sum(cost)" + ROWS);
        checkResult(TOTALS);
        execute("ALTER TABLE facts ALTER cost TYPE numeric(20,2)");
        waitUntilCovered("SELECT sum(cost)" + ROWS);
        execute("ALTER TABLE facts DROP cost");
        checkResult("SELECT sum(fee)" + ROWS);
        execute("DROP TABLE facts; CREATE TABLE facts AS SELECT 1 AS id");
        checkResult("SELECT sum(fee)" + ROWS);
        Await.waitUntil(
                "the derived files are deleted", () -> listDerivedFiles().isEmpty());
        assertThat(execute("SELECT error IS NOT NULL FROM system.rollups")).isEqualTo("[[t]]");
    }

    @Test
    void needsBothTablesAndBypassesNoPolicy() throws SQLException {
        execute(CREATE_TOTALS);
        execute("CREATE ROLE clerk; GRANT ALL ON SCHEMA %s TO clerk; ALTER TABLE scans OWNER TO clerk; SET ROLE clerk"
                .formatted(schemaName));
        assertFails(TOTALS, "42501", "permission denied");
        execute("RESET ROLE; GRANT SELECT ON facts TO clerk; SET ROLE clerk");
        assertCovered(TOTALS);
        assertFails("CREATE ROLLUP other AS SELECT count(*)" + ROWS, "42501", "must be owner");
        execute(
                "RESET ROLE; ALTER TABLE facts ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON facts USING (id < 4); SET ROLE clerk");
        assertThat(execute("SELECT count(*)" + ROWS)).isEqualTo("[[6]]");
    }

    @Test
    void isNotUsedWithAConditionFromAboveASecurityBarrier() throws SQLException {
        String query = "SELECT part, sum(fee)" + ROWS + " WHERE kind = 1 GROUP BY 1";
        execute("CREATE ROLLUP totals AS %s; CREATE VIEW fees AS %1$s".formatted(query));
        execute("CREATE ROLE viewer; GRANT ALL ON SCHEMA %s TO viewer; GRANT SELECT ON fees TO viewer"
                .formatted(schemaName));
        // Only a condition on a readable partition key passes the barrier of a join.
        execute("GRANT SELECT (part) ON facts TO viewer");
        execute("SET ROLE viewer; SELECT * FROM fees WHERE part = 1; RESET ROLE");
        assertThat(execute("SELECT use_count FROM system.rollups")).isEqualTo("[[0]]");
        execute("SET ROLE viewer; SELECT * FROM fees; RESET ROLE");
        assertThat(execute("SELECT use_count FROM system.rollups")).isEqualTo("[[1]]");
    }

    @Test
    void isListedOnlyForRolesThatMayReadBothTables() throws SQLException {
        String errors = "SELECT error FROM system.rollups";
        execute("CREATE ROLLUP totals AS SELECT sum(code::int)" + ROWS);
        execute("CREATE ROLE auditor; GRANT ALL ON SCHEMA %s TO auditor; ALTER TABLE scans OWNER TO auditor"
                .formatted(schemaName));
        execute("SET ROLE auditor");
        assertThat(execute(errors)).isEqualTo("[]");
        execute("BEGIN; ALTER TABLE scans ALTER fact_id TYPE float8");
        assertThat(execute(errors)).doesNotContain("code ");
        execute("ROLLBACK; RESET ROLE; GRANT SELECT ON facts TO auditor; SET ROLE auditor");
        assertThat(execute(errors)).contains("code ");
        execute("RESET ROLE; REVOKE USAGE ON SCHEMA %s FROM auditor; SET ROLE auditor".formatted(schemaName));
        assertThat(execute(errors)).isEqualTo("[]");
        execute("RESET ROLE; GRANT USAGE ON SCHEMA %s TO auditor".formatted(schemaName));
        execute("RESET ROLE; ALTER TABLE facts ENABLE ROW LEVEL SECURITY; SET ROLE auditor");
        assertThat(execute(errors)).isEqualTo("[]");
    }

    @Test
    void indexdefRecreatesARollupWithZeroUtcOffset() throws SQLException {
        execute("SET TIME ZONE 0; " + CREATE_TOTALS);
        String statements = execute("SELECT indexdef FROM pg_indexes").replaceAll("[\\[\\]]", "");
        execute("DROP ROLLUP totals");
        execute(statements);
        assertCovered(TOTALS);
    }

    @Test
    void rollupWithoutItsSecondTableIsAnInvalidIndex() throws SQLException {
        execute(CREATE_TOTALS);
        assertThat(execute("SELECT indisvalid FROM pg_index")).isEqualTo("[[t]]");
        execute("DROP TABLE facts");
        assertThat(execute("SELECT indisvalid FROM pg_index")).isEqualTo("[[f]]");
    }

    @Test
    void refusesKeysThatOverlapManyFiles() throws SQLException {
        execute("INSERT INTO facts " + selectFacts(1, 8000, "4 + i % 13"));
        execute(CREATE_TOTALS);
        assertThat(execute("SELECT coverage, error FROM system.rollups"))
                .contains("[[0, ", "overlaps more than 16 files");
        assertThat(execute("EXPLAIN " + TOTALS)).contains("overlaps more than 16 files");
        checkResult("SELECT count(*)" + ROWS + " WHERE part < 3");
    }

    @Test
    void repeatedJoinGetsAnAutomaticRollup() throws SQLException {
        execute("""
                CREATE TABLE orders PARTITIONED BY (day) AS SELECT i AS id, i % 5 AS level, i / 200000 AS day FROM generate_series(1, 599999) i;
                CREATE TABLE items PARTITIONED BY (batch) AS SELECT i / 2 AS id, i % 997 AS cost, i / 300000 AS batch FROM generate_series(1, 1199999) i""");
        AtomicInteger queryCount = new AtomicInteger();
        String sql = "SELECT level, sum(cost), max(cost::text) FROM orders JOIN items USING (id) GROUP BY 1";
        Await.waitUntil("an automatic rollup covers the query", () -> {
            execute("SET query_cache = on; SET query_cache_tag = '%d'; %s"
                    .formatted(queryCount.incrementAndGet(), sql));
            return readCounter(sql, "rollup files") > 0;
        });
        checkResult(sql);
        assertThat(execute("SELECT table_name, definition FROM system.rollups"))
                .startsWith("[[items, ")
                .endsWith("by [level, batch, day] joined with orders]]");
    }

    private void waitUntilCovered(String sql) {
        Await.waitUntil("all pairs are covered", () -> {
            boolean isCovered = readCounter(sql, "rollup files") > 0;
            checkResult(sql);
            return isCovered;
        });
    }

    private void assertCovered(String sql) throws SQLException {
        assertThat(readCounter(sql, "rollup files")).as(sql).isPositive();
        checkResult(sql);
    }
}
