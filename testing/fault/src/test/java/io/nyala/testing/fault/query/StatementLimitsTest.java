package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
        Await.waitUntil("the quota is free", () -> cluster.readMetric("worker-2", TRANSACTION_BYTES_METRIC) == 0);
    }

    @Test
    @KnownBug(id = "runtime-31", failure = "the charge")
    void skippedChangesAreCharged() throws SQLException {
        waitUntilQuotaIsFree();
        cluster.executeSql(0, "CREATE TABLE keyed (id int, code text) PARTITIONED BY (code)");
        try (Connection connection = cluster.openConnection(1)) {
            connection.setAutoCommit(false);
            LocalCluster.executeSql(
                    connection, ("ALTER TABLE keyed DROP PARTITION (code = '" + "x".repeat(8000) + "');").repeat(100));
            LocalCluster.executeSql(connection, "SELECT 1");

            assertThat(cluster.readMetric("worker-2", TRANSACTION_BYTES_METRIC))
                    .as("the charge")
                    .isGreaterThanOrEqualTo(800_000);
        }
    }

    @Test
    @KnownBug(id = "runtime-31", failure = "the charge")
    void abortedTransactionHoldsNoQuota() throws SQLException {
        try (Connection connection = cluster.openConnection(1)) {
            connection.setAutoCommit(false);
            LocalCluster.executeSql(connection, ("COMMENT ON TABLE d IS '" + "x".repeat(1 << 16) + "';").repeat(16));
            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "SELECT 1 / 0"))
                    .isInstanceOf(SQLException.class);
            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "SELECT 1"))
                    .isInstanceOf(SQLException.class);

            assertThat(cluster.readMetric("worker-2", TRANSACTION_BYTES_METRIC))
                    .as("the charge")
                    .isLessThan(1 << 20);
        }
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
