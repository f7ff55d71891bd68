package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.nyala.external.store.ConnectionsFile;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Limits of hosted S3 stores that MinIO does not have. The directory of a table selects one. */
class StoreLimitsTest extends LakeTestBase {
    private static final int THROTTLED_FILE_COUNT = 64;
    private static final Duration THROTTLED_INTERVAL = Duration.ofMillis(250);
    private static final AtomicLong LAST_READ_NANOS = new AtomicLong(System.nanoTime());

    private static MockServer server;
    private static byte[] content;

    @BeforeAll
    static void startServers() throws Exception {
        content = Files.readAllBytes(writeParquet(root.resolve("file.parquet"), "SELECT 1 AS id"));
        server = new MockServer(root.resolve("tls"), StoreLimitsTest::handleRequest);
        startCluster(1, formatConnections("s3.authority-file=" + server.authorityFile), Map.of());
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    @Test
    void throttlingFailsNoStatementThatProgresses() throws Exception {
        execute(formatCreate("throttled"));
        assertThat(queryRows("SELECT sum(id) FROM t")).containsExactly(Integer.toString(THROTTLED_FILE_COUNT));
    }

    @Test
    void storeThatThrottlesEveryRequestFailsTheStatement() throws Exception {
        execute("SET statement_timeout = '60s'");
        assertFails(formatCreate("throttled-fully"), "58000").hasMessageContaining("SlowDown");
    }

    @Test
    void listingMayTakeLongerThanARead() throws Exception {
        execute(formatCreate("slow"));
        assertThat(queryRows("TABLE t")).containsExactly("1");
        assertThatThrownBy(() ->
                        listObjects("slow", "s3.list-timeout-seconds=1\ns3.authority-file=" + server.authorityFile))
                .hasMessageContaining("s3.list-timeout-seconds");
    }

    @Test
    void ancestorThatThePolicyHidesIsSkippedWithAWarning() throws Exception {
        assertThat(execute(formatCreate("hidden/visible")))
                .singleElement()
                .asString()
                .contains("s3://lake/allowed/hidden");
        assertThat(queryRows("TABLE t")).containsExactly("1");
        assertFails(formatCreate("hidden").replace(" t ", " u "), "58000").hasMessageContaining("403");
    }

    @Test
    void errorsNameTheSetting() {
        for (String line : List.of(
                "",
                "s3.authority-file=" + root.resolve("absent"),
                "s3.authority-file=" + root.resolve("file.parquet"))) {
            assertThatThrownBy(() -> listObjects("plain", line)).hasMessageContaining("s3.authority-file");
        }
        assertThatThrownBy(() -> listObjects("plain", "s3.list-timeout-seconds=soon"))
                .hasMessageContaining("s3.list-timeout-seconds");
    }

    private void listObjects(String path, String extraLines) throws Exception {
        Path file = Files.writeString(directory.resolve("connections"), formatConnections(extraLines));
        ObjectUrl url = ObjectUrl.parseUrl("s3://lake/allowed/" + path);
        assertThat(new ObjectStores(List.of(url), new ConnectionsFile(file)).listObjects(url))
                .isNotEmpty();
    }

    private static String formatConnections(String extraLines) {
        return "s3.endpoint=%s\ns3.region=north-1\ns3.access-key-id=key\ns3.secret-access-key=secret\n%s"
                .formatted(server.getUrl(), extraLines);
    }

    private static String formatCreate(String path) {
        return "CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION 's3://lake/allowed/" + path + "'";
    }

    private static void handleRequest(HttpExchange exchange) throws Exception {
        String query = exchange.getRequestURI().getRawQuery();
        if (query != null) {
            listKeys(
                    exchange,
                    URLDecoder.decode(query.replaceFirst(".*prefix=([^&]*).*", "$1"), StandardCharsets.UTF_8));
            return;
        }
        String path = exchange.getRequestURI().getPath();
        long lastNanos = LAST_READ_NANOS.get();
        if (path.contains("throttled")
                && (path.contains("fully")
                        || System.nanoTime() - lastNanos < THROTTLED_INTERVAL.toNanos()
                        || !LAST_READ_NANOS.compareAndSet(lastNanos, System.nanoTime()))) {
            MockServer.sendText(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
            return;
        }
        String range = exchange.getRequestHeaders().getFirst("Range").substring("bytes=".length());
        int[] positions =
                Arrays.stream(range.split("-", -1)).mapToInt(Integer::parseInt).toArray();
        exchange.getResponseHeaders().add("ETag", "1");
        exchange.getResponseHeaders().add("Content-Range", "bytes " + range + "/" + content.length);
        MockServer.sendBytes(exchange, 206, Arrays.copyOfRange(content, positions[0], positions[1] + 1));
    }

    private static void listKeys(HttpExchange exchange, String prefix) throws Exception {
        if (prefix.startsWith("allowed/hidden/") && !prefix.startsWith("allowed/hidden/visible/")) {
            MockServer.sendText(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
            return;
        } else if (prefix.equals("allowed/slow/")) {
            Thread.sleep(Duration.ofSeconds(7));
        }
        int fileCount = prefix.matches("allowed/throttled(-fully)?/")
                ? THROTTLED_FILE_COUNT
                : prefix.matches("allowed/(slow|plain|hidden/visible)/") ? 1 : 0;
        String entries = IntStream.range(0, fileCount)
                .mapToObj(index -> "<Contents><Key>%s%d.parquet</Key><Size>%d</Size><ETag>1</ETag></Contents>"
                        .formatted(prefix, index, content.length))
                .collect(Collectors.joining());
        MockServer.sendText(
                exchange, 200, "<ListBucketResult><IsTruncated>false</IsTruncated>" + entries + "</ListBucketResult>");
    }
}
