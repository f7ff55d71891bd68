package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.nyala.coordinator.copy.CopyReader;
import io.nyala.testing.fault.query.BlockedFileCalls;
import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** Disks of worker-1 fail while clients of two workers write, scan and spill. No statement may fail. */
@Timeout(600)
class SeveralDisksTest {
    /** It reads no table, so it runs on its coordinator. */
    private static final String SPILLING_QUERY =
            "SELECT max(rank) FROM (SELECT row_number() OVER (ORDER BY md5(id::text)) AS rank FROM generate_series(1, 96000) id) AS ranks";

    private final AtomicBoolean isLoadStopped = new AtomicBoolean();

    @Test
    void aDiskThatIsUnmountedReplacedOrBlockedCostsOnlyItsOwnReplicas(@TempDir Path root) throws Exception {
        Map<String, String> settings = Map.of("spill-threshold", "256k", "query-threads", "2");
        try (StorageCluster cluster = StorageCluster.start(root.resolve("cluster"), 3, settings);
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            List<String> expectedSums = cluster.createShipments();
            BlockedFileCalls.restartWorkers(cluster.nodes(), root.resolve("faults.so"), "--disks", "3");
            Path secondDisk = cluster.nodes().getDataDirectory("worker-1").resolve("disk-2");
            Path thirdDisk = secondDisk.resolveSibling("disk-3");
            try (Connection session = cluster.nodes().openConnection(1)) {
                LocalCluster.executeSql(
                        session,
                        "CREATE TEMP TABLE scratch PARTITIONED BY (day) AS SELECT id, id AS day FROM generate_series(1, 60) id");
                List<Future<Integer>> loads = IntStream.range(0, 2)
                        .mapToObj(workerIndex -> clients.submit(() -> runLoad(cluster, workerIndex, expectedSums)))
                        .toList();
                try {
                    waitUntil(
                            "spills use the new disks",
                            () -> Files.exists(secondDisk.resolve("spill"))
                                    && Files.exists(thirdDisk.resolve("spill")));
                    Files.move(secondDisk, root.resolve("unmounted"));
                    waitForState(cluster, secondDisk, "failed");
                    assertThat(cluster.nodes().fetchPage("worker-1", "/health"))
                            .contains("\"status\":\"serving\"", secondDisk.toString());
                    Files.createDirectory(secondDisk);
                    waitForState(cluster, secondDisk, "healthy");

                    Files.createFile(thirdDisk.resolve("block-writes"));
                    waitForState(cluster, thirdDisk, "blocked");
                } finally {
                    isLoadStopped.set(true);
                }
                for (Future<Integer> load : loads) {
                    assertThat(load.get()).isPositive();
                }
                waitUntilEachWorkerHasEachFileOnce(cluster);

                Files.delete(thirdDisk.resolve("block-writes"));
                waitForState(cluster, thirdDisk, "healthy");
                waitUntilEachWorkerHasEachFileOnce(cluster);
                assertThat(LocalCluster.executeSql(session, "SELECT sum(id) FROM scratch"))
                        .containsExactly(List.of("1830"));
            }
            cluster.nodes().killNodes("worker-2", "worker-3");
            assertThat(cluster.query(StorageCluster.SUM_QUERY)).isEqualTo(expectedSums);
        }
    }

    @Test
    void aReplicaWhoseFileIsDeletedDuringItsRestorationIsReclaimed(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root.resolve("cluster"), 3, Map.of())) {
            cluster.createShipments();
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            Path disk = cluster.nodes().getDataDirectory("worker-1");
            cluster.nodes().killNodes("worker-1");
            for (Path replica :
                    cluster.listStoredFiles("worker-1").stream().skip(1).toList()) {
                Files.delete(replica);
            }
            Path trigger = Files.createFile(disk.resolve("files/block-fsyncs"));
            BlockedFileCalls.restartWorkers(cluster.nodes(), root.resolve("faults.so"));
            waitUntil(
                    "a restored replica waits for its fsync",
                    () -> Files.exists(trigger.resolveSibling("has-blocked")) && hasUnfinishedFile(disk));

            cluster.query(1, "TRUNCATE shipments");
            cluster.waitUntilDiskMatchesMetadata("worker-1");
            Files.delete(trigger);
            waitUntil("the restored replicas are installed", () -> !hasUnfinishedFile(disk));

            cluster.waitUntilDiskMatchesMetadata("worker-1");
        }
    }

    @Test
    void replicasMoveToOtherWorkersIfTheRemainingDiskIsFull(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root.resolve("cluster"), 4, Map.of("repair-delay", "1s"))) {
            cluster.nodes().stopNodes("worker-1");
            CommandRun.executeCommand("cluster", "start", "--dir", root.resolve("cluster"), "--disks", 2)
                    .checkSuccess();
            List<String> expectedSums = cluster.createShipments();
            cluster.query(
                    "CREATE TABLE days PARTITIONED BY (day) AS SELECT id, id AS day FROM generate_series(1, 60) id");
            Path fullDisk = cluster.nodes().getDataDirectory("worker-1");
            // Probes get ENOSPC through this link. A probe that is running may move the first link away.
            waitUntil("the first disk is full", () -> {
                Files.move(
                        Files.createSymbolicLink(root.resolve("link"), Path.of("/dev/full")),
                        fullDisk.resolve("files/temporary/latency-probe"),
                        StandardCopyOption.ATOMIC_MOVE);
                return cluster.query("SELECT path FROM system.disks WHERE state = 'full'")
                        .contains(fullDisk.toString());
            });
            Files.move(fullDisk.resolve("disk-2"), root.resolve("unmounted"));

            waitUntil(
                    "worker-1 is assigned only the files of its remaining disk",
                    () -> cluster.listStoredFiles("worker-1").containsAll(cluster.listAssignedFiles("worker-1")));
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            assertThat(cluster.query(StorageCluster.SUM_QUERY)).isEqualTo(expectedSums);
        }
    }

    @Test
    void aParquetUploadSurvivesTheFailureOfTheDiskThatReceivesIt(@TempDir Path root) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(root, 1)) {
            cluster.stopNodes("worker-1");
            CommandRun.executeCommand("cluster", "start", "--dir", root, "--disks", 2)
                    .checkSuccess();
            long pid = cluster.findProcess("worker-1").orElseThrow().pid();
            try (Connection session = cluster.openConnection(0)) {
                LocalCluster.executeSql(session, "CREATE TABLE hashes (hash text)");
                CopyManager copyManager = session.unwrap(PGConnection.class).getCopyAPI();
                ByteArrayOutputStream content = new ByteArrayOutputStream();
                copyManager.copyOut(
                        "COPY (SELECT md5(id::text) AS hash FROM generate_series(1, 2500000) id) TO STDOUT (FORMAT parquet)",
                        content);
                CopyIn upload = copyManager.copyIn("COPY hashes FROM STDIN (FORMAT parquet)");
                // Beyond SPOOL_BYTES the file is not kept for a retry.
                assertThat((long) content.size()).isGreaterThan(CopyReader.SPOOL_BYTES + (4 << 20));
                upload.writeToCopy(content.toByteArray(), 0, content.size());
                upload.flushCopy();

                waitUntil("the received bytes are lost", () -> truncateOpenTemporaryFile(pid));

                assertThatCode(upload::endCopy)
                        .as("the upload whose disk has failed")
                        .doesNotThrowAnyException();
                assertThat(LocalCluster.executeSql(session, "SELECT count(DISTINCT hash) FROM hashes"))
                        .containsExactly(List.of("2500000"));
            }
        }
    }

    @Test
    void aLongCopySurvivesTheFailureOfADiskWithUnfinishedFiles(@TempDir Path root) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(root.resolve("cluster"), 1)) {
            cluster.stopNodes("worker-1");
            CommandRun.executeCommand("cluster", "start", "--dir", root.resolve("cluster"), "--disks", 2)
                    .checkSuccess();
            Path secondDisk = cluster.getDataDirectory("worker-1").resolve("disk-2");
            byte[] rows = IntStream.range(0, 20_000)
                    .mapToObj(id -> "%d\t%0500d\n".formatted(id % 8, id))
                    .collect(Collectors.joining())
                    .getBytes(StandardCharsets.UTF_8);
            try (Connection session = cluster.openConnection(0)) {
                LocalCluster.executeSql(session, "CREATE TABLE notes (day integer, note text) PARTITIONED BY (day)");
                CopyIn upload = session.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY notes FROM STDIN");
                AtomicLong repeatCount = new AtomicLong();
                waitUntil("the second disk has an unfinished file", () -> {
                    upload.writeToCopy(rows, 0, rows.length);
                    return repeatCount.incrementAndGet() * rows.length > CopyReader.SPOOL_BYTES
                            && hasUnfinishedFile(secondDisk);
                });

                Files.move(secondDisk, root.resolve("unmounted"));

                assertThatCode(upload::endCopy)
                        .as("the COPY whose disk has failed")
                        .doesNotThrowAnyException();
                assertThat(
                                LocalCluster.executeSql(
                                        session,
                                        "SELECT row_count, count(*) FROM (SELECT count(*) AS row_count FROM notes GROUP BY note::integer) AS counts GROUP BY 1"))
                        .containsExactly(List.of(repeatCount.toString(), "20000"));
            }
        }
    }

    private static boolean hasUnfinishedFile(Path disk) throws IOException {
        try (Stream<Path> paths = Files.list(disk.resolve("files/temporary"))) {
            return paths.anyMatch(path -> !path.getFileName().toString().contains("probe"));
        }
    }

    /** Returns false unless process pid has an open temporary file that is larger than a probe. An upload's file has no name. */
    private static boolean truncateOpenTemporaryFile(long pid) throws IOException {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
            for (Path descriptor : descriptors) {
                if (Files.readSymbolicLink(descriptor).toString().contains("/files/temporary/")
                        && Files.size(descriptor) > 4096) {
                    Files.write(descriptor, new byte[0]);
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Returns the number of rounds. */
    private int runLoad(StorageCluster cluster, int workerIndex, List<String> expectedSums) throws SQLException {
        String table = "events_" + workerIndex;
        cluster.query(workerIndex, "CREATE TABLE " + table + " (id integer, day integer) PARTITIONED BY (day)");
        int roundCount = 0;
        do {
            cluster.query(workerIndex, "INSERT INTO " + table + " SELECT id, id FROM generate_series(1, 4) id");
            roundCount++;
            assertThat(cluster.query(workerIndex, "SELECT sum(id) FROM " + table))
                    .containsExactly(Integer.toString(10 * roundCount));
            assertThat(cluster.query(workerIndex, StorageCluster.SUM_QUERY)).isEqualTo(expectedSums);
            assertThat(cluster.query(workerIndex, SPILLING_QUERY)).containsExactly("96000");
        } while (!isLoadStopped.get());
        return roundCount;
    }

    /** The temporary table has 60 files, which system.files omits. */
    private static void waitUntilEachWorkerHasEachFileOnce(StorageCluster cluster) {
        waitUntil(
                "the working disks of each worker have each file once",
                () -> cluster.query(
                                "SELECT sum(replica_count) - (SELECT count(*) FROM system.files) FROM system.disks GROUP BY node_name")
                        .equals(List.of("60", "60", "60")));
        cluster.waitUntilEveryFileHasLiveReplicas(3);
    }

    private static void waitForState(StorageCluster cluster, Path disk, String expectedState) {
        waitUntil(
                disk + " is " + expectedState,
                Duration.ofMinutes(2),
                () -> cluster.query(2, "SELECT state FROM system.disks WHERE path = '" + disk + "'")
                        .equals(List.of(expectedState)));
    }
}
