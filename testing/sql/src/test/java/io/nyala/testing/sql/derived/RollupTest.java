package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.io.File;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class RollupTest extends DerivedDataTestBase {
    private static final String CREATE_TOTALS =
            "CREATE ROLLUP totals AS SELECT kind, status, sum(price), avg(quantity) FROM facts GROUP BY 1, 2";
    private static final String TOTALS = "SELECT kind, count(*), sum(price) FROM facts GROUP BY kind";

    @Test
    void coversEachKindOfAggregateAndQuery() throws SQLException {
        execute("""
                CREATE ROLLUP totals AS SELECT kind, status, date_trunc('hour', at), local_at::date, avg(price), min(code), var_pop(quantity),
                    sum(price + coalesce(quantity, 0)), max_by(code, id), count(*) FILTER (WHERE quantity > 3), count(DISTINCT customer),
                    approx_count_distinct(quantity), approx_percentile(ratio, 0.99)
                FROM facts GROUP BY 1, 2, 3, 4""");
        for (String sql : List.of(
                "SELECT sum(price), count(price), avg(price), min(code), max_by(code, id), sum(price + coalesce(quantity, 0)) FROM facts",
                "SELECT kind % 2, stddev(quantity), var_pop(quantity), count(*) FILTER (WHERE quantity > 3) FROM facts GROUP BY 1",
                "SELECT part, count(DISTINCT customer), approx_count_distinct(quantity), approx_percentile(ratio, 0.99) FROM facts GROUP BY 1",
                "SELECT count(DISTINCT status), max(kind), avg(kind), sum(price) FILTER (WHERE status = 's1') FROM facts WHERE part > 0",
                "SELECT date_trunc('month', at), extract(dow FROM local_at), count(*) FROM facts GROUP BY 1, 2",
                "SELECT count(*) FROM facts WHERE at >= '2025-03-30' AND at < '2025-04-01 07:00' AND local_at < '2025-01-01'",
                "SELECT name, sum(price), sum(factor) FROM kinds JOIN facts USING (kind) LEFT JOIN statuses USING (status) WHERE is_open IS NOT TRUE GROUP BY 1",
                "SELECT count(*), sum(price) FROM facts WHERE kind NOT IN (SELECT factor FROM kinds)",
                "SELECT kind, status, grouping(kind), sum(price) FROM facts GROUP BY CUBE (kind, status)",
                "SELECT DISTINCT status FROM facts",
                "SELECT count(*), sum(price) FROM facts WHERE kind + length(status) = 99")) {
            assertUsesRollup(sql);
            assertThat(readCounter(sql, "rollup files")).as(sql).isPositive();
        }
        assertThat(readCounter("SELECT sum(price) FROM facts JOIN kinds ON part = factor", "rollup files"))
                .isEqualTo(2);
    }

    @Test
    void filtersEntriesOfManyBatches() throws SQLException {
        execute(
                "CREATE TABLE large AS SELECT 'k' || i % 7 AS kind, i % 1009 AS lane, i FROM generate_series(1, 30000) i");
        execute(
                "CREATE ROLLUP totals AS SELECT kind, lane, sum(i) FROM large GROUP BY 1, 2; CREATE ROLLUP too_fine AS SELECT DISTINCT i FROM large");
        assertThat(execute("SELECT coverage, error FROM system.rollups"))
                .isEqualTo("[[1, null], [0, a file has too many distinct keys]]");
        for (String condition : List.of("true", "kind = 'k4'", "kind <> 'k0' AND lane > 500")) {
            assertUsesRollup("SELECT kind, lane % 5, sum(i) FROM large WHERE " + condition + " GROUP BY 1, 2");
        }
        checkResult("SELECT i % 3, count(*) FROM large GROUP BY 1");
    }

    @Test
    void explainNamesTheReasonOfAMismatch() throws SQLException {
        execute(
                "CREATE ROLLUP totals AS SELECT kind, at::date, ratio, sum(price), sum(10 / kind) FROM facts WHERE quantity > 1 GROUP BY 1, 2, 3");
        String rows = " FROM facts WHERE quantity > 1";
        assertUsesRollup("SELECT at::date, ratio > 0, sum(price)" + rows + " GROUP BY 1, 2");
        assertMismatch("SELECT sum(price) FROM facts", "the query lacks a condition of its WHERE clause");
        assertMismatch("SELECT sum(id)" + rows, "it does not store sum(id)");
        assertMismatch("SELECT sum(price)" + rows + " AND status = 's1'", "its keys do not determine");
        assertMismatch("SELECT sum(price)" + rows + " AND at >= '2025-04-01 07:00'", "its keys do not determine");
        assertMismatch("SELECT ratio::text, count(*)" + rows + " GROUP BY 1", "its keys do not determine");
        assertMismatch(
                "SELECT sum(10 / kind)" + rows + " AND kind IN (SELECT factor FROM kinds)",
                "can fail for a row that the query excludes");
        execute("SET TIME ZONE 'Asia/Tokyo'");
        assertMismatch("SELECT at::date, sum(price)" + rows + " GROUP BY 1", "outside time zone Europe/Berlin");
        assertUsesRollup("SELECT kind, sum(price)" + rows + " GROUP BY 1");
    }

    @Test
    void aFileWhoseBuildFailsIsScanned() throws SQLException {
        execute("CREATE ROLLUP totals AS SELECT kind, sum(10 / kind) FROM facts GROUP BY 1");
        assertThat(execute("SELECT coverage, error FROM system.rollups")).isEqualTo("[[0, division by zero]]");
        assertUsesRollup("SELECT sum(10 / kind) FROM facts WHERE kind <> 0");
        assertFails("SELECT sum(10 / kind) FROM facts", "22012", "division by zero");
    }

    @Test
    void buildErrorIsReportedAfterARestart() throws Exception {
        execute("CREATE ROLLUP totals AS SELECT kind, sum(10 / kind) FROM facts GROUP BY 1");
        String[] workerNames = cluster.getWorkerNames().toArray(String[]::new);
        cluster.killNodes(workerNames);
        cluster.startNodes(workerNames);
        session.close();
        session = cluster.openConnection(0);
        Await.waitUntil(
                "the error is reported",
                () -> execute("SELECT coverage, error FROM system.rollups").equals("[[0, division by zero]]"));
    }

    @Test
    void damagedAndNewFilesAreCoveredInTheBackground() throws Exception {
        execute(CREATE_TOTALS);
        assertThat(
                        execute(
                                "SELECT table_name, rollup_name, coverage, size_bytes > 0, use_count, error, rows_per_group > 50 FROM system.rollups"))
                .isEqualTo("[[facts, totals, 1, t, 0, null, t]]");
        damageDerivedFiles(new Random(1));
        execute("SET max_query_attempts = 1");
        checkResult(TOTALS);
        assertThat(execute("SELECT use_count FROM system.rollups")).isEqualTo("[[1]]");
        execute("INSERT INTO facts " + selectFacts(1, 100, "4"));
        Await.waitUntil("all files are covered", () -> readCounter(TOTALS, "rollup files") == 5);
        checkResult(TOTALS);
        execute("DROP ROLLUP totals");
        assertThat(execute("EXPLAIN " + TOTALS)).doesNotContainIgnoringCase("rollup");
        Await.waitUntil(
                "the derived files are deleted", () -> listDerivedFiles().isEmpty());
    }

    @Test
    void survivesRestartsAndRenamesWithoutARebuild() throws Exception {
        execute(CREATE_TOTALS);
        List<File> files = listDerivedFiles();
        execute(
                "ALTER TABLE facts RENAME price TO cost; ALTER TABLE facts ADD price int; ALTER TABLE facts RENAME TO renamed");
        cluster.killNodes(cluster.getWorkerNames().getLast());
        cluster.startNodes(cluster.getWorkerNames().getLast());
        // Its commit waits for a pass of every worker.
        execute("CREATE ROLLUP duplicate AS SELECT kind, status, sum(cost), avg(quantity) FROM renamed GROUP BY 1, 2");
        execute("DROP ROLLUP duplicate");
        assertThat(listDerivedFiles()).containsExactlyInAnyOrderElementsOf(files);
        assertUsesRollup("SELECT sum(cost) FROM renamed");
        assertMismatch("SELECT sum(price) FROM renamed", "it does not store sum(price)");
        execute("ALTER TABLE renamed ALTER quantity TYPE bigint");
        Await.waitUntil(
                "the new type is covered", () -> readCounter("SELECT avg(quantity) FROM renamed", "rollup files") == 4);
        assertUsesRollup("SELECT avg(quantity) FROM renamed");
        assertFails("ALTER TABLE renamed DROP cost", "2BP01", "totals");
        execute("ALTER TABLE renamed DROP cost CASCADE");
        assertThat(execute("SELECT count(*) FROM system.rollups")).isEqualTo("[[0]]");
    }

    @Test
    void appliesTheFiltersOfViewsAndPolicies() throws SQLException {
        execute(CREATE_TOTALS);
        execute("""
                CREATE ROLE analyst; GRANT USAGE ON SCHEMA %s TO analyst;
                CREATE VIEW by_key AS SELECT * FROM facts WHERE status = 's1'; CREATE VIEW by_row AS SELECT * FROM facts WHERE id < 99;
                GRANT SELECT ON by_key, by_row TO analyst; SET ROLE analyst""".formatted(schemaName));
        checkResult("SELECT kind, sum(price) FROM by_row GROUP BY 1");
        assertThat(countUses()).isEqualTo(0);
        checkResult("SELECT kind, sum(price) FROM by_key WHERE kind > 1 GROUP BY 1");
        assertThat(countUses()).isEqualTo(1);
        assertFails(TOTALS, "42501", "permission denied");
        execute("""
                RESET ROLE; GRANT SELECT ON facts TO analyst; ALTER TABLE facts ENABLE ROW LEVEL SECURITY;
                CREATE POLICY by_key ON facts USING (kind = 2); SET ROLE analyst""");
        checkResult(TOTALS);
        assertThat(countUses()).isEqualTo(2);
        execute("RESET ROLE; CREATE POLICY by_row ON facts USING (id < 99); SET ROLE analyst");
        checkResult(TOTALS);
        assertThat(countUses()).isEqualTo(2);
        assertThat(execute("SELECT * FROM system.rollups")).isEqualTo("[]");
        assertFails("DROP ROLLUP totals", "42501", "must be owner");
        assertFails("CREATE ROLLUP other AS SELECT count(*) FROM facts", "42501", "must be owner");
        execute("RESET ROLE; DROP ROLLUP totals");
        execute(CREATE_TOTALS);
        assertUsesRollup(TOTALS);
    }

    @Test
    void repeatedShapeGetsAnAutomaticRollupForTheFilesThatItReads() throws Exception {
        execute(
                "CREATE TABLE large PARTITIONED BY (part) AS SELECT i % 5 AS kind, i % 50 AS level, i * 7::bigint % 9973 AS cost, i / 400000 AS part FROM generate_series(1, 1599999) i");
        AtomicInteger queryCount = new AtomicInteger();
        Supplier<String> queries = () ->
                "SELECT name, sum(cost), min(cost::text) FROM large JOIN kinds USING (kind) WHERE part > 0 AND level > %d AND factor < %d GROUP BY 1"
                        .formatted(queryCount.incrementAndGet() % 40, queryCount.get() + 3);
        Await.waitUntil("an automatic rollup covers the query", () -> {
            execute("SET query_cache = on;" + queries.get());
            String plan = execute("EXPLAIN ANALYZE " + queries.get());
            return Pattern.compile("using rollup automatic_\\w+ [^\\]]*\\] [^\\]]*bytes=\\d+ rollup files=\\d+ cpu")
                    .matcher(plan)
                    .find();
        });
        checkResult(queries.get());
        assertThat(readCounter("SELECT sum(cost) FROM large WHERE part = 0", "rollup files"))
                .isZero();
        assertThat(execute("SELECT is_automatic, definition FROM system.rollups"))
                .startsWith("[[t, [count(), min(")
                .endsWith("sum(cost)] by [kind, level, part]]]");
        execute("SET query_cache = off");
        assertThat(execute("EXPLAIN " + queries.get())).doesNotContainIgnoringCase("rollup");
        execute("SET query_cache = on; ALTER TABLE large DROP level");
        assertThat(execute("EXPLAIN SELECT sum(cost) FROM large")).doesNotContainIgnoringCase("rollup");
    }

    @Test
    void daysOfDistinctTimesGetAnAutomaticRollup() throws SQLException {
        execute(
                "CREATE TABLE readings AS SELECT timestamptz '2025-01-01' + i * interval '1 second' AS at, i FROM generate_series(1, 1100000) i");
        AtomicInteger queryCount = new AtomicInteger();
        Await.waitUntil("an automatic rollup exists", () -> {
            execute("SET query_cache = on; SELECT date_trunc('day', at), max(i::text) || %d FROM readings GROUP BY 1"
                    .formatted(queryCount.incrementAndGet()));
            execute("SET query_cache_tag = '%d'".formatted(queryCount.get()));
            return execute("SELECT count(*) FROM system.rollups").equals("[[1]]");
        });
    }

    @Test
    void preparedStatementFollowsCreationAndSetting() throws SQLException {
        execute("PREPARE totals AS " + TOTALS);
        String executions = "EXECUTE totals;".repeat(4);
        execute(executions);
        execute(CREATE_TOTALS);
        execute(executions + "SET use_rollups = off;" + executions);
        assertThat(countUses()).isEqualTo(4);
    }

    @Test
    void refusesWhatItCannotKeepExact() throws SQLException {
        for (String query : List.of(
                "* FROM facts",
                "count(*) FROM facts LEFT JOIN kinds USING (kind)",
                "count(*) FROM facts JOIN kinds USING (kind) JOIN statuses USING (status)",
                "count(*) FROM facts JOIN kinds ON id = factor AND part < factor",
                "count(*) FROM facts JOIN kinds ON id + 1 = factor",
                "count(*) FROM facts a, facts b",
                "count(*) FROM facts HAVING count(*) > 1",
                "count(*) FROM facts GROUP BY kind LIMIT 1",
                "count(*) FROM facts GROUP BY CUBE (kind)",
                "count(*) FROM pg_class",
                "count(*) FROM facts, pg_class",
                "count(*)",
                "array_agg(id) FROM facts",
                "median(ratio) FROM facts",
                "count(DISTINCT code) FROM facts")) {
            assertFails("CREATE ROLLUP totals AS SELECT " + query, "0A000", "rollup");
        }
        for (String condition :
                List.of("at < now()", "random() < 0.5", "status = current_user", "code::date > '2020-01-01'")) {
            assertFails(
                    "CREATE ROLLUP totals AS SELECT count(*) FROM facts WHERE " + condition,
                    "42P17",
                    "must not depend on the clock");
        }
        execute("BEGIN; " + CREATE_TOTALS);
        assertUsesRollup(TOTALS);
        execute("ROLLBACK; DROP ROLLUP IF EXISTS totals");
        assertFails("DROP ROLLUP totals", "42704", "does not exist");
        execute(CREATE_TOTALS + "; CREATE ROLLUP IF NOT EXISTS totals AS SELECT count(*) FROM facts");
        assertFails("CREATE ROLLUP totals AS SELECT count(*) FROM kinds", "42P07", "already exists");
    }

    private static int countUses() throws SQLException {
        return Integer.parseInt(cluster.executeSql(0, "SELECT use_count FROM system.rollups")
                .getFirst()
                .getFirst());
    }

    private void assertUsesRollup(String sql) throws SQLException {
        assertThat(execute("EXPLAIN " + sql)).as(sql).contains("using rollup totals");
        checkResult(sql);
    }

    private void assertMismatch(String sql, String reason) throws SQLException {
        assertThat(execute("EXPLAIN " + sql))
                .as(sql)
                .doesNotContain("using rollup")
                .contains("Rollup totals does not match: ", reason);
        checkResult(sql);
    }
}
