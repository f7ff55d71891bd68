package io.nyala.testing.fault.query;

import static io.nyala.testing.fault.query.QueryCluster.COORDINATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.fault.network.LinkProxy.Link;
import io.nyala.testing.fault.query.QueryCluster.Result;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator loses its links, so the timeouts of an attempt and of its retries follow each other. */
@Timeout(180)
class IsolatedCoordinatorTest {
    /** The first statement waits for fragments of other workers, and the second for the copies of its file. */
    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO target " + QueryCluster.ENDLESS_QUERY, "INSERT INTO target VALUES (1)"})
    void writeWithoutAnyLinkFailsWithinTheDeadline(String statement, @TempDir Path directory)
            throws IOException, SQLException {
        try (QueryCluster cluster = new QueryCluster(directory, 1);
                Connection session = cluster.openSession(0, "CREATE TABLE target (id bigint)")) {
            cluster.awaitRelease();
            // This holds back the copies of a file, and leaves the catalog to answer the fence.
            cluster.injectFault(QueryCluster.Fault.INBOUND_LINKS, COORDINATOR);

            CompletableFuture<Result> write = QueryCluster.startQuery(session, statement);
            Await.waitUntil(
                    "the write has started", () -> cluster.nodes.readMetric(COORDINATOR, "nyala_hosted_attempts") > 0);
            List<Link> serviceLinks = Stream.of("catalog-1", LocalCluster.HEALTH)
                    .flatMap(service -> Stream.of(new Link(service, COORDINATOR), new Link(COORDINATOR, service)))
                    .toList();
            cluster.proxy.blockLinks(serviceLinks);
            long faultNanos = System.nanoTime();

            Result result = write.join();
            assertThat(result.error()).hasMessageContaining("no response");
            assertThat(Duration.ofNanos(result.endNanos() - faultNanos)).isLessThan(QueryCluster.FAILURE_DEADLINE);
            cluster.proxy.unblockLinks(serviceLinks);
            cluster.repairCluster();
            assertThat(cluster.nodes.executeSql(1, "SELECT * FROM target")).isEmpty();
        }
    }

    /** The services stay reachable, so nothing but the deadline stops the retries. */
    @Test
    void statementsWithoutLinksToWorkersFailWithinTheDeadline(@TempDir Path directory)
            throws IOException, SQLException {
        try (QueryCluster cluster = new QueryCluster(directory, 1);
                Connection writer = cluster.openSession(0, "CREATE TABLE target (id bigint)");
                Connection reader = cluster.openSession(0, "SET hedging = off")) {
            cluster.injectFault(QueryCluster.Fault.INBOUND_LINKS, COORDINATOR);
            long faultNanos = System.nanoTime();
            List<CompletableFuture<Result>> results = List.of(
                    QueryCluster.startQuery(writer, "INSERT INTO target VALUES (1)"),
                    QueryCluster.startQuery(reader, QueryCluster.SCAN));

            assertThat(results).extracting(CompletableFuture::join).allSatisfy(result -> {
                assertThat(result.error()).hasMessageContaining("no response");
                assertThat(Duration.ofNanos(result.endNanos() - faultNanos)).isLessThan(QueryCluster.FAILURE_DEADLINE);
            });
            cluster.repairCluster();
        }
    }

    /** The copy of the file waits for the silent worker, and the commit then for the catalog. */
    @Test
    void writeThatLosesAWorkerAndTheCatalogFailsWithinTheDeadline(@TempDir Path directory) throws SQLException {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 1);
                Connection session = cluster.openConnection(0)) {
            LocalCluster.executeSql(session, "CREATE TABLE target AS SELECT 0 AS id");
            String workerName = cluster.getWorkerNames().getFirst();
            Await.waitUntil("no query runs", () -> cluster.readMetric(workerName, "nyala_hosted_attempts") == 0);
            cluster.freezeNodes(cluster.getWorkerNames().getLast());
            CompletableFuture<Result> write = QueryCluster.startQuery(session, "INSERT INTO target VALUES (1)");
            Await.waitUntil("the write has started", () -> cluster.readMetric(workerName, "nyala_hosted_attempts") > 0);

            cluster.freezeNodes("catalog-1", LocalCluster.HEALTH);
            long faultNanos = System.nanoTime();

            Result result = write.join();
            assertThat(result.error()).hasMessageContaining("catalog");
            assertThat(Duration.ofNanos(result.endNanos() - faultNanos)).isLessThan(QueryCluster.FAILURE_DEADLINE);
        }
    }
}
