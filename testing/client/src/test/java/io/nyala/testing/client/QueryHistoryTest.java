package io.nyala.testing.client;

import static io.nyala.testing.client.ClientTestBase.assertFails;
import static io.nyala.testing.client.ClientTestBase.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.VersionedFile;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.proto.LogRecords;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.proto.QueryRecord;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** system.query_history, on a cluster of its own that records it. */
@Timeout(240)
class QueryHistoryTest {
    private static LocalCluster cluster;

    private Connection admin;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws SQLException {
        cluster = LocalCluster.start(
                root,
                3,
                1,
                512 << 20,
                Map.of(
                        "query-history-days",
                        "30",
                        "query-history-interval",
                        "200ms",
                        "slow-statement-threshold",
                        "0s"));
        cluster.executeSql(0, """
                CREATE TABLE t AS SELECT id, id % 2 AS part FROM generate_series(1, 10) id;
                CREATE VIEW odd AS SELECT id FROM t WHERE part = 1; GRANT SELECT ON odd TO PUBLIC""");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openConnection() throws SQLException {
        admin = cluster.openConnection(0);
    }

    @AfterEach
    void closeConnection() throws SQLException {
        admin.close();
    }

    @Test
    void rowHasTheClientTheTablesTheErrorAndTheProfile() throws SQLException {
        cluster.executeSql(1, "SELECT sum(id) AS described FROM t WHERE id > 2");
        cluster.executeSql(2, "SELECT sum(id) AS described FROM t WHERE id > 3");
        assertFails(admin, "SELECT 1 / part AS described FROM t", "22012");
        String rows = waitForRows("described", 3);

        assertThat(query(
                        admin,
                        "SELECT concat_ws(' ', coordinator_name, state, sql_state, role_name, client_address, table_names)"
                                + rows + " ORDER BY 1"))
                .containsExactly(
                        "worker-1 failed 22012 admin 127.0.0.1 {public.t}",
                        "worker-2 finished admin 127.0.0.1 {public.t}",
                        "worker-3 finished admin 127.0.0.1 {public.t}");
        assertThat(query(admin, "SELECT count(*)" + rows + " GROUP BY plan_fingerprint ORDER BY 1"))
                .containsExactly("1", "2");
        assertThat(query(
                        admin,
                        "SELECT scanned_row_count, profile LIKE '%Scan%rows=%'" + rows + " AND state = 'finished'"))
                .containsExactlyInAnyOrder("7|t", "8|t");
    }

    @Test
    void profileOfADeepExpressionIsRecordedAndSoAreLaterStatements() throws SQLException {
        String sum = "(".repeat(8) + "id" + (" + id".repeat(900) + ")").repeat(8);
        query(admin, "SELECT 1 AS deepest, max(" + sum + ") FROM t");
        query(admin, "SELECT 2 AS deepest FROM t");

        assertThat(query(admin, "SELECT profile LIKE '%Scan%'" + waitForRows("deepest", 2)))
                .containsExactly("t", "t");
    }

    @Test
    void failedCommitMarksMoreWritesThanTheRecentStatementsHold() throws SQLException {
        query(admin, "CREATE TABLE scans (id int)");
        query(admin, "BEGIN");
        query(admin, "INSERT INTO scans SELECT 1 AS displaced");
        query(admin, "INSERT INTO scans VALUES (2);".repeat(QueryHistory.RECENT_QUERY_COUNT));
        cluster.executeSql(1, "DROP TABLE scans");
        assertThatThrownBy(() -> query(admin, "COMMIT")).isInstanceOf(SQLException.class);

        assertThat(query(admin, "SELECT state" + waitForRows("displaced", 1))).containsExactly("failed");
    }

    @Test
    void implicitCommitIsPartOfItsStatement() throws SQLException {
        query(admin, "CREATE TABLE committed (id int)");
        query(admin, "SET load_label = 'monday'");
        query(admin, "INSERT INTO committed VALUES (1)");
        assertFails(admin, "INSERT INTO committed VALUES (2)", "42710");
        query(admin, "BEGIN; INSERT INTO committed VALUES (3)");
        assertFails(admin, "COMMIT", "42710");
        waitForRows("committed", 4);
        String sql =
                "SELECT text, state FROM system.%s WHERE process_id = pg_backend_pid() AND text !~ '^SELECT' ORDER BY query_id";
        Await.waitUntil(
                "the history has the COMMIT",
                () -> query(admin, sql.formatted("query_history")).size() >= 5);

        assertThat(query(admin, sql.formatted("query_history")))
                .containsExactly(
                        "CREATE TABLE committed (id int)|finished",
                        "INSERT INTO committed VALUES (1)|finished",
                        "INSERT INTO committed VALUES (2)|failed",
                        "INSERT INTO committed VALUES (3)|failed",
                        "COMMIT|failed");
    }

    @Test
    void onlySuperusersAndMonitorsSeeOtherRoles() throws SQLException {
        query(admin, "CREATE ROLE kim LOGIN PASSWORD 'password of kim'");
        try (Connection kim = DriverManager.getConnection(cluster.getJdbcUrl(1), "kim", "password of kim")) {
            query(admin, "SELECT 'secret' AS guarded");
            query(kim, "SELECT count(*) AS guarded FROM odd");
            String rows = waitForRows("guarded", 2);
            String sql = "SELECT user_name, num_nulls(cpu_ms, table_names, plan_fingerprint), profile IS NULL" + rows
                    + " ORDER BY 1";

            assertThat(query(kim, sql)).containsExactly("kim|3|t");
            assertThat(
                            query(
                                    kim,
                                    "SELECT FROM system.query_history WHERE (CASE WHEN user_name <> 'kim' THEN text END)::int = 1"))
                    .isEmpty();
            assertThat(query(kim, "EXPLAIN ANALYZE " + sql)).noneMatch(line -> line.contains("rows="));
            query(admin, "GRANT pg_monitor TO kim");
            assertThat(query(kim, sql)).containsExactly("admin|0|t", "kim|3|t");
            assertThat(query(admin, sql)).containsExactly("admin|0|t", "kim|0|f");
            query(admin, "REVOKE pg_monitor FROM kim");
            assertThat(query(kim, sql)).hasSize(1);
            assertFails(kim, "TRUNCATE system.query_history", "42501");
            assertThat(query(admin, "SELECT text FROM system.query_history WHERE text LIKE 'CREATE ROLE kim%'"))
                    .containsExactly("CREATE ROLE kim LOGIN PASSWORD <redacted>");
        }
    }

    @Test
    void noStatementChangesOrListsTheStoredTable() throws SQLException {
        query(admin, "SELECT 1 AS stored_once");
        waitForRows("stored_once", 1);

        assertFails(admin, "DELETE FROM system.query_history", "42501");
        assertFails(admin, "TRUNCATE pg_log.query_history", "42P01");
        assertFails(admin, "TABLE pg_log.query_history", "42P01");
        assertFails(admin, "SET LOCAL search_path = pg_log; DELETE FROM query_history", "42P01");
        assertFails(admin, "DROP SCHEMA pg_log CASCADE", "42501");
        assertFails(admin, "GRANT SELECT ON ALL TABLES IN SCHEMA pg_log TO PUBLIC", "42501");
        assertThat(query(admin, "SHOW SCHEMAS")).containsExactly("public|admin");
        assertThat(query(
                        admin, "SELECT table_schema FROM information_schema.tables WHERE table_name = 'query_history'"))
                .containsExactly("system");
        assertThat(query(admin, "SELECT FROM system.tables WHERE schema_name <> 'public'"))
                .isEmpty();
        query(admin, "CREATE VIEW usage AS SELECT user_name, count(*) FROM system.query_history GROUP BY 1");
        assertThat(query(admin, "SELECT user_name FROM usage")).contains("admin");
    }

    @Test
    void statementsOfAnOutageAppearOnceAfterAllNodesWereKilled() throws SQLException {
        Path spool = cluster.getDataDirectory("worker-2").resolve("system-logs/query_history");
        cluster.killNodes("catalog-1");
        cluster.executeSql(1, "SELECT 1 AS outage");
        Await.waitUntil("worker-2 has stored the statement", () -> hasRecord(spool, "AS outage"));
        cluster.killAllNodes();
        Path oldDisk = cluster.copyDisk("worker-2");
        cluster.startAllNodes();
        admin = cluster.openConnection(0);
        waitForRows("outage", 1);

        cluster.killNodes("worker-2");
        cluster.replaceDisk("worker-2", oldDisk);
        cluster.startNodes("worker-2");
        cluster.executeSql(1, "SELECT 1 AS restarted");
        waitForRows("restarted", 1);

        assertThat(query(admin, "SELECT count(*)" + waitForRows("outage", 1))).containsExactly("1");
        Await.waitUntil("worker-2 has deleted the segment", () -> !hasRecord(spool, "AS outage"));
    }

    @Test
    void rowsLeaveByRetentionOrTruncation() throws IOException, SQLException {
        long nowMicros = System.currentTimeMillis() * 1000;
        LogRecords.Builder segment = LogRecords.newBuilder();
        for (int ageDays : List.of(29, 32)) {
            QueryInfo.Builder info = QueryInfo.newBuilder()
                    .setText("aged " + ageDays)
                    .setStartMicros(nowMicros - TimeUnit.DAYS.toMicros(ageDays));
            segment.addRecords(QueryRecord.newBuilder().setInfo(info).build().toByteString());
        }
        cluster.killNodes("worker-3");
        Path spool = cluster.getDataDirectory("worker-3").resolve("system-logs/query_history");
        long sequence = System.currentTimeMillis() * 1000 + 1000;
        Files.writeString(spool.resolve(Long.toString(sequence)), "a damaged segment");
        new VersionedFile(1)
                .writeBody(
                        spool.resolve(Long.toString(sequence + 1)),
                        Base64.getEncoder().encodeToString(segment.build().toByteArray()) + "\n");
        cluster.startNodes("worker-3");
        String sql = "SELECT text" + waitForRows("^aged", 1);

        Await.waitUntil("only the newer row is left", () -> query(admin, sql).equals(List.of("aged 29")));
        query(admin, "TRUNCATE system.query_history");
        assertThat(query(admin, sql)).isEmpty();
    }

    private static boolean hasRecord(Path spool, String text) throws IOException {
        try (Stream<Path> files = Files.list(spool)) {
            for (Path file : files.filter(path -> path.getFileName().toString().matches("[0-9]+"))
                    .toList()) {
                String body = new VersionedFile(1)
                        .findContent(file)
                        .map(VersionedFile.Content::body)
                        .orElse("");
                if (new String(Base64.getDecoder().decode(body.strip()), StandardCharsets.UTF_8).contains(text)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the FROM and WHERE clauses for the statements with word, except those that read the history. */
    private String waitForRows(String word, int expectedCount) {
        String clauses = " FROM system.query_history WHERE text ~ '" + word + "' AND text !~ 'query_history'";
        Await.waitUntil(
                "the history has %d statements with %s".formatted(expectedCount, word),
                () -> query(admin, "SELECT 1" + clauses).size() >= expectedCount);
        return clauses;
    }
}
