package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.nyala.cli.NyalaCommand;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Policies and column grants on the paths that PostgreSQL lacks. The files in logic/access compare the others with it. */
class RowPolicyTest extends ClientTestBase {
    private static final String PASSWORD = "password-for-tests";

    private String readerName;
    private Connection reader;

    @BeforeEach
    void createTable() throws SQLException {
        readerName = schemaName + "_reader";
        execute(
                "CREATE USER " + readerName + " PASSWORD '" + PASSWORD + "'",
                "CREATE TABLE t PARTITIONED BY (tenant) AS SELECT n AS id, n % 2 AS tenant, CASE n % 2 WHEN 0 THEN '1' ELSE 'secret' END AS code FROM generate_series(1, 6) n",
                "GRANT USAGE ON SCHEMA " + schemaName + " TO PUBLIC",
                "GRANT ALL ON t TO " + readerName,
                "CREATE POLICY even ON t USING (tenant = 0)",
                "ALTER TABLE t ENABLE ROW LEVEL SECURITY");
        reader = openConnection(1, Map.of("user", readerName, "password", PASSWORD));
    }

    @AfterEach
    void closeReader() throws SQLException {
        reader.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"tenant = 0", "md5(tenant::text) = md5('0')", "id IN (SELECT 2 * n FROM generate_series(1, 3) n)"
            })
    void hiddenRowsReachNoExpressionAndSurviveWrites(String condition) throws SQLException {
        execute("ALTER POLICY even ON t USING (" + condition + ")");
        for (String rules : List.of("", "check_benefits", "all")) {
            query(reader, "SET disabled_optimizer_rules = '" + rules + "'");
            query(reader, "SET deletion_vectors = " + (rules.equals("check_benefits") ? "never" : "always"));
            assertThat(query(reader, "SELECT count(*) FROM t JOIN generate_series(0, 2) n ON n = code::int"))
                    .containsExactly("3");
            query(reader, "UPDATE t SET code = code::int::text WHERE 1 / (1 - tenant) = 1");
            query(reader, "DELETE FROM t USING generate_series(5, 6) n WHERE n = code::int");
            query(
                    reader,
                    "MERGE INTO t USING generate_series(1, 2) n ON n = code::int WHEN MATCHED THEN UPDATE SET code = '2'");
        }
        query(reader, "DELETE FROM t WHERE id * code::int > 4");
        assertThat(query("SELECT id, code FROM t ORDER BY id"))
                .containsExactly("1|secret", "2|2", "3|secret", "5|secret");
    }

    @Test
    void errorOfAPolicyQuotesNoValue() throws SQLException {
        execute("ALTER POLICY even ON t USING (code::int > 0)");
        assertFails(reader, "SELECT id FROM t", "22P02").hasMessageNotContaining("secret");
        assertFails(reader, "DELETE FROM t", "22P02").hasMessageNotContaining("secret");
    }

    @Test
    void scalarSubqueryPermitsPruningOnlyWhileItCannotFail() throws SQLException {
        execute(
                "CREATE TABLE codes AS SELECT '1' AS allowed",
                "INSERT INTO t VALUES (7, 2, '1')",
                "CREATE VIEW coded AS SELECT * FROM t WHERE code = (SELECT allowed FROM codes)",
                "ALTER TABLE t DISABLE ROW LEVEL SECURITY",
                "GRANT SELECT ON coded TO PUBLIC");
        String sql = "SELECT id FROM coded WHERE tenant = 2";
        String counterSql = "SELECT scanned_row_count FROM system.queries WHERE user_name = '" + readerName
                + "' AND text = '" + sql + "' ORDER BY start_time";
        query(reader, "SET query_cache = off");
        assertThat(query(reader, sql)).containsExactly("7");
        execute("INSERT INTO t SELECT -n, 3, '1' FROM generate_series(1, 1000) n");
        assertThat(query(reader, sql)).containsExactly("7");
        assertThat(query(counterSql))
                .hasSize(2)
                .allSatisfy(rowCount -> assertThat(Long.parseLong(rowCount)).isBetween(1L, 100L));

        execute("INSERT INTO codes VALUES ('2')");
        assertFails(reader, "SELECT id FROM coded WHERE tenant = 1", "21000");
        assertFails(reader, "SELECT id FROM coded WHERE tenant = 99", "21000");

        execute(
                "GRANT SELECT ON codes TO PUBLIC",
                "ALTER POLICY even ON t USING (code = (SELECT allowed FROM codes))",
                "ALTER TABLE t ENABLE ROW LEVEL SECURITY");
        assertFails(reader, "SELECT id FROM t WHERE id = 5", "21000");
        assertFails(reader, "SELECT id FROM t WHERE id = 99", "21000");
    }

    /** Only a hidden row has a weight of 7000. */
    @ParameterizedTest
    @ValueSource(strings = {"%d", "(SELECT max(n) + %d FROM zero)"})
    void scanLimitDoesNotDependOnHiddenRows(String bound) throws SQLException {
        execute(
                "CREATE TABLE loads PARTITIONED BY (part) AS SELECT 0 AS part, 'public' AS label, 1 AS weight, '' AS note",
                "INSERT INTO loads SELECT 1, CASE WHEN n = 99 THEN 'secret' ELSE 'public' END, CASE WHEN n = 99 THEN 7000 ELSE 1 END, md5(n::text) FROM generate_series(10, 50000) n",
                "CREATE TABLE zero AS SELECT 0 AS n",
                "GRANT SELECT ON loads, zero TO PUBLIC",
                "ALTER TABLE loads ENABLE ROW LEVEL SECURITY",
                "CREATE POLICY visible ON loads USING (label = 'public')",
                "CREATE RESOURCE GROUP " + readerName + " WITH (max_scanned_bytes = '100 kB')",
                "ALTER ROLE " + readerName + " RESOURCE GROUP " + readerName);
        query(reader, "SET disabled_optimizer_rules = 'check_benefits'");

        assertFails(reader, "SELECT note FROM loads", "53400");
        String sql = "SELECT note FROM loads WHERE weight > " + bound;
        assertFails(reader, sql.formatted(7000), "53400");
        assertFails(reader, sql.formatted(6999), "53400");
        for (String limit : List.of("1 kB", "100 kB", "10 MB")) {
            execute("ALTER RESOURCE GROUP " + readerName + " SET (max_scanned_bytes = '" + limit + "')");
            String lookupSql = sql.replace(">", "=");
            assertThat(executeAndRollBack(lookupSql.formatted(7000)))
                    .isEqualTo(executeAndRollBack(lookupSql.formatted(7001)));
        }
    }

    /** A scan omits the policy's column if the bounds of the files that it reads prove the policy. */
    @Test
    void scanEstimateDoesNotDependOnTheFilesThatMatch() throws SQLException {
        execute(
                "CREATE TABLE loads PARTITIONED BY (part) AS SELECT n / 1000 AS part, CASE n WHEN 1500 THEN -1 ELSE n END AS owner_id, CASE n WHEN 1500 THEN 7000 ELSE 1 + n / 1000 END AS weight FROM generate_series(0, 1999) n",
                "GRANT SELECT ON loads TO PUBLIC",
                "ALTER TABLE loads ENABLE ROW LEVEL SECURITY",
                "CREATE POLICY visible ON loads USING (owner_id >= 0)",
                "CREATE RESOURCE GROUP " + readerName,
                "ALTER ROLE " + readerName + " RESOURCE GROUP " + readerName);
        String sql = "SELECT sum(weight) FROM loads WHERE weight = 1 OR weight = ";
        assertThat(findMinScanLimit(sql + 7001))
                .isEqualTo(findMinScanLimit(sql + 7000))
                .isBetween(2, 65535);
    }

    @ParameterizedTest
    @CsvSource({"ENABLE, code", "DISABLE, id"})
    void scanEstimateDoesNotConfirmTheGuessOfAWriter(String rowSecurity, String columnName) throws SQLException {
        execute("CREATE RESOURCE GROUP %1$s; ALTER ROLE %1$s RESOURCE GROUP %1$s".formatted(readerName));
        for (String name : List.of("hit", "miss")) {
            execute("CREATE TABLE %s AS SELECT n AS id, md5('hit') AS code FROM generate_series(1, 999) n"
                    .formatted(name));
            execute("GRANT SELECT (%s), INSERT ON %s TO PUBLIC".formatted(columnName, name));
            execute("CREATE POLICY own ON %s USING (id < 1)".formatted(name));
            execute("ALTER TABLE %s %s ROW LEVEL SECURITY".formatted(name, rowSecurity));
            query(reader, "INSERT INTO %1$s VALUES (0, md5('%1$s'))".formatted(name));
        }
        String sql = "SELECT count(DISTINCT " + columnName + ") FROM %s";
        assertThat(findMinScanLimit(sql.formatted("hit")))
                .isEqualTo(findMinScanLimit(sql.formatted("miss")))
                .isBetween(2, 65535);
    }

    @Test
    void scanLimitAdmitsOnlySelectiveConditions() throws SQLException {
        execute(
                "CREATE TABLE loads PARTITIONED BY (day) SORT BY (id) AS SELECT date '2026-01-01' + n / 100 AS day, n AS id, n * 7919 % 20000 AS weight, md5(n::text) AS note FROM generate_series(0, 19999) n",
                "CREATE TABLE picks AS SELECT 4 AS id",
                "GRANT SELECT ON loads, picks TO PUBLIC",
                "ALTER TABLE loads ENABLE ROW LEVEL SECURITY",
                "CREATE POLICY visible ON loads USING (day <> '2026-01-02')",
                "CREATE RESOURCE GROUP " + readerName + " WITH (max_scanned_bytes = '100 kB')",
                "ALTER ROLE " + readerName + " RESOURCE GROUP " + readerName);
        query(reader, "SET disabled_optimizer_rules = 'check_benefits'");
        String sql = "SELECT max(note) FROM loads WHERE ";
        for (String condition : List.of(
                "id > -1 AND id > -2 AND weight > -1 AND weight < 99999",
                "id BETWEEN 0 AND 19999",
                "id = 4 OR id > 5",
                "weight = 4",
                "note = '8'",
                "day >= '2026-01-01'",
                "id >= (SELECT max(id) FROM picks)",
                "weight IN (SELECT id FROM picks)")) {
            assertThat(executeAndRollBack(sql + condition)).as(condition).isEqualTo("53400");
        }
        for (String condition : List.of(
                "id = 4",
                "id IN (4, 7000)",
                "id BETWEEN 500 AND 1500",
                "day = '2026-01-31'",
                "day >= '2026-07-18'",
                "id IN (SELECT id FROM picks)")) {
            assertThat(executeAndRollBack(sql + condition)).as(condition).isEqualTo("00000");
        }

        // Hidden rows now set the bounds of the admitted files, so a lookup scans them all.
        execute("ALTER POLICY visible ON loads USING (weight <> 1)");
        assertThat(executeAndRollBack(sql + "id = 4")).isEqualTo("53400");
    }

    @Test
    void conflictWithAHiddenRowHasTheMessageOfPostgres() throws SQLException {
        execute(
                "CREATE TABLE cards (id int PRIMARY KEY, code text)",
                "INSERT INTO cards VALUES (1, '1')",
                "GRANT ALL ON cards TO PUBLIC",
                "CREATE POLICY own ON cards USING (code::int = 0)",
                "ALTER TABLE cards ENABLE ROW LEVEL SECURITY");
        assertFails(reader, "INSERT INTO cards VALUES (1, '0') ON CONFLICT (id) DO UPDATE SET code = '0'", "42501")
                .hasMessageContaining(
                        "new row violates row-level security policy (USING expression) for table \"cards\"");
    }

    @Test
    void freeDiskSpaceNeedsTheMonitorRole() throws SQLException {
        String sql = "SELECT DISTINCT free_bytes IS NULL FROM system.disks";
        assertThat(query(reader, sql)).containsExactly("t");
        execute("GRANT pg_monitor TO " + readerName);
        assertThat(query(reader, sql)).containsExactly("f");
    }

    /** Whether the search for a new key skips a file depends on the bounds of the keys in it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "GRANT INSERT ON cards TO PUBLIC",
                "GRANT INSERT, SELECT (tenant) ON cards TO PUBLIC",
                "GRANT ALL ON cards TO PUBLIC; CREATE POLICY own ON cards USING (tenant = 0); ALTER TABLE cards ENABLE ROW LEVEL SECURITY"
            })
    void keyCheckRevealsNoBoundOfHiddenKeys(String grantSql) throws SQLException {
        execute(
                "CREATE TABLE cards (number bigint PRIMARY KEY, tenant int)",
                "INSERT INTO cards SELECT 2 * n * n, 1 FROM generate_series(1::bigint, 50000) n",
                grantSql,
                "CREATE RESOURCE GROUP " + readerName,
                "ALTER ROLE " + readerName + " RESOURCE GROUP " + readerName);
        query(reader, "SET disabled_optimizer_rules = 'check_benefits'");
        for (String limit : List.of("1 TB", "5 kB")) {
            execute("ALTER RESOURCE GROUP " + readerName + " SET (max_scanned_bytes = '" + limit + "')");
            for (String clause : List.of("", " ON CONFLICT DO NOTHING")) {
                assertThat(executeAndRollBack("INSERT INTO cards VALUES (4999999999, 0)" + clause))
                        .isIn("00000", limit.equals("5 kB") ? "53400" : "00000")
                        .isEqualTo(executeAndRollBack("INSERT INTO cards VALUES (5000000001, 0)" + clause));
            }
        }
        assertThat(query(reader, "SELECT scanned_byte_count FROM system.queries WHERE text LIKE 'INSERT%'"))
                .hasSize(8)
                .containsOnly("0");

        execute("ALTER RESOURCE GROUP " + readerName + " SET (max_scanned_bytes = '1 TB')");
        for (String clause : List.of("", " ON CONFLICT DO NOTHING")) {
            assertThat(countScannedBytes("INSERT INTO cards VALUES (5000000003, 0)" + clause))
                    .as("the bytes scanned for a key above the hidden maximum" + clause)
                    .isCloseTo(
                            countScannedBytes("INSERT INTO cards VALUES (4999999997, 0)" + clause),
                            withinPercentage(1));
        }
    }

    /** Returns the true count, which only a superuser sees. */
    private long countScannedBytes(String sql) throws SQLException {
        assertThat(executeAndRollBack(sql)).isEqualTo("00000");
        return Long.parseLong(query("SELECT sum(scanned_byte_count) FROM system.queries WHERE user_name = '"
                        + readerName + "' AND text = $$" + sql + "$$")
                .getFirst());
    }

    /** A file is smaller if a new value repeats a part of a hidden one. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "GRANT SELECT (id), UPDATE (note) ON notes TO PUBLIC",
                "GRANT ALL ON notes TO PUBLIC; CREATE POLICY own ON notes USING (id = 1); ALTER TABLE notes ENABLE ROW LEVEL SECURITY"
            })
    void tableSizeDoesNotDependOnHiddenValues(String grantSql) throws SQLException {
        execute(
                "CREATE TABLE notes AS SELECT n AS id, 'an ordinary note about parcel ' || md5(n::text) AS note FROM generate_series(1, 20) n",
                grantSql);
        String sizeSql = "SELECT pg_table_size('notes')";
        Set<List<String>> ownerSizes = new HashSet<>();
        Set<List<String>> readerSizes = new HashSet<>();

        for (String guess : List.of("2", "absent")) {
            query(reader, "UPDATE notes SET note = md5('" + guess + "') WHERE id = 1");
            readerSizes.add(query(reader, sizeSql));
            ownerSizes.add(query(sizeSql));
        }

        assertThat(ownerSizes).hasSize(2);
        assertThat(readerSizes).hasSize(1);
    }

    @Test
    void refreshBySuperuserGivesTheOwnerOfAMaterializedViewNothing() throws SQLException {
        execute("GRANT CREATE ON SCHEMA " + schemaName + " TO PUBLIC");
        query(reader, "CREATE MATERIALIZED VIEW copied AS SELECT id FROM t WITH NO DATA");
        query(
                reader,
                "CREATE MATERIALIZED VIEW setter AS SELECT set_config('search_path', 'other', false) WITH NO DATA");

        execute("REFRESH MATERIALIZED VIEW copied");
        assertThat(query(reader, "SELECT sum(id) FROM copied")).containsExactly("12");
        assertFails("REFRESH MATERIALIZED VIEW setter", "42501");
        assertThat(query("SELECT current_schema()")).containsExactly(schemaName);
    }

    @Test
    void indexTreatsAHiddenKeyLikeAnAbsentOne() throws SQLException {
        execute(
                "INSERT INTO t SELECT n, n % 2, md5(n::text) FROM generate_series(7, 20000) n",
                "CREATE INDEX ON t (code)", "ALTER POLICY even ON t USING (id < 100)");
        query(reader, "SET disabled_optimizer_rules = 'check_benefits'");
        execute("SET disabled_optimizer_rules = 'check_benefits'");
        assertThat(query("EXPLAIN SELECT id FROM t WHERE code = md5('500')").toString())
                .containsIgnoringCase("index");
        assertThat(query(reader, "SELECT id FROM t WHERE code IN (md5('50'), md5('500'))"))
                .containsExactly("50");

        List<String> plans = new ArrayList<>();
        for (String key : List.of("500", "absent")) {
            String sql = "SELECT id FROM t WHERE code = md5('" + key
                    + "') AND id > (SELECT max(1 / n) FROM generate_series(0, 1) n)";
            plans.add(query(reader, "EXPLAIN " + sql).toString().replaceAll("[0-9a-f]{32}", ""));
            assertFails(reader, sql, "22012");
        }
        assertThat(plans.getFirst()).isEqualTo(plans.getLast());
    }

    @Test
    void statementsThatCannotApplyAPolicyAreRefused() throws SQLException {
        assertFails(reader, "INSERT OVERWRITE t VALUES (8, 0, '1')", "42501");
        assertFails(reader, "SHOW PARTITIONS t", "42501");
        assertFails(reader, "COPY t FROM STDIN", "0A000").hasMessageContaining("row-level security");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("6");
    }

    @Test
    void filesPlansAndCountersAreHidden() throws Exception {
        for (String tableName : List.of("tables", "partitions", "files")) {
            String sql = "SELECT 1 FROM system." + tableName + " WHERE schema_name = current_schema()";
            assertThat(query(sql)).isNotEmpty();
            assertThat(query(reader, sql)).isEmpty();
        }
        assertThat(String.join("", query(reader, "EXPLAIN ANALYZE SELECT id FROM t WHERE id = 5")))
                .contains("Security Barrier t")
                .doesNotContain("rows=", "files");
        URI metricsUri =
                URI.create("http://127.0.0.1:" + cluster.getNode("worker-2").getHttpPort() + "/metrics");
        try (InputStream metrics = metricsUri.toURL().openStream()) {
            assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
                    .contains("nyala_metrics_withheld 1");
        }
    }

    @Test
    void cachedResultsAndPlansFollowPoliciesAndSettings() throws SQLException {
        query(reader, "PREPARE total AS SELECT sum(id) FROM t");
        assertTotal("12");
        execute("ALTER POLICY even ON t USING (tenant = current_setting('app.tenant')::int)");
        query(reader, "SET app.tenant = 1");
        assertTotal("9");
        query(reader, "SET app.tenant = 0");
        assertTotal("12");
        execute("ALTER TABLE t DISABLE ROW LEVEL SECURITY");
        assertTotal("21");
        execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
        assertTotal("12");
    }

    @Test
    void earlierVersionsHaveTheCurrentPoliciesAndGrants() throws SQLException {
        execute("ALTER TABLE t DISABLE ROW LEVEL SECURITY");
        String source = " FROM t FOR SYSTEM_VERSION AS OF "
                + query("SELECT metadata_version()").getFirst();
        execute(
                "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
                "TRUNCATE t",
                "REVOKE ALL ON t FROM " + readerName,
                "GRANT SELECT (id, code) ON t TO PUBLIC",
                "ALTER TABLE t DROP COLUMN code");
        assertThat(query(reader, "SELECT sum(id)" + source)).containsExactly("12");
        assertFails(reader, "SELECT tenant" + source, "42501");
        assertFails(reader, "SELECT code" + source, "42501");
        execute("ALTER TABLE t ADD COLUMN label text", "ALTER POLICY even ON t USING (label IS NULL)");
        assertFails(reader, "SELECT id" + source, "42501");
    }

    @Test
    void undropAndDumpRestorePoliciesAndGrants() throws Exception {
        execute(
                "REVOKE ALL ON t FROM " + readerName,
                "GRANT SELECT (id, tenant) ON t TO " + readerName,
                "CREATE POLICY \"Small\" ON t AS RESTRICTIVE FOR SELECT TO " + readerName
                        + " USING (t.id < 5 -- comment\n)",
                "ALTER TABLE t RENAME tenant TO customer",
                "ALTER TABLE t RENAME TO u",
                "DROP TABLE u",
                "UNDROP TABLE u");
        ProcessResult dump = runClient("", "pg_dump", "--schema=" + schemaName);
        assertThat(dump.exitStatus()).as(dump.output()).isZero();
        execute("DROP SCHEMA " + schemaName + " CASCADE");
        ProcessResult restore = runClient(dump.output(), "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=on");
        assertThat(restore.exitStatus()).as(restore.output()).isZero();

        assertThat(query(reader, "SELECT * EXCLUDE (code) FROM u ORDER BY id")).containsExactly("2|0", "4|0");
        assertFails(reader, "SELECT code FROM u", "42501");
        assertThat(runClient("\\d " + schemaName + ".u\n\\dp " + schemaName + ".u", "psql", "--no-psqlrc")
                        .output())
                .contains("POLICY \"even\"", "(customer = 0)", readerName + "=r/admin")
                .doesNotContain("ERROR");
    }

    @Test
    void exportWritesTheVisibleRows(@TempDir Path directory) throws Exception {
        String url = "postgresql://%s:%s@127.0.0.1:%d/nyala"
                .formatted(
                        readerName, PASSWORD, URI.create(cluster.getSqlUrl(0)).getPort());
        Path tree = directory.resolve("tree");
        assertThat(NyalaCommand.createCommandLine()
                        .execute("export", "--url", url, "--table", schemaName + ".t", tree.toString()))
                .isZero();
        assertThat(tree.toFile().list()).containsExactly("tenant=0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT id FROM t", "INSERT INTO t VALUES (8, 0)", "UPDATE t SET id = 0"})
    void repeatableReadFailsAfterANewPolicyOrALostColumn(String sql) throws SQLException {
        execute("REVOKE ALL ON t FROM " + readerName, "GRANT ALL (id, tenant) ON t TO PUBLIC");
        for (String change :
                List.of("CREATE POLICY small ON t AS RESTRICTIVE USING (id < 9)", "REVOKE ALL (id) ON t FROM PUBLIC")) {
            query(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(query(reader, "SELECT count(*) FROM t")).containsExactly("3");
            execute(change);
            assertFails(reader, sql, "40001");
            query(reader, "ROLLBACK");
        }
    }

    @Test
    void literalOfAPolicyKeepsItsTimeZone() throws SQLException {
        execute(
                "SET TIME ZONE 'UTC'",
                "CREATE TABLE events AS SELECT timestamptz '2025-12-31 20:00' AS at",
                "GRANT ALL ON events TO PUBLIC",
                "ALTER TABLE events ENABLE ROW LEVEL SECURITY",
                "CREATE POLICY recent ON events USING (at >= '2026-01-01')");
        query(reader, "SET TIME ZONE 'Asia/Tokyo'");
        assertThat(query(reader, "TABLE events")).isEmpty();
        assertFails(reader, "INSERT INTO events VALUES ('2026-01-01 08:00')", "42501");
        query(reader, "INSERT INTO events VALUES ('2026-01-01 10:00')");
        assertThat(query("SELECT max(at) FROM events")).containsExactly("2026-01-01 01:00:00+00");
    }

    /** Returns the lowest max_scanned_bytes, up to 65536, that admits sql. */
    private int findMinScanLimit(String sql) throws SQLException {
        int refusedBytes = 0;
        for (int stepBytes = 1 << 15; stepBytes > 0; stepBytes /= 2) {
            execute("ALTER RESOURCE GROUP %s SET (max_scanned_bytes = '%d B')"
                    .formatted(readerName, refusedBytes + stepBytes));
            refusedBytes += executeAndRollBack(sql).equals("53400") ? stepBytes : 0;
        }
        return refusedBytes + 1;
    }

    /** Returns the SQLSTATE of sql. */
    private String executeAndRollBack(String sql) throws SQLException {
        query(reader, "BEGIN");
        try {
            query(reader, sql);
            return "00000";
        } catch (SQLException e) {
            return e.getSQLState();
        } finally {
            query(reader, "ROLLBACK");
        }
    }

    private void assertTotal(String expectedTotal) throws SQLException {
        for (int runIndex = 0; runIndex < 5; runIndex++) {
            assertThat(query(reader, "EXECUTE total")).containsExactly(expectedTotal);
        }
    }
}
