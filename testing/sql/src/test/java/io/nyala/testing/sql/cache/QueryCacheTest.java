package io.nyala.testing.sql.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.QueryOutcome;
import io.nyala.testing.sql.random.CacheRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Changes each input of a cached query in turn. -Dnyala.oracle.seed, .schemas and .queries enlarge the random test. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class QueryCacheTest extends CacheTestBase {
    private static final String TOTALS = "SELECT count(*), sum(id) FROM facts";
    private static final String STAR_JOIN =
            "SELECT name, sum(id * factor) FROM facts JOIN kinds USING (kind) GROUP BY name ORDER BY name";

    @Test
    void repeatScansOnlyNewFiles() throws SQLException {
        assertThat(checkQuery(TOTALS)).isEqualTo(new Usage(0, 0, 6000));
        assertThat(checkQuery(TOTALS)).isEqualTo(Usage.CACHED_RESULT);
        appendFile();
        assertThat(checkQuery(TOTALS)).isEqualTo(new Usage(0, 6, 10));
        appendFile();
        assertThat(checkQuery(TOTALS)).isEqualTo(new Usage(0, 7, 10));
    }

    @Test
    void removedFilesLeaveTheResult() throws SQLException {
        checkQuery(TOTALS);
        execute("ALTER TABLE facts DROP PARTITION (part = 0)");
        checkQuery(TOTALS);
        execute("INSERT OVERWRITE facts SELECT * FROM facts WHERE part = 1 AND id < 100");
        checkQuery(TOTALS);
        for (int part = 1; part < 6; part++) {
            checkQuery(TOTALS + " WHERE part = " + part);
        }
        checkQuery(TOTALS + " WHERE part BETWEEN 2 AND 4");
        assertThat(checkQuery(TOTALS + " WHERE part BETWEEN 3 AND 5")).isEqualTo(new Usage(0, 3, 0));
        execute("TRUNCATE facts");
        appendFile();
        assertThat(checkQuery(TOTALS)).isEqualTo(new Usage(0, 0, 10));
    }

    @Test
    void largeFilesAreCachedWhole() throws SQLException {
        String sql =
                "SELECT kind, count(*), avg(id), min(word), count(DISTINCT part) FROM facts GROUP BY ROLLUP (kind) ORDER BY 1";
        insertFacts(1, 900_000, "i % 2");
        checkQuery(sql);
        insertFacts(1, 600_000, "i % 2");
        checkQuery(sql);
        appendFile();
        assertThat(checkQuery(sql).scannedRowCount()).isEqualTo(10);
    }

    @Test
    void settingOffNeitherReadsNorFills() throws SQLException {
        execute("SET query_cache = off");
        execute(TOTALS);
        execute("SET query_cache = on");
        assertThat(checkQuery(TOTALS).isCacheUsed()).isFalse();
        execute("SET query_cache = off");
        execute(TOTALS);
        assertThat(readUsage(TOTALS)).isEqualTo(new Usage(0, 0, 6000));
        execute("SET query_cache = on; SET query_cache_tag = 'other'");
        assertThat(checkQuery(TOTALS).isCacheUsed()).isFalse();
        assertThat(execute("EXPLAIN ANALYZE " + TOTALS)).contains("rows=6000");
    }

    /** Uses the second worker, since the other tests expect the first to store first executions. */
    @Test
    void newPlansAreNotStoredWhileNothingRepeats() throws SQLException {
        session.close();
        session = openSession(1);
        for (int index = 0; index < 64; index++) {
            execute(TOTALS + " WHERE id > " + (100 + index));
        }
        assertThat(checkQuery(TOTALS).isCacheUsed()).isFalse();
        appendFile();
        assertThat(checkQuery(TOTALS).isCacheUsed()).isFalse();
        appendFile();
        assertThat(checkQuery(TOTALS)).isEqualTo(new Usage(0, 7, 10));

        assertThat(checkQuery(STAR_JOIN).isCacheUsed()).isFalse();
        assertThat(checkQuery(STAR_JOIN)).isEqualTo(Usage.CACHED_RESULT);
    }

    @Test
    void olderSnapshotDoesNotSeeNewerEntries() throws SQLException {
        try (Connection reader = openSession(0)) {
            LocalCluster.executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM kinds");
            execute("INSERT OVERWRITE facts SELECT * FROM facts WHERE part = 1 AND id < 100");
            appendFile();
            checkQuery(TOTALS);
            assertThat(LocalCluster.executeSql(reader, TOTALS)).hasToString("[[6000, 18003000]]");
            assertThat(checkQuery(TOTALS)).isEqualTo(Usage.CACHED_RESULT);
        }
    }

    @Test
    void uncommittedFilesStayInTheirTransaction() throws SQLException {
        try (Connection reader = openSession(0)) {
            for (int id = 1; id <= 2; id++) {
                execute("BEGIN; INSERT INTO facts (id, part) VALUES (%d, 0)".formatted(id));
                assertThat(execute(TOTALS)).isEqualTo("[[6001, 1800300%d]]", id);
                assertThat(LocalCluster.executeSql(reader, TOTALS)).hasToString("[[6000, 18003000]]");
                execute("ROLLBACK");
                assertThat(execute(TOTALS)).isEqualTo("[[6000, 18003000]]");
            }
        }
    }

    @Test
    void modifiedRowsAndEarlierVersionsSelectOtherEntries() throws SQLException {
        String version = LocalCluster.executeSql(session, "SELECT metadata_version()")
                .getFirst()
                .getFirst();
        for (int index = 0; index < 2; index++) {
            checkQuery(TOTALS);
            execute("UPDATE facts SET id = id + 1 WHERE part = 1");
            checkQuery(TOTALS);
            execute("BEGIN; DELETE FROM facts WHERE id = 2; ROLLBACK");
            execute("DELETE FROM facts WHERE id = 2");
        }
        // The first update turns id 1 into a second id 2, so the total changes by 1,000 - 2 - 2 + 999.
        assertThat(execute(TOTALS)).isEqualTo("[[5998, 18004995]]");
        assertThat(execute(TOTALS + " FOR SYSTEM_VERSION AS OF " + version)).isEqualTo("[[6000, 18003000]]");
    }

    @Test
    void fieldsOfOneColumnSelectOtherEntries() throws SQLException {
        execute("CREATE TABLE boxes (size struct(width int, height int)); INSERT INTO boxes VALUES (ROW(1, 2))");
        assertThat(execute("SELECT sum((size).width) FROM boxes")).isEqualTo("[[1]]");
        assertThat(execute("SELECT sum((size).height) FROM boxes")).isEqualTo("[[2]]");
    }

    @Test
    void repeatedWriteRunsAgain() throws SQLException {
        execute("CREATE TABLE totals (row_count bigint, total bigint)");
        execute("INSERT INTO totals " + TOTALS);
        execute("INSERT INTO totals " + TOTALS);
        assertThat(execute("SELECT sum(row_count) FROM totals")).isEqualTo("[[12000]]");
    }

    @Test
    void schemaChangesSelectOtherEntries() throws SQLException {
        String sql = "SELECT sum(kind), count(kind) FROM facts";
        checkQuery(sql);
        for (String change : List.of(
                "ALTER TABLE facts ALTER COLUMN kind TYPE bigint",
                "ALTER TABLE facts RENAME kind TO former_kind; ALTER TABLE facts RENAME id TO kind",
                "ALTER TABLE facts DROP COLUMN kind; ALTER TABLE facts ADD COLUMN kind int",
                "DROP TABLE facts; CREATE TABLE facts AS SELECT 7 AS kind")) {
            execute(change);
            assertThat(checkQuery(sql).isCacheUsed()).as(change).isFalse();
        }
    }

    @Test
    void privilegesAndViewsApplyToCachedQueries() throws SQLException {
        execute("""
                CREATE USER reader PASSWORD 'secret'; GRANT USAGE ON SCHEMA %s TO reader;
                CREATE VIEW own_facts AS SELECT id FROM facts WHERE kind = current_setting('app.kind')::int;
                GRANT SELECT ON facts, own_facts TO reader""".formatted(schemaName));
        checkQuery(TOTALS);
        try (Connection reader =
                configureSession(DriverManager.getConnection(cluster.getJdbcUrl(0), "reader", "secret"))) {
            LocalCluster.executeSql(reader, TOTALS);
            assertThat(readUsage(TOTALS).isCacheUsed()).isFalse();
            execute("REVOKE SELECT ON facts FROM reader");
            assertFails(reader, TOTALS, "42501");

            String sql = "SELECT sum(id) FROM own_facts";
            for (int kind : List.of(1, 2, 1)) {
                LocalCluster.executeSql(reader, "SET app.kind = " + kind);
                assertThat(LocalCluster.executeSql(reader, sql)).hasToString("[[%d]]", 4_497_000 + 1500 * kind);
            }
            assertThat(readUsage(sql)).isEqualTo(Usage.CACHED_RESULT);
            assertThat(LocalCluster.executeSql(reader, "SELECT max(cached_result_count) FROM system.queries"))
                    .hasToString("[[0]]");
            execute("CREATE OR REPLACE VIEW own_facts AS SELECT id FROM facts WHERE id < 3");
            assertThat(LocalCluster.executeSql(reader, sql)).hasToString("[[3]]");
            execute("REVOKE SELECT ON own_facts FROM reader");
            assertFails(reader, sql, "42501");
        }
    }

    @Test
    void timeZoneIsPartOfTheKey() throws SQLException {
        for (String zone : List.of("UTC", "Asia/Tokyo", "America/Havana")) {
            execute("SET TIME ZONE '" + zone + "'");
            assertThat(checkQuery("SELECT at::date, count(*) FROM facts GROUP BY 1 ORDER BY 1")
                            .isCacheUsed())
                    .isFalse();
        }
    }

    @Test
    void clockAndVolatileFunctionsAreEvaluatedAgain() throws SQLException {
        for (String rules : List.of("", "all")) {
            execute("SET disabled_optimizer_rules = '" + rules + "'");
            for (String sql : List.of(
                    "SELECT max(now() - at) FROM facts",
                    "SELECT max(statement_timestamp() - at) FROM facts",
                    "SELECT max(clock_timestamp() - at) FROM facts",
                    "SELECT max(word::timestamptz) FROM facts",
                    "SELECT max((ARRAY[word]::timestamp[])[1]) FROM facts",
                    "SELECT max(step) FROM facts, generate_series(word::timestamptz, '3000-01-01', '2000 years') step",
                    "SELECT sum((id * random())::numeric(20, 9)) FROM facts",
                    "SELECT sum(id) + random() FROM facts",
                    "SELECT sum(id * noise) FROM facts, (SELECT (random() * 1e9)::bigint AS noise FROM kinds) k")) {
                assertThat(execute(sql)).as(sql).isNotEqualTo(execute(sql));
            }
        }
    }

    @Test
    void catalogAndSessionStateAreReadAgain() throws SQLException {
        List<String> queries = List.of(
                "SELECT count(*) FROM facts, pg_class WHERE relname LIKE 'marker%' AND id = 1",
                "SELECT count(to_regclass('marker' || kind)) FROM facts WHERE id < 9",
                "SELECT max(current_setting('app.' || word)) FROM facts");
        for (int index = 0; index < 2; index++) {
            execute("CREATE TABLE marker%1$d (id int); SET app.now = %1$d".formatted(index));
            for (String sql : queries) {
                checkQuery(sql);
            }
        }
    }

    @Test
    void parametersAndLiteralsArePartOfTheKey() throws SQLException {
        try (PreparedStatement statement = session.prepareStatement("SELECT count(*) FROM facts WHERE id % ? = 0")) {
            for (int divisor : List.of(2, 3, 2, 4, 5, 6, 3, 10)) {
                statement.setInt(1, divisor);
                ResultSet rows = statement.executeQuery();
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(6000 / divisor);
            }
        }
        for (String literal :
                List.of("1.0", "1.00", "'0'::float8", "'-0'::float8", "interval '1 day'", "interval '24 hours'")) {
            checkQuery("SELECT max((id * %s)::text) FROM facts".formatted(literal));
        }
    }

    @Test
    void changedDimensionSelectsOtherEntries() throws SQLException {
        insertFacts(1, 300_000, "i % 6");
        for (String rules : List.of("", "replicate_scans")) {
            execute("SET disabled_optimizer_rules = '" + rules + "'");
            checkQuery(STAR_JOIN);
            appendFile();
            assertThat(checkQuery(STAR_JOIN).scannedRowCount()).as(rules).isBetween(10, 30);
            execute("INSERT OVERWRITE kinds SELECT kind, name, factor + 1 FROM kinds");
            assertThat(checkQuery(STAR_JOIN).isCacheUsed()).isFalse();
            execute("INSERT INTO kinds VALUES (1, 'added', 1)");
            assertThat(checkQuery(STAR_JOIN).isCacheUsed()).isFalse();
        }
    }

    /** In each query, the rows that count from an old file depend on other files. */
    @Test
    void filtersFromOtherFilesAreNotCachedWithAFile() throws SQLException {
        List<String> queries = List.of(
                "SELECT count(*) FROM facts WHERE id > (SELECT avg(id) FROM facts)",
                "SELECT count(*) FROM facts WHERE id > (SELECT max(id) - 3000 FROM facts)",
                "SELECT count(*) FROM facts WHERE id IN (SELECT factor FROM kinds)",
                "SELECT count(*) FROM facts WHERE id NOT IN (SELECT factor FROM kinds)",
                "SELECT count(*) FROM facts a JOIN facts b ON a.id = b.id % 7000",
                "SELECT count(*), count(id) FROM facts RIGHT JOIN kinds ON id = factor + 7000",
                "SELECT count(*) FROM kinds WHERE NOT EXISTS (SELECT FROM facts WHERE id = factor + 7000)",
                "SELECT sum(id) FROM (SELECT id FROM facts ORDER BY id DESC LIMIT 150) largest",
                "SELECT id, count(*) FROM facts GROUP BY id ORDER BY id DESC LIMIT 3",
                "SELECT sum(total) FROM (SELECT id, sum(kind) AS total FROM facts GROUP BY id) f JOIN kinds ON id = factor");
        for (String change : List.of(
                "SELECT 1",
                "INSERT INTO facts (id, part) SELECT i, 7 FROM generate_series(7001, 7100) i",
                "INSERT INTO kinds VALUES (9, 'added', 55)",
                "ALTER TABLE facts DROP PARTITION (part = 7)",
                "ALTER TABLE facts DROP PARTITION (part = 0)",
                "INSERT INTO kinds VALUES (9, 'added', NULL)")) {
            execute(change);
            for (String sql : queries) {
                checkQuery(sql);
            }
        }
    }

    /** Above spill-threshold a join defers the rows of all files, so the pipeline of a file emits none. */
    @Test
    void spilledJoinCachesNoStates() throws SQLException {
        insertFacts(1, 900_000, "i % 6");
        execute("CREATE TABLE labels AS SELECT i AS id, md5(i::text) AS label FROM generate_series(1, 20000) i");
        String sql = "SELECT count(*), max(label || kind) FROM facts f LEFT JOIN labels l ON l.id = f.id % 20000";
        assertThat(execute("EXPLAIN ANALYZE " + sql)).contains("Replicated Scan labels");
        for (int index = 0; index < 3; index++) {
            assertThat(checkQuery(sql).isCacheUsed()).isFalse();
            appendFile();
        }
        execute("INSERT OVERWRITE labels SELECT * FROM labels WHERE id < 100");
        checkQuery(sql);
        appendFile();
        assertThat(checkQuery(sql).cachedFileCount()).isPositive();
    }

    @Test
    void instancesThatShareTablesCacheNoStates() throws SQLException {
        execute("SET instances_per_node = 16");
        for (int index = 0; index < 3; index++) {
            assertThat(checkQuery(STAR_JOIN).isCacheUsed()).isFalse();
            appendFile();
        }
    }

    @Test
    void largeStatesAndResultsAreNotCached() throws SQLException {
        for (int index = 0; index < 3; index++) {
            assertThat(checkQuery("SELECT repeat(md5(id::text), 9), count(*) FROM facts GROUP BY 1 ORDER BY 1"))
                    .isEqualTo(new Usage(0, 0, 6000));
        }
    }

    @Test
    void failedScanCachesNothingOfItsFile() throws SQLException {
        String sql = "SELECT sum(1000000 / (id - 250000)) FROM facts";
        checkQuery(sql);
        insertFacts(1, 300_000, "7");
        for (int index = 0; index < 3; index++) {
            assertFails(session, sql, "22012");
        }
        execute("ALTER TABLE facts DROP PARTITION (part = 7)");
        appendFile();
        assertThat(checkQuery(sql)).isEqualTo(new Usage(0, 6, 10));
    }

    @Test
    void cancelledScansCacheOnlyCompleteFiles() throws SQLException {
        String sql = "SELECT count(*), sum(ascii(md5(md5(id::text)))) FROM facts";
        checkQuery(sql);
        insertFacts(1, 400_000, "i % 12");
        QueryOutcome outcome;
        int timeoutMillis = 2;
        do {
            timeoutMillis += timeoutMillis / 2;
            outcome = QueryOutcome.executeStatement(
                    session, "SET LOCAL statement_timeout = " + timeoutMillis + "; " + sql);
        } while ("57014".equals(outcome.sqlState()));
        assertThat(checkQuery(sql)).isEqualTo(Usage.CACHED_RESULT);
    }

    @Test
    void damagedReplicasDoNotReachTheCache() throws Exception {
        Path directory = cluster.getDataDirectory("worker-1").resolve("files/files");
        boolean deletesFile = false;
        for (List<@Nullable String> row : LocalCluster.executeSql(
                session,
                "SELECT file_id FROM system.files WHERE table_name = 'facts' AND schema_name = current_schema")) {
            Path path = directory.resolve("%016x.parquet".formatted(Long.parseLong(String.valueOf(row.getFirst()))));
            Await.waitUntil(path + " exists", () -> Files.exists(path));
            byte[] bytes = Files.readAllBytes(path);
            bytes[60] ^= 1;
            Files.write(path, bytes);
            if (deletesFile) {
                Files.delete(path);
            }
            deletesFile = !deletesFile;
        }
        for (int index = 0; index < 3; index++) {
            assertThat(execute(TOTALS)).isEqualTo("[[%d, %d]]", 6000 + 10 * index, 18_003_000 + 55 * index);
            appendFile();
        }
    }

    /** Backup scans and second attempts read the frozen worker's files beside the cached states of the others. */
    @Test
    @Order(Integer.MAX_VALUE) // The scheduler avoids that worker for a while afterwards.
    void frozenHolderOfStatesIsReplaced() throws SQLException {
        insertFacts(1, 600_000, "i % 12");
        execute("SET hedging = on");
        String expected = execute(TOTALS + " WHERE id + 1 > 0");
        // The scheduler may leave out any one worker that it has measured as slow.
        List<String> holderNames = new ArrayList<>();
        Await.waitUntil("a worker other than the coordinator has cached states", () -> {
            Map<String, Double> formerBytes =
                    Map.of("worker-2", readCacheBytes("worker-2"), "worker-3", readCacheBytes("worker-3"));
            execute("SET query_cache_tag = " + System.nanoTime());
            // A coordinator that gets no hits stores only plans that recur.
            execute(TOTALS + " WHERE part < 11");
            checkQuery(TOTALS + " WHERE part < 11");
            formerBytes.forEach((name, byteCount) -> {
                if (readCacheBytes(name) > byteCount) {
                    holderNames.add(name);
                }
            });
            return !holderNames.isEmpty();
        });
        cluster.freezeNodes(holderNames.getFirst());
        try {
            assertThat(execute(TOTALS + " WHERE part < 12")).isEqualTo(expected);
        } finally {
            cluster.resumeNodes(holderNames.getFirst());
        }
        appendFile();
        checkQuery(TOTALS + " WHERE part < 12");
    }

    private static double readCacheBytes(String workerName) {
        return cluster.readMetric(workerName, "nyala_query_cache_bytes");
    }

    @Test
    void randomQueriesMatchWithTheCacheOff() throws SQLException {
        long firstSeed = Long.getLong("nyala.oracle.seed", 1);
        try (Connection first = cluster.openConnection(0);
                Connection second = cluster.openConnection(1);
                Connection writer = cluster.openConnection(2)) {
            for (long seed = firstSeed; seed < firstSeed + Integer.getInteger("nyala.oracle.schemas", 1); seed++) {
                CacheRun.Report report = new CacheRun(List.of(first, second), writer, seed)
                        .compareQueries(Integer.getInteger("nyala.oracle.queries", 10));
                System.out.println(report);
                assertThat(report.differences()).isEmpty();
                assertThat(report.resultHitCount()).isPositive();
                assertThat(report.stateHitCount()).isPositive();
            }
        }
    }
}
