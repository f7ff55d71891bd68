package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** External tables in a real S3 server, on three workers. */
class S3Test extends S3TestBase {
    private static final int WORKER_COUNT = 3;

    @BeforeAll
    static void startServers() throws IOException {
        startServers(WORKER_COUNT, "1g");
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
        // A backup scan could overtake the hedged request.
        execute("SET hedging = off");
        double hedgeCount = sumMetric("nyala_external_requests_total{attempt=\"hedge\"}");
        proxy.faults.addAll(List.of(FaultProxy.Fault.THROTTLE, FaultProxy.Fault.TRUNCATE, FaultProxy.Fault.STALL));
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
        assertThat(proxy.faults).isEmpty();
        assertThat(sumMetric("nyala_external_requests_total{attempt=\"hedge\"}"))
                .isGreaterThan(hedgeCount);
    }

    @Test
    void listingWithoutABodyIsRetried() throws Exception {
        List<String> expected = createTable("e", 1, 10);
        proxy.omitsNextListing.set(true);
        execute("REFRESH TABLE e");
        assertThat(proxy.omitsNextListing).isFalse();
        assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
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
    void everyCoordinatorReadsAFileOnTheWorkerThatHasCachedIt() throws Exception {
        List<String> expected = createTable("e", 20, 10_000);
        // A worker that is ten times as slow as another gives up its files.
        cluster.stopLoadReports();
        try {
            Set<Double> cachedByteCounts = new HashSet<>();
            for (int workerIndex = 0; workerIndex < WORKER_COUNT; workerIndex++) {
                connection.close();
                connection = cluster.openConnection(workerIndex);
                execute("SET query_cache = off; SET hedging = off; SET search_path = " + schemaName);
                assertThat(queryRows(formatQuery("e"))).isEqualTo(expected);
                cachedByteCounts.add(sumMetric("nyala_external_cache_bytes"));
            }
            assertThat(cachedByteCounts).as("the cached bytes after each query").hasSize(1);
        } finally {
            cluster.startAllNodes();
        }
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
}
