package io.nyala.testing.fault.query;

import io.nyala.testing.fault.network.LinkProxy;
import io.nyala.testing.fault.network.LinkProxy.Link;
import io.nyala.testing.fault.network.ProxiedCluster;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Five workers behind a proxy with one table, and the faults and queries that the tests of this package share. */
final class QueryCluster implements AutoCloseable {
    static final int WORKER_COUNT = 5;
    static final Duration FAILURE_DEADLINE = Duration.ofSeconds(15);
    static final String COORDINATOR = "worker-1";
    static final String SINGLE_ATTEMPT = "SET max_query_attempts = 1";
    /** Visits 1.3e11 pairs of rows, so it runs until it is stopped. */
    static final String ENDLESS_QUERY = "SELECT max(first.id % second.id) FROM facts AS first, facts AS second";

    static final String SCAN = "SELECT count(*), sum(id) FROM facts";
    static final String SHUFFLE_JOIN =
            "SELECT count(*), sum(second.id) FROM facts AS first JOIN facts AS second ON first.mirror_id = second.id";
    static final List<List<@Nullable String>> EXPECTED_ROWS = List.of(List.of("360000", "64800180000"));
    private static final List<String> RESOURCE_METRICS = List.of(
            "nyala_running_queries",
            "nyala_hosted_attempts",
            "nyala_open_streams",
            "nyala_permits",
            "nyala_query_memory_bytes");

    enum Fault {
        KILL,
        FREEZE,
        RESTART,
        /** The node's heartbeats still arrive, and nothing that it sends to a worker does. */
        OUTBOUND_LINKS,
        INBOUND_LINKS
    }

    record Result(
            List<List<@Nullable String>> rows, @Nullable Exception error, long endNanos) {}

    final LocalCluster nodes;
    final LinkProxy proxy;
    private final ProxiedCluster cluster;
    private final List<Link> blockedLinks = new ArrayList<>();

    QueryCluster(Path directory, int catalogReplicaCount) throws IOException, SQLException {
        cluster = ProxiedCluster.start(
                directory, WORKER_COUNT, catalogReplicaCount, 512L << 20, Map.of("query-threads", "1"));
        nodes = cluster.nodes();
        proxy = cluster.proxy();
        // A cached result would not reach the faulty worker.
        nodes.executeSql(0, "ALTER ROLE admin SET query_cache = off");
        nodes.executeSql(0, "CREATE TABLE facts (id bigint, mirror_id bigint, part bigint) PARTITIONED BY (part)");
        nodes.executeSql(
                0, "INSERT INTO facts SELECT id, 360001 - id, id % 30 FROM generate_series(1, 360000) AS series (id)");
    }

    /** Opens a session whose queries spread over the workers as those of a large table would. */
    Connection openSession(int workerIndex, String... settings) throws SQLException {
        Connection connection = nodes.openConnection(workerIndex);
        LocalCluster.executeSql(connection, "SET node_opening_micros = 0; " + String.join("; ", settings));
        return connection;
    }

    static CompletableFuture<Result> startQuery(Connection connection, String sql) {
        return CompletableFuture.supplyAsync(() -> runQuery(connection, sql), Thread::startVirtualThread);
    }

    static Result runQuery(Connection connection, String sql) {
        try {
            return new Result(LocalCluster.executeSql(connection, sql), null, System.nanoTime());
        } catch (SQLException e) {
            return new Result(List.of(), e, System.nanoTime());
        }
    }

    /** Returns a worker that runs fragments, other than the first two, which coordinate. */
    String awaitParticipant() {
        AtomicReference<String> participant = new AtomicReference<>("");
        Await.waitUntil("a worker runs fragments", () -> {
            nodes.getWorkerNames().stream()
                    .skip(2)
                    .filter(name -> nodes.readMetric(name, "nyala_query_memory_bytes") > 0)
                    .findFirst()
                    .ifPresent(participant::set);
            return !"".equals(participant.get());
        });
        return String.valueOf(participant.get());
    }

    void injectFault(Fault fault, String faultyName) {
        switch (fault) {
            case KILL -> nodes.killNodes(faultyName);
            case FREEZE -> nodes.freezeNodes(faultyName);
            case RESTART -> {
                nodes.killNodes(faultyName);
                nodes.startNodes(faultyName);
            }
            case OUTBOUND_LINKS, INBOUND_LINKS -> {
                List<Link> links = nodes.getWorkerNames().stream()
                        .filter(peer -> !peer.equals(faultyName))
                        .map(peer ->
                                fault == Fault.OUTBOUND_LINKS ? new Link(faultyName, peer) : new Link(peer, faultyName))
                        .toList();
                blockedLinks.addAll(links);
                proxy.blockLinks(links);
            }
        }
    }

    /** Waits until no query, fragment, stream, memory or spool file is left on any worker except the given ones. */
    void awaitRelease(String... excludedNames) {
        for (String name : nodes.getWorkerNames()) {
            if (!List.of(excludedNames).contains(name)) {
                for (String metric : RESOURCE_METRICS) {
                    Await.waitUntil(
                            metric + " is 0 on " + name, FAILURE_DEADLINE, () -> nodes.readMetric(name, metric) == 0);
                }
                Await.waitUntil(name + " has no spool file", FAILURE_DEADLINE, () -> !hasSpoolFile(name));
            }
        }
    }

    /** Undoes all faults, and verifies that no worker, the faulty one included, holds anything of a query. */
    void repairCluster() {
        proxy.unblockLinks(blockedLinks);
        blockedLinks.clear();
        nodes.getWorkerNames().forEach(name -> proxy.setDelay(name, Duration.ZERO));
        nodes.resumeNodes(nodes.getWorkerNames().toArray(String[]::new));
        nodes.startAllNodes();
        awaitRelease();
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }

    private boolean hasSpoolFile(String name) throws IOException {
        Path directory = nodes.getDataDirectory(name).resolve("spool");
        if (!Files.exists(directory)) {
            return false;
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.findAny().isPresent();
        }
    }
}
