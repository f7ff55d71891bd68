package io.nyala.testing.fault.query;

import static io.nyala.testing.harness.Await.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** More work at once than two small workers can hold. -Dnyala.clientCount sets the number of concurrent clients. */
@Timeout(600)
class OverloadTest {
    private static final int CLIENT_COUNT = Integer.getInteger("nyala.clientCount", 12);
    private static final String ENDLESS_QUERY =
            "SELECT max(id % 7) FROM generate_series(1, 1000000000000) AS series (id)";
    private static final String GROUPING_QUERY = "SELECT count(*) FROM (SELECT note FROM facts GROUP BY note) AS notes";
    private static final byte[] COPY_CHUNK =
            ("1\t" + "x".repeat(1021) + "\n").repeat(1024).getBytes(UTF_8);

    private static LocalCluster cluster;
    private static List<List<String>> incarnations;

    private interface Client {
        void runClient(Connection connection) throws Exception;
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 2, 1, 256 << 20, Map.of("query-threads", "2"));
        cluster.executeSql(
                0,
                "CREATE TABLE facts AS SELECT id, md5(id::text) AS note FROM generate_series(1, 1000000) AS series (id)");
        cluster.executeSql(0, "CREATE USER analyst PASSWORD 'secret'; GRANT SELECT ON facts TO analyst");
        cluster.executeSql(0, "ALTER ROLE admin SET query_cache = off"); // Every client must run its query.
        incarnations = listIncarnations();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void checkThatNothingLeakedAndNoWorkerWasDeclaredDead() throws SQLException {
        cluster.executeSql(0, "ALTER ROLE analyst RESET ALL");
        for (String series :
                List.of("nyala_permits", "nyala_queued_queries", "nyala_spool_bytes", "nyala_query_memory_bytes")) {
            waitForZero(series);
        }
        for (String quota : List.of("inboxes", "results", "messages", "statements", "sessions", "decoders")) {
            waitForZero("nyala_buffer_memory_bytes{quota=\"" + quota + "\"}");
        }
        assertThat(listIncarnations()).isEqualTo(incarnations);
        cluster.getWorkerNames()
                .forEach(name -> assertThat(cluster.readLog(name)).doesNotContain("OutOfMemoryError"));
    }

    @Test
    void queriesThatEachFitAloneAllSucceed() {
        runClients(
                connection -> assertThat(queryValue(connection, GROUPING_QUERY)).isEqualTo("1000000"));
    }

    @Test
    void cachedFootersAreChargedToThePool() throws SQLException {
        cluster.executeSql(0, GROUPING_QUERY);
        waitUntil(
                "a footer is charged",
                () -> cluster.getWorkerNames().stream()
                        .anyMatch(name -> cluster.readMetric(name, "nyala_buffer_memory_bytes{quota=\"caches\"}") > 0));
    }

    /** The optimizer expects a short query, and the state of one group cannot be spilled. */
    @Test
    void underestimatedQueriesThatCannotSpillAllSucceed() {
        String sql =
                "SELECT cardinality(array_agg(repeat(md5(id::text), 8))) FROM generate_series(1, 50000) AS series (id)";
        runClients(connection -> assertThat(queryValue(connection, sql)).isEqualTo("50000"));
    }

    /** The optimizer expects a short query, so it needs a permit only once its state has grown. */
    @Test
    void underestimatedQueriesThatSpillAllSucceed() {
        String sql =
                "SELECT count(*) FROM (SELECT id FROM generate_series(1, 50000) AS series (id) GROUP BY id HAVING max(repeat(md5(id::text), 20)) > '') AS groups";
        runClients(connection -> assertThat(queryValue(connection, sql)).isEqualTo("50000"));
    }

    @Test
    void largeStatementsWaitForMemory() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE inserted (id int, note text)");
        String sql = "INSERT INTO inserted VALUES (0, 'first')" + ", (1, 'a short note')".repeat(50_000);

        runClients(connection -> LocalCluster.executeSql(connection, sql));
        assertThat(cluster.executeSql(0, "SELECT count(*) FROM inserted"))
                .containsExactly(List.of(Integer.toString(50_001 * CLIENT_COUNT)));
    }

    @Test
    void concurrentLoadsAllSucceed() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE loaded (id int, note text)");

        runClients(connection -> {
            CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY loaded FROM STDIN");
            sendMebibytes(copy, 20);
            assertThat(copy.endCopy()).isEqualTo(20 * 1024);
        });
        assertThat(cluster.executeSql(0, "SELECT sum(id) FROM loaded"))
                .containsExactly(List.of(Integer.toString(20 * 1024 * CLIENT_COUNT)));
    }

    @Test
    void aLoadThatStallsInsideALongRowGivesUpItsPermit() throws Exception {
        cluster.executeSql(0, "CREATE TABLE unfinished (id int, note text)");
        try (Connection connection = cluster.openConnection(0)) {
            CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY unfinished FROM STDIN");
            sendMebibytes(copy, 100);
            byte[] rowStart = ("1\t" + "x".repeat(10 << 20)).getBytes(UTF_8);
            copy.writeToCopy(rowStart, 0, rowStart.length);
            copy.flushCopy();
            waitForZero("nyala_permits");
            copy.writeToCopy(new byte[] {'\n'}, 0, 1);
            assertThat(copy.endCopy()).isEqualTo(100 * 1024 + 1);
        }
        assertThat(cluster.executeSql(1, "SELECT sum(length(note)) FROM unfinished"))
                .containsExactly(List.of(Integer.toString(100 * 1024 * 1021 + (10 << 20))));
    }

    @Test
    void aStalledLoadGivesUpItsPermitAndLosesNoRow() throws Exception {
        cluster.executeSql(0, "CREATE TABLE stalled (id int, note text)");
        try (Connection connection = cluster.openConnection(0)) {
            CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY stalled FROM STDIN");
            sendMebibytes(copy, 100);
            waitForZero("nyala_permits");
            waitForZero("nyala_query_memory_bytes");
            sendMebibytes(copy, 5);
            assertThat(copy.endCopy()).isEqualTo(105 * 1024);
        }
        assertThat(cluster.executeSql(1, "SELECT sum(id) FROM stalled"))
                .containsExactly(List.of(Integer.toString(105 * 1024)));
    }

    /** The pages of all columns exceed the memory of the decoder, so they are decoded one column at a time. */
    @Test
    void loadsAWideParquetFile(@TempDir Path directory) throws Exception {
        int columnCount = 1000;
        List<String> names =
                IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toList();
        List<DataType> types = Collections.nCopies(columnCount, DataType.BIGINT);
        Path path = directory.resolve("wide.parquet");
        try (BatchFileWriter writer = new BatchFileWriter(path, names, types)) {
            for (long first = 0; first < 10_000; first += 500) {
                writer.writeBatch(Batch.fromRows(
                        types,
                        LongStream.range(first, first + 500)
                                .mapToObj(row -> LongStream.range(0, columnCount)
                                        .<Object>mapToObj(column -> row * column)
                                        .toList())
                                .toList()));
            }
            writer.finishFile();
        }
        cluster.executeSql(0, "CREATE TABLE wide (" + String.join(" bigint, ", names) + " bigint)");
        try (Connection connection = cluster.openConnection(0);
                InputStream input = Files.newInputStream(path)) {
            connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY wide FROM STDIN (FORMAT parquet)", input);
            assertThat(queryValue(
                            connection,
                            "SELECT count(DISTINCT c1) FROM wide WHERE c0 = 0 AND c500 = 500 * c1 AND c999 = 999 * c1"))
                    .isEqualTo("10000");
        }
    }

    @Test
    void endlessQueriesHoldUpNeitherAShortQueryNorAnotherRolesLargeOne() throws Exception {
        int queryCount = 20;
        List<CompletableFuture<Void>> clients = Stream.generate(
                        () -> startClient(() -> cluster.openConnection(0), OverloadTest::runUntilCanceled))
                .limit(queryCount)
                .toList();
        waitUntil(
                "permits have run out",
                () -> cluster.readMetric("worker-1", "nyala_permits")
                                        + cluster.readMetric("worker-1", "nyala_queued_queries")
                                == queryCount
                        && cluster.readMetric("worker-1", "nyala_queued_queries") > 0);
        try (Connection analyst = logInAnalyst()) {
            assertThat(cluster.executeSql(0, "SELECT id FROM facts WHERE id = 7"))
                    .containsExactly(List.of("7"));
            assertThat(queryValue(analyst, GROUPING_QUERY)).isEqualTo("1000000");
        } finally {
            cancelEndlessQueries();
        }
        clients.forEach(CompletableFuture::join);
    }

    @Test
    void aRoleAtItsConcurrencyLimitWaits() throws Exception {
        cluster.executeSql(0, "ALTER ROLE analyst SET max_concurrent_queries = 1");
        CompletableFuture<Void> first = startClient(OverloadTest::logInAnalyst, OverloadTest::runUntilCanceled);
        waitUntil("the first query runs", () -> cluster.readMetric("worker-1", "nyala_permits") == 1);
        CompletableFuture<Void> second = startClient(
                OverloadTest::logInAnalyst,
                connection -> assertThat(queryValue(connection, "SELECT id FROM facts WHERE id = 7"))
                        .isEqualTo("7"));
        waitUntil("the second query waits", () -> cluster.readMetric("worker-1", "nyala_queued_queries") == 1);

        cancelEndlessQueries();
        first.join();
        second.join();
    }

    @Test
    void aRolesQueriesSpillAtItsMemoryLimitOrNameTheOperatorThatCannot() throws SQLException {
        cluster.executeSql(0, "ALTER ROLE analyst SET max_query_memory = '24MB'");
        try (Connection analyst = logInAnalyst()) {
            assertThat(queryValue(analyst, GROUPING_QUERY)).isEqualTo("1000000");
            assertThatThrownBy(() -> queryValue(analyst, "SELECT cardinality(array_agg(note)) FROM facts"))
                    .hasFieldOrPropertyWithValue("SQLState", "53200")
                    .hasMessageContainingAll("Aggregate", "24 MiB");
        }
    }

    /** A search for each bound from its own row would read pages of the spill file for every row, and take hours. */
    @Test
    void aWideRangeFrameOverASpilledPartitionFinishes() throws SQLException {
        cluster.executeSql(0, "ALTER ROLE analyst SET max_query_memory = '24MB'");
        try (Connection analyst = logInAnalyst()) {
            LocalCluster.executeSql(analyst, "SET statement_timeout = '100s'");
            assertThat(queryValue(analyst, """
                    SELECT count(*) FILTER (WHERE row_count = least(id, 400001))
                    FROM (SELECT id, count(note) OVER (ORDER BY id RANGE 400000 PRECEDING) AS row_count FROM facts) AS frames""")).isEqualTo("1000000");
        }
    }

    /** The pages of one scan instance fit the role's limit, and those of two do not. */
    @Test
    void aScanWithLargePagesContinuesWithFewerInstances() throws SQLException {
        List<String> names =
                IntStream.range(0, 24).mapToObj(index -> "c" + index).toList();
        cluster.executeSql(
                0,
                "CREATE TABLE measurements PARTITIONED BY (part) AS SELECT id / 60000 AS part, random() AS "
                        + String.join(", random() AS ", names) + " FROM generate_series(0, 479999) AS series (id)");
        cluster.executeSql(
                0, "GRANT SELECT ON measurements TO analyst; ALTER ROLE analyst SET max_query_memory = '20MB'");
        try (Connection analyst = logInAnalyst()) {
            assertThat(queryValue(
                            analyst,
                            "SELECT count(*) FROM measurements WHERE " + String.join(" + ", names) + " >= -random()"))
                    .isEqualTo("480000");
        }
    }

    private static void runClients(Client client) {
        IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> startClient(() -> cluster.openConnection(index % 2), client))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static CompletableFuture<Void> startClient(Callable<Connection> opener, Client client) {
        return CompletableFuture.runAsync(
                () -> {
                    try (Connection connection = opener.call()) {
                        client.runClient(connection);
                    } catch (Exception e) {
                        throw new CompletionException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    /** A permit for a query without state takes a twelfth of this pool. */
    @Test
    void largeQueryOfAFurtherRoleStartsBesideLongQueries() throws Exception {
        int roleCount = 13;
        List<Connection> connections = new ArrayList<>();
        try {
            for (int index = 0; index < roleCount; index++) {
                cluster.executeSql(0, "CREATE USER reader%d PASSWORD 'secret'".formatted(index));
                connections.add(DriverManager.getConnection(cluster.getJdbcUrl(0), "reader" + index, "secret"));
                var _ = QueryCluster.startQuery(connections.getLast(), ENDLESS_QUERY);
            }
            waitUntil(
                    "every role has a running query",
                    () -> cluster.readMetric("worker-1", "nyala_permits") == roleCount);
        } finally {
            for (Connection connection : connections) {
                connection.abort(Runnable::run);
            }
        }
    }

    private static void runUntilCanceled(Connection connection) {
        assertThatThrownBy(() -> queryValue(connection, ENDLESS_QUERY))
                .hasFieldOrPropertyWithValue("SQLState", "57014");
    }

    private static void cancelEndlessQueries() throws SQLException {
        for (List<String> row : cluster.executeSql(
                0,
                "SELECT query_id FROM system.queries WHERE state IN ('running', 'queued') AND text = '" + ENDLESS_QUERY
                        + "'")) {
            cluster.executeSql(0, "SELECT cancel_query('" + row.getFirst() + "')");
        }
    }

    private static void sendMebibytes(CopyIn copy, int mebibyteCount) throws SQLException {
        for (int index = 0; index < mebibyteCount; index++) {
            copy.writeToCopy(COPY_CHUNK, 0, COPY_CHUNK.length);
        }
        copy.flushCopy();
    }

    private static void waitForZero(String series) {
        waitUntil(
                series + " is 0",
                () -> cluster.getWorkerNames().stream().allMatch(name -> cluster.readMetric(name, series) == 0));
    }

    private static Connection logInAnalyst() throws SQLException {
        return DriverManager.getConnection(cluster.getJdbcUrl(0), "analyst", "secret");
    }

    private static String queryValue(Connection connection, String sql) throws SQLException {
        return LocalCluster.executeSql(connection, sql).getFirst().getFirst();
    }

    private static List<List<String>> listIncarnations() throws SQLException {
        return cluster.executeSql(0, "SELECT name, incarnation FROM system.nodes ORDER BY name");
    }
}
