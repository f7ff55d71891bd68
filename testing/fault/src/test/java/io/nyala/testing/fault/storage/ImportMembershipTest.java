package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Imports while a worker is unknown to the coordinator, is removed, or has joined another cluster. */
@Timeout(300)
class ImportMembershipTest {
    private static final String MOVE = "ALTER TABLE t IMPORT FILES FROM 'tree' MOVE";

    @TempDir
    Path root;

    @Test
    void importFailsForAStoppedWorkerThatOnlyThePeersKnow() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of())) {
            cluster.query("CREATE TABLE t (id bigint)");
            cluster.writeSource(1, 1);
            cluster.writeSource(3, 2);
            for (int index = 1; index < 3; index++) {
                waitUntilWorkersAreListed(cluster, index, 4);
            }
            cluster.nodes().killNodes(LocalCluster.HEALTH, cluster.getName(0), cluster.getName(3));
            Files.deleteIfExists(
                    cluster.nodes().getDataDirectory(cluster.getName(0)).resolve("membership"));
            cluster.nodes().startNodes(cluster.getName(0));
            waitUntilWorkersAreListed(cluster, 0, 3);

            assertThat(catchThrowable(() -> cluster.query("ALTER TABLE t IMPORT FILES FROM 'tree'")))
                    .as("the error of the import")
                    .hasMessageContaining("import failed on worker " + cluster.getName(3));

            cluster.query("ALTER TABLE t IMPORT FILES FROM 'tree' (SKIP_STOPPED_WORKERS)");
            assertThat(cluster.query("TABLE t")).containsExactly("1");
        }
    }

    @Test
    void newClusterReturnsTheSourcesOfAnotherClustersMove() throws Exception {
        Path source = killClusterDuringMove();

        try (StorageCluster cluster = startWithSharedDirectory("second", 1)) {
            waitUntil("the source is back", () -> Files.exists(source));
            cluster.query("CREATE TABLE t AS SELECT 2::bigint AS id");
            cluster.query(MOVE);
            assertThat(cluster.query("TABLE t ORDER BY id")).containsExactly("1", "2");
        }
    }

    /** The first worker by name takes all sources of a shared directory. */
    @Test
    void otherWorkersReturnTheSourcesThatARemovedWorkerHasTaken() throws Exception {
        try (StorageCluster cluster = startWithSharedDirectory("cluster", 4)) {
            cluster.query("CREATE TABLE t (id bigint)");
            writeSharedSource(cluster, 1);
            try (Connection connection = cluster.nodes().openConnection(1)) {
                LocalCluster.executeSql(connection, "BEGIN; " + MOVE);
                cluster.nodes().killNodes(cluster.getName(0));
                removeFirstWorker(cluster);
            }

            waitUntil(
                    "the import succeeds",
                    () -> cluster.query(1, MOVE.replace("FILES", "NEW FILES")).isEmpty());
            assertThat(cluster.query(1, "TABLE t")).containsExactly("1");
            checkCorruptPathsFileOfRemovedWorker(cluster);
        }
    }

    @Test
    void removedWorkerReturnsTheSourcesInItsOwnDirectory() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of())) {
            cluster.query("CREATE TABLE t (id bigint)");
            Path source = cluster.writeSource(0, 1);
            try (Connection connection = cluster.nodes().openConnection(1)) {
                LocalCluster.executeSql(connection, "BEGIN; " + MOVE);
                removeFirstWorker(cluster);
                waitUntil(
                        "the removed worker has exited",
                        () -> cluster.nodes().findProcess(cluster.getName(0)).isEmpty());
            }

            assertThat(source).as("the source on the removed worker").exists();
        }
    }

    @Test
    @KnownBug(id = "load-49", failure = "the source on the stopped worker")
    void removalOfAStoppedWorkerReturnsTheSourcesInItsOwnDirectory() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of())) {
            cluster.query("CREATE TABLE t (id bigint)");
            Path source = cluster.writeSource(0, 1);
            try (Connection connection = cluster.nodes().openConnection(1)) {
                LocalCluster.executeSql(connection, "BEGIN; " + MOVE);
                cluster.nodes().killNodes(cluster.getName(0));
                removeFirstWorker(cluster);
            }

            boolean isReturnedAtRemoval = Files.exists(source);

            // The remedy. The start fails if the worker has exited before it is seen to serve.
            var _ = catchThrowable(() -> cluster.nodes().startNodes(cluster.getName(0)));
            waitUntil("the removed worker has returned the source at its next start", () -> Files.exists(source));
            assertThat(isReturnedAtRemoval)
                    .as("the source on the stopped worker")
                    .isTrue();
        }
    }

    @Test
    void sourcesOfADeadCoordinatorReturnWithoutTheHealthService() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of())) {
            cluster.query("CREATE TABLE t (id bigint)");
            waitUntilWorkersAreListed(cluster, 1, 3);
            Path source = cluster.writeSource(1, 1);
            try (Connection connection = cluster.nodes().openConnection(0)) {
                LocalCluster.executeSql(connection, "BEGIN; " + MOVE);
                cluster.nodes().killNodes(LocalCluster.HEALTH);
                cluster.nodes().killNodes(cluster.getName(0));
            }

            waitUntil("the source is back", Duration.ofSeconds(15), () -> Files.exists(source));

            // No view marks the killed worker as dead, so only the failed request shows that it has stopped.
            assertThat(importNewFiles(cluster, 1))
                    .anyMatch(warning -> warning.contains("[" + cluster.getName(0) + "]"));
            assertThat(cluster.query(1, "TABLE t")).containsExactly("1");
        }
    }

    @Test
    void newClusterReturnsTheSourcesThatAWorkerOfAnotherNameHasTaken() throws Exception {
        killClusterDuringMove();
        Files.move(root.resolve("import/.moving-worker-1"), root.resolve("import/.moving-worker-2"));

        try (StorageCluster cluster = startWithSharedDirectory("second", 1)) {
            cluster.query("CREATE TABLE t (id bigint)");
            assertThat(catchThrowable(() -> importNewFiles(cluster, 0)))
                    .hasFieldOrPropertyWithValue("SQLState", "55006")
                    .hasMessageContainingAll(".moving-worker-2", "RETURN_STAGED_SOURCES");
            cluster.query("ALTER TABLE t IMPORT NEW FILES FROM 'tree' (SKIP_HIDDEN_FILES)");
            assertThat(cluster.query("TABLE t")).isEmpty();
            cluster.query("ALTER TABLE t IMPORT NEW FILES FROM 'tree' (RETURN_STAGED_SOURCES)");
            assertThat(cluster.query("TABLE t")).as("the imported rows").containsExactly("1");
        }
    }

    @Test
    void importOfNewFilesSucceedsWhileAWorkerStops() throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 4, Map.of());
                Connection connection = cluster.nodes().openConnection(0)) {
            cluster.query("CREATE TABLE t (id bigint)");
            cluster.writeSource(0, 1);
            Thread stopper = Thread.startVirtualThread(() -> cluster.nodes().stopNodes(cluster.getName(3)));
            Throwable error = null;
            while (error == null && stopper.isAlive()) {
                error = catchThrowable(
                        () -> LocalCluster.executeSql(connection, "ALTER TABLE t IMPORT NEW FILES FROM 'tree'"));
            }
            stopper.join();

            assertThat(error).as("the error of the import").isNull();
        }
    }

    /** Returns the warnings of the statement. */
    private static List<String> importNewFiles(StorageCluster cluster, int workerIndex) throws SQLException {
        try (Connection connection = cluster.nodes().openConnection(workerIndex);
                Statement statement = connection.createStatement()) {
            statement.execute(MOVE.replace("FILES", "NEW FILES"));
            List<String> messages = new ArrayList<>();
            for (SQLWarning warning = statement.getWarnings(); warning != null; warning = warning.getNextWarning()) {
                messages.add(String.valueOf(warning.getMessage()));
            }
            return messages;
        }
    }

    private void checkCorruptPathsFileOfRemovedWorker(StorageCluster cluster) throws Exception {
        Path staging = Files.createDirectories(root.resolve("import/.moving-" + cluster.getName(0) + "/9999"));
        Files.writeString(staging.resolve("paths"), "corrupt");
        Path stagedSource = Files.move(cluster.writeSource(1, 3), staging.resolve("0"));
        writeSharedSource(cluster, 2);

        assertThat(importNewFiles(cluster, 1)).anyMatch(warning -> warning.contains(staging.toString()));
        assertThat(cluster.query(1, "TABLE t ORDER BY id")).containsExactly("1", "2");
        assertThat(stagedSource).exists();
    }

    /** Returns the original path of the source that the MOVE has taken. */
    private Path killClusterDuringMove() throws Exception {
        Path source;
        try (StorageCluster cluster = startWithSharedDirectory("first", 1)) {
            source = writeSharedSource(cluster, 1);
            try (Connection connection = cluster.nodes().openConnection(0)) {
                LocalCluster.executeSql(connection, "CREATE TABLE t (id bigint)");
                LocalCluster.executeSql(connection, "BEGIN; " + MOVE);
                cluster.nodes().killAllNodes();
            }
        }
        assertThat(source).doesNotExist();
        return source;
    }

    private StorageCluster startWithSharedDirectory(String name, int workerCount) {
        return StorageCluster.start(
                root.resolve(name),
                workerCount,
                Map.of("import-directory", root.resolve("import").toString()));
    }

    private Path writeSharedSource(StorageCluster cluster, long id) throws IOException {
        Path source = cluster.writeSource(0, id);
        return Files.move(
                source, Files.createDirectories(root.resolve("import/tree")).resolve(source.getFileName()));
    }

    private static void removeFirstWorker(StorageCluster cluster) {
        waitUntil(
                "the worker is removed",
                () -> cluster.query(
                                1, "CALL system.set_worker_lifecycle('%s', 'removed')".formatted(cluster.getName(0)))
                        .isEmpty());
    }

    private static void waitUntilWorkersAreListed(StorageCluster cluster, int workerIndex, int workerCount) {
        waitUntil(
                "a worker lists " + workerCount + " workers",
                () -> cluster.query(workerIndex, "SELECT name FROM system.nodes WHERE name LIKE 'worker%'")
                                .size()
                        >= workerCount);
    }
}
