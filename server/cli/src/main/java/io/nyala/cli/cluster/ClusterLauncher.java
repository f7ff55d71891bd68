package io.nyala.cli.cluster;

import io.nyala.catalog.CatalogServer;
import io.nyala.cli.backup.BackupReader;
import io.nyala.common.DirectoryOrigin;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.DaemonMain;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.storage.backup.RestorePin;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Starts and stops a cluster of one process per node on this machine. */
public final class ClusterLauncher {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(2);
    /** Counted from the last progress of any node, so that it suits any number of nodes. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private static final int WITNESS_COUNT = 5;

    /** A file lock excludes only other processes. */
    private static final Object START_MONITOR = new Object();

    private final ClusterDirectory directory;

    @FunctionalInterface
    private interface Condition {
        boolean isMet() throws IOException;
    }

    public ClusterLauncher(ClusterDirectory directory) {
        this.directory = directory;
    }

    /** Creates the cluster or applies options to it, starts the stopped nodes, and returns when all nodes serve. */
    public ClusterSpec startCluster(ClusterOptions options) throws IOException, InterruptedException {
        Settings.load(NodeRole.WORKER, null, options.settings());
        try (FileChannel _ = acquireLock("lock")) {
            checkNoIncompleteRestore();
            ClusterSpec spec =
                    directory.hasCluster() ? directory.readSpec().applyOptions(options) : ClusterSpec.create(options);
            directory.writeSpec(spec);
            // A moved cluster needs no operator here, since all its workers start, and report any later metadata.
            for (Path replica : listCatalogDirectories(spec)) {
                DirectoryOrigin.deleteMark(replica.resolve(CatalogServer.DIRECTORY_NAME));
            }
            Map<NodeSpec, Process> processes = startProcesses(spec, spec.nodes());
            try {
                awaitCluster(spec, processes);
            } catch (NyalaException e) {
                if (!spec.bootstrapped()) {
                    processes.values().forEach(Process::destroyForcibly);
                }
                throw e;
            }
            directory.writeSpec(spec.markBootstrapped());
            return directory.readSpec();
        }
    }

    /** Creates a stopped cluster whose catalog replicas hold backup. It replaces the result of an interrupted call. */
    void seedCluster(ClusterOptions options, BackupReader backup) throws IOException {
        try (FileChannel _ = acquireLock("lock")) {
            Path marker = directory.getRestoreMarker();
            if (directory.hasCluster()) {
                if (!FileLookups.exists(marker) && hasStarted(directory.readSpec())) {
                    throw ClusterSpec.createError(
                                    "--restore creates a new cluster, but " + directory.getRoot() + " already has one")
                            .withHint(
                                    "If an earlier --restore has created it, run \"nyala cluster start\" without --restore. The workers then go on with the restore.");
                }
                for (Path replica : listCatalogDirectories(directory.readSpec())) {
                    RestorePin.abandonPin(replica);
                    FileTrees.deleteTree(replica.resolve(CatalogServer.DIRECTORY_NAME));
                }
            }
            ClusterSpec spec = ClusterSpec.create(options);
            // A repetition deletes these catalogs, so the spec may name only those that this call creates.
            for (Path replica : listCatalogDirectories(spec)) {
                CatalogServer.checkRestorable(replica.resolve(CatalogServer.DIRECTORY_NAME));
            }
            DurableFiles.replaceFile(marker, new byte[0]);
            directory.writeSpec(spec);
            BackupReader seed = backup.prepareNewCluster(directory.readAdminPassword());
            for (Path replica : listCatalogDirectories(spec)) {
                seed.seedCatalog(replica);
            }
            Files.delete(marker);
            DurableFiles.syncPath(directory.getRoot());
        }
    }

    /** Whether a node may have served. Each one creates the file lock in its data directory first. */
    private boolean hasStarted(ClusterSpec spec) throws IOException {
        return spec.bootstrapped()
                || !findProcesses(spec.nodes()).isEmpty()
                || !spec.nodes().stream()
                        .allMatch(node ->
                                Files.notExists(directory.getDataDirectory(node).resolve("lock")));
    }

    private List<Path> listCatalogDirectories(ClusterSpec spec) {
        return spec.getNodes(NodeRole.CATALOG).stream()
                .map(directory::getDataDirectory)
                .toList();
    }

    /** A replica without a seed would bootstrap an empty cluster. */
    private void checkNoIncompleteRestore() throws IOException {
        if (FileLookups.exists(directory.getRestoreMarker())) {
            throw ClusterSpec.createError("the restore into " + directory.getRoot() + " was interrupted")
                    .withHint("Repeat \"nyala cluster start\" with --restore and all its other options.");
        }
    }

    /**
     * Starts the stopped ones of the named nodes. It returns when each worker serves; a catalog replica only has to run,
     * because it may need replicas that are still stopped. A worker that has halted runs too, and its alert is printed.
     */
    public void startNodes(List<String> names) throws IOException, InterruptedException {
        checkNoIncompleteRestore();
        ClusterSpec spec = directory.readSpec();
        List<NodeSpec> nodes = names.stream().map(spec::getNode).toList();
        Map<NodeSpec, Process> processes = startProcesses(spec, nodes);
        long startNanos = System.nanoTime();
        awaitNodes(
                nodes,
                processes,
                health -> isServing(health)
                        || (isAwaitingMetadata(health) && System.nanoTime() - startNanos > METADATA_TIMEOUT.toNanos())
                        || isHalted(health)
                        || (health.path("role").asString().equals(NodeRole.CATALOG.getLabel())
                                && health.has("available_workers")));
        for (NodeSpec node : nodes) {
            findHealth(node)
                    .filter(ClusterLauncher::isHalted)
                    .ifPresent(
                            health -> System.err.println("warning: node " + node.name() + " " + describeHalt(health)));
            findHealth(node)
                    .filter(ClusterLauncher::isAwaitingMetadata)
                    .ifPresent(health -> System.err.println("warning: node %s has no metadata yet: %s"
                            .formatted(
                                    node.name(), health.path("waiting_reason").asString())));
        }
    }

    /** Returns when all nodes serve and see each other. Fails at once if one of processes exits. */
    public void awaitCluster(ClusterSpec spec, Map<NodeSpec, Process> processes)
            throws IOException, InterruptedException {
        List<NodeSpec> workers = spec.getNodes(NodeRole.WORKER);
        awaitNodes(
                spec.nodes(),
                processes,
                health -> isServing(health)
                        && isConnected(
                                health,
                                workers.stream()
                                        .filter(worker -> !isRemoved(processes.get(worker)))
                                        .count()));
    }

    /** Stops all nodes, the workers first, and returns how many were running. */
    public int stopCluster() throws IOException, InterruptedException {
        ClusterSpec spec = directory.readSpec();
        int runningCount = findProcesses(spec.nodes()).size();
        NodeProcess.sendSignal("CONT", findProcesses(spec.nodes()));
        stopNodes(spec.getNodes(NodeRole.WORKER));
        stopNodes(spec.nodes());
        return runningCount;
    }

    /** Sends SIGTERM, and SIGKILL to the nodes that have not ended within 10 s. */
    public void stopNodes(List<NodeSpec> nodes) throws IOException, InterruptedException {
        findProcesses(nodes).forEach(ProcessHandle::destroy);
        if (!waitUntil(STOP_TIMEOUT, () -> findProcesses(nodes).isEmpty())) {
            killNodes(nodes);
        }
    }

    public void killNodes(List<NodeSpec> nodes) throws IOException, InterruptedException {
        findProcesses(nodes).forEach(ProcessHandle::destroyForcibly);
        if (!waitUntil(PROGRESS_TIMEOUT, () -> findProcesses(nodes).isEmpty())) {
            throw new NyalaException(SqlState.SYSTEM_ERROR, "processes " + findProcesses(nodes) + " survived SIGKILL");
        }
    }

    /** Returns the processes of the nodes that run or are paused. */
    public List<ProcessHandle> findProcesses(List<NodeSpec> nodes) throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (NodeSpec node : nodes) {
            new NodeProcess(directory, node).findProcess().ifPresent(processes::add);
        }
        return processes;
    }

    /** Returns the body of the node's answer, whatever its status. */
    public String fetchPage(NodeSpec node, String path) throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                URI.create(directory.getHttpUrl(node) + path).toURL().openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(directory
                    .findTlsFiles()
                    .orElseThrow()
                    .createJdkClientContext()
                    .getSocketFactory());
        }
        Optional<Path> tokenFile = path.equals("/metrics") ? directory.findMetricsTokenFile() : Optional.empty();
        if (tokenFile.isPresent()) {
            connection.setRequestProperty(
                    "Authorization",
                    "Bearer " + Files.readString(tokenFile.get()).strip());
        }
        connection.setConnectTimeout((int) HTTP_TIMEOUT.toMillis());
        connection.setReadTimeout((int) HTTP_TIMEOUT.toMillis());
        try (InputStream body =
                connection.getResponseCode() < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private FileChannel acquireLock(String fileName) throws IOException {
        Files.createDirectories(directory.getRoot());
        FileChannel lockFile = FileChannel.open(
                directory.getRoot().resolve(fileName), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        lockFile.lock();
        return lockFile;
    }

    /** Two launchers that both found a node stopped would leave the pid of the process that failed. */
    private Map<NodeSpec, Process> startProcesses(ClusterSpec spec, List<NodeSpec> nodes)
            throws IOException, InterruptedException {
        synchronized (START_MONITOR) {
            try (FileChannel _ = acquireLock("start-lock")) {
                return startStoppedProcesses(spec, nodes);
            }
        }
    }

    private Map<NodeSpec, Process> startStoppedProcesses(ClusterSpec spec, List<NodeSpec> nodes)
            throws IOException, InterruptedException {
        JvmSizing sizing = JvmSizing.forThisMachine();
        Map<NodeSpec, Process> processes = new LinkedHashMap<>();
        for (NodeSpec node : nodes.stream()
                .sorted(Comparator.comparing(NodeSpec::role).reversed())
                .toList()) {
            NodeProcess process = new NodeProcess(directory, node);
            if (process.findProcess().isEmpty()) {
                if (!waitUntil(PORT_RELEASE_TIMEOUT, process::hasFreePorts)) {
                    throw ClusterSpec.createError("another process uses one of ports %d to %d, which belong to node %s"
                            .formatted(node.firstPort(), node.getHttpPort(), node.name()));
                }
                processes.put(node, process.startProcess(spec, sizing));
            }
        }
        return processes;
    }

    private void awaitNodes(List<NodeSpec> nodes, Map<NodeSpec, Process> processes, Predicate<JsonNode> readiness)
            throws IOException, InterruptedException {
        for (NodeSpec node : nodes) {
            boolean ready = waitUntil(PROGRESS_TIMEOUT, () -> {
                for (Map.Entry<NodeSpec, Process> entry : processes.entrySet()) {
                    if (!entry.getValue().isAlive() && !(nodes.size() > 1 && isRemoved(entry.getValue()))) {
                        throw new NodeProcess(directory, entry.getKey())
                                .createStartError(
                                        "exited with status " + entry.getValue().exitValue());
                    }
                }
                Optional<JsonNode> health = findHealth(node);
                if (health.filter(readiness.negate())
                        .filter(ClusterLauncher::isHalted)
                        .isPresent()) {
                    throw new NodeProcess(directory, node).createStartError(describeHalt(health.get()));
                }
                return isRemoved(processes.get(node))
                        || health.filter(readiness).isPresent();
            });
            if (!ready) {
                throw new NodeProcess(directory, node)
                        .createStartError("was not ready within %d s; its /health page says %s"
                                .formatted(
                                        PROGRESS_TIMEOUT.toSeconds(),
                                        findHealth(node).map(JsonNode::toString).orElse("nothing")));
            }
        }
    }

    private Optional<JsonNode> findHealth(NodeSpec node) {
        try {
            return Optional.of(ClusterDirectory.JSON.readTree(fetchPage(node, "/health")));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** A worker that was removed permanently exits as soon as it learns that, and the cluster starts without it. */
    private static boolean isRemoved(@Nullable Process process) {
        return process != null && !process.isAlive() && process.exitValue() == DaemonMain.REMOVED_EXIT_STATUS;
    }

    /** An empty worker gets no metadata while the cluster waits for other nodes, which the caller may start next. */
    private static boolean isAwaitingMetadata(JsonNode health) {
        return health.path("role").asString().equals(NodeRole.WORKER.getLabel())
                && health.has("waiting_reason")
                && health.path("metadata_version").asLong() == 0;
    }

    private static boolean isHalted(JsonNode health) {
        return health.path("status").asString().equals("halted");
    }

    private static String describeHalt(JsonNode health) {
        return "has halted: " + health.path("alerts").path(0).asString();
    }

    private static boolean isServing(JsonNode health) {
        return health.path("status").asString().equals("serving");
    }

    private static boolean isConnected(JsonNode health, long workerCount) {
        return health.path("available_workers").asInt(0) >= workerCount
                && health.path("catalog_service_reachable").asBoolean(true)
                && health.path("witness_count").asInt(WITNESS_COUNT)
                        >= Math.min(
                                Math.min(WITNESS_COUNT, workerCount),
                                health.path("active_workers").asInt(WITNESS_COUNT));
    }

    private static boolean waitUntil(Duration timeout, Condition condition) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
