package io.nyala.benchmark.metadata;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterLauncher;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeProcess;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.daemon.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Signals the processes of a running local cluster, and reads what they report. */
final class MeasuredCluster {
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_PARALLEL_REQUEST_COUNT = 16;

    final ClusterDirectory directory;
    final List<NodeSpec> workers;
    final List<NodeSpec> catalogs;
    final List<NodeSpec> healthServices;
    private final BenchmarkCluster cluster;
    private final ClusterLauncher launcher;

    interface NodeFunction<T> {
        T apply(NodeSpec node) throws Exception;
    }

    MeasuredCluster(BenchmarkCluster cluster, Path root) throws IOException {
        this.cluster = cluster;
        directory = new ClusterDirectory(root);
        launcher = new ClusterLauncher(directory);
        ClusterSpec spec = directory.readSpec();
        workers = spec.getNodes(NodeRole.WORKER);
        catalogs = spec.getNodes(NodeRole.CATALOG);
        healthServices = spec.getNodes(NodeRole.HEALTH);
    }

    /** Returns every fifth worker. No two neighbours are among them, so no file has all of its replicas there. */
    List<NodeSpec> chooseVictims(int maxCount) throws IOException {
        List<String> witnessNames = readHealth(workers.getFirst())
                .get("witnesses")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        List<String> sparedNames = witnessNames.subList(0, witnessNames.size() / 2 + 1);
        return IntStream.range(0, workers.size())
                .filter(index -> index % 5 == 3)
                .mapToObj(workers::get)
                .filter(worker -> !sparedNames.contains(worker.name()))
                .limit(maxCount)
                .toList();
    }

    /** Returns the workers that take sessions, which are never victims. */
    List<NodeSpec> listCoordinators() {
        return IntStream.range(0, workers.size())
                .filter(index -> index % 5 != 3)
                .mapToObj(workers::get)
                .toList();
    }

    List<NodeSpec> listWorkersExcept(List<NodeSpec> excluded) {
        return workers.stream().filter(worker -> !excluded.contains(worker)).toList();
    }

    Connection openConnection(NodeSpec worker) throws IOException, SQLException {
        return BenchmarkCluster.openConnection(directory.getSqlUrl(worker));
    }

    /** Returns the rows, each as one string. */
    static List<String> executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) ? AnswerChecker.readRows(statement.getResultSet()) : List.of();
        }
    }

    static long readVersion(Connection connection) throws SQLException {
        return Long.parseLong(
                executeSql(connection, "SELECT metadata_version()").getFirst());
    }

    JsonNode readHealth(NodeSpec node) throws IOException {
        return JsonMapper.shared().readTree(launcher.fetchPage(node, "/health"));
    }

    double readMetric(NodeSpec node, String series) throws IOException {
        return launcher.fetchPage(node, "/metrics")
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElse(0);
    }

    long countLogLines(NodeSpec node, String text) throws IOException {
        return Pattern.compile(text, Pattern.LITERAL)
                .matcher(Files.readString(directory.getLogFile(node)))
                .results()
                .count();
    }

    ProcessHandle getProcess(NodeSpec node) throws IOException {
        return launcher.findProcesses(List.of(node)).getFirst();
    }

    void sendSignal(String signal, List<NodeSpec> nodes) throws IOException, InterruptedException {
        NodeProcess.sendSignal(signal, launcher.findProcesses(nodes));
    }

    void killNodes(List<NodeSpec> nodes) throws IOException, InterruptedException {
        launcher.killNodes(nodes);
    }

    void startNode(NodeSpec node) throws IOException, InterruptedException {
        cluster.runCommand("start-node", List.of(node.name()));
    }

    /** Returns when every node serves and sees every worker. */
    void startAllNodes() throws IOException, InterruptedException {
        cluster.runCommand("start", List.of());
    }

    /** Waits until each of nodes has applied version, and returns the wall-clock time at which the last one did. */
    Instant waitForVersion(List<NodeSpec> nodes, long version) throws InterruptedException, ExecutionException {
        return Collections.max(mapNodes(nodes, node -> {
            AtomicReference<JsonNode> health = new AtomicReference<>(readHealth(node));
            waitUntil(() -> {
                if (Objects.requireNonNull(health.get()).get("metadata_version").asLong() >= version) {
                    return true;
                }
                health.set(readHealth(node));
                return false;
            });
            return Instant.parse(Objects.requireNonNull(health.get())
                    .get("metadata_applied_at")
                    .asString());
        }));
    }

    static <T> List<T> mapNodes(List<NodeSpec> nodes, NodeFunction<T> function)
            throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newFixedThreadPool(MAX_PARALLEL_REQUEST_COUNT)) {
            List<T> results = new ArrayList<>();
            for (Future<T> result : executor.invokeAll(nodes.stream()
                    .<Callable<T>>map(node -> () -> function.apply(node))
                    .toList())) {
                results.add(result.get());
            }
            return results;
        }
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
                throw new TimeoutException("a condition did not hold within " + WAIT_TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
