package io.nyala.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a role learns from a view whose tables it cannot read. Only the excluded rows have codes that are not numbers. */
class ViewSecurityTest extends ClientTestBase {
    private static final String PASSWORD = "password-for-tests";
    private static final List<String> VIEW_NAMES = List.of("compared", "filtered", "joined", "ranked", "nested");

    private String readerName;
    private Connection reader;

    @BeforeEach
    void createViews() throws SQLException {
        readerName = schemaName + "_reader";
        execute(
                "CREATE USER " + readerName + " PASSWORD '" + PASSWORD + "'",
                """
                CREATE TABLE t PARTITIONED BY (part) AS
                SELECT n AS id, n % 2 AS tenant, CASE n % 2 WHEN 0 THEN (n % 3)::text ELSE 'secret' END AS code, n % 3 AS part
                FROM generate_series(1, 6000) n""",
                "CREATE TABLE allowed AS SELECT 2 * n AS id FROM generate_series(1, 3000) n",
                "CREATE VIEW compared AS SELECT * FROM t WHERE tenant = 0",
                "CREATE VIEW filtered AS SELECT * FROM t WHERE md5(tenant::text) = md5('0')",
                "CREATE VIEW joined AS SELECT t.* FROM t JOIN allowed USING (id)",
                "CREATE VIEW ranked AS SELECT * FROM t WHERE id IN (SELECT id FROM allowed) ORDER BY id",
                "CREATE VIEW nested AS SELECT * FROM joined",
                "CREATE VIEW parsed AS SELECT code::int AS number FROM t JOIN allowed USING (id)",
                "CREATE VIEW careless AS SELECT id FROM t JOIN allowed USING (id) WHERE code::int > 0",
                "GRANT USAGE ON SCHEMA " + schemaName + " TO PUBLIC",
                "GRANT SELECT ON parsed, careless, " + String.join(", ", VIEW_NAMES) + " TO " + readerName);
        reader = openConnection(1, Map.of("user", readerName, "password", PASSWORD));
    }

    @AfterEach
    void closeReader() throws SQLException {
        reader.close();
    }

    @Test
    void excludedRowsReachNoExpressionOfTheReader() throws SQLException {
        List<String> queries = List.of(
                "SELECT count(*) FROM %s WHERE code::int >= 0",
                "SELECT count(*) FROM %s WHERE 1 / (1 - tenant) = 1",
                "SELECT count(*) FROM %s WHERE (tenant + 2147483647) > 0",
                "SELECT count(code::int) FROM %s",
                "SELECT count(*) FROM %s JOIN generate_series(0, 2) n ON n = code::int",
                "SELECT count(*) FROM %s JOIN generate_series(1, 2) n ON n = 1 / (1 - tenant)",
                "SELECT count(*) FROM (SELECT id FROM %s ORDER BY 1 / (1 - tenant) LIMIT 4000) s",
                "SELECT count(*) FROM %s v WHERE EXISTS (SELECT FROM generate_series(0, v.code::int))",
                "SELECT sum((SELECT count(*) FROM %s WHERE code::int = n)) FROM generate_series(0, 2) n",
                "SELECT sum(k) FROM (SELECT code, count(*) AS k FROM %s GROUP BY code) s WHERE code::int >= 0",
                "WITH c AS (SELECT * FROM %s) SELECT count(*) FROM c a JOIN c b USING (id) WHERE a.code::int = b.code::int");
        for (String rules : List.of("", "check_benefits", "all")) {
            query(reader, "SET disabled_optimizer_rules = '" + rules + "'");
            for (String viewName : VIEW_NAMES) {
                for (String sql : queries) {
                    assertThat(query(reader, sql.formatted(viewName)))
                            .as(sql, viewName)
                            .containsExactly("3000");
                }
            }
            assertThat(query(reader, "SELECT count(*) FROM parsed WHERE number >= 0"))
                    .containsExactly("3000");
        }
    }

    @Test
    void errorOfTheViewQuotesNoValue() {
        assertFails(reader, "SELECT * FROM careless", "22P02").hasMessageNotContaining("secret");
        assertFails("SELECT * FROM careless", "22P02").hasMessageContaining("secret");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE ARRAY[code]::int[] <> '{7}'",
                ", unnest(ARRAY[code]::int[]) AS number WHERE number < 7",
                "WHERE ROW(code)::struct(number int) IS NOT NULL",
                "WHERE tenant = 0 OR pg_has_role(code, 'member')"
            })
    void noKindOfErrorOfTheViewQuotesAValue(String clause) throws SQLException {
        execute("CREATE VIEW failing AS SELECT id FROM t " + clause, "GRANT SELECT ON failing TO " + readerName);
        assertThatThrownBy(() -> query("SELECT * FROM failing")).hasMessageContaining("secret");
        assertThatThrownBy(() -> query(reader, "SELECT * FROM failing")).hasMessageNotContaining("secret");
    }

    /** A function that raises no error of its own can still exceed the memory limit, for the rows that a condition selects. */
    @Test
    void onlyComparisonsReachExcludedRows() throws SQLException {
        execute("CREATE VIEW projected AS SELECT id, code, part FROM t", "GRANT SELECT ON projected TO " + readerName);
        String sql =
                "EXPLAIN SELECT * FROM %s WHERE part IN (1, 2) AND (id < 5 OR code IS NULL) AND (ARRAY[code, 'long'])[id] = ''"
                        + " AND greatest(code, 'long') <> '' AND code <> '" + "long".repeat(2000) + "'";
        assertThat(explainScan(sql.formatted("projected")))
                .contains("part IN", "id < 5")
                .doesNotContain("long");
        execute("REVOKE SELECT ON projected FROM " + readerName); // It shows the partition key of every row.
        assertThat(explainScan(sql.formatted("joined"))).doesNotContain("part IN", "id < 5", "long");
        grantPartitionKey();
        assertThat(explainScan(sql.formatted("joined"))).contains("part IN").doesNotContain("id < 5", "long");
    }

    private void grantPartitionKey() throws SQLException {
        execute("GRANT SELECT (part) ON t TO " + readerName);
    }

    private String explainScan(String sql) throws SQLException {
        return query(reader, sql).stream()
                .filter(line -> line.contains("Scan t "))
                .collect(Collectors.joining());
    }

    @Test
    void metricsCountNoRowThatTheViewScans() throws Exception {
        double expectedCount = cluster.readMetric("worker-2", "nyala_query_scanned_rows_total");
        assertThat(query(reader, "SELECT count(*) FROM joined WHERE code = 'secret'"))
                .containsExactly("0");
        assertThat(query(reader, "SELECT 1")).containsExactly("1");
        assertThat(cluster.readMetric("worker-2", "nyala_query_scanned_rows_total"))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Bearer", "Bearer wrong-token"})
    void metricsWithoutTheTokenCountNoWork(String authorization) throws IOException {
        assertThat(fetchMetrics("worker-1", authorization)).contains("nyala_query_duration_seconds_count");
        for (String workerName : cluster.getWorkerNames()) {
            assertThat(fetchMetrics(workerName, authorization))
                    .contains("nyala_metrics_withheld 1", "nyala_topic_received_bytes_total", "nyala_damaged_replicas")
                    .doesNotContain(
                            "nyala_received_starts",
                            "nyala_rpc_received_bytes",
                            "nyala_query_cache_bytes",
                            "nyala_query_scanned_rows",
                            "nyala_heap_used_bytes",
                            "nyala_query_memory_bytes",
                            "process_cpu_seconds");
            assertThat(cluster.readMetric(workerName, "nyala_metrics_withheld")).isZero();
            assertThat(cluster.readMetric(workerName, "nyala_rpc_received_bytes_total"))
                    .isPositive();
        }
    }

    private static String fetchMetrics(String workerName, String authorization) throws IOException {
        URLConnection connection = URI.create(
                        "http://127.0.0.1:" + cluster.getNode(workerName).getHttpPort() + "/metrics")
                .toURL()
                .openConnection();
        if (!authorization.isEmpty()) {
            connection.setRequestProperty("Authorization", authorization);
        }
        try (InputStream metrics = connection.getInputStream()) {
            return new String(metrics.readAllBytes(), UTF_8);
        }
    }

    /** The only row on which the view fails has the id 7001, in a partition of its own. No statement selects that row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE id > 7001",
                "WHERE part = 8",
                "WHERE id > (SELECT max(n) FROM generate_series(7001, 7001) n)",
                "WHERE id IN (SELECT n FROM generate_series(7002, 7003) n)",
                "JOIN (VALUES (7002), (7003)) AS keys (id) USING (id)",
                "JOIN (VALUES (8), (9)) AS keys (part) USING (part)",
                "JOIN allowed USING (id)",
                "ORDER BY part LIMIT 1"
            })
    void failureOfTheViewDoesNotDependOnTheStatement(String clause) throws SQLException {
        execute(
                "DELETE FROM t WHERE tenant = 1",
                "INSERT INTO t VALUES (7001, 1, 'secret', 7)",
                "CREATE VIEW unchecked AS SELECT * FROM t WHERE code::int > 0",
                "GRANT SELECT ON unchecked, allowed TO " + readerName);
        grantPartitionKey();

        for (String rules : List.of("", "check_benefits")) {
            query(reader, "SET disabled_optimizer_rules = '" + rules + "'");
            assertFails(reader, "SELECT id FROM unchecked " + clause, "22P02");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE id > 5990",
                "WHERE id > 7000",
                "WHERE part = 7",
                "WHERE part = 8",
                "WHERE id > (SELECT max(n) FROM generate_series(5990, 5990) n)",
                "WHERE id IN (SELECT n FROM generate_series(2, 5) n)",
                "JOIN (VALUES (2), (7001)) AS keys (id) USING (id)",
                "JOIN (SELECT id FROM allowed WHERE id < 9) AS keys USING (id)"
            })
    void comparisonsOfTheReaderSkipRowsOfAViewThatAdmitsWholeFiles(String clause) throws SQLException {
        execute(
                "INSERT INTO t VALUES (7001, 1, 'secret', 7)",
                "CREATE VIEW partitions AS SELECT * FROM t WHERE part < 7",
                "GRANT SELECT ON allowed, partitions TO " + readerName);
        String sql = "SELECT id FROM partitions " + clause + " ORDER BY id";

        for (String rules : List.of("", "check_benefits")) {
            query(reader, "SET disabled_optimizer_rules = '" + rules + "'");
            assertThat(countScannedRows(sql)).isLessThan(100);
            assertThat(query(reader, sql)).isEqualTo(query(sql));
            assertThat(query(reader, sql + " DESC LIMIT 2")).isEqualTo(query(sql + " DESC LIMIT 2"));
        }
    }

    /** A plan that omitted a join whose input has no file would raise the error only if the partition exists. */
    @Test
    void errorOfTheReaderDoesNotShowWhetherAPartitionExists() throws SQLException {
        execute("INSERT INTO t VALUES (7001, 1, 'secret', 7), (7002, -1, 'secret', 7)");
        grantPartitionKey();

        for (int part : List.of(7, 8)) {
            assertFails(
                    reader,
                    "SELECT id FROM compared WHERE part = " + part
                            + " AND id > (SELECT max(1 / n) FROM generate_series(0, 1) n)",
                    "22012");
        }
    }

    /** The scan emits all 3000 rows of the view, so it has skipped none by the values of the statement. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE id > 7001",
                "WHERE part = 8",
                "WHERE code = 'guess'",
                "WHERE id > (SELECT max(n) FROM generate_series(7001, 7001) n)",
                "WHERE id IN (SELECT n FROM generate_series(7002, 7003) n)",
                "JOIN (VALUES (7002), (7003)) AS keys (id) USING (id)",
                "JOIN (VALUES (8), (9)) AS keys (part) USING (part)",
                "JOIN (SELECT id FROM allowed WHERE id < 9) AS keys USING (id)",
                "ORDER BY id LIMIT 1"
            })
    void scanOfTheViewDoesNotDependOnTheStatement(String clause) throws SQLException {
        execute("INSERT INTO t VALUES (7001, 1, 'secret', 7)", "GRANT SELECT ON allowed TO " + readerName);

        for (String rules : List.of("", "check_benefits")) {
            query(reader, "SET disabled_optimizer_rules = '" + rules + "'");
            for (String viewName : List.of("compared", "filtered")) {
                assertThat(countScannedRows("SELECT id FROM " + viewName + " " + clause))
                        .as(viewName)
                        .isGreaterThanOrEqualTo(3000);
            }
        }
    }

    private long countScannedRows(String sql) throws SQLException {
        String text = sql.replaceFirst("SELECT", "SELECT 0 AS \"" + UUID.randomUUID() + "\",");
        query(reader, text);
        return Long.parseLong(query("SELECT scanned_row_count FROM system.queries WHERE text = $$" + text + "$$")
                .getFirst());
    }

    @Test
    void visiblePartitionKeysPruneUnlessTheViewCanFailOnAnExcludedRow() throws SQLException {
        execute(
                "CREATE VIEW recent AS SELECT * FROM t WHERE id < current_date - date '2000-01-01' + 6000",
                "CREATE VIEW totals AS SELECT part, sum(id * 2) FROM t WHERE tenant = 0 GROUP BY part",
                "CREATE VIEW expanded AS SELECT part FROM t, unnest(ARRAY[1, 2]) AS n WHERE tenant = n",
                "GRANT SELECT ON recent, totals, expanded TO " + readerName);
        grantPartitionKey();

        for (String viewName : List.of("recent", "totals", "expanded")) {
            assertThat(countScannedRows("SELECT * FROM " + viewName + " WHERE part = 1"))
                    .as(viewName)
                    .isBetween(1L, 2000L);
        }
        query(reader, "SET disabled_optimizer_rules = 'check_benefits'");
        assertThat(countScannedRows("SELECT * FROM recent WHERE part IN (SELECT n FROM generate_series(1, 1) n)"))
                .isBetween(1L, 2000L);
    }

    @Test
    void settingThatMakesTheViewFailRevealsNoPartition() throws SQLException {
        execute(
                "CREATE VIEW configured AS SELECT * FROM t WHERE tenant = 0 OR id = current_setting('application_name')::int",
                "GRANT SELECT ON configured TO " + readerName);
        grantPartitionKey();
        query(reader, "SET application_name = 'no number'");

        assertFails(reader, "SELECT * FROM configured WHERE part = 7", "22P02");
    }

    @Test
    void errorOfAColumnOfTheViewQuotesNoValue() throws SQLException {
        execute(
                "CREATE VIEW masked AS SELECT code::int % 2 AS parity FROM t",
                "GRANT SELECT ON masked TO " + readerName);

        assertFails(reader, "SELECT * FROM masked", "22P02").hasMessageNotContaining("secret");
    }

    @Test
    void explainIsIndependentOfExcludedRows() throws SQLException {
        String sql = "EXPLAIN ANALYZE SELECT * FROM joined WHERE part = 7 AND code::int = 1";
        grantPartitionKey();
        List<String> plan = query(reader, sql);

        execute("INSERT INTO t VALUES (1, 1, 'secret', 7)");

        assertThat(query(reader, sql)).isEqualTo(plan);
        assertThat(plan)
                .filteredOn(line -> line.contains("Scan t "))
                .singleElement()
                .asString()
                .contains("part = 7")
                .doesNotContain("code::");
    }

    @Test
    void conditionsPruneAndOnlySuperusersSeeByHowMuch() throws SQLException {
        String sql = "SELECT max(id) AS " + schemaName + " FROM joined WHERE part = 1";
        String countersSql = "SELECT scanned_row_count FROM system.queries WHERE text = '" + sql + "'";
        grantPartitionKey();

        assertThat(query(reader, sql)).containsExactly("5998");

        assertThat(query(reader, countersSql)).containsExactly("0");
        assertThat(Long.parseLong(query(countersSql).getFirst())).isBetween(1L, 2000L + 3000);
    }

    @Test
    void repeatableReadAppliesRevocationFromTheOwnerOfAView() throws SQLException {
        String ownerName = schemaName + "_owner";
        execute(
                "CREATE ROLE " + ownerName,
                "GRANT SELECT ON t TO " + ownerName,
                "ALTER VIEW filtered OWNER TO " + ownerName);
        query(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM filtered");

        execute("REVOKE SELECT ON t FROM " + ownerName);

        assertThat(query(reader, "SELECT count(*) FROM joined")).containsExactly("3000");
        assertFails(reader, "SELECT count(*) FROM filtered", "40001");
    }

    @Test
    void repeatableReadAppliesRevocationBeforeADrop() throws SQLException {
        query(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM joined");

        execute("REVOKE SELECT ON filtered FROM " + readerName + "; DROP VIEW filtered");

        assertThat(query(reader, "SELECT count(*) FROM joined")).containsExactly("3000");
        assertFails(reader, "SELECT count(*) FROM filtered", "40001");
    }
}
