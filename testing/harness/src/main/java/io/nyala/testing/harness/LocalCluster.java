package io.nyala.testing.harness;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterLauncher;
import io.nyala.cli.cluster.ClusterOptions;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeProcess;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.cli.cluster.Ports;
import io.nyala.common.FileTrees;
import io.nyala.common.PortReservation;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NodeRole;
import io.nyala.metadata.format.FeatureLevel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes for tests, started with the test's class path. Nodes are named worker-1, worker-2, ...,
 * health, catalog-1, .... Workers are also addressed by their 0-based index. The nodes exit with the test's JVM.
 */
public final class LocalCluster implements AutoCloseable {
    public static final String HEALTH = "health";

    /** Settings for a test that counts files or metadata versions, to which the loads of the system logs would add. */
    public static final Map<String, String> WITHOUT_SYSTEM_LOGS =
            Map.of(DaemonSetting.QUERY_HISTORY_DAYS.key(), "0", DaemonSetting.AUDIT_LOG_DAYS.key(), "0");

    private static final long DEFAULT_HEAP_BYTES = 1L << 30;

    private final ClusterDirectory directory;
    private final ClusterLauncher launcher;
    private final boolean isNew;
    private final PortReservation ports;
    private ClusterSpec spec;

    @FunctionalInterface
    private interface Action<T> {
        T run() throws IOException, InterruptedException;
    }

    @FunctionalInterface
    private interface VoidAction {
        void run() throws IOException, InterruptedException;
    }

    private LocalCluster(Path root, PortReservation ports, ClusterOptions options) {
        this.ports = ports;
        directory = new ClusterDirectory(root);
        isNew = !Files.exists(root.resolve("cluster.json"));
        launcher = new ClusterLauncher(directory);
        spec = callUnchecked(() -> launcher.startCluster(options));
        NodeLogKeeper.addLogDirectory(
                Objects.requireNonNull(directory.getLogFile(getWorker(0)).getParent()));
    }

    /** Starts a cluster with one catalog replica in root, which is usually a TempDir. */
    public static LocalCluster start(Path root, int workerCount) {
        return start(root, workerCount, 1, DEFAULT_HEAP_BYTES, Map.of());
    }

    public static LocalCluster start(Path root, int workerCount, int catalogReplicaCount) {
        return start(root, workerCount, catalogReplicaCount, DEFAULT_HEAP_BYTES, Map.of());
    }

    /** The settings are daemon settings by key, for every node. */
    public static LocalCluster start(
            Path root, int workerCount, int catalogReplicaCount, long heapBytes, Map<String, String> settings) {
        PortReservation ports = Ports.reserveNodePorts(workerCount + 1 + catalogReplicaCount);
        return start(root, ports, workerCount, catalogReplicaCount, heapBytes, settings);
    }

    /** For callers whose settings depend on the ports. Closing the cluster releases them. */
    public static LocalCluster start(
            Path root,
            PortReservation ports,
            int workerCount,
            int catalogReplicaCount,
            long heapBytes,
            Map<String, String> settings) {
        Map<String, String> allSettings = new TreeMap<>(settings);
        allSettings.put(
                DaemonSetting.PARENT_PID.key(),
                Long.toString(ProcessHandle.current().pid()));
        allSettings.putIfAbsent(DaemonSetting.WARM_UP_ROUNDS.key(), "0");
        return new LocalCluster(
                root,
                ports,
                new ClusterOptions(workerCount, catalogReplicaCount, ports.getBasePort(), heapBytes, allSettings));
    }

    /** Returns settings with WITHOUT_SYSTEM_LOGS. */
    public static Map<String, String> withoutSystemLogs(Map<String, String> settings) {
        Map<String, String> allSettings = new TreeMap<>(settings);
        allSettings.putAll(WITHOUT_SYSTEM_LOGS);
        return allSettings;
    }

    public List<String> getWorkerNames() {
        return spec.getNodes(NodeRole.WORKER).stream().map(NodeSpec::name).toList();
    }

    public List<String> getCatalogNames() {
        return spec.getNodes(NodeRole.CATALOG).stream().map(NodeSpec::name).toList();
    }

    public NodeSpec getNode(String name) {
        return spec.getNode(name);
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    public String getAdminPassword() {
        return callUnchecked(directory::readAdminPassword);
    }

    /** Returns a libpq URI with the administrator's credentials. */
    public String getSqlUrl(int workerIndex) {
        return callUnchecked(() -> directory.getSqlUrl(getWorker(workerIndex)));
    }

    /** Returns a JDBC URL without credentials. */
    public String getJdbcUrl(int workerIndex) {
        return "jdbc:postgresql://%s:%d/%s"
                .formatted(ClusterDirectory.HOST, getWorker(workerIndex).getSqlPort(), ClusterDirectory.DATABASE_NAME);
    }

    /** Connects as the administrator. */
    public Connection openConnection(int workerIndex) throws SQLException {
        return DriverManager.getConnection(getJdbcUrl(workerIndex), ClusterDirectory.ADMIN_NAME, getAdminPassword());
    }

    /** Runs sql on a new connection, and returns the text of its rows, which is empty for a statement without rows. */
    public List<List<@Nullable String>> executeSql(int workerIndex, String sql) throws SQLException {
        try (Connection connection = openConnection(workerIndex)) {
            return executeSql(connection, sql);
        }
    }

    public static List<List<@Nullable String>> executeSql(Connection connection, String sql) throws SQLException {
        List<List<@Nullable String>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            if (statement.execute(sql)) {
                ResultSet result = statement.getResultSet();
                while (result.next()) {
                    List<@Nullable String> row = new ArrayList<>();
                    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                        row.add(result.getString(column));
                    }
                    rows.add(row);
                }
            }
        }
        return rows;
    }

    public Path getDataDirectory(String name) {
        return directory.getDataDirectory(getNode(name));
    }

    public Path getImportDirectory(String name) {
        return directory.getImportDirectory(getNode(name));
    }

    /** Waits until the catalog has raised the feature level of an earlier release. A new cluster starts at the current one. */
    public LocalCluster awaitFeatureLevel() {
        Await.waitUntil(
                "the feature level has risen",
                () -> isNew
                        || getCatalogNames().stream()
                                .flatMap(name -> readLog(name).lines())
                                .anyMatch(line -> line.matches(
                                        ".*Raising the feature level from \\d+ to " + FeatureLevel.SUPPORTED)));
        return this;
    }

    public String readLog(String name) {
        return callUnchecked(() -> Files.readString(directory.getLogFile(getNode(name))));
    }

    public String fetchPage(String name, String path) {
        return callUnchecked(() -> launcher.fetchPage(getNode(name), path));
    }

    /** Returns the value of a series of /metrics, such as nyala_workers{state="alive"}. */
    public double readMetric(String name, String series) {
        return fetchPage(name, "/metrics")
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("node " + name + " has no metric " + series));
    }

    public Optional<ProcessHandle> findProcess(String name) {
        return callUnchecked(() -> new NodeProcess(directory, getNode(name)).findProcess());
    }

    /** Sends SIGKILL, and returns when the processes have ended. */
    public void killNodes(String... names) {
        runUnchecked(() -> launcher.killNodes(getNodes(names)));
    }

    /**
     * Kills the health service, after which every coordinator sees all workers as idle and equally fast. The machine's load then
     * changes no schedule, except through the latencies that a coordinator has measured in earlier queries.
     */
    public void stopLoadReports() {
        Await.waitUntil(
                "no worker is marked as slow",
                () -> executeSql(0, "SELECT name FROM system.nodes WHERE is_slow")
                        .isEmpty());
        killNodes(HEALTH);
        List<String> names = getWorkerNames();
        for (String name : names) {
            // The view follows the loss of the connection after a delay.
            Await.waitUntil(
                    name + " has dropped the figures of the health service",
                    () -> fetchPage(name, "/health").contains("\"health_service_reachable\":false")
                            && executeSql(
                                            names.indexOf(name),
                                            "SELECT name FROM system.nodes WHERE load > 0 OR slowness <> 1")
                                    .isEmpty());
        }
    }

    /** Sends SIGTERM, and returns when the processes have drained and ended. */
    public void stopNodes(String... names) {
        runUnchecked(() -> launcher.stopNodes(getNodes(names)));
    }

    /** Sends SIGSTOP. The nodes' sockets stay open. */
    public void freezeNodes(String... names) {
        runUnchecked(() -> NodeProcess.sendSignal("STOP", launcher.findProcesses(getNodes(names))));
    }

    public void resumeNodes(String... names) {
        runUnchecked(() -> NodeProcess.sendSignal("CONT", launcher.findProcesses(getNodes(names))));
    }

    /** Starts stopped nodes, and returns when the workers among them serve and the others run. */
    public void startNodes(String... names) {
        runUnchecked(() -> launcher.startNodes(List.of(names)));
    }

    /** Starts all stopped nodes, and returns when every node serves and sees every worker. */
    public void startAllNodes() {
        addWorkers(0);
    }

    /** Adds workers, and has the effect of startAllNodes. */
    public void addWorkers(int count) {
        ClusterOptions options = new ClusterOptions(getWorkerNames().size() + count, null, null, null, Map.of());
        spec = callUnchecked(() -> launcher.startCluster(options));
    }

    public void killAllNodes() {
        runUnchecked(() -> launcher.killNodes(spec.nodes()));
    }

    /** Deletes the data directory of a stopped node. */
    public void wipeDisk(String name) {
        runUnchecked(() -> FileTrees.deleteTree(getDataDirectory(name)));
    }

    /** Returns a copy, inside the cluster's directory, of the data directory of a stopped or frozen node. */
    public Path copyDisk(String name) {
        return callUnchecked(() -> {
            Path copy = Files.createTempDirectory(directory.getRoot(), "disk-").resolve(name);
            runCommand("cp", "-a", getDataDirectory(name).toString(), copy.toString());
            return copy;
        });
    }

    /** Replaces the data directory of a stopped node by a result of copyDisk, which stays intact. */
    public void replaceDisk(String name, Path copy) {
        wipeDisk(name);
        runUnchecked(() ->
                runCommand("cp", "-a", copy.toString(), getDataDirectory(name).toString()));
    }

    /** Kills all nodes. Their files stay. */
    @Override
    public void close() {
        killAllNodes();
        runUnchecked(ports::close);
    }

    private NodeSpec getWorker(int workerIndex) {
        return spec.getNodes(NodeRole.WORKER).get(workerIndex);
    }

    private List<NodeSpec> getNodes(String... names) {
        return Arrays.stream(names).map(spec::getNode).toList();
    }

    private static void runCommand(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
    }

    private static void runUnchecked(VoidAction action) {
        callUnchecked(() -> {
            action.run();
            return true;
        });
    }

    private static <T> T callUnchecked(Action<T> action) {
        try {
            return action.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }
}
