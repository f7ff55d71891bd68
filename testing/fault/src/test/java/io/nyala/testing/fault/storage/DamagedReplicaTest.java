package io.nyala.testing.fault.storage;

import static io.nyala.testing.fault.storage.StorageCluster.SUM_QUERY;
import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
        long fileId = Long.parseLong(cluster.query("SELECT file_id FROM system.files WHERE table_name = 'lost'")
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

        assertThatThrownBy(() -> cluster.query("SELECT id FROM lost"))
                .hasFieldOrPropertyWithValue("SQLState", "XX001")
                .hasMessageContaining(fileName);
        cluster.query("DROP TABLE lost");
        cluster.nodes().getWorkerNames().forEach(cluster::waitUntilDiskMatchesMetadata);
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
