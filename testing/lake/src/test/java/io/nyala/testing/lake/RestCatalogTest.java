package io.nyala.testing.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.CommandRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses of hosted REST catalogs that Iceberg's own server does not give. The path of a catalog's URI is its name. */
class RestCatalogTest extends LakeTestBase {
    private static final Pattern SIGNATURE = Pattern.compile(
            "AWS4-HMAC-SHA256 Credential=key/(\\d+/north-1/glue/aws4_request), SignedHeaders=(.*), Signature=(.*)");
    private static final AtomicInteger TOKEN_COUNT = new AtomicInteger();
    private static final AtomicInteger PAGE_COUNT = new AtomicInteger();

    private static MockServer server;
    private static volatile String metadataText;
    private static volatile String extraFields;

    @BeforeAll
    static void startServers() throws Exception {
        server = new MockServer(root.resolve("tls"), RestCatalogTest::handleRequest);
        String connections = Stream.of("plain", "planner", "oauth", "expiring", "glue", "empty", "endless")
                .map(name -> "catalog.%1$s.uri=%2$s/%1$s\ncatalog.%1$s.authority-file=%3$s\n"
                        .formatted(name, server.getUrl(), server.authorityFile))
                .collect(Collectors.joining());
        startCluster(1, connections + """
                catalog.untrusted.uri=%1$s/plain
                catalog.oauth.credential=client:secret
                catalog.oauth.oauth2-server-uri=%1$s/oauth/tokens
                catalog.expiring.credential=client:secret
                catalog.expiring.oauth2-server-uri=%1$s/expiring/tokens
                catalog.glue.rest.auth.type=sigv4
                catalog.glue.rest.signing-name=glue
                catalog.glue.rest.signing-region=north-1
                catalog.glue.rest.access-key-id=key
                catalog.glue.rest.secret-access-key=secret
                catalog.glue.warehouse=123:bucket/name
                catalog.keyless.uri=%1$s/glue
                catalog.keyless.rest.sigv4-enabled=true
                """.formatted(server.getUrl()), Map.of());
        cluster.awaitFeatureLevel();
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    @BeforeEach
    void exportTable() throws Exception {
        execute("CREATE TABLE source AS SELECT generate_series(1, 100) AS id");
        CommandRun.executeCommand(
                        "export",
                        "--url",
                        cluster.getSqlUrl(0),
                        "--table",
                        schemaName + ".source",
                        "--format",
                        "iceberg",
                        directory.resolve("t"))
                .checkSuccess();
        try (Stream<Path> files = Files.list(directory.resolve("t/metadata"))) {
            metadataText = Files.readString(files.filter(file -> file.toString().endsWith(".metadata.json"))
                    .findFirst()
                    .orElseThrow());
        }
        extraFields = "";
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'read-restrictions': {'required-row-filter': {'type': 'lt-eq', 'term': 'id', 'value': 10}}",
                "'read-restrictions': {'required-row-filter': false}",
                "'read-restrictions': {'required-column-projections': [{'field-id': 1, 'action': 'mask'}]}",
                "'config': {'scan-planning-mode': 'server'}"
            })
    void restrictedTableIsRefusedUntilTheCatalogLiftsItsRestriction(String fields) throws Exception {
        execute(formatCreate("t", "plain"));
        execute("CREATE VIEW v AS TABLE t");
        execute(formatCreateSchema("plain"));
        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly("100");

        extraFields = "," + fields.replace('\'', '"');
        assertFails(formatCreate("other", "plain"), "0A000");
        assertFails("REFRESH TABLE t", "0A000");
        assertThat(execute("REFRESH SCHEMA " + schemaName + "_lake")).hasSize(3);
        for (String name : List.of("t", "v", schemaName + "_lake.t0")) {
            assertFails("SELECT count(*) FROM " + name, "0A000").hasMessageContaining("restricts");
        }
        assertThat(queryRows("SELECT pg_get_viewdef('v')")).hasSize(1);

        extraFields = ", \"read-restrictions\": {\"required-column-projections\": []}";
        execute("REFRESH TABLE t");
        assertThat(queryRows("SELECT count(*) FROM v")).containsExactly("100");
    }

    @Test
    void catalogThatPlansAllScansIsRefused() {
        assertFails(formatCreate("t", "planner"), "0A000").hasMessageContaining("scan-planning-mode");
    }

    @Test
    void statementRequestsOneToken() throws Exception {
        execute(formatCreateSchema("oauth"));
        TOKEN_COUNT.set(0);
        assertThat(execute("REFRESH SCHEMA " + schemaName + "_lake")).isEmpty();
        assertThat(TOKEN_COUNT).hasValue(1);
    }

    @Test
    void tokenThatExpiresDuringAStatementIsReplaced() throws Exception {
        assertThat(execute(formatCreateSchema("expiring"))).isEmpty();
        assertThat(queryRows("SELECT count(*) FROM " + schemaName + "_lake.t2")).containsExactly("100");
    }

    @Test
    void signsRequestsWithSigV4() throws Exception {
        assertThat(execute(formatCreateSchema("glue"))).isEmpty();
        assertThat(queryRows("SELECT count(*) FROM " + schemaName + "_lake.t2")).containsExactly("100");
        assertFails(formatCreate("t", "keyless"), "F0000").hasMessageContaining("catalog.keyless.rest.");
    }

    @Test
    void emptyPageTokenEndsTheListing() throws Exception {
        execute("SET statement_timeout = '30s'");
        execute(formatCreateSchema("empty"));
        assertThat(queryRows("SELECT count(*) FROM " + schemaName + "_lake.t2")).containsExactly("100");
    }

    @Test
    void endlessListingStopsWithItsStatement() throws Exception {
        execute("SET statement_timeout = '3s'");
        assertFails(formatCreateSchema("endless"), "57014");
        Await.waitUntil("no page is requested for a second", () -> {
            int pageCount = PAGE_COUNT.get();
            execute("SELECT pg_sleep(1)");
            return PAGE_COUNT.get() == pageCount;
        });
    }

    @Test
    void errorsNameTheirCause() throws Exception {
        assertFails(formatCreate("t", "untrusted"), "58000").hasMessageContaining("catalog.untrusted.authority-file");
        metadataText = metadataText.replaceFirst(
                "(\"spec-id\"\\s*:\\s*0,\\s*\"fields\"\\s*:\\s*)\\[\\s*]",
                "$1[{\"name\": \"p\", \"field-id\": 1000, \"transform\": \"bucket[4]\", \"source-ids\": [1, 1]}]");
        Path file = Files.writeString(directory.resolve("other.metadata.json"), metadataText);
        for (String sql : List.of(
                formatCreate("t", "plain"),
                "CREATE EXTERNAL TABLE t STORED AS ICEBERG LOCATION 'file://" + file + "'")) {
            assertFails(sql, "0A000").hasMessageContaining("source-ids");
        }
    }

    private static String formatCreate(String name, String catalogName) {
        return "CREATE EXTERNAL TABLE %s STORED AS ICEBERG CATALOG %s NAMESPACE 'a.b' TABLE 't0'"
                .formatted(name, catalogName);
    }

    private String formatCreateSchema(String catalogName) {
        return "CREATE EXTERNAL SCHEMA %s_lake FROM ICEBERG CATALOG %s NAMESPACE 'a.b'"
                .formatted(schemaName, catalogName);
    }

    private static void handleRequest(HttpExchange exchange) throws Exception {
        String path = exchange.getRequestURI().getPath();
        String name = path.split("/", -1)[1];
        if (name.equals("glue") && !hasValidSignature(exchange)) {
            MockServer.sendText(exchange, 403, "{}");
        } else if (path.endsWith("/tokens")) {
            MockServer.sendText(
                    exchange,
                    200,
                    "{\"access_token\": \"t" + TOKEN_COUNT.incrementAndGet() + "\", \"token_type\": \"bearer\"}");
        } else if (path.endsWith("/config")) {
            String defaults = Map.of(
                            "planner", "\"scan-planning-mode\": \"server\"", "glue", "\"rest.sigv4-enabled\": \"true\"")
                    .getOrDefault(name, "");
            MockServer.sendText(exchange, 200, "{\"defaults\": {" + defaults + "}, \"overrides\": {}}");
        } else if (path.endsWith("/tables")) {
            int pageCount = PAGE_COUNT.incrementAndGet();
            String token =
                    Map.of("empty", "\"\"", "endless", "\"" + pageCount + "\"").getOrDefault(name, "null");
            String names = Stream.of("t0", "t1", "t2")
                    .map("{\"namespace\": [\"a\", \"b\"], \"name\": \"%s\"}"::formatted)
                    .collect(Collectors.joining(","));
            MockServer.sendText(
                    exchange, 200, "{\"identifiers\": [" + names + "], \"next-page-token\": " + token + "}");
        } else if (name.equals("expiring")
                && !exchange.getRequestHeaders().getFirst("Authorization").equals("Bearer t" + TOKEN_COUNT.get())) {
            MockServer.sendText(
                    exchange, 401, "{\"error\": {\"message\": \"expired\", \"type\": \"x\", \"code\": 401}}");
        } else {
            TOKEN_COUNT.addAndGet(name.equals("expiring") ? 1 : 0);
            MockServer.sendText(
                    exchange,
                    200,
                    "{\"metadata-location\": \"/m.json\", \"metadata\": " + metadataText + extraFields + "}");
        }
    }

    /** Computes the signature by the rules of AWS, without its SDK. */
    private static boolean hasValidSignature(HttpExchange exchange) throws GeneralSecurityException {
        Matcher fields =
                SIGNATURE.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
        if (!fields.matches()) {
            return false;
        }
        String request = String.join(
                "\n",
                exchange.getRequestMethod(),
                exchange.getRequestURI().getRawPath().replace("%", "%25"),
                Arrays.stream(Objects.toString(exchange.getRequestURI().getRawQuery(), "")
                                .split("&", -1))
                        .sorted()
                        .collect(Collectors.joining("&")),
                Arrays.stream(fields.group(2).split(";", -1))
                        .map(header ->
                                header + ":" + exchange.getRequestHeaders().getFirst(header) + "\n")
                        .collect(Collectors.joining()),
                fields.group(2),
                computeHash(""));
        String text = String.join(
                "\n",
                "AWS4-HMAC-SHA256",
                exchange.getRequestHeaders().getFirst("X-Amz-Date"),
                fields.group(1),
                computeHash(request));
        byte[] key = "AWS4secret".getBytes(UTF_8);
        for (String part : Stream.concat(Arrays.stream(fields.group(1).split("/", -1)), Stream.of(text))
                .toList()) {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, "HmacSHA256"));
            key = mac.doFinal(part.getBytes(UTF_8));
        }
        return HexFormat.of().formatHex(key).equals(fields.group(3));
    }

    private static String computeHash(String text) throws GeneralSecurityException {
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    }
}
