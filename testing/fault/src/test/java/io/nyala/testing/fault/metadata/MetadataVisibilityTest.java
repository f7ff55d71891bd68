package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** What workers receive and what their clients see, on real processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MetadataVisibilityTest {
    private static final int WORKER_COUNT = 4;
    private static final String METADATA_BYTES = "nyala_topic_received_bytes_total{topic=\"metadata\"}";

    private LocalCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, WORKER_COUNT);
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void startStoppedNodes() {
        cluster.resumeNodes(cluster.getWorkerNames().toArray(String[]::new));
        cluster.startAllNodes();
    }

    /** Has a cluster of its own, because the system logs would add their records and loads to the counted bytes. */
    @Test
    void bytesPerChangeDoNotDependOnTableSize(@TempDir Path directory) throws SQLException {
        LocalCluster sharedCluster = cluster;
        try (LocalCluster quietCluster =
                LocalCluster.start(directory, WORKER_COUNT, 1, 512 << 20, LocalCluster.WITHOUT_SYSTEM_LOGS)) {
            cluster = quietCluster;
            checkBytesPerChange();
        } finally {
            cluster = sharedCluster;
        }
    }

    private void checkBytesPerChange() throws SQLException {
        cluster.executeSql(
                0,
                "CREATE TABLE readings (value int, gateway int) PARTITIONED BY (gateway); INSERT INTO readings SELECT n, n FROM generate_series(1, 500) AS n");

        assertThat(measureReceivedBytes("ALTER TABLE readings ADD COLUMN note text"))
                .isLessThan(100);
        assertThat(measureReceivedBytes("INSERT INTO readings VALUES (7, 501, NULL)"))
                .isLessThan(250);
        assertThat(measureReceivedBytes("DROP TABLE readings")).isLessThan(100);
    }

    @Test
    void syncChangesPassFrozenWorkerWhichThenCatchesUpFromDeltas() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE renamed (c0 int); INSERT INTO renamed VALUES (5)");
        long copyCount = countStateCopies("worker-4");
        cluster.freezeNodes("worker-4");
        try (Connection writer = cluster.openConnection(0);
                Connection reader = cluster.openConnection(1)) {
            for (int index = 1; index <= 300; index++) {
                LocalCluster.executeSql(
                        writer, "ALTER TABLE renamed RENAME COLUMN c%d TO c%d".formatted(index - 1, index));
                assertThat(LocalCluster.executeSql(reader, "SELECT c%d FROM renamed WHERE false".formatted(index)))
                        .isEmpty();
            }
        }

        cluster.resumeNodes("worker-4");

        assertThat(cluster.executeSql(3, "SELECT c300 FROM renamed")).containsExactly(List.of("5"));
        assertThat(countStateCopies("worker-4")).isEqualTo(copyCount);
    }

    @Test
    void changeWithoutSyncReachesEveryWorkerAndFollowsItsSession() throws SQLException {
        try (Connection writer = cluster.openConnection(0)) {
            LocalCluster.executeSql(writer, "SET sync_mode = off");
            LocalCluster.executeSql(writer, "CREATE TABLE unsynchronized (id int)");
            long version = readVersion(writer);

            try (Connection reader = cluster.openConnection(2)) {
                LocalCluster.executeSql(reader, "SET min_metadata_version = " + version);
                assertThat(LocalCluster.executeSql(reader, "SELECT count(*) FROM unsynchronized"))
                        .containsExactly(List.of("0"));
            }
            waitUntilApplied(version);
        }
    }

    @Test
    void coordinatorFrozenThroughSyncWriteSeesItWithCatalogDown() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE fenced (id int)");
        try (Connection reader = cluster.openConnection(3)) {
            cluster.freezeNodes("worker-4");
            // The catalog sends a frozen worker one window of deltas, so these fill it before the write that matters.
            for (int index = 0; index < 6; index++) {
                cluster.executeSql(
                        0, "CREATE VIEW filler_%d AS SELECT '%s' AS text".formatted(index, "x".repeat(64_000)));
            }
            cluster.executeSql(0, "ALTER TABLE fenced ADD COLUMN dock int");
            cluster.killNodes("catalog-1");
            cluster.resumeNodes("worker-4");

            assertThat(LocalCluster.executeSql(reader, "SELECT count(dock) FROM fenced"))
                    .containsExactly(List.of("0"));
        }
    }

    @Test
    void readsContinueAndWritesAreRefusedWhileBothServicesAreDown() throws SQLException {
        cluster.executeSql(0, "CREATE TABLE cold AS SELECT n FROM generate_series(1, 100) AS n");
        Path olderDisk = copyStoppedWorker("worker-2");
        cluster.executeSql(0, "ALTER TABLE cold RENAME TO colder");
        cluster.killNodes("catalog-1", LocalCluster.HEALTH, "worker-2");
        cluster.replaceDisk("worker-2", olderDisk);
        cluster.startNodes("worker-2");

        for (int index = 0; index < WORKER_COUNT; index++) {
            assertThat(cluster.executeSql(index, "SELECT sum(n) FROM colder")).containsExactly(List.of("5050"));
        }
        assertThatThrownBy(() -> cluster.executeSql(0, "INSERT INTO colder VALUES (1)"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("57P03"));
        assertThatThrownBy(() -> DriverManager.getConnection(cluster.getJdbcUrl(0), "admin", "wrong")
                        .close())
                .hasFieldOrPropertyWithValue("SQLState", "28P01");

        cluster.killNodes(cluster.getWorkerNames().toArray(String[]::new));
        cluster.startNodes(cluster.getWorkerNames().toArray(String[]::new));
        assertThat(cluster.executeSql(1, "SELECT sum(n) FROM colder")).containsExactly(List.of("5050"));

        cluster.startNodes("catalog-1", LocalCluster.HEALTH);
        cluster.executeSql(0, "INSERT INTO colder VALUES (1)");
        assertThat(cluster.executeSql(2, "SELECT sum(n) FROM colder")).containsExactly(List.of("5051"));
    }

    @Test
    void workerWithoutWitnessesOrCatalogAnswersOnlyWithAllowStaleReads() throws SQLException {
        try (Connection connection = cluster.openConnection(0)) {
            LocalCluster.executeSql(connection, "CREATE TABLE lonely (id int)");
            cluster.killNodes("catalog-1", "worker-2", "worker-3", "worker-4");

            assertThatThrownBy(() -> LocalCluster.executeSql(connection, "SELECT count(*) FROM lonely"))
                    .hasMessageContaining("allow_stale_reads");
            LocalCluster.executeSql(connection, "SET allow_stale_reads = on");
            assertThat(LocalCluster.executeSql(connection, "SELECT count(*) FROM lonely"))
                    .containsExactly(List.of("0"));
        }
    }

    @Test
    void cutOffWorkerAuthorizesOnlyRolesThatASuperuserAllowedToReadStale() throws SQLException {
        // worker-1 will run alone. The file id selects three of the four workers, so a few writes may be needed.
        String localFileQuery =
                "SELECT 1 FROM system.files WHERE table_name = 'salaries' AND 'worker-1' = ANY (replicas)";
        for (int writeCount = 0; cluster.executeSql(0, localFileQuery).isEmpty(); writeCount++) {
            assertThat(writeCount)
                    .as("the writes without a replica on worker-1")
                    .isLessThan(30);
            cluster.executeSql(0, "DROP TABLE IF EXISTS salaries; CREATE TABLE salaries AS SELECT 7 AS amount");
        }
        cluster.executeSql(0, """
                CREATE ROLE clerk LOGIN PASSWORD 'secret';
                CREATE ROLE dashboard LOGIN PASSWORD 'secret';
                GRANT SELECT ON salaries TO clerk, dashboard;
                ALTER ROLE dashboard SET allow_stale_reads = on""");
        String url = cluster.getJdbcUrl(0);
        try (Connection clerk = DriverManager.getConnection(url, "clerk", "secret")) {
            LocalCluster.executeSql(clerk, "SET allow_stale_reads = on");
            assertThat(LocalCluster.executeSql(clerk, "SELECT count(*) FROM salaries"))
                    .containsExactly(List.of("1"));
            assertThatThrownBy(() -> LocalCluster.executeSql(clerk, "ALTER ROLE clerk SET allow_stale_reads = on"))
                    .hasMessageContaining("superuser");
            // worker-1 cannot distinguish this from a partition behind which the grant and the password were changed.
            cluster.killNodes("catalog-1", "worker-2", "worker-3", "worker-4");

            assertThatThrownBy(() -> LocalCluster.executeSql(clerk, "SELECT count(*) FROM salaries"))
                    .hasMessageContaining("cannot verify that this worker's metadata is current");
        }
        assertThatThrownBy(() ->
                        DriverManager.getConnection(url, "clerk", "secret").close())
                .hasMessageContaining("cannot verify that this worker's metadata is current");
        try (Connection dashboard = DriverManager.getConnection(url, "dashboard", "secret")) {
            assertThat(LocalCluster.executeSql(dashboard, "SELECT count(*) FROM salaries"))
                    .containsExactly(List.of("1"));
        }
    }

    @Test
    void cutOffWorkerDoesNotCallANewPasswordWrong() throws SQLException {
        cluster.executeSql(0, "CREATE ROLE courier LOGIN PASSWORD 'old'");
        cluster.killNodes("worker-1");
        cluster.executeSql(1, "ALTER ROLE courier PASSWORD 'new'");
        cluster.killNodes("catalog-1", "worker-2", "worker-3", "worker-4");
        cluster.startNodes("worker-1");

        // An unknown role and a superuser's wrong password get the same error. Each login waits for the fence timeout.
        Map<String, CompletableFuture<SQLException>> errorsByUserName = new LinkedHashMap<>();
        String url = cluster.getJdbcUrl(0);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (String userName : List.of("courier", "absent", "admin")) {
                errorsByUserName.put(
                        userName,
                        CompletableFuture.supplyAsync(
                                () -> catchThrowableOfType(
                                        SQLException.class,
                                        () -> DriverManager.getConnection(url, userName, "new")
                                                .close()),
                                executor));
            }
        }
        errorsByUserName.forEach((userName, error) -> assertThat((Throwable) error.join())
                .as("the login of %s", userName)
                .hasFieldOrPropertyWithValue("SQLState", "57P03")
                .hasMessageContaining("cannot verify that this worker's metadata is current"));
    }

    @Test
    @KnownBug(id = "security-1485", failure = "the error of the login with the former password")
    void cutOffWorkerRefusesTheFormerPasswordOfASuperuser() throws SQLException {
        cluster.executeSql(0, "CREATE ROLE operator SUPERUSER LOGIN PASSWORD 'old'");
        DriverManager.getConnection(cluster.getJdbcUrl(0), "operator", "old").close();
        cluster.stopNodes("worker-1");
        cluster.executeSql(1, "ALTER ROLE operator PASSWORD 'new'");
        cluster.killNodes("catalog-1", "worker-2", "worker-3", "worker-4");
        cluster.startNodes("worker-1");

        assertThat(catchThrowable(() -> DriverManager.getConnection(cluster.getJdbcUrl(0), "operator", "old")
                        .close()))
                .as("the error of the login with the former password")
                .isNotNull();
    }

    @Test
    void sessionWithAFormerPasswordEndsWithTheOutage() throws SQLException {
        cluster.executeSql(
                0,
                "CREATE ROLE changed SUPERUSER LOGIN PASSWORD 'old'; CREATE ROLE kept SUPERUSER LOGIN PASSWORD 'old'");
        DriverManager.getConnection(cluster.getJdbcUrl(0), "changed", "old").close();
        cluster.stopNodes("worker-1");
        cluster.executeSql(1, "ALTER ROLE changed PASSWORD 'new'");
        cluster.killNodes("catalog-1", "worker-2", "worker-3", "worker-4");
        cluster.startNodes("worker-1");

        try (Connection changed = DriverManager.getConnection(cluster.getJdbcUrl(0), "changed", "old");
                Connection kept = DriverManager.getConnection(cluster.getJdbcUrl(0), "kept", "old")) {
            cluster.startNodes("catalog-1", "worker-2", "worker-3", "worker-4");

            Await.waitUntil("the session has ended", () -> !changed.isValid(0));
            assertThat(LocalCluster.executeSql(kept, "SELECT current_user")).containsExactly(List.of("kept"));
        }
    }

    private double measureReceivedBytes(String sql) throws SQLException {
        try (Connection connection = cluster.openConnection(0)) {
            waitUntilApplied(readVersion(connection));
            double bytesBefore = cluster.readMetric("worker-3", METADATA_BYTES);
            LocalCluster.executeSql(connection, sql);
            waitUntilApplied(readVersion(connection));
            return cluster.readMetric("worker-3", METADATA_BYTES) - bytesBefore;
        }
    }

    private void waitUntilApplied(long version) {
        for (String name : cluster.getWorkerNames()) {
            Await.waitUntil(
                    name + " has version " + version,
                    () -> cluster.readMetric(name, "nyala_metadata_version") >= version);
        }
    }

    private Path copyStoppedWorker(String name) {
        cluster.killNodes(name);
        Path copy = cluster.copyDisk(name);
        cluster.startNodes(name);
        return copy;
    }

    private long countStateCopies(String name) {
        return cluster.readLog(name)
                .lines()
                .filter(line -> line.contains("with a copy of version"))
                .count();
    }

    private static long readVersion(Connection connection) throws SQLException {
        return Long.parseLong(LocalCluster.executeSql(connection, "SELECT metadata_version()")
                .getFirst()
                .getFirst());
    }
}
