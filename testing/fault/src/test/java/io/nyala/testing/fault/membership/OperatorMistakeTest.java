package io.nyala.testing.fault.membership;

import static io.nyala.testing.harness.Await.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterLauncher;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.cli.cluster.Ports;
import io.nyala.common.PortReservation;
import io.nyala.daemon.Daemon;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.testing.harness.LocalCluster;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;

/** Duplicate nodes, copied directories and interrupted commands. */
@Timeout(240)
class OperatorMistakeTest {
    private static final long HEAP_BYTES = 512 << 20;
    private static final String LIST_ADDRESSES = "SELECT name, address FROM system.nodes ORDER BY 1";

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) {
        cluster = LocalCluster.start(root, 3, 3, HEAP_BYTES, Map.of());
    }

    @AfterEach
    void restartNodes() {
        cluster.startAllNodes();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void aSecondWorkerWithARunningWorkersNameDoesNotStart(@TempDir Path dataDirectory) throws Exception {
        List<List<@Nullable String>> expectedAddresses = cluster.executeSql(0, LIST_ADDRESSES);
        try (PortReservation ports = Ports.reserveNodePorts(1);
                Daemon duplicate = createDuplicate(ports, dataDirectory)) {
            assertThatThrownBy(duplicate::start).hasMessageContaining("another worker named worker-3 runs at");
        }
        assertThat(cluster.executeSql(0, LIST_ADDRESSES)).isEqualTo(expectedAddresses);
    }

    @Test
    void aDuplicateHaltsWhileTheHealthServiceIsDown(@TempDir Path dataDirectory) throws Exception {
        cluster.killNodes(LocalCluster.HEALTH);
        try (Connection connection = cluster.openConnection(2);
                PortReservation ports = Ports.reserveNodePorts(1);
                Daemon duplicate = createDuplicate(ports, dataDirectory)) {
            LocalCluster.executeSql(connection, "CREATE TEMPORARY TABLE scratch AS SELECT 7 AS id");

            duplicate.start();

            URL health = URI.create("http://127.0.0.1:%d/health".formatted(ports.getBasePort() + 2))
                    .toURL();
            HttpURLConnection request = (HttpURLConnection) health.openConnection(Proxy.NO_PROXY);
            assertThat(request.getResponseCode()).as("the duplicate's status").isEqualTo(503);
            assertThat(request.getErrorStream()).asString(UTF_8).contains("another worker named worker-3 runs at");
            assertThat(LocalCluster.executeSql(connection, "SELECT id FROM scratch"))
                    .containsExactly(List.of("7"));
        }
    }

    @Test
    void aWorkerWhoseNameWasTakenDuringAPauseHalts(@TempDir Path dataDirectory) throws Exception {
        cluster.freezeNodes("worker-3");
        try (PortReservation ports = Ports.reserveNodePorts(1);
                Daemon duplicate = createDuplicate(ports, dataDirectory)) {
            duplicate.start();
            waitUntil(
                    "the duplicate has joined",
                    () -> cluster.executeSql(0, LIST_ADDRESSES).toString().contains(":" + (ports.getBasePort() + 1)));
            cluster.resumeNodes("worker-3");

            waitUntil(
                    "the earlier process halts",
                    () -> cluster.fetchPage("worker-3", "/health").contains("another worker named worker-3"));
        } finally {
            cluster.killNodes("worker-3");
        }
    }

    /** Without its worker-2 and worker-3, the copy would know those names only at the original's addresses. */
    @Test
    void aCopyOnOtherPortsDoesNotKnowTheOriginalsWorkers(@TempDir Path copyRoot) throws Exception {
        ClusterDirectory original = cluster.getDirectory();
        ClusterSpec spec = original.readSpec();
        cluster.stopNodes(spec.nodes().stream().map(NodeSpec::name).toArray(String[]::new));
        assertThat(new ProcessBuilder("cp", "-a", original.getRoot() + "/.", copyRoot.toString())
                        .start()
                        .waitFor())
                .isZero();
        cluster.startAllNodes();
        ClusterDirectory copy = new ClusterDirectory(copyRoot);
        ClusterLauncher launcher = new ClusterLauncher(copy);
        try (PortReservation ports = Ports.reserveNodePorts(spec.nodes().size())) {
            int portOffset = ports.getBasePort() - spec.nodes().getFirst().firstPort();
            List<NodeSpec> nodes = spec.nodes().stream()
                    .map(node -> new NodeSpec(node.name(), node.role(), node.firstPort() + portOffset, node.rack()))
                    .toList();
            copy.writeSpec(new ClusterSpec(spec.formatVersion(), nodes, spec.heapBytes(), spec.settings(), true));
            try {
                launcher.startNodes(List.of(LocalCluster.HEALTH, "catalog-1", "worker-1"));

                assertThat(launcher.fetchPage(copy.readSpec().getNode("worker-1"), "/health"))
                        .contains("\"active_workers\":1,");
            } finally {
                launcher.killNodes(nodes);
            }
        }
    }

    /** The worker of a restored copy that has kept its source's health service, and whose own catalog has not started. */
    @Test
    void anEmptyWorkerOfAnotherCatalogTakesNeitherMetadataNorReplicas(@TempDir Path root) throws Exception {
        try (LocalCluster source = LocalCluster.start(root.resolve("source"), 1, 1, HEAP_BYTES, Map.of());
                PortReservation ports = Ports.reserveNodePorts(2)) {
            source.executeSql(0, "CREATE TABLE events AS SELECT 0 AS id");
            Map<String, String> flags = new HashMap<>(createFlags(ports, root.resolve("copy")));
            flags.putAll(Map.of("name", "copy", "catalog-addresses", "127.0.0.1:" + (ports.getBasePort() + 3)));
            try (Daemon copy =
                    new Daemon(Settings.load(NodeRole.WORKER, root.resolve("source/run/worker-1.conf"), flags))) {
                FutureTask<Boolean> start = new FutureTask<>(() -> {
                    copy.start();
                    return true;
                });
                Thread.startVirtualThread(start);
                waitUntil(
                        "the worker has joined",
                        () -> source.executeSql(0, LIST_ADDRESSES).size() == 2);

                assertThatThrownBy(() -> start.get(10, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
                assertThatThrownBy(() -> source.executeSql(0, "INSERT INTO events VALUES (1)"))
                        .hasMessageContaining("worker copy has no metadata yet");
                start.cancel(true);
            }
        }
    }

    @Test
    void concurrentStartsOfOneNodeStartOneProcess() throws Exception {
        cluster.killNodes("worker-2");
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<Object> start = Executors.callable(() -> cluster.startNodes("worker-2"));
            for (Future<Object> result : executor.invokeAll(Collections.nCopies(4, start))) {
                result.get();
            }
        }
        assertThat(cluster.findProcess("worker-2")).isPresent();
    }

    @Test
    void theClusterStartsWhileAWorkerIsLeftDraining() throws Exception {
        cluster.executeSql(0, "CALL system.set_worker_lifecycle('worker-3', 'draining')");
        try {
            waitUntil(
                    "it is no witness",
                    () -> cluster.fetchPage("worker-1", "/health").contains("\"witness_count\":2"));
            assertThatCode(cluster::startAllNodes).doesNotThrowAnyException();
        } finally {
            cluster.executeSql(0, "CALL system.set_worker_lifecycle('worker-3', 'active')");
        }
    }

    @Test
    void aRestartedCatalogReplicaIsHealthyOnlyOnceItHasAppliedTheLog() throws Exception {
        try (Connection connection = cluster.openConnection(0)) {
            for (int index = 0; index < 300; index++) {
                LocalCluster.executeSql(connection, "COMMENT ON SCHEMA public IS '" + index + "'");
            }
        }
        long expectedVersion = (long) cluster.readMetric("worker-1", "nyala_metadata_version");
        cluster.killNodes("catalog-3");
        cluster.startNodes("catalog-3");

        waitUntil("the replica is healthy", () -> {
            JsonNode health = new ObjectMapper().readTree(cluster.fetchPage("catalog-3", "/health"));
            boolean isHealthy = health.path("status").asString().equals("serving");
            assertThat(isHealthy ? health.path("metadata_version").asLong() : expectedVersion)
                    .isGreaterThanOrEqualTo(expectedVersion);
            return isHealthy;
        });
    }

    private static Daemon createDuplicate(PortReservation ports, Path dataDirectory) {
        return new Daemon(Settings.load(
                NodeRole.WORKER,
                cluster.getDirectory().getRoot().resolve("run/worker-3.conf"),
                createFlags(ports, dataDirectory)));
    }

    private static Map<String, String> createFlags(PortReservation ports, Path dataDirectory) {
        return Map.of(
                "sql-port", Integer.toString(ports.getBasePort()),
                "port", Integer.toString(ports.getBasePort() + 1),
                "http-port", Integer.toString(ports.getBasePort() + 2),
                "data-directory", dataDirectory.toString());
    }
}
