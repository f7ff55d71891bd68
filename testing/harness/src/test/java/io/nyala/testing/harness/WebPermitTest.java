package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class WebPermitTest {
    @Test
    void searchesThatWaitForTheirResourceGroupBlockNoOtherPage(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster =
                        LocalCluster.start(directory, 1, 1, 512 << 20, Map.of("query-history-interval", "200ms"));
                ExecutorService executor = Executors.newCachedThreadPool()) {
            cluster.awaitFeatureLevel().executeSql(0, """
                    CREATE ROLE kim LOGIN PASSWORD 'secret';
                    CREATE RESOURCE GROUP serial WITH (max_concurrent_queries = 1);
                    ALTER ROLE kim RESOURCE GROUP serial""");
            Await.waitUntil(
                    "the history has a file",
                    () -> !cluster.executeSql(0, "SELECT 1 FROM system.query_history LIMIT 1")
                            .isEmpty());
            WebClient web = new WebClient(cluster);
            String kimCookie = web.logIn("kim", "secret");
            String adminCookie = web.logIn("admin", cluster.getAdminPassword());
            Connection sleeper = DriverManager.getConnection(cluster.getJdbcUrl(0), "kim", "secret");
            try {
                var _ = executor.submit(() -> LocalCluster.executeSql(sleeper, "SELECT pg_sleep(120)"));
                Await.waitUntil(
                        "the group is full",
                        () -> cluster.executeSql(0, "SELECT running_query_count FROM system.resource_groups")
                                .contains(List.of("1")));
                List<Future<?>> searches = Stream.<Future<?>>generate(
                                () -> executor.submit(() -> web.post("page", "page=history", kimCookie)))
                        .limit(20)
                        .toList();
                Await.waitUntil("a search is refused", () -> searches.stream().anyMatch(Future::isDone));

                assertThat(web.post("page", "page=queries", kimCookie).statusCode())
                        .isEqualTo(200);
                assertThat(web.post("page", "page=queries", adminCookie).statusCode())
                        .isEqualTo(200);
                assertThat(web.post("page", "page=history", adminCookie).statusCode())
                        .isEqualTo(200);
            } finally {
                sleeper.abort(Runnable::run);
            }
        }
    }
}
