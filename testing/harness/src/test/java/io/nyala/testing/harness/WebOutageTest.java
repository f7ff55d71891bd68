package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;

/** The content of the web page stays true while more and more nodes fail. */
@Timeout(180)
class WebOutageTest {
    private WebClient web;
    private String cookie;

    @Test
    void reportsTablesAtRiskRefusedWritesAndFailingReads(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3)) {
            cluster.executeSql(
                    0, "CREATE SCHEMA other; CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE other.t AS SELECT 2 AS id");
            web = new WebClient(cluster);
            cookie = web.logIn("admin", cluster.getAdminPassword());
            String queryId = cluster.executeSql(2, "SELECT query_id FROM system.queries WHERE state = 'running'")
                    .getFirst()
                    .getFirst();

            cluster.killNodes("worker-3");
            Await.waitUntil(
                    "the coordinator is reported dead",
                    () -> fetchPage("query&argument=" + queryId).contains("worker-3 is dead"));
            assertThat(web.post("page", "page=query&argument=" + queryId, cookie)
                            .statusCode())
                    .as("the page stops refreshing after 404, but a paused worker rejoins with its statements")
                    .isEqualTo(503);
            assertThat(fetchPage("replication"))
                    .contains("\"table_count\":2", "\"schema_name\":\"other\"", "\"schema_name\":\"public\"");

            cluster.killNodes("catalog-1");
            assertThatThrownBy(() -> cluster.executeSql(0, "INSERT INTO t VALUES (3)"))
                    .isInstanceOf(SQLException.class);
            assertThat(fetchPage("queries&argument=insert"))
                    .contains("\"state\":\"failed\"")
                    .doesNotContain("finished");
            assertThat(fetchPage("overview")).contains("\"read_problem\":\"\"");

            cluster.killNodes("worker-2");
            assertThat(fetchPage("overview")).containsPattern("\"read_problem\":\"\\w");
        }
    }

    @Test
    void showsTrueTimelinesAndStatesAndEndsALoginWithoutTheHealthService(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 2)) {
            web = new WebClient(cluster);
            cookie = web.logIn("admin", cluster.getAdminPassword());
            cluster.executeSql(0, "CREATE TABLE t AS SELECT i AS id FROM generate_series(1, 1000000) AS i");
            cluster.executeSql(0, "SET hedging = off; SELECT count(*) FROM t JOIN t AS u USING (id) GROUP BY id % 7");
            checkTimeline(findQueryId(cluster, "SELECT count(*) FROM t JOIN"), 0);

            Thread client = Thread.startVirtualThread(() -> assertThatThrownBy(() ->
                            cluster.executeSql(0, "SELECT max(id % 7) FROM generate_series(1, 1000000000000) AS id"))
                    .isInstanceOf(SQLException.class));
            Await.waitUntil(
                    "the statement runs",
                    () -> !findQueryId(cluster, "SELECT max(id").isEmpty());
            String runningId = findQueryId(cluster, "SELECT max(id");
            Await.waitUntil(
                    "it has a sample",
                    () -> fetchPage("query&argument=" + runningId).contains("work_nanos"));
            checkTimeline(runningId, 1);
            fetchPage("cancel&argument=" + runningId);
            client.join();
            checkTimeline(runningId, 0);
            assertThat(fetchPage("queries&argument=running&kept=" + runningId)).contains("\"state\":\"canceled\"");

            assertThat(fetchPage("overview")).contains("\"load\"", "catalog-1");
            cluster.killNodes(LocalCluster.HEALTH, "catalog-1");
            assertThat(fetchPage("overview")).contains("catalog-1").doesNotContain("\"load\"");
            cluster.killNodes("worker-1");
            Await.waitUntil(
                    "the login has ended",
                    () -> web.post("worker-2", "page", "page=overview", cookie).statusCode() == 401);
        }
    }

    @Test
    void reportsSilentWorkersAndTheLossOfHalfOfTheWitnesses(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 4)) {
            web = new WebClient(cluster);
            cookie = web.logIn("admin", cluster.getAdminPassword());
            assertThat(fetchPage("overview")).contains("\"write_problem\":\"\"");

            cluster.killNodes("worker-3", "worker-4");

            assertThat(fetchPage("overview")).contains("\"write_problem\":\"they need 3 of the witnesses");
            assertThat(fetchPage("queries")).contains("\"worker-3 (", "\"worker-4 (");
        }
    }

    /** With the default hedging, other replicas scan the files of a frozen worker, whose figures never arrive. */
    @Test
    void showsExactRowCountsOrSaysThatFiguresAreMissing(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 4)) {
            web = new WebClient(cluster);
            cookie = web.logIn("admin", cluster.getAdminPassword());
            cluster.executeSql(0, "ALTER ROLE admin SET node_opening_micros = 0");
            cluster.executeSql(0, "CREATE TABLE t (id bigint, part bigint) PARTITIONED BY (part)");
            cluster.executeSql(0, "INSERT INTO t SELECT id, id % 24 FROM generate_series(1, 300000) AS id");
            for (int index = 0; index < 10; index++) {
                if (index == 7) {
                    cluster.freezeNodes("worker-4");
                }
                String prefix = "SELECT sum(id + %d)".formatted(index);
                cluster.executeSql(0, prefix + " FROM t");
                JsonNode content = new ObjectMapper()
                        .readTree(fetchPage("query&argument=" + findQueryId(cluster, prefix)))
                        .path("content");
                if (content.path("unreported_node_count").asInt() == 0) {
                    // A second attempt does not scan the files whose aggregates the first has cached.
                    long cachedRowCount = content.path("cached_file_count").asLong() * 300_000 / 24;
                    assertThat(content.path("plan").values())
                            .as(content.toString())
                            .filteredOn(step -> step.path("text").asString().contains("Scan"))
                            .extracting(step -> step.path("row_count").asLong())
                            .containsExactly(300_000 - cachedRowCount);
                }
            }
        }
    }

    /** Each bar must start before it ends, and be long enough for its work on all processors. */
    private void checkTimeline(String queryId, int minUnreportedCount) throws Exception {
        JsonNode content = new ObjectMapper()
                .readTree(fetchPage("query&argument=" + queryId))
                .path("content");
        assertThat(content.path("unreported_node_count").asInt()).isGreaterThanOrEqualTo(minUnreportedCount);
        assertThat(content.path("timeline").values()).isNotEmpty().allSatisfy(bar -> {
            long lengthNanos =
                    bar.path("end_nanos").asLong() - bar.path("start_nanos").asLong();
            assertThat(lengthNanos).isPositive();
            assertThat(bar.path("work_nanos").asLong())
                    .isLessThanOrEqualTo(lengthNanos * Runtime.getRuntime().availableProcessors());
        });
    }

    private static String findQueryId(LocalCluster cluster, String prefix) throws SQLException {
        return cluster.executeSql(
                        0,
                        "SELECT coalesce(min(query_id), '') FROM system.queries WHERE starts_with(ltrim(text), '"
                                + prefix + "')")
                .getFirst()
                .getFirst();
    }

    private String fetchPage(String form) throws Exception {
        return web.post("page", "page=" + form, cookie).body();
    }
}
