package io.nyala.testing.fault.query;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** An LD_PRELOAD library blocks file calls below a directory. Named pipes cannot block files with random names. */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class BlockedFileCallTest {
    private static final String SPILLING_QUERY =
            "SELECT count(*) FROM (SELECT md5(id::text) FROM facts GROUP BY 1) AS hashes";
    private static final String SPOOLED_QUERY = "SELECT repeat(md5(id::text), 10) FROM generate_series(1, 200000) id";
    private static final int STATEMENT_TIMEOUT_SECONDS = 110;

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Path> triggerFiles = new ArrayList<>();
    private LocalCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws Exception {
        Map<String, String> settings = Map.of("query-threads", "2", "spill-threshold", "256k");
        cluster = LocalCluster.start(directory.resolve("cluster"), 3, 1, 512 << 20, settings);
        BlockedFileCalls.restartWorkers(cluster, directory.resolve("faults.so"));
        cluster.executeSql(0, """
                CREATE TABLE facts PARTITIONED BY (part) AS SELECT id, id % 12 AS part FROM generate_series(1, 3000000) id;
                CREATE TABLE totals (total bigint); CREATE TABLE refused (id int); CREATE TABLE accepted (id int)""");
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
        executor.close();
    }

    @AfterEach
    void unblockDisks() throws IOException {
        for (Path file : triggerFiles) {
            Files.delete(file);
        }
        triggerFiles.clear();
        for (String name : cluster.getWorkerNames()) {
            waitUntil(name + " serves", () -> cluster.fetchPage(name, "/health").contains("serving"));
        }
    }

    @Test
    void statementsAvoidAnotherWorkersBlockedSpillDisk() throws Exception {
        Path markerFile = blockCalls("worker-3", "spill", "block-writes");

        // The scheduler decides whether worker-3 runs a fragment.
        while (!Files.exists(markerFile)) {
            assertThat(executeSql(SPILLING_QUERY)).containsExactly(List.of("3000000"));
        }
        executeSql("INSERT INTO totals " + SPILLING_QUERY);

        assertThat(executeSql("SELECT total FROM totals")).containsExactly(List.of("3000000"));
        waitUntilDiskFailed("worker-3");
    }

    @Test
    void statementsFailIfTheyNeedTheBlockedDiskOfTheirCoordinator() throws Exception {
        ByteArrayOutputStream parquetFile = new ByteArrayOutputStream();
        try (Connection connection = openConnection()) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT 1 AS id) TO STDOUT (FORMAT parquet)", parquetFile);
        }
        blockCalls("worker-1", "files", "block-writes");
        blockCalls("worker-1", "spool", "block-writes");

        Future<?> timedOutQuery = executor.submit(() -> executeSql("SET statement_timeout = '5s'", SPOOLED_QUERY));
        List<Callable<?>> statements = List.of(
                () -> executeSql("INSERT INTO refused VALUES (1)"),
                () -> executeSql(SPOOLED_QUERY),
                () -> copyInput("COPY refused FROM STDIN", "1\n".repeat(200_000).getBytes(StandardCharsets.UTF_8)),
                () -> copyInput("COPY refused FROM STDIN (FORMAT parquet)", parquetFile.toByteArray()));
        List<Future<?>> futures =
                statements.stream().<Future<?>>map(executor::submit).toList();

        assertFailure(timedOutQuery, "57014", "statement timeout");
        futures.forEach(future -> assertFailure(future, "58030", "for 30 s"));
        waitUntilDiskFailed("worker-1");
        assertThat(executeSql("SELECT max(id + 1) FROM facts")).containsExactly(List.of("3000001"));

        unblockDisks();
        executeSql("INSERT INTO refused VALUES (2)");
        assertThat(executeSql("SELECT id FROM refused")).containsExactly(List.of("2"));
    }

    @Test
    void writesNeedTheFsyncsOfTheirCoordinatorOnlyIfTooFewOtherDisksWork() throws Exception {
        blockCalls("worker-1", "files", "block-fsyncs");

        executeSql("INSERT INTO accepted VALUES (1)");
        waitUntilDiskFailed("worker-1");
        executeSql("INSERT INTO accepted VALUES (2)");
        blockCalls("worker-2", "files", "block-fsyncs");

        assertFailure(executor.submit(() -> executeSql("INSERT INTO accepted VALUES (4)")), "08006", "for 30 s");
        assertThat(executeSql("SELECT sum(id) FROM accepted")).containsExactly(List.of("3"));
    }

    private static void assertFailure(Future<?> statement, String sqlState, String message) {
        assertThatThrownBy(() -> statement.get(STATEMENT_TIMEOUT_SECONDS + 20, TimeUnit.SECONDS))
                .cause()
                .hasMessageContaining(message)
                .hasFieldOrPropertyWithValue("SQLState", sqlState);
    }

    private void waitUntilDiskFailed(String workerName) {
        waitUntil(
                workerName + " reports its disk",
                () -> cluster.fetchPage(workerName, "/health").contains("disk_failed"));
    }

    /** Returns the file that the first blocked call creates. */
    private Path blockCalls(String workerName, String directoryName, String triggerName) throws IOException {
        Path directory =
                Files.createDirectories(cluster.getDataDirectory(workerName).resolve(directoryName));
        triggerFiles.add(Files.createFile(directory.resolve(triggerName)));
        return directory.resolve("has-blocked");
    }

    private Connection openConnection() throws SQLException {
        Connection connection = cluster.openConnection(0);
        LocalCluster.executeSql(
                connection,
                "SET node_opening_micros = 0; SET query_cache = off; SET statement_timeout = '%ds'"
                        .formatted(STATEMENT_TIMEOUT_SECONDS));
        return connection;
    }

    /** Returns the rows of the last of statements. */
    private List<List<@Nullable String>> executeSql(String... statements) throws SQLException {
        try (Connection connection = openConnection()) {
            List<List<@Nullable String>> rows = List.of();
            for (String sql : statements) {
                rows = LocalCluster.executeSql(connection, sql);
            }
            return rows;
        }
    }

    private long copyInput(String sql, byte[] input) throws SQLException, IOException {
        try (Connection connection = openConnection()) {
            return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new ByteArrayInputStream(input));
        }
    }
}
