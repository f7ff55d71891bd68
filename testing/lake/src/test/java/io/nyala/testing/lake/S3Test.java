package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** External tables in a real S3 server, and the workers' caches. */
class S3Test extends LakeTestBase {
    private static final String READ_BYTES = "nyala_external_read_bytes_total";

    private static S3Server server;
    private static FaultProxy proxy;

    @BeforeAll
    static void startServers() throws IOException {
        Assumptions.assumeTrue(S3Server.findExecutable().isPresent(), "bin/test installs minio");
        server = new S3Server(S3Server.findExecutable().orElseThrow(), root.resolve("minio"));
        proxy = new FaultProxy(server.getPort());
        // With several workers, their load would decide which of them caches a file.
        startCluster(
                1,
                S3Server.getSettings(proxy.getPort()).entrySet().stream()
                        .map(entry -> "s3." + entry + "\n")
                        .collect(Collectors.joining()),
                Map.of("external-cache-size", "12m"));
    }

    @AfterAll
    static void stopServers() throws IOException {
        if (server != null) {
            server.close();
            proxy.close();
        }
    }

    @BeforeEach
    void disableQueryCache() throws SQLException {
        proxy.isDown = false;
        execute("SET query_cache = off");
    }

    @Test
    void readsKeysWithSpecialCharactersAcrossListingPages() throws Exception {
        Path file = writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id");
        IntStream.range(0, 1001).parallel().forEach(index -> server.putObject(getKey("e/_temporary/" + index), file));
        for (String city : List.of("A+B", "a%2Fb", "São Paulo")) {
            server.putObject(getKey("e/city=" + city + "/part #1.parquet"), file);
        }
        server.putObject(getKey("e2/city=other/0.parquet"), file);
        execute(formatCreate("e"));
        assertThat(queryRows("TABLE e")).containsExactlyInAnyOrder("1|A+B", "1|a/b", "1|São Paulo");
    }

    @Test
    void retriesFailedRequestsAndHedgesSlowOnes() throws Exception {
        List<String> expected = createTable("e", 2, 100_000);
        double hedgeCount = sumMetric("nyala_external_requests_total{attempt=\"hedge\"}");
        proxy.faults.addAll(List.of(FaultProxy.Fault.THROTTLE, FaultProxy.Fault.TRUNCATE, FaultProxy.Fault.STALL));
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        assertThat(proxy.faults).isEmpty();
        assertThat(sumMetric("nyala_external_requests_total{attempt=\"hedge\"}"))
                .isGreaterThan(hedgeCount);
    }

    @Test
    void replacedObjectIsNeverMixedWithCachedRanges() throws Exception {
        createTable("e", 1, 400_000);
        assertThat(queryRows("SELECT count(code) FROM e WHERE id < 10")).containsExactly("10");
        server.putObject(getKey("e/0.parquet"), writeRows(1, 400_000));
        assertFails(formatQuery("e"), "55000").hasMessageContaining("s3://lake/" + getKey("e/0.parquet"));
        server.deleteObject(getKey("e/0.parquet"));
        assertFails(formatQuery("e"), "58P01").hasMessageContaining("s3://lake/" + getKey("e/0.parquet"));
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

        Await.waitUntil(
                "the deletion of evicted ranges",
                () -> listCacheFiles().stream()
                                .mapToLong(path -> path.toFile().length())
                                .sum()
                        < 1.001 * sumMetric("nyala_external_cache_bytes"));
        restartWorkers(_ -> {});
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        assertThat(sumMetric(READ_BYTES)).as("the two footers at most").isLessThan(300_000);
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
    void credentialsAreReloadedAndStoredNowhereElse() throws Exception {
        List<String> expected = createTable("e", 1, 10);
        Path file = root.resolve("connections");
        String content = Files.readString(file);
        Files.writeString(file, content.replace(S3Server.SECRET, "expired"));
        try {
            Await.waitUntil(
                    "the wrong secret to apply", () -> findRefreshError().contains("403"));
        } finally {
            Files.writeString(file, content);
        }
        Await.waitUntil("the right secret to apply", () -> findRefreshError().isEmpty());
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        assertThat(queryRows("EXPLAIN (ANALYZE, VERBOSE) TABLE e") + " " + queryRows("SHOW CREATE TABLE e"))
                .doesNotContain(S3Server.SECRET, "127.0.0.1");
        Process search = new ProcessBuilder(
                        "grep",
                        "-rlsF",
                        "-e",
                        S3Server.SECRET,
                        "-e",
                        "127.0.0.1:" + proxy.getPort(),
                        root.resolve("cluster").toString())
                .start();
        assertThat(search.getInputStream()).hasContent("");
    }

    private String findRefreshError() {
        try {
            execute("REFRESH TABLE e");
            return "";
        } catch (SQLException e) {
            return e.getMessage();
        }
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

    /** Returns DuckDB's result of formatQuery. */
    private List<String> createTable(String name, int fileCount, int rowsPerFile) throws Exception {
        List<String> paths = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            Path file = writeRows(index, rowsPerFile);
            server.putObject(getKey(name + "/" + index + ".parquet"), file);
            paths.add("'" + file + "'");
        }
        execute(formatCreate(name));
        return queryDuckDb(formatQuery("read_parquet(" + paths + ")"));
    }

    private Path writeRows(int fileIndex, int rowCount) throws Exception {
        return writeParquet(
                directory.resolve(fileIndex + ".parquet"),
                "SELECT i AS id, md5(i || '-%d') AS code FROM range(%d) r(i)".formatted(fileIndex, rowCount),
                "COMPRESSION uncompressed",
                "ROW_GROUP_SIZE 10000");
    }

    private String getKey(String path) {
        return "allowed/" + schemaName + "/" + path;
    }

    private String formatCreate(String name) {
        return "CREATE EXTERNAL TABLE %s STORED AS PARQUET LOCATION 's3://lake/%s'".formatted(name, getKey(name));
    }

    private static String formatQuery(String source) {
        return "SELECT count(*), sum(id), sum(ascii(md5(code))), max(code) FROM " + source;
    }
}
