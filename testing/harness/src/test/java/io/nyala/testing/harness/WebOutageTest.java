package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

    private String fetchPage(String form) throws Exception {
        return web.post("page", "page=" + form, cookie).body();
    }
}
