package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.fault.query.BlockedFileCalls;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A blocked storage directory, also an only one, holds neither file locks nor the threads that other work needs. */
@Timeout(400)
class BlockedStorageTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void compactionReleasesItsLocks(int diskCount, @TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(
                root.resolve("cluster"), 3, Map.of("compaction-delay", "2s", "repair-rate", "32k"))) {
            BlockedFileCalls.restartWorkers(cluster.nodes(), root.resolve("faults.so"), "--disks", "" + diskCount);
            cluster.query(
                    "CREATE TABLE shipments PARTITIONED BY (day) AS SELECT id, md5(id::text) AS status, id % 64 AS day FROM generate_series(1, 64000) id");
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            Path disk = cluster.nodes().getDataDirectory("worker-1");
            Files.createFile(disk.resolve("files/block-writes"));
            if (diskCount > 1) {
                Files.createFile(disk.resolve("files/block-reads"));
                waitUntil(
                        "the disk is blocked",
                        Duration.ofMinutes(2),
                        () -> cluster.query(1, "SELECT path FROM system.disks WHERE state = 'blocked'")
                                .contains(disk.toString()));
            }
            cluster.query(1, "SET deletion_vectors = always; DELETE FROM shipments WHERE id % 5 = 0");
            if (diskCount == 1) {
                waitUntil("a merge holds a lock", Duration.ofMinutes(2), () -> isAnyFileLocked(cluster));
            } else {
                waitUntil(
                        "all files are merged",
                        Duration.ofMinutes(2),
                        () -> cluster.query(
                                        1,
                                        "SELECT sum(deleted_row_count) FROM system.files WHERE table_name = 'shipments'")
                                .equals(List.of("0")));
            }

            cluster.query(
                    1,
                    "SET deletion_vectors = always; SET lock_timeout = '90s'; DELETE FROM shipments WHERE id % 5 = 1");

            assertThat(cluster.query(1, "SELECT count(*) FROM shipments")).containsExactly("38400");
            if (diskCount == 1) {
                waitUntil(
                        "the replicas on the blocked disk do not count",
                        () -> cluster.query(
                                        1,
                                        "SELECT max(live_replica_count) FROM system.files WHERE table_name = 'shipments'")
                                .equals(List.of("2")));
            }
        }
    }

    /** The first member of a replica set leads its repair, and each worker owns some tables. */
    @Test
    void otherWorkersTakeTheBackgroundWorkOfOneWhoseMetadataIsBlocked(@TempDir Path root) throws Exception {
        Map<String, String> settings = Map.of("repair-delay", "1s", "compaction-delay", "1s", "drain-timeout", "1s");
        try (StorageCluster cluster = StorageCluster.start(root.resolve("cluster"), 4, settings)) {
            List<String> expectedSums = cluster.createShipments();
            BlockedFileCalls.restartWorkers(cluster.nodes(), root.resolve("faults.so"));
            Files.createFile(cluster.nodes().getDataDirectory("worker-1").resolve("metadata/block-writes"));
            cluster.query(
                    1,
                    IntStream.range(0, 16)
                            .mapToObj(
                                    "CREATE TABLE events_%1$d (id int, day date) PARTITIONED BY (day) WITH (retention = '10 days'); INSERT INTO events_%1$d VALUES (1, '2001-01-01')"
                                            ::formatted)
                            .collect(Collectors.joining(";")));

            Map<String, String> countQueriesByCondition = Map.of(
                    "repair has replaced the blocked worker",
                    "SELECT count(*) FROM system.files WHERE table_name = 'shipments' AND 'worker-1' = ANY (replicas)",
                    "retention has emptied every table",
                    "SELECT count(*) FROM system.tables WHERE table_name LIKE 'events%' AND row_count > 0");
            countQueriesByCondition.forEach((condition, sql) -> waitUntil(
                    condition,
                    Duration.ofMinutes(2),
                    () -> cluster.query(1, sql).equals(List.of("0"))));
            assertThat(cluster.query(1, StorageCluster.SUM_QUERY)).isEqualTo(expectedSums);

            checkBlockedWorkerExitsAfterSigterm(cluster.nodes());
        }
    }

    /** The stop writes the record of the login to the disk. */
    private static void checkBlockedWorkerExitsAfterSigterm(LocalCluster nodes) throws Exception {
        Files.createFile(nodes.getDataDirectory("worker-1").resolve("system-logs/block-writes"));
        var _ = catchThrowable(() -> nodes.openConnection(0).close());
        nodes.findProcess("worker-1").orElseThrow().destroy();
        waitUntil(
                "the blocked worker exits", () -> nodes.findProcess("worker-1").isEmpty());
    }

    @Test
    void catalogReplicaWithABlockedDiskExitsAfterSigterm(@TempDir Path root) throws Exception {
        try (LocalCluster nodes = LocalCluster.start(root.resolve("cluster"), 1, 1)) {
            String catalogName = nodes.getCatalogNames().getFirst();
            nodes.killNodes(catalogName);
            BlockedFileCalls.restartWorkers(nodes, root.resolve("faults.so"));
            Path logDirectory = nodes.getDataDirectory(catalogName).resolve("catalog/raft");
            Files.createFile(logDirectory.resolve("block-writes"));
            waitUntil("a write of the log is blocked", () -> {
                var _ = catchThrowable(
                        () -> nodes.executeSql(0, "SET statement_timeout = '2s'; CREATE TABLE events (id int)"));
                return Files.exists(logDirectory.resolve("has-blocked"));
            });

            nodes.findProcess(catalogName).orElseThrow().destroy();

            waitUntil(
                    "the blocked replica exits",
                    () -> nodes.findProcess(catalogName).isEmpty());
        }
    }

    @Test
    void statementsDoNotWaitForAnOnlyDisk(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root.resolve("cluster"), 5, Map.of("query-threads", "2"));
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.createShipments();
            cluster.query(
                    "CREATE TABLE depots AS SELECT id AS depot, 10 + id AS capacity FROM generate_series(0, 11) id");
            BlockedFileCalls.restartWorkers(cluster.nodes(), root.resolve("faults.so"));
            checkCachedCopiesAreNotReadOnQueryThreads(cluster);
            checkReadOfSpooledResultEnds(cluster, clients);

            Path trigger = Files.createFile(
                    cluster.nodes().getDataDirectory("worker-1").resolve("files/block-writes"));
            try {
                Future<?> deletion = clients.submit(
                        () -> cluster.query(
                                "SET statement_timeout = '5s'; SET deletion_vectors = always; DELETE FROM shipments WHERE id = 1"));
                assertThat(deletion)
                        .as("the DELETE whose deletion vector cannot be written")
                        .failsWithin(Duration.ofSeconds(25))
                        .withThrowableOfType(ExecutionException.class)
                        .withMessageContaining("statement timeout");
                cluster.query(
                        1,
                        "SET deletion_vectors = always; SET lock_timeout = '60s'; DELETE FROM shipments WHERE id = 13");
            } finally {
                Files.delete(trigger);
            }
            assertThat(cluster.query(1, "SELECT id FROM shipments WHERE id IN (1, 13)"))
                    .containsExactly("1");
        }
    }

    /** The copies are in the page cache, from which a query thread reads without a call that could block. */
    private static void checkCachedCopiesAreNotReadOnQueryThreads(StorageCluster cluster) throws Exception {
        String settings =
                "SET node_opening_micros = 0; SET use_rollups = off; SET hedging = off; SET statement_timeout = '20s'";
        String join = "SELECT count(id % capacity) FROM shipments JOIN depots USING (depot)";
        List<Path> directories = cluster.nodes().getWorkerNames().stream()
                .map(name -> cluster.nodes().getDataDirectory(name).resolve("files/temporary"))
                .toList();
        try (Connection connection = cluster.nodes().openConnection(0)) {
            LocalCluster.executeSql(connection, settings);
            waitUntil("a worker has cached the file of depots", () -> {
                LocalCluster.executeSql(connection, join);
                return directories.stream()
                        .flatMap(directory -> Arrays.stream(directory.toFile().list()))
                        .anyMatch(name -> name.endsWith(".parquet"));
            });
            for (Path directory : directories) {
                Files.createFile(directory.resolve("block-reads"));
            }
            try {
                for (int index = 0; index < 5; index++) {
                    assertThat(LocalCluster.executeSql(connection, join)).containsExactly(List.of("96000"));
                }
            } finally {
                for (Path directory : directories) {
                    Files.delete(directory.resolve("block-reads"));
                }
            }
        }
    }

    private static void checkReadOfSpooledResultEnds(StorageCluster cluster, ExecutorService clients) throws Exception {
        Path trigger = cluster.nodes().getDataDirectory("worker-3").resolve("spool/block-reads");
        try (Connection connection = cluster.nodes().openConnection(2)) {
            LocalCluster.executeSql(connection, """
                    BEGIN; DECLARE hashes CURSOR FOR SELECT md5(id::text) FROM generate_series(1, 1000000) id;
                    FETCH 1 FROM hashes; SET statement_timeout = '2s'""");
            Files.createFile(trigger);
            try {
                assertThat(clients.submit(() -> LocalCluster.executeSql(connection, "FETCH ALL FROM hashes")))
                        .as("the FETCH whose spool cannot be read")
                        .failsWithin(Duration.ofSeconds(25))
                        .withThrowableOfType(ExecutionException.class)
                        .withMessageContaining("statement timeout");
            } finally {
                Files.delete(trigger);
            }
        }
    }

    private static boolean isAnyFileLocked(StorageCluster cluster) throws SQLException {
        try {
            cluster.query(
                    1,
                    "BEGIN; SET deletion_vectors = always; SET lock_timeout = '5s'; DELETE FROM shipments WHERE id % 5 = 1; ROLLBACK");
            return false;
        } catch (SQLException e) {
            if (!"55P03".equals(e.getSQLState())) {
                throw e;
            }
            return true;
        }
    }
}
