package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements within the documented limits must fit the stack and the heap of a worker. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatementLimitsTest {
    private static final String TRANSACTION_BYTES_METRIC = "nyala_buffer_memory_bytes{quota=\"transactions\"}";

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 2, 1, 512 << 20, Map.of("query-threads", "2"));
        cluster.executeSql(0, "CREATE TABLE d AS SELECT id, 'n' AS name FROM generate_series(1, 10) AS series (id)");
        cluster.executeSql(0, "ALTER ROLE admin SET statement_timeout = '60s'");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** pgjdbc prepares COMMIT under a name while the portal of the INSERT is still open. */
    @Test
    void transactionWithALongParameterCommits() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE documents (length integer)");
        try (Connection connection = cluster.openConnection(0)) {
            connection.setAutoCommit(false);
            try (PreparedStatement insert = connection.prepareStatement("INSERT INTO documents VALUES (length(?))")) {
                insert.setString(1, "x".repeat(30 << 20));
                insert.executeUpdate();
            }
            connection.commit();
        }
        assertThat(cluster.executeSql(1, "SELECT length FROM documents")).containsExactly(List.of("31457280"));
    }

    @Test
    void storesAValueBelowTheLimitAlone() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE manuals (body text, scan bytea)");

        cluster.executeSql(0, "INSERT INTO manuals (body) VALUES (repeat('x', 17000000))");
        try (Connection connection = cluster.openConnection(0);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO manuals (scan) VALUES (?)")) {
            insert.setBytes(1, new byte[17_000_000]);
            insert.executeUpdate();
        }

        assertThat(cluster.executeSql(1, "SELECT sum(length(body)), sum(length(scan)) FROM manuals"))
                .containsExactly(List.of("17000000", "17000000"));
    }

    static Stream<Named<String>> listDeepStatements() {
        return Stream.of(
                Named.of("operators", "SELECT count(name" + " || name".repeat(990) + ") FROM d"),
                Named.of(
                        "joins",
                        "SELECT count(*) FROM d t0"
                                + joinParts(
                                        998,
                                        "",
                                        index -> " JOIN d t%1$d ON t%1$d.id = t%2$d.id".formatted(index + 1, index))),
                Named.of(
                        "EXCEPT",
                        "SELECT count(*) FROM (%s) s"
                                .formatted(
                                        joinParts(4000, " EXCEPT ", index -> "SELECT id + " + 10 * index + " FROM d"))),
                Named.of(
                        "INTERSECT",
                        "SELECT count(*) FROM (%s) s"
                                .formatted(joinParts(
                                        4000, " INTERSECT ", index -> "SELECT id FROM d WHERE id > -" + index))),
                Named.of(
                        "WITH",
                        "WITH c0 AS (SELECT id FROM d)%s SELECT count(*) FROM c3000"
                                .formatted(joinParts(
                                        3000,
                                        "",
                                        index -> ", c%d AS (SELECT id + 1 AS id FROM c%d)"
                                                .formatted(index + 1, index)))));
    }

    @ParameterizedTest
    @MethodSource("listDeepStatements")
    void deepStatementRuns(String sql) throws SQLException {
        assertThat(cluster.executeSql(0, sql)).containsExactly(List.of("10"));
    }

    /** The query history prints the plan of a slow statement in the same way. */
    @Test
    void textOfADeepPlanGrowsInProportionToItsNodes() throws SQLException {
        List<List<String>> lines = cluster.executeSql(
                0, "EXPLAIN " + joinParts(1000, " INTERSECT ", index -> "SELECT id FROM d WHERE id > -" + index));

        assertThat(lines).hasSizeGreaterThan(1000);
        assertThat(lines.stream()
                        .mapToInt(line -> line.getFirst().length())
                        .max()
                        .orElseThrow())
                .isLessThan(1000);
    }

    /** Each worker compiles the chain three times at once. */
    @Test
    void longChainsOfOuterJoinsFitTheHeap() throws SQLException {
        cluster.executeSql(0, """
                CREATE TABLE facts PARTITIONED BY (part) AS
                SELECT id, id % 1000 AS code, id % 4 AS part FROM generate_series(1, 400000) AS series (id)""");
        String sql = "SELECT count(*) FROM facts%s WHERE facts.id %% 100000 = 77 AND %s"
                .formatted(
                        joinParts(900, "", index -> " LEFT JOIN d t%1$d ON t%1$d.id = facts.code".formatted(index)),
                        joinParts(900, " AND ", index -> "t%d.name IS NULL".formatted(index)));
        List<Connection> connections = new ArrayList<>();
        try {
            while (connections.size() < 3) {
                connections.add(cluster.openConnection(0));
                LocalCluster.executeSql(
                        connections.getLast(), "SET node_opening_micros = 0; SET statement_timeout = '200s'");
            }
            List<CompletableFuture<QueryCluster.Result>> results = connections.stream()
                    .map(connection -> QueryCluster.startQuery(connection, sql))
                    .toList();

            assertThat(results).map(result -> result.join().rows()).containsOnly(List.of(List.of("4")));
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
        cluster.getWorkerNames()
                .forEach(name -> assertThat(cluster.readLog(name)).doesNotContain("OutOfMemoryError"));
    }

    /** Each syntax tree takes about 8 MB. */
    @Test
    void openCursorsRetainOnlyTheirRows() throws SQLException {
        String ids = joinParts(100_000, ",", Integer::toString);
        try (Connection connection = cluster.openConnection(1)) {
            for (int index = 0; index < 70; index++) {
                LocalCluster.executeSql(
                        connection,
                        "DECLARE c%d CURSOR WITH HOLD FOR SELECT count(*) FROM d WHERE id IN (%s)"
                                .formatted(index, ids));
            }

            assertThat(LocalCluster.executeSql(connection, "FETCH c0")).containsExactly(List.of("10"));
        }
        assertThat(cluster.readLog("worker-2")).doesNotContain("OutOfMemoryError");
    }

    /** The comments would take 800 MB. Earlier ones stay in their transaction, although later ones replace them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void uncommittedChangesStayWithinTheirQuota(int sessionCount) throws SQLException {
        String comments = ("COMMENT ON TABLE d IS '" + "x".repeat(1 << 16) + "';").repeat(64);
        List<Connection> connections = new ArrayList<>();
        try {
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 200; index++) {
                            if (index < sessionCount) {
                                connections.add(cluster.openConnection(1));
                                connections.getLast().setAutoCommit(false);
                            }
                            LocalCluster.executeSql(connections.getLast(), comments);
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200")
                    .hasMessageContaining("uncommitted changes");

            cluster.executeSql(
                    1, "BEGIN; CREATE TABLE small (id int); INSERT INTO small VALUES (1); DROP TABLE small; COMMIT");
            cluster.executeSql(1, "BEGIN; INSERT INTO d VALUES " + "(0, 'n'), ".repeat(8000) + "(0, 'n'); ROLLBACK");
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
        waitUntilQuotaIsFree();
    }

    private static void waitUntilQuotaIsFree() {
        Await.waitUntil("the quota is free", () -> readTransactionBytes() == 0);
    }

    static Stream<Named<String>> listStatementsThatRetainOneMegabyte() {
        return Stream.of(
                Named.of(
                        "skipped changes",
                        ("ALTER TABLE keyed DROP PARTITION (code = '" + "x".repeat(8000) + "');").repeat(150)),
                Named.of("skipped objects", "DROP TABLE IF EXISTS absent;".repeat(2000)),
                Named.of("audit records", ("GRANT " + "SELECT, ".repeat(250) + "SELECT ON d TO PUBLIC;").repeat(300)),
                Named.of("savepoints", "SAVEPOINT s;".repeat(10_000)),
                Named.of(
                        "partition keys",
                        "INSERT INTO keyed SELECT i, repeat(md5(i::text), 250) FROM generate_series(1, 150) i"),
                Named.of("column sketches", "INSERT INTO wide SELECT * FROM wide LIMIT 1;".repeat(20)));
    }

    @ParameterizedTest
    @MethodSource("listStatementsThatRetainOneMegabyte")
    void transactionStateIsChargedUntilItsRollback(String sql) throws SQLException {
        waitUntilQuotaIsFree();
        cluster.executeSql(0, "CREATE TABLE IF NOT EXISTS keyed (id int, code text) PARTITIONED BY (code)");
        cluster.executeSql(
                0,
                IntStream.range(0, 300)
                        .mapToObj(index -> "1 AS c" + index)
                        .collect(Collectors.joining(", ", "CREATE TABLE IF NOT EXISTS wide AS SELECT ", "")));
        try (Connection connection = cluster.openConnection(1)) {
            connection.setAutoCommit(false);
            LocalCluster.executeSql(connection, "SAVEPOINT first; " + sql);
            assertThat(readTransactionBytes()).as("the charge").isGreaterThanOrEqualTo(1 << 20);

            LocalCluster.executeSql(connection, "ROLLBACK TO first");
            assertThat(readTransactionBytes()).as("the charge").isLessThan(1000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abortedTransactionHoldsNoQuota(boolean hasSavepoint) throws SQLException {
        waitUntilQuotaIsFree();
        try (Connection connection = cluster.openConnection(1)) {
            connection.setAutoCommit(false);
            LocalCluster.executeSql(
                    connection, "CREATE ROLE pending SUPERUSER; SET ROLE pending; CREATE TABLE kept AS SELECT 1 AS id");
            LocalCluster.executeSql(connection, hasSavepoint ? "SAVEPOINT s" : "SELECT 1");
            LocalCluster.executeSql(connection, ("COMMENT ON TABLE d IS '" + "x".repeat(1 << 16) + "';").repeat(16));
            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "SELECT 1 / 0"))
                    .isInstanceOf(SQLException.class);
            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "SELECT 1"))
                    .hasFieldOrPropertyWithValue("SQLState", "25P02");

            assertThat(readTransactionBytes()).as("the charge").isLessThan(1 << 16);
            if (hasSavepoint) {
                LocalCluster.executeSql(connection, "ROLLBACK TO s");
                assertThat(LocalCluster.executeSql(connection, "TABLE kept")).containsExactly(List.of("1"));
            }
            connection.rollback();
            assertThat(LocalCluster.executeSql(connection, "SELECT current_user"))
                    .containsExactly(List.of("admin"));
        }
    }

    /** A rollback to the previous savepoint would silently discard the statement before the refused one. */
    @Test
    void savepointBeyondTheQuotaAbortsTheWholeTransaction() throws SQLException {
        String comments = ("SAVEPOINT s; COMMENT ON TABLE d IS '" + "x".repeat(1 << 16) + "';").repeat(64);
        waitUntilQuotaIsFree();
        try (Connection connection = cluster.openConnection(1)) {
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 200; index++) {
                            LocalCluster.executeSql(connection, comments);
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200");
            LocalCluster.executeSql(connection, "ROLLBACK TO s; SAVEPOINT s");

            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "SAVEPOINT s;".repeat(10_000)))
                    .hasFieldOrPropertyWithValue("SQLState", "53200");
            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "ROLLBACK TO s"))
                    .hasFieldOrPropertyWithValue("SQLState", "3B001");
            assertThat(readTransactionBytes()).isZero();
        }
    }

    private static double readTransactionBytes() {
        return cluster.readMetric("worker-2", TRANSACTION_BYTES_METRIC);
    }

    @Test
    void aSecondCursorBeyondTheQuotaOfTheSessionsIsRefused() throws SQLException {
        String query = "SELECT '" + "x".repeat(1 << 20) + "'";
        try (Connection connection = cluster.openConnection(1)) {
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 100; index++) {
                            LocalCluster.executeSql(connection, "PREPARE p" + index + " AS " + query);
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200");

            assertThatThrownBy(() -> LocalCluster.executeSql(
                            connection,
                            "DECLARE a CURSOR WITH HOLD FOR SELECT 1; DECLARE b CURSOR WITH HOLD FOR SELECT 2"))
                    .hasFieldOrPropertyWithValue("SQLState", "53200")
                    .hasMessageContaining("the cursors, portals and prepared statements");
            LocalCluster.executeSql(connection, "DEALLOCATE ALL; DECLARE c CURSOR WITH HOLD FOR SELECT 3");
        }
    }

    @Test
    void sessionsThatFetchLongValuesAtOnceTakeTurns() throws SQLException {
        int valueLength = 30_000_000;
        List<Connection> connections = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            while (connections.size() < 20) {
                connections.add(cluster.openConnection(0));
                LocalCluster.executeSql(
                        connections.getLast(),
                        "DECLARE c CURSOR WITH HOLD FOR SELECT repeat(name, %d) FROM d WHERE id = 1"
                                .formatted(valueLength));
            }

            List<Future<Integer>> lengths = connections.stream()
                    .map(connection -> executor.submit(() -> LocalCluster.executeSql(connection, "FETCH c")
                            .getFirst()
                            .getFirst()
                            .length()))
                    .toList();

            assertThat(lengths.stream().map(Futures::awaitResult)).containsOnly(valueLength);
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    /** Each of the eight values alone fits the limit. */
    @Test
    void aggregationOfLongValuesSpills() throws SQLException {
        String sql = """
                SELECT max(length(joined)) FROM (
                    SELECT string_agg(repeat(md5(id::text), 3000), '' ORDER BY id) AS joined
                    FROM generate_series(1, 1600) AS series (id) GROUP BY id % 8) AS groups
                """;
        cluster.executeSql(
                0, "CREATE USER analyst PASSWORD 'secret'; ALTER ROLE analyst SET max_query_memory = '102MB'");
        try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(0), "analyst", "secret")) {
            assertThat(LocalCluster.executeSql(connection, sql)).containsExactly(List.of("19200000"));
        }
    }

    private static String joinParts(int count, String delimiter, IntFunction<String> part) {
        return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(delimiter));
    }
}
