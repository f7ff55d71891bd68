package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that change or vanish behind the catalog. Every worker of the three holds every file. */
@Timeout(180)
class DamagedReplicaTest {
    private static StorageCluster cluster;
    private static List<String> expectedSums;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws SQLException {
        cluster = StorageCluster.start(root, 3, Map.of("scrub-interval", "4s"));
        expectedSums = cluster.createShipments();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void queriesReadAnotherReplicaAndTheDamagedOneIsRestored() throws Exception {
        Map<Path, byte[]> originals = readFiles(cluster.getName(0));
        byte[] otherFile = originals.values().iterator().next();
        List<UnaryOperator<byte[]>> damages = List.of(
                bytes -> Arrays.copyOf(bytes, bytes.length / 2),
                bytes -> Arrays.copyOf(bytes, bytes.length + 100),
                bytes -> flipBit(bytes, bytes.length / 2),
                bytes -> flipBit(bytes, 5),
                _ -> otherFile);
        for (UnaryOperator<byte[]> damage : damages) {
            assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);
            for (Map.Entry<Path, byte[]> file : originals.entrySet()) {
                Files.write(file.getKey(), damage.apply(file.getValue()));
            }
            assertThat(cluster.query(SUM_QUERY)).isEqualTo(expectedSums);
            waitUntilRestored(originals);
        }
    }

    @Test
    void theScrubRestoresFilesThatNoQueryReads() throws Exception {
        Map<Path, byte[]> originals = readFiles(cluster.getName(1));
        List<Path> paths = List.copyOf(originals.keySet());
        Files.delete(paths.get(0));
        Files.write(paths.get(1), flipBit(originals.get(paths.get(1)), 1000));
        waitUntilRestored(originals);
        assertThat(cluster.nodes().readMetric(cluster.getName(1), "nyala_scrubbed_replicas_total"))
                .isPositive();
    }

    @Test
    void aFileWithoutAnyIntactReplicaGivesAnErrorThatNamesIt() throws Exception {
        cluster.query("CREATE TABLE lost AS SELECT 1 AS id");
        String fileName = damageAllReplicas(cluster, "lost");

        assertThatThrownBy(() -> cluster.query("SELECT id FROM lost"))
                .hasFieldOrPropertyWithValue("SQLState", "XX001")
                .hasMessageContaining(fileName);
        cluster.query("DROP TABLE lost");
        cluster.nodes().getWorkerNames().forEach(cluster::waitUntilDiskMatchesMetadata);
    }

    @Test
    void theErrorOfALostFileDoesNotDependOnItsHiddenBounds() throws Exception {
        String fileName = createViewOverDamagedFile(cluster);
        try (Connection reader = cluster.nodes().openConnection(0)) {
            LocalCluster.executeSql(reader, "SET ROLE reader");
            assertThatThrownBy(() -> LocalCluster.executeSql(reader, "SELECT id FROM juniors WHERE salary > 6999"))
                    .hasFieldOrPropertyWithValue("SQLState", "XX001");
            waitUntil(
                    "the loss is reported",
                    () -> cluster.nodes()
                            .executeSql(
                                    0, "SELECT min(live_replica_count) FROM system.files WHERE table_name = 'staff'")
                            .equals(List.of(List.of("0"))));
            for (int bound : List.of(6999, 7000)) {
                assertThatThrownBy(
                                () -> LocalCluster.executeSql(reader, "SELECT id FROM juniors WHERE salary > " + bound))
                        .hasFieldOrPropertyWithValue("SQLState", "XX001")
                        .hasMessageContaining(fileName);
            }
        }
        cluster.query("DROP TABLE staff CASCADE");
        cluster.nodes().getWorkerNames().forEach(cluster::waitUntilDiskMatchesMetadata);
    }

    @Test
    void firstReadOfALostFileDoesNotDependOnItsHiddenBounds(@TempDir Path root) throws Exception {
        // The scrub of the shared cluster could report the loss before the first read.
        try (StorageCluster unscrubbedCluster = StorageCluster.start(root, 3, Map.of());
                Connection reader = unscrubbedCluster.nodes().openConnection(0)) {
            createViewOverDamagedFile(unscrubbedCluster);
            LocalCluster.executeSql(reader, "SET ROLE reader");
            String outcomeAtMaximum = querySqlState(reader, "SELECT id FROM juniors WHERE salary > 7000");
            assertThat(querySqlState(reader, "SELECT id FROM juniors WHERE salary > 6999"))
                    .as("the outcome for a bound below the hidden maximum")
                    .isEqualTo(outcomeAtMaximum);
        }
    }

    private static String querySqlState(Connection connection, String sql) {
        try {
            LocalCluster.executeSql(connection, sql);
            return "00000";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    /** Returns the name of the damaged file, whose maximum salary of 7000 is in a row that the view juniors hides. */
    private static String createViewOverDamagedFile(StorageCluster cluster) throws IOException, SQLException {
        cluster.query(
                "CREATE TABLE staff PARTITIONED BY (part) AS SELECT n % 2 AS part, n AS id, n * 1000 AS salary FROM generate_series(1, 7) n");
        String fileName = damageAllReplicas(cluster, "staff");
        cluster.query(
                "CREATE ROLE reader; CREATE VIEW juniors AS SELECT * FROM staff WHERE id < 3; GRANT SELECT ON juniors TO reader");
        return fileName;
    }

    /** Returns the name of the file of the last partition of tableName. */
    private static String damageAllReplicas(StorageCluster cluster, String tableName) throws IOException, SQLException {
        long fileId = Long.parseLong(cluster.query("SELECT file_id FROM system.files WHERE table_name = '" + tableName
                        + "' ORDER BY partition DESC")
                .getFirst());
        String fileName = "%016x.parquet".formatted(fileId);
        // While they are frozen, no worker can restore its copy from one that is not yet damaged.
        String[] workerNames = cluster.nodes().getWorkerNames().toArray(String[]::new);
        cluster.nodes().freezeNodes(workerNames);
        for (String name : workerNames) {
            Path path = cluster.getFileDirectory(name).resolve(fileName);
            Files.write(path, flipBit(Files.readAllBytes(path), 20));
        }
        cluster.nodes().resumeNodes(workerNames);
        return fileName;
    }

    private static Map<Path, byte[]> readFiles(String workerName) throws IOException, SQLException {
        Map<Path, byte[]> contents = new HashMap<>();
        for (Path path : cluster.listAssignedFiles(workerName)) {
            contents.put(path, Files.readAllBytes(path));
        }
        assertThat(contents).hasSizeGreaterThanOrEqualTo(12);
        return contents;
    }

    private static void waitUntilRestored(Map<Path, byte[]> originals) {
        originals.forEach((path, content) -> waitUntil(
                path + " is restored", () -> Files.exists(path) && Arrays.equals(Files.readAllBytes(path), content)));
    }

    private static byte[] flipBit(byte[] bytes, int index) {
        byte[] result = bytes.clone();
        result[index] ^= 4;
        return result;
    }
}
