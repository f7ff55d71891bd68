package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The cache of one worker. */
class ExternalCacheTest extends S3TestBase {
    @BeforeAll
    static void startServers() throws IOException {
        startServers(1, "12m");
    }

    @Test
    void cacheSurvivesALargeScanARestartAndCorruption() throws Exception {
        List<String> expectedLarge = createTable("large", 16, 100_000);
        List<String> expected = createTable("e", 2, 30_000);
        restartWorkers(Files::delete);
        for (int round = 0; round < 4; round++) {
            assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        }
        assertThat(queryRows(formatQuery("large"))).isEqualTo(expectedLarge);
        double readBytes = sumMetric(READ_BYTES);
        assertThat(readBytes).isGreaterThan(2 * sumMetric("nyala_external_cache_bytes"));
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        assertThat(sumMetric(READ_BYTES)).isEqualTo(readBytes);

        waitForDeletions();
        restartWorkers(_ -> {});
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        assertThat(sumMetric(READ_BYTES)).isZero();
        proxy.isDown = true;
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        assertFails(formatQuery("large"), "58000")
                .hasMessageContaining("s3://lake/")
                .hasMessageNotContaining("127.0.0.1");
        proxy.isDown = false;

        for (Path path : listCacheFiles()) {
            if (Files.exists(path) && Files.size(path) > 0) {
                byte[] bytes = Files.readAllBytes(path);
                bytes[bytes.length / 2] ^= 1;
                Files.write(path, bytes);
            }
        }
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        assertThat(cluster.getWorkerNames())
                .map(cluster::readLog)
                .anyMatch(log -> log.contains("does not match its checksum"));
    }

    @Test
    void footersStayOnDiskWhileQueriesUseTheirCopiesOnTheHeap() throws Exception {
        createTable("large", 8, 100_000);
        createTable("e", 8, 30_000);
        restartWorkers(Files::delete);
        String query = "SELECT count(*) FROM e WHERE id < 100 AND code <> ''";
        for (int round = 1; round <= 12; round++) {
            assertThat(queryRows(query)).containsExactly("800");
            if (round % 4 == 0) {
                queryRows(formatQuery("large"));
            }
        }
        waitForDeletions();
        restartWorkers(_ -> {});
        assertThat(queryRows(query)).containsExactly("800");
        assertThat(sumMetric(READ_BYTES)).isZero();
    }

    @Test
    void filteredScanOfNearbyColumnsNeedsOneRequestPerRowGroup() throws Exception {
        server.putObject(
                getKey("e/0.parquet"),
                writeParquet(
                        directory.resolve("0.parquet"),
                        "SELECT i AS id, i::int AS unused, i AS weight, md5(i::text) AS code FROM range(2 * 65536) r(i)",
                        "COMPRESSION uncompressed",
                        "ROW_GROUP_SIZE 65536"));
        execute(formatCreate("e"));
        restartWorkers(Files::delete);
        assertThat(queryRows("SELECT max(weight) FROM e WHERE id % 2 = 0")).containsExactly("131070");
        assertThat(sumMetric("nyala_external_requests_total{attempt=\"first\"}"))
                .as("the footer and two row groups")
                .isEqualTo(3);
    }

    private static void waitForDeletions() {
        Await.waitUntil(
                "the deletion of evicted ranges",
                () -> listCacheFiles().stream()
                                .mapToLong(path -> path.toFile().length())
                                .sum()
                        < 1.001 * sumMetric("nyala_external_cache_bytes"));
    }

    private void restartWorkers(ThrowingConsumer<Path> cacheFileAction) throws Exception {
        connection.close();
        cluster.killNodes(cluster.getWorkerNames().toArray(String[]::new));
        listCacheFiles().forEach(cacheFileAction);
        cluster.startAllNodes();
        connection = cluster.openConnection(0);
        execute("SET query_cache = off; SET max_query_attempts = 1; SET search_path = " + schemaName);
        Await.waitUntil(
                "the worker to answer",
                () -> queryRows("SELECT count(*) FROM system.nodes WHERE state = 'alive'")
                        .equals(List.of("1")));
    }

    private static List<Path> listCacheFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (String name : cluster.getWorkerNames()) {
            Path cacheDirectory =
                    Files.createDirectories(cluster.getDataDirectory(name).resolve("external-cache"));
            for (File subdirectory : cacheDirectory.toFile().listFiles()) {
                Arrays.stream(subdirectory.listFiles()).map(File::toPath).forEach(files::add);
            }
        }
        return files;
    }
}
