package io.nyala.testing.fault.query;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/** Compares the live heap of a worker with its charged bytes, while many sessions stay in one state. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionHeapTest {
    private static final String WORKER = "worker-1";
    private static final int SESSION_COUNT = 100;

    /** With the limit of 1,000 sessions, this is about half of the heap. */
    private static final long MAX_UNCHARGED_BYTES_PER_SESSION = 200 << 10;

    private static final List<String> QUOTA_NAMES = List.of("results", "statements", "sessions", "senders");

    private static LocalCluster cluster;

    private final List<Connection> connections = new ArrayList<>();
    private long idleHeapBytes;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 1, 1, 400 << 20, Map.of("query-threads", "2"));
        cluster.executeSql(0, """
                CREATE TABLE notes AS SELECT id, repeat(md5(id::text), 30) AS body FROM generate_series(1, 2000) id;
                CREATE TABLE readings PARTITIONED BY (device) AS SELECT id, id AS device FROM generate_series(1, 1000) id;
                CREATE TABLE wide AS SELECT %s;
                CREATE ROLE analyst LOGIN PASSWORD 'secret'""".formatted(joinParts(300, ", ", "1 AS c%d")));
        cluster.executeSql(0, """
                CREATE VIEW branches AS %s;
                CREATE VIEW listed AS SELECT id FROM notes WHERE id IN (%s);
                GRANT SELECT ON notes, readings, branches, listed TO analyst;
                ALTER ROLE analyst SET query_cache = off;
                CREATE RESOURCE GROUP reporting WITH (max_concurrent_queries = 1)""".formatted(
                joinParts(20, " UNION ALL ", "SELECT * FROM wide WHERE c0 > -%d"), joinParts(10_000, ",", "%d")));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openSessions() throws Exception {
        while (connections.size() < SESSION_COUNT) {
            connections.add(DriverManager.getConnection(
                    cluster.getJdbcUrl(0) + "?preferQueryMode=simple&receiveBufferSize=262144", "analyst", "secret"));
        }
        idleHeapBytes = measureLiveHeap();
    }

    @AfterEach
    void checkThatNothingStaysCharged() throws SQLException {
        for (Connection connection : connections) {
            connection.abort(Runnable::run);
        }
        waitUntil("the quotas are free", () -> readChargedBytes() == 0);
        cluster.executeSql(0, "ALTER ROLE analyst RESOURCE GROUP NONE");
        assertThat(cluster.readLog(WORKER)).doesNotContain("OutOfMemoryError");
    }

    static Stream<Named<String>> listLargePlans() {
        return Stream.of(
                Named.of(
                        "file lists",
                        "SELECT count(*) FROM (%s) s"
                                .formatted(joinParts(8, " UNION ALL ", "SELECT id FROM readings WHERE id %% 7 <> %d"))),
                Named.of(
                        "a long list",
                        "SELECT count(*) FROM notes WHERE id IN (%s)".formatted(joinParts(10_000, ",", "%d"))),
                Named.of("a wide view", "SELECT * FROM branches LIMIT 1"),
                Named.of("a view with a long list", "SELECT count(*) FROM listed"));
    }

    @ParameterizedTest
    @MethodSource("listLargePlans")
    void queuedStatementsAreChargedAndDelayNoOtherRole(String sql) throws Exception {
        List<List<String>> expectedRows = cluster.executeSql(0, sql);
        cluster.executeSql(0, "ALTER ROLE analyst RESOURCE GROUP reporting");
        Connection sleeper = connections.getFirst();
        var _ = QueryCluster.startQuery(sleeper, "SELECT pg_sleep(3600)");
        waitUntil("the sleeper runs", () -> countSessions("state = 'running' AND text LIKE 'SELECT pg_sleep%'") == 1);
        List<CompletableFuture<QueryCluster.Result>> results = connections.stream()
                .skip(1)
                .map(connection -> QueryCluster.startQuery(connection, sql))
                .toList();

        // A statement that waits before it is parsed is not listed.
        int minQueuedCount = sql.length() > 10_000 ? 20 : results.size();
        waitUntil(
                "the statements are queued",
                () -> countSessions("state = 'running'") == 1 && countSessions("state = 'queued'") >= minQueuedCount);

        checkHeap();
        assertThat(cluster.executeSql(0, sql)).isEqualTo(expectedRows);
        for (Connection connection : connections.subList(0, SESSION_COUNT - 5).reversed()) {
            connection.abort(Runnable::run);
        }
        for (CompletableFuture<QueryCluster.Result> result : results.subList(results.size() - 5, results.size())) {
            assertThat(result.join().rows()).isEqualTo(expectedRows);
        }
    }

    /** Each waiter holds a lock of its own, and the memory of a long statement. Together they would take the whole quota. */
    @Test
    void holderOfALockGetsMemoryBesideTheStatementsThatWaitForIt() throws Exception {
        int waiterCount = 20;
        cluster.executeSql(0, """
                CREATE TABLE counters PARTITIONED BY (id) AS SELECT id, 0 AS total FROM generate_series(0, %d) id;
                GRANT ALL ON counters TO analyst""".formatted(waiterCount));
        String padding = "/*" + ",".repeat(40_000) + "*/";
        for (int id = 0; id <= waiterCount; id++) {
            LocalCluster.executeSql(connections.get(id), "BEGIN; UPDATE counters SET total = 1 WHERE id = " + id);
        }
        for (Connection waiter : connections.subList(1, 1 + waiterCount)) {
            var _ = QueryCluster.startQuery(waiter, "UPDATE counters SET total = 2 " + padding + " WHERE id = 0");
        }
        waitUntil("the waiters hold their memory", () -> countSessions("state = 'running'") >= 7);

        LocalCluster.executeSql(connections.getFirst(), "SET statement_timeout = '60s'");
        assertThat(LocalCluster.executeSql(connections.getFirst(), "SELECT count(*) " + padding + " FROM notes"))
                .containsExactly(List.of("2000"));
    }

    @Test
    void partlyReadCursorsHoldOnlyChargedMemory() throws Exception {
        for (Connection connection : connections) {
            LocalCluster.executeSql(
                    connection, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM notes ORDER BY id; MOVE 99 c");
            assertThat(LocalCluster.executeSql(connection, "FETCH 1 c")).hasSize(1);
        }

        checkHeap();
        assertThat(LocalCluster.executeSql(connections.getLast(), "FETCH ALL c"))
                .map(List::getFirst)
                .isEqualTo(IntStream.rangeClosed(101, 2000)
                        .mapToObj(Integer::toString)
                        .toList());
    }

    /** The queries start at once, and each result exceeds the buffers of its socket. */
    @Test
    void aBurstOfResultsThatNobodyReadsHoldsOnlyChargedMemory() throws Exception {
        String sql = "COPY (SELECT body || repetition FROM notes, generate_series(1, 3) repetition) TO STDOUT";
        List<CompletableFuture<Void>> starts = connections.stream()
                .map(connection -> CompletableFuture.runAsync(
                        () -> {
                            try {
                                connection
                                        .unwrap(PGConnection.class)
                                        .getCopyAPI()
                                        .copyOut(sql)
                                        .readFromCopy();
                            } catch (SQLException e) {
                                throw new IllegalStateException(e);
                            }
                        },
                        Thread::startVirtualThread))
                .toList();
        starts.forEach(CompletableFuture::join);

        checkHeap();
        assertThat(cluster.executeSql(0, "SELECT * FROM notes")).hasSize(2000);
    }

    /**
     * The queries are estimated as short and never end, and each holds 6 MB of text pages. A worker that scans for many
     * coordinators has no other bound on their number than its permits.
     */
    @ParameterizedTest
    @ValueSource(ints = {3, 1})
    void shortQueriesThatHoldLargePagesWaitForPermits(int maxAttemptCount) throws Exception {
        cluster.executeSql(0, """
                CREATE TABLE IF NOT EXISTS pages AS SELECT 1000000000000 + id AS n, %s FROM generate_series(1, 1500) id;
                GRANT SELECT ON pages TO analyst""".formatted(joinParts(6, ", ", "repeat(md5(id::text), 20) AS c%d")));
        String sql = "SELECT max(step) FROM pages, generate_series(1, n) step WHERE "
                + joinParts(6, " AND ", "c%d NOT LIKE '%%x%%'");
        for (Connection connection : connections) {
            LocalCluster.executeSql(connection, "SET max_query_attempts = " + maxAttemptCount);
        }
        connections.forEach(connection -> {
            var _ = QueryCluster.startQuery(connection, sql);
        });

        waitUntil(
                "three quarters of the queries wait", () -> countSessions("state = 'queued'") >= SESSION_COUNT * 3 / 4);
        waitUntil("the heap holds less than 150 MiB more", () -> measureLiveHeap() - idleHeapBytes < 150 << 20);
        assertThat(cluster.executeSql(0, "SELECT count(*) FROM notes WHERE id % 2 = 0"))
                .containsExactly(List.of("1000"));
    }

    /** The value takes an eighteenth of the heap, and a query or a session holds up to four copies of it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(step) FROM documents, generate_series(1, 1000000000000 + length(body)) step",
                "SELECT repeat(md5(id::text), 700000) FROM notes WHERE id = 1 UNION ALL SELECT step::text FROM generate_series(1, 1000000000000) step WHERE step % 7 > 7"
            })
    void secondQueryOfALongValueWaitsForMemory(String sql) throws Exception {
        cluster.executeSql(0, """
                CREATE TABLE IF NOT EXISTS documents AS SELECT repeat(md5(id::text), 700000) AS body FROM generate_series(1, 1) id;
                GRANT SELECT ON documents TO analyst""");
        for (Connection holder : connections.subList(0, 2)) {
            var _ = QueryCluster.startQuery(holder, sql);
        }

        waitUntil("one of two queries that hold the value waits", () -> countSessions("state = 'queued'") == 1);
    }

    /** The third and fourth executions reuse a stored plan. */
    @Test
    void fileListsAreChargedForTheCopiesOfTheirPartitionValues() throws Exception {
        int partitionCount = 100;
        int keyBytes = 8000;
        cluster.executeSql(0, """
                CREATE TABLE long_keys PARTITIONED BY (path) AS
                    SELECT id, lpad(id::text, %d, 'é') AS path FROM generate_series(1, %d) id;
                GRANT SELECT ON long_keys TO analyst""".formatted(keyBytes / 2, partitionCount));

        for (int queryCount = 1; queryCount <= 4; queryCount++) {
            Connection connection = connections.get(queryCount);
            LocalCluster.executeSql(
                    connection,
                    "PREPARE p AS SELECT max(step) FROM long_keys, generate_series(1, 1000000000000 + id) step");
            var _ = QueryCluster.startQuery(connection, "EXECUTE p");
            long minChargedBytes = 3L * queryCount * partitionCount * keyBytes;
            waitUntil("three copies of the keys are charged per query", () -> readChargedBytes() >= minChargedBytes);
        }
    }

    /** The readers of 16,000 fields take an eighth of the pool, and each field has several blocks of levels. */
    @Test
    void concurrentScansOfAStructWithManyFieldsFitTheHeap() throws Exception {
        String groupType = "STRUCT(%s)".formatted(joinParts(1600, ", ", "f%d int"));
        String type = "STRUCT(%s)".formatted(joinParts(10, ", ", "g%d " + groupType));
        String source = """
                SELECT id, CASE WHEN id %% 3 > 0 THEN ROW(%s)::%s END AS v
                FROM (SELECT id, ROW(%s) AS g FROM generate_series(1, 40) id) s""".formatted(joinParts(10, ", ", "g"), type, joinParts(1600, ", ", "nullif(id, %d)"));
        cluster.executeSql(0, """
                CREATE TABLE fields (id int, v %s);
                INSERT INTO fields %s;
                GRANT SELECT ON fields TO analyst""".formatted(type, source));
        String sql = "SELECT id, md5(v::text) FROM (%s) t ORDER BY id";
        List<List<String>> expectedRows = cluster.executeSql(0, sql.formatted(source));

        List<CompletableFuture<QueryCluster.Result>> results = connections.subList(0, 16).stream()
                .map(connection -> QueryCluster.startQuery(connection, sql.formatted("SELECT * FROM fields")))
                .toList();

        assertThat(results)
                .allSatisfy(result -> assertThat(result.join().rows()).isEqualTo(expectedRows));
    }

    /** Each scan holds 18 MB of pages and each result has 10 MB, and the coordinator runs 50 queries at a time. */
    @Test
    void aBurstOfWideResultsWaitsForMemory() throws Exception {
        cluster.executeSql(0, """
                CREATE TABLE broad AS SELECT %s FROM generate_series(1, 1000) id;
                GRANT SELECT ON broad TO analyst""".formatted(joinParts(1250, ", ", "id::bigint + %1$d AS c%1$d")));
        List<CompletableFuture<QueryCluster.Result>> results = connections.stream()
                .map(connection -> QueryCluster.startQuery(
                        connection, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM broad WHERE c1 <> 5; COMMIT"))
                .toList();

        assertThat(results)
                .allSatisfy(result -> assertThat(result.join().error()).isNull());
    }

    @Test
    void queriesOfTheFileListCountTowardTheBoundOfRunningQueries() {
        for (Connection connection : connections) {
            var _ = QueryCluster.startQuery(
                    connection,
                    "SELECT max(step) FROM system.files, generate_series(1, 1000000000000 + row_count) step");
        }

        waitUntil(
                "a third of the queries wait for the coordinator",
                () -> countSessions("queue_reason LIKE '%limit of running queries'") >= SESSION_COUNT / 3);
    }

    @Test
    void portalsThatAreBoundAndNotExecutedHoldOnlyChargedMemory() throws Exception {
        String sql = "SELECT count(*) FROM (%s) s"
                .formatted(joinParts(2, " UNION ALL ", "SELECT id FROM readings WHERE id <> -%d"));
        for (Connection connection : connections) {
            LocalCluster.executeSql(connection, "BEGIN");
            assertThat(sendMessages(connection, "P\0" + sql + "\0".repeat(3), "B" + "\0".repeat(8), "S"))
                    .containsExactly("1", "2", "ZT");
        }

        checkHeap();
        cluster.executeSql(0, "INSERT INTO readings VALUES (5, 5000)");
        assertThat(sendMessages(connections.getFirst(), "E" + "\0".repeat(5), "S")
                        .getFirst())
                .as("the row of the snapshot of Bind")
                .endsWith("2000");
        cluster.executeSql(0, "ALTER TABLE readings DROP PARTITION (device = 5000)");
    }

    @Test
    void bufferedRowsWithKeysHoldOnlyChargedMemory() throws Exception {
        cluster.executeSql(0, "CREATE TABLE tags (id int PRIMARY KEY); GRANT ALL ON tags TO analyst");
        for (Connection connection : connections) {
            LocalCluster.executeSql(connection, "BEGIN; INSERT INTO tags VALUES " + joinParts(5000, ",", "(1%d)"));
        }

        checkHeap();
    }

    /** Sends protocol messages that the driver does not, and returns the responses. Each string is a type and a body. */
    private static List<String> sendMessages(Connection connection, String... messages) throws Exception {
        Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
        field.setAccessible(true);
        PGStream stream =
                (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
        for (String message : messages) {
            stream.sendChar(message.charAt(0));
            stream.sendInteger4(Integer.BYTES + message.length() - 1);
            stream.send(message.substring(1).getBytes(StandardCharsets.US_ASCII));
        }
        stream.flush();
        List<String> responses = new ArrayList<>();
        for (char type = 0; type != 'Z'; ) {
            type = (char) stream.receiveChar();
            String body =
                    new String(stream.receive(stream.receiveInteger4() - Integer.BYTES), StandardCharsets.US_ASCII);
            if (type != 'S') { // A probe of the worker.
                responses.add(type + body);
            }
        }
        return responses;
    }

    /** Batches on their way to the spool's file, and records on their way to the history, are uncharged for a moment. */
    private void checkHeap() {
        waitUntil("each session holds less than %d uncharged bytes".formatted(MAX_UNCHARGED_BYTES_PER_SESSION), () -> {
            long unchargedBytes = (measureLiveHeap() - idleHeapBytes - readChargedBytes()) / SESSION_COUNT;
            System.out.printf("%d uncharged bytes per session%n", unchargedBytes);
            return unchargedBytes < MAX_UNCHARGED_BYTES_PER_SESSION;
        });
    }

    private static int countSessions(String condition) throws SQLException {
        return cluster.executeSql(0, "SELECT 1 FROM system.queries WHERE user_name = 'analyst' AND " + condition)
                .size();
    }

    private static long readChargedBytes() {
        return QUOTA_NAMES.stream()
                .mapToLong(
                        name -> (long) cluster.readMetric(WORKER, "nyala_buffer_memory_bytes{quota=\"" + name + "\"}"))
                .sum();
    }

    private static long measureLiveHeap() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                        Long.toString(cluster.findProcess(WORKER).orElseThrow().pid()),
                        "GC.class_histogram")
                .redirectErrorStream(true)
                .start();
        String histogram = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        assertThat(process.waitFor()).as(histogram).isZero();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }

    private static String joinParts(int partCount, String separator, String format) {
        return IntStream.range(0, partCount).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }
}
