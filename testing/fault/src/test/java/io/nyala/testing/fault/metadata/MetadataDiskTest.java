package io.nyala.testing.fault.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.fault.query.BlockedFileCalls;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults of the disk that holds a worker's metadata. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MetadataDiskTest {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(directory.resolve("cluster"), 3);
        BlockedFileCalls.restartWorkers(cluster, directory.resolve("faults.so"));
        Await.waitUntil(
                "the table exists",
                () -> cluster.executeSql(0, "CREATE TABLE IF NOT EXISTS trips AS SELECT 1 AS km")
                        .isEmpty());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void errorNamesABlockedDisk() throws Exception {
        try (Connection session = cluster.openConnection(2)) {
            Path trigger = Files.createFile(cluster.getDataDirectory("worker-3").resolve("metadata/block-writes"));
            try {
                cluster.executeSql(0, "INSERT INTO trips VALUES (2)");
                cluster.executeSql(0, "INSERT INTO trips VALUES (3)");
                assertThatThrownBy(() -> LocalCluster.executeSql(session, "TABLE trips"))
                        .hasFieldOrPropertyWithValue("SQLState", "57P03")
                        .hasMessageContaining("the disk of its data directory does not answer");

                assertThat((Throwable) createIndex("trips (km)"))
                        .as("the notice of an unfinished wait")
                        .isNull();
            } finally {
                Files.delete(trigger);
            }
        }
    }

    /** It precedes the tests that add workers, so that worker-3 holds every file. */
    @Test
    @Order(1)
    void indexIsBuiltAlthoughADiskBlocksDuringTheBuild() throws Exception {
        // Each file of this size has its own first supplier of postings, so worker-3 is that of some.
        cluster.executeSql(
                0,
                "CREATE TABLE parcels PARTITIONED BY (depot) AS SELECT id, id % 40 AS depot FROM generate_series(1, 400000) id");
        Path dataDirectory = cluster.getDataDirectory("worker-3");
        Path derivedDirectory = Files.createDirectories(dataDirectory.resolve("derived"));
        Path derivedTrigger = Files.createFile(derivedDirectory.resolve("block-writes"));
        Path metadataTrigger = dataDirectory.resolve("metadata/block-writes");
        try {
            FutureTask<?> creation = new FutureTask<>(() -> createIndex("parcels (id)"));
            Thread.startVirtualThread(creation);
            Await.waitUntil("the build is blocked", () -> Files.exists(derivedDirectory.resolve("has-blocked")));
            Files.createFile(metadataTrigger);
            cluster.executeSql(0, "INSERT INTO trips VALUES (5)");

            assertThat(creation.get()).as("the notice of an unfinished wait").isNull();
        } finally {
            Files.delete(derivedTrigger);
            Files.deleteIfExists(metadataTrigger);
        }
    }

    @Test
    void queryWaitsForTheCopyOfACorruptFile() throws Exception {
        assertSuccessAfterCorruption("TABLE trips");
    }

    /** Background work may meet the corruption first. */
    @Test
    @KnownBug(id = "operations-709", failure = "the first statement after the corruption", isIntermittent = true)
    void writeWaitsForTheCopyOfACorruptFile() throws Exception {
        assertSuccessAfterCorruption("INSERT INTO trips VALUES (4)");
    }

    /** Returns the first warning of the statement. */
    private static @Nullable SQLWarning createIndex(String target) throws SQLException {
        try (Connection connection = cluster.openConnection(0);
                Statement statement = connection.createStatement()) {
            // The statement's own wait for the other workers is 60 s.
            statement.execute("SET statement_timeout = '50s'");
            statement.execute("CREATE INDEX ON " + target);
            return statement.getWarnings();
        }
    }

    private static void assertSuccessAfterCorruption(String sql) throws Exception {
        // A new worker's first copy of the metadata goes into packs.
        cluster.addWorkers(1);
        String workerName = cluster.getWorkerNames().getLast();
        try (Connection session =
                cluster.openConnection(cluster.getWorkerNames().size() - 1)) {
            session.setNetworkTimeout(Runnable::run, (int) Await.DEFAULT_TIMEOUT.toMillis());
            LocalCluster.executeSql(session, "SELECT 1");
            try (DirectoryStream<Path> packs = Files.newDirectoryStream(
                    cluster.getDataDirectory(workerName).resolve("metadata"), "pack-*")) {
                for (Path pack : packs) {
                    Files.write(pack, new byte[(int) Files.size(pack)], StandardOpenOption.WRITE);
                }
            }
            // Drops the verified copies on the heap.
            Process collection = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "jcmd")
                                    .toString(),
                            Long.toString(cluster.findProcess(workerName)
                                    .orElseThrow()
                                    .pid()),
                            "GC.run")
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            assertThat(collection.waitFor()).isZero();

            Throwable error = catchThrowable(() -> LocalCluster.executeSql(session, sql));
            assertThat(session.isClosed()).as("whether the statement has hung").isFalse();
            assertThat(error).as("the first statement after the corruption").isNull();
        }
    }
}
