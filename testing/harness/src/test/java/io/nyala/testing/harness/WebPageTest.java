package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.daemon.proto.WebUser;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests the web page's access rules over HTTPS, and the page itself in Chromium. Screenshots go to target. */
@Timeout(180)
class WebPageTest {
    private static LocalCluster cluster;
    private static WebClient web;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        new ClusterDirectory(directory).createCertificate();
        cluster = LocalCluster.start(
                directory,
                3,
                1,
                512 << 20,
                Map.of("query-history-days", "30", "query-history-interval", "2s", "slow-statement-threshold", "0s"));
        web = new WebClient(cluster);
        cluster.executeSql(1, "CREATE ROLE analyst LOGIN PASSWORD 'analyst-password'");
        cluster.executeSql(1, "CREATE TABLE \"<b>cargo</b>\" (id bigint, part bigint) PARTITIONED BY (part)");
        cluster.executeSql(
                1, "INSERT INTO \"<b>cargo</b>\" SELECT id, id % 12 FROM generate_series(1, 300000) AS series (id)");
        cluster.executeSql(1, "SELECT count(DISTINCT id) FROM \"<b>cargo</b>\" GROUP BY part");
        cluster.executeSql(1, "SET hedging = off; SELECT sum(id) FROM \"<b>cargo</b>\" GROUP BY id % 7");
        cluster.executeSql(
                1,
                "CREATE RESOURCE GROUP \"<i>etl</i>\" WITH (max_concurrent_queries = 50); ALTER ROLE admin RESOURCE GROUP \"<i>etl</i>\"");
        Await.waitUntil("a result is cached", () -> {
            cluster.executeSql(1, "SELECT sum(id * 2) FROM \"<b>cargo</b>\"");
            return !cluster.executeSql(0, "SELECT FROM system.queries WHERE cached_result_count > 0")
                    .isEmpty();
        });
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    @Timeout(360)
    void worksInABrowser() throws Exception {
        BrowserScript script = new BrowserScript("web-page.test.js");
        String statementRow = "FROM system.queries WHERE text LIKE 'SELECT count(DISTINCT%'";
        Await.waitUntil(
                "every scanned row is counted",
                () -> cluster.executeSql(1, "SELECT scanned_row_count " + statementRow)
                        .equals(List.of(List.of("300000"))));
        String backupScanCount = cluster.executeSql(1, "SELECT backup_scan_count " + statementRow)
                .getFirst()
                .getFirst();
        cluster.killNodes(LocalCluster.HEALTH);
        Future<SQLException> endlessQuery = CompletableFuture.supplyAsync(
                () -> catchThrowableOfType(
                        SQLException.class,
                        () -> cluster.executeSql(
                                2, "SELECT max(id % 7) FROM generate_series(1, 1000000000000) AS series (id)")),
                Thread::startVirtualThread);
        script.runScript(cluster, Map.of("CATALOG_URL", web.getUrl("catalog-1"), "BACKUP_SCAN_COUNT", backupScanCount));
        assertThat(endlessQuery.get().getSQLState()).isEqualTo("57014");
    }

    @Test
    void refusesMissingAlteredAndOutdatedLogins() throws Exception {
        cluster.executeSql(0, "CREATE ROLE visitor LOGIN PASSWORD 'first'");
        String cookie = web.logIn("visitor", "first");
        assertThat(web.post("page", "page=overview", cookie).statusCode()).isEqualTo(200);
        assertThat(web.post("page", "page=overview", "other=1").statusCode()).isEqualTo(401);
        String adminCookie = cookie.replace(encodeHex("visitor"), encodeHex("analyst"));
        assertThat(web.post("page", "page=overview", adminCookie).statusCode()).isEqualTo(401);
        cluster.executeSql(1, "ALTER ROLE visitor PASSWORD 'second'");
        assertThat(web.post("page", "page=overview", cookie).statusCode()).isEqualTo(401);
    }

    @Test
    void logoutFailsOnANodeThatDoesNotKnowTheIssuer() throws Exception {
        WebUser user = WebUser.newBuilder()
                .setUserName("analyst")
                .setWorkerName("worker-99")
                .build();
        assertThat(web.post(
                                "catalog-1",
                                "logout",
                                "",
                                "nyala_login=" + HexFormat.of().formatHex(user.toByteArray()))
                        .statusCode())
                .isEqualTo(503);
    }

    @Test
    void logoutEndsTheLoginOnEveryNode() throws Exception {
        String cookie = web.logIn("analyst", "analyst-password");
        String otherCookie = web.logIn("analyst", "analyst-password");
        assertThat(web.post("worker-2", "page", "page=overview", cookie).statusCode())
                .isEqualTo(200);
        assertThat(web.post("catalog-1", "logout", "", cookie).statusCode()).isEqualTo(200);
        for (String nodeName : List.of("worker-1", "worker-2", "catalog-1")) {
            assertThat(web.post(nodeName, "page", "page=overview", cookie).statusCode())
                    .isEqualTo(401);
            assertThat(web.post(nodeName, "page", "page=overview", otherCookie).statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    void hidesTheDetailsOfAnotherUsersStatement() throws Exception {
        String form = "page=query&argument="
                + cluster.executeSql(
                                0, "SELECT min(query_id) FROM system.queries WHERE text LIKE 'SELECT count(DISTINCT%'")
                        .getFirst()
                        .getFirst();
        assertThat(web.post("page", form, web.logIn("admin", cluster.getAdminPassword()))
                        .body())
                .contains("cargo");
        assertThat(web.post("page", form, web.logIn("analyst", "analyst-password"))
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void omitsItsOwnStatements() throws Exception {
        cluster.executeSql(0, "SELECT 'listed'");
        String cookie = web.logIn("admin", cluster.getAdminPassword());
        web.post("page", "page=replication", cookie);
        assertThat(web.post("page", "page=queries", cookie).body())
                .contains("SELECT 'listed'")
                .doesNotContain("live_replica_count", "concat_ws");
        assertThat(cluster.executeSql(0, "SELECT text FROM system.queries WHERE text ~ 'system[.]files'"))
                .isEmpty();
    }

    @Test
    void pagesWithoutALoginNameNoTable() {
        for (String path : List.of("/", "/health", "/metrics")) {
            assertThat(cluster.fetchPage("worker-2", path)).isNotEmpty().doesNotContain("cargo");
        }
        assertThat(cluster.fetchPage("worker-2", "/../WebFrontend.class")).isEqualTo("not found\n");
    }

    private static String encodeHex(String text) {
        return HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
    }
}
