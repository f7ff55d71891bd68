package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static io.nyala.testing.harness.LocalCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Appends that share commits, producers, and the option retention. */
@Timeout(180)
class StreamingAppendTest {
    private static final int CLIENT_COUNT = 24;

    private static StorageCluster cluster;

    private interface Client {
        void runClient(Connection connection, int clientIndex) throws SQLException;
    }

    @BeforeAll
    static void startCluster(@TempDir Path root) {
        cluster = StorageCluster.start(root, 3, Map.of("compaction-delay", "1s", "deletion-grace-period", "10min"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void concurrentInsertsShareCommitsAndAreVisibleWhenAcknowledged() throws Exception {
        cluster.query("CREATE TABLE shared (id integer)");
        long firstVersion = readVersion();
        runClients((connection, index) -> {
            for (int id = 10 * index; id < 10 * index + 10; id++) {
                executeSql(connection, "INSERT INTO shared VALUES (" + id + ")");
            }
            assertThat(cluster.query(1, "SELECT count(*) FROM shared WHERE id / 10 = " + index))
                    .containsExactly("10");
        });
        assertThat(cluster.query("SELECT count(*), count(DISTINCT id) FROM shared"))
                .containsExactly("240|240");
        assertThat(readVersion() - firstVersion)
                .as("an insert that commits alone takes two versions")
                .isLessThan(2 * 240);
    }

    @Test
    void aBadInsertFailsAlone() throws Exception {
        cluster.query("CREATE TABLE keyed (id integer PRIMARY KEY); INSERT INTO keyed VALUES (5), (17)");
        runClients((connection, index) -> {
            String insert = "INSERT INTO keyed VALUES (%d), (%d)".formatted(index, 100 + index);
            if (index == 5 || index == 17) {
                assertFails(connection, insert, "23505");
            } else {
                executeSql(connection, insert);
            }
        });
        assertThat(cluster.query("SELECT count(*), count(*) FILTER (WHERE id IN (105, 117)) FROM keyed"))
                .containsExactly("46|0");
    }

    @Test
    void concurrentUpsertsKeepTheLastValueOfEachKey() throws Exception {
        cluster.query("CREATE TABLE latest (id integer PRIMARY KEY, round integer, first_round integer)");
        runClients((connection, index) -> {
            for (int round = 1; round <= 5; round++) {
                executeSql(
                        connection,
                        "INSERT INTO latest VALUES (%d, %d, %2$d) ON CONFLICT (id) DO UPDATE SET round = excluded.round"
                                .formatted(index / 2, round));
            }
        });
        assertThat(cluster.query("SELECT count(*), min(round), max(first_round) FROM latest"))
                .containsExactly("12|5|1");
    }

    @Test
    void aBatchHasTheLimitsOfItsMembers() throws Exception {
        cluster.query(
                "CREATE TABLE limited (id text PRIMARY KEY); INSERT INTO limited SELECT md5(i::text) FROM generate_series(1, 50000) AS i");
        cluster.query(
                "CREATE RESOURCE GROUP small WITH (max_concurrent_queries = 1); ALTER ROLE admin RESOURCE GROUP small");
        try {
            runClients((connection, index) -> executeSql(connection, "INSERT INTO limited VALUES ('a" + index + "')"));
            cluster.query("ALTER RESOURCE GROUP small SET (max_scanned_bytes = '1 kB')");
            runClients((connection, index) ->
                    assertFails(connection, "INSERT INTO limited VALUES ('b" + index + "')", "53400"));
        } finally {
            cluster.query("ALTER ROLE admin RESOURCE GROUP NONE");
        }
    }

    @Test
    void limitsOfTheAdministratorDelayNeitherBatchesNorTheAuditLog() throws Exception {
        cluster.query(
                "CREATE TABLE unlimited (id integer); CREATE USER loader PASSWORD 'secret-1'; GRANT ALL ON unlimited TO loader");
        cluster.query("CREATE USER observer SUPERUSER PASSWORD 'secret-1'");
        cluster.query(
                "CREATE RESOURCE GROUP single WITH (max_concurrent_queries = 1); ALTER ROLE admin RESOURCE GROUP single");
        try (Connection sleeper = cluster.nodes().openConnection(1);
                Statement sleep = sleeper.createStatement();
                Connection observer = openConnectionAs("observer")) {
            Thread.startVirtualThread(new FutureTask<>(() -> sleep.execute("SELECT pg_sleep(170)")));
            try {
                waitUntil(
                        "the group's slot is taken",
                        () -> !executeSql(observer, "SELECT FROM system.resource_groups WHERE running_query_count > 0")
                                .isEmpty());
                runClients(() -> openConnectionAs("loader"), (connection, index) -> {
                    executeSql(connection, "SET statement_timeout = '60s'");
                    executeSql(connection, "INSERT INTO unlimited VALUES (" + index + ")");
                });
                String newestFile = "SELECT max(file_id) FROM system.files WHERE table_name = 'audit_log'";
                List<List<String>> earlierFile = executeSql(observer, newestFile);
                executeSql(observer, "CREATE TABLE audited (id integer)");
                waitUntil(
                        "the audit log is loaded",
                        () -> !executeSql(observer, newestFile).equals(earlierFile));
            } finally {
                sleep.cancel();
                executeSql(observer, "ALTER ROLE admin RESOURCE GROUP NONE");
            }
        }
    }

    @Test
    void aCancelledInsertLeavesItsBatch() throws Exception {
        cluster.query("CREATE TABLE blocked (id integer PRIMARY KEY)");
        try (Connection holder = cluster.nodes().openConnection(1)) {
            executeSql(holder, "BEGIN; INSERT INTO blocked VALUES (-1) ON CONFLICT DO NOTHING");
            AtomicInteger cancelledCount = new AtomicInteger();
            runClients((connection, index) -> {
                String insert = "INSERT INTO blocked VALUES (" + index + ")";
                if (index % 2 == 0) {
                    executeSql(connection, insert);
                    return;
                }
                executeSql(connection, "SET statement_timeout = 1000");
                assertFails(connection, insert, "57014");
                if (cancelledCount.incrementAndGet() == CLIENT_COUNT / 2) {
                    executeSql(holder, "ROLLBACK");
                }
            });
        }
        assertThat(cluster.query("SELECT count(*), max(id % 2) FROM blocked")).containsExactly("12|0");
    }

    @Test
    void aProducerWritesEachSequenceOnce() throws Exception {
        cluster.query("CREATE TABLE produced (id integer, sequence integer)");
        runClients((connection, index) -> {
            executeSql(connection, "SET producer_id = 'p" + index + "'");
            for (int sequence : List.of(0, 1, index % 2, 2)) {
                executeSql(
                        connection,
                        "SET producer_sequence = %d; INSERT INTO produced VALUES (%d, %1$d)"
                                .formatted(sequence, index));
            }
        });
        cluster.nodes().killAllNodes();
        cluster.nodes().startAllNodes();
        try (Connection connection = cluster.nodes().openConnection(2)) {
            executeSql(connection, "SET producer_id = 'p3'");
            executeSql(connection, "SET producer_sequence = 2; DELETE FROM produced");
            assertFails(connection, "DELETE FROM produced", "55000");
            assertFails(connection, "SET producer_sequence = 4; DELETE FROM produced", "55000");
            executeSql(connection, "SET producer_sequence = 3; DELETE FROM produced WHERE false");
        }
        assertThat(
                        cluster.query(
                                "SELECT count(*), sum(sequence), producer_sequence('p3'), producer_sequence('p') FROM produced"))
                .containsExactly("72|72|3|null");
    }

    @Test
    void retentionDropsOnlyExpiredPartitions() throws SQLException {
        for (String type : List.of("date", "timestamptz")) {
            cluster.query(
                    "DROP TABLE IF EXISTS aged; CREATE TABLE aged (age integer, day %s) PARTITIONED BY (day) WITH (retention = '9 years')"
                            .formatted(type));
            cluster.query(
                    "INSERT INTO aged SELECT age, now() - age * interval '1 day' FROM unnest(ARRAY[0, 398, 402, 900, NULL]) AS age");
            assertThatThrownBy(() -> cluster.query("ALTER TABLE aged SET (retention = '4000')"))
                    .hasFieldOrPropertyWithValue("SQLState", "22023");
            long version = readVersion();
            cluster.query("ALTER TABLE aged SET (retention = '400 days')");
            waitUntil(
                    "partitions are dropped", () -> cluster.query("TABLE aged").size() < 5);
            assertThat(cluster.query("SELECT age FROM aged ORDER BY 1")).containsExactly("0", "398", "null");
            assertThat(cluster.query("SELECT count(*) FROM aged FOR SYSTEM_VERSION AS OF " + version))
                    .containsExactly("5");
            assertThat(cluster.query("SHOW CREATE TABLE aged").getFirst()).endsWith("WITH (retention = '400 days')");
        }
        cluster.query("ALTER TABLE aged RESET (retention)");
        assertThat(cluster.query("SHOW CREATE TABLE aged").getFirst()).doesNotContain("retention");
        assertThatThrownBy(() -> cluster.query("CREATE TABLE flat (day date) WITH (retention = '1 day')"))
                .hasFieldOrPropertyWithValue("SQLState", "42P16");
    }

    private static void assertFails(Connection connection, String sql, String expectedSqlState) {
        assertThatThrownBy(() -> executeSql(connection, sql)).hasFieldOrPropertyWithValue("SQLState", expectedSqlState);
    }

    private static long readVersion() throws SQLException {
        return Long.parseLong(cluster.query("SELECT metadata_version()").getFirst());
    }

    private static Connection openConnectionAs(String userName) throws SQLException {
        return DriverManager.getConnection(cluster.nodes().getJdbcUrl(0), userName, "secret-1");
    }

    private static void runClients(Client client) throws Exception {
        runClients(() -> cluster.nodes().openConnection(0), client);
    }

    /** Starts all clients at once, on the first worker. */
    private static void runClients(Callable<Connection> connector, Client client) throws Exception {
        CyclicBarrier barrier = new CyclicBarrier(CLIENT_COUNT);
        List<Callable<Void>> tasks = IntStream.range(0, CLIENT_COUNT)
                .<Callable<Void>>mapToObj(index -> () -> {
                    try (Connection connection = connector.call()) {
                        barrier.await();
                        client.runClient(connection, index);
                    }
                    return null;
                })
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> result : executor.invokeAll(tasks)) {
                result.get();
            }
        }
    }
}
