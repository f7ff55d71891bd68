package io.nyala.testing.fault.query;

import static io.nyala.testing.fault.query.QueryCluster.COORDINATOR;
import static io.nyala.testing.fault.query.QueryCluster.ENDLESS_QUERY;
import static io.nyala.testing.fault.query.QueryCluster.EXPECTED_ROWS;
import static io.nyala.testing.fault.query.QueryCluster.FAILURE_DEADLINE;
import static io.nyala.testing.fault.query.QueryCluster.SCAN;
import static io.nyala.testing.fault.query.QueryCluster.SHUFFLE_JOIN;
import static io.nyala.testing.fault.query.QueryCluster.SINGLE_ATTEMPT;
import static io.nyala.testing.fault.query.QueryCluster.runQuery;
import static io.nyala.testing.fault.query.QueryCluster.startQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.fault.network.LinkProxy.Link;
import io.nyala.testing.fault.query.QueryCluster.Fault;
import io.nyala.testing.fault.query.QueryCluster.Result;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Faults of participants and coordinators during queries. After each test, no worker may hold any query resource. */
class QueryFaultTest {
    private static final String NO_HEDGING = "SET hedging = off";
    private static final String NO_BROADCAST = "SET disabled_optimizer_rules = 'broadcast_joins'";
    private static final int OVERLOAD_SESSION_COUNT = 120;

    private static QueryCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = new QueryCluster(directory, 1);
    }

    @AfterEach
    void repairCluster() {
        cluster.repairCluster();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** One worker reaches the coordinator and sends heartbeats, but cannot fetch the small table of a join. */
    @Test
    void writeAvoidsAWorkerThatCannotReachTheReplicasOfATable() throws SQLException {
        cluster.nodes.executeSql(0, """
                CREATE TABLE regions AS SELECT id AS part, id % 7 AS region FROM generate_series(0, 29) AS series (id);
                CREATE TABLE region_totals (total bigint)""");
        String holders = cluster.nodes
                .executeSql(0, "SELECT replicas FROM system.files WHERE table_name = 'regions'")
                .toString();
        List<String> names = cluster.nodes.getWorkerNames();
        List<String> otherNames =
                names.stream().filter(name -> !holders.contains(name)).toList();
        List<Link> links = names.stream()
                .filter(holders::contains)
                .map(name -> new Link(otherNames.getLast(), name))
                .toList();
        try (Connection connection = cluster.openSession(names.indexOf(otherNames.getFirst()))) {
            cluster.proxy.blockLinks(links);
            LocalCluster.executeSql(
                    connection,
                    "INSERT INTO region_totals SELECT sum(region) FROM facts JOIN regions USING (part) WHERE id > 0");
            assertThat(LocalCluster.executeSql(connection, "SELECT total FROM region_totals"))
                    .containsExactly(List.of("1020000"));
        } finally {
            cluster.proxy.unblockLinks(links);
        }
    }

    /** The first query is running when the fault begins, and the others start before anyone has noticed it. */
    @ParameterizedTest
    @CsvSource({
        "KILL, true",
        "KILL, false",
        "RESTART, true",
        "RESTART, false",
        "FREEZE, true",
        "FREEZE, false",
        "OUTBOUND_LINKS, true",
        "INBOUND_LINKS, false"
    })
    void faultyParticipantCausesAnErrorOrACorrectRetry(Fault fault, boolean isHealthServiceUp) throws Exception {
        cluster.nodes.executeSql(0, "DROP TABLE IF EXISTS copied; CREATE TABLE copied (id bigint)");
        if (!isHealthServiceUp) {
            cluster.nodes.killNodes(LocalCluster.HEALTH);
        }
        try (Connection running = cluster.openSession(0, SINGLE_ATTEMPT);
                Connection joining = cluster.openSession(1, NO_HEDGING, NO_BROADCAST);
                Connection filtering = cluster.openSession(1, NO_HEDGING, NO_BROADCAST);
                Connection writing = cluster.openSession(1)) {
            CompletableFuture<Result> endless = startQuery(running, ENDLESS_QUERY);
            String faultyName = cluster.awaitParticipant();
            cluster.injectFault(fault, faultyName);
            long faultNanos = System.nanoTime();
            CompletableFuture<Result> join = startQuery(joining, SHUFFLE_JOIN);
            CompletableFuture<Result> emptyJoin = startQuery(filtering, SHUFFLE_JOIN + " WHERE first.id % 7 = 8");
            CompletableFuture<Result> insert = startQuery(writing, "INSERT INTO copied SELECT id FROM facts");

            assertThat(awaitResult(endless, faultNanos).error()).hasMessageContaining(faultyName);
            assertThat(awaitRows(join, faultNanos)).isEqualTo(EXPECTED_ROWS);
            assertThat(awaitRows(emptyJoin, faultNanos).getFirst()).containsExactly("0", null);
            assertThat(insert.get(1, TimeUnit.MINUTES).error()).isNull();
            assertThat(runQuery(writing, "SELECT count(*), sum(id) FROM copied").rows())
                    .isEqualTo(EXPECTED_ROWS);
            cluster.awaitRelease(faultyName);
        }
    }

    @ParameterizedTest
    @CsvSource({"KILL, true", "RESTART, false", "FREEZE, false", "OUTBOUND_LINKS, true"})
    void workersDropTheFragmentsOfAFaultyCoordinator(Fault fault, boolean isHealthServiceUp) throws Exception {
        if (!isHealthServiceUp) {
            cluster.nodes.killNodes(LocalCluster.HEALTH);
        }
        try (Connection connection = cluster.openSession(0, SINGLE_ATTEMPT)) {
            CompletableFuture<Result> endless = startQuery(connection, ENDLESS_QUERY);
            cluster.awaitParticipant();
            cluster.injectFault(fault, COORDINATOR);
            cluster.awaitRelease(COORDINATOR);
            cluster.repairCluster();
            assertThat(awaitResult(endless, System.nanoTime()).error()).isNotNull();
        }
    }

    @Test
    void cancelledQueryAndVanishedClientLeaveNothing() throws Exception {
        String endlessSort =
                "SELECT first.id FROM facts AS first, facts AS second ORDER BY first.id % second.id LIMIT 9";
        try (Connection connection = cluster.openSession(0)) {
            CompletableFuture<Result> sort = startQuery(connection, endlessSort);
            cluster.awaitParticipant();
            connection.unwrap(PGConnection.class).cancelQuery();
            assertThat(awaitResult(sort, System.nanoTime()).error()).hasFieldOrPropertyWithValue("SQLState", "57014");
            cluster.awaitRelease();

            CompletableFuture<Result> abandoned = startQuery(connection, endlessSort);
            cluster.awaitParticipant();
            connection.abort(Runnable::run);
            assertThat(awaitResult(abandoned, System.nanoTime()).error()).isNotNull();
        }
    }

    @Test
    void overloadQueuesOrRefusesQueriesAndEndsWithoutARestart() throws Exception {
        List<Connection> connections = new ArrayList<>();
        try {
            for (int index = 0; index < OVERLOAD_SESSION_COUNT; index++) {
                connections.add(cluster.openSession(index % 2, NO_BROADCAST));
            }
            List<Result> results =
                    connections.stream().map(connection -> startQuery(connection, SHUFFLE_JOIN)).toList().stream()
                            .map(future -> future.orTimeout(2, TimeUnit.MINUTES).join())
                            .toList();
            for (Result result : results) {
                if (result.error() instanceof SQLException error) {
                    assertThat(error.getSQLState()).as(error.getMessage()).startsWith("53");
                } else {
                    assertThat(result.rows()).isEqualTo(EXPECTED_ROWS);
                }
            }
            assertThat(results).anyMatch(result -> result.error() == null);
            assertThat(awaitRows(startQuery(connections.getFirst(), SHUFFLE_JOIN), System.nanoTime()))
                    .isEqualTo(EXPECTED_ROWS);
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void slowWorkerIsNotWaitedForAndLaterQueriesUseOtherReplicas() throws Exception {
        Duration delay = Duration.ofSeconds(3);
        String faultyName = "worker-5";
        try (Connection connection = cluster.openSession(0)) {
            Await.waitUntil("scans use " + faultyName, () -> countStarts(connection, faultyName, 1) == 1);
            cluster.proxy.setDelay(faultyName, delay);
            long startNanos = System.nanoTime();
            Result first = runQuery(connection, SCAN);
            assertThat(first.rows()).isEqualTo(EXPECTED_ROWS);
            assertThat(Duration.ofNanos(first.endNanos() - startNanos)).isLessThan(delay);
            Await.waitUntil(
                    "scans avoid " + faultyName, FAILURE_DEADLINE, () -> countStarts(connection, faultyName, 10) == 0);
        }
    }

    private static int countStarts(Connection connection, String worker, int queryCount) {
        double initialCount = cluster.nodes.readMetric(worker, "nyala_received_starts_total");
        for (int index = 0; index < queryCount; index++) {
            assertThat(runQuery(connection, SCAN).rows()).isEqualTo(EXPECTED_ROWS);
        }
        return (int) (cluster.nodes.readMetric(worker, "nyala_received_starts_total") - initialCount);
    }

    private static List<List<String>> awaitRows(CompletableFuture<Result> future, long faultNanos) throws Exception {
        Result result = awaitResult(future, faultNanos);
        assertThat(result.error()).isNull();
        return result.rows();
    }

    private static Result awaitResult(CompletableFuture<Result> future, long faultNanos) throws Exception {
        return future.get(faultNanos + FAILURE_DEADLINE.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
}
