package io.nyala.cli.cluster;

import io.nyala.cli.backup.BackupReader;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.config.ValueParsers;
import io.nyala.metadata.state.RestoredState;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.transfer.ReplicaPlacement;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that manage a local cluster. */
@Command(name = "cluster", description = "Manages a cluster of processes on this machine.")
public final class ClusterCommand {
    private static final String DIRECTORY_HELP = "The cluster's directory.";
    private static final long MIN_HEAP_BYTES = 64 << 20;

    @Command(
            name = "start",
            description =
                    "Starts one process per node in the background, and returns when all serve. Run again, it restarts the stopped nodes.")
    void startCluster(
            @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = DIRECTORY_HELP) Path root,
            @Option(
                            names = "--workers",
                            paramLabel = "COUNT",
                            description = "The number of workers. Default: 4. A higher number later adds workers.")
                    @Nullable
                    Integer workerCount,
            @Option(names = "--catalog-replicas", paramLabel = "COUNT", description = "1 or 3. Default: 3.") @Nullable
                    Integer replicaCount,
            @Option(
                            names = "--disks",
                            paramLabel = "COUNT",
                            description =
                                    "The storage directories of each worker. Default: its data directory alone. A higher number later adds some at each worker's next start.")
                    @Nullable
                    Integer diskCount,
            @Option(
                            names = "--base-port",
                            paramLabel = "PORT",
                            description =
                                    "The first of three ports per node, and the first worker's SQL port. Default: the first free range from 5440.")
                    @Nullable
                    Integer basePort,
            @Option(
                            names = "--heap",
                            paramLabel = "SIZE",
                            description =
                                    "The Java heap of each worker, such as 512m or 4g. Default: a share of the machine.")
                    @Nullable
                    String heapSize,
            @Option(
                            names = "--set",
                            paramLabel = "KEY=VALUE",
                            description = "A daemon setting for every node that starts from now on.")
                    @Nullable
                    Map<String, String> settings,
            @Option(
                            names = "--tls",
                            description = "Creates a certificate, and uses TLS on all ports. Only for a new cluster.")
                    boolean tls,
            @Option(
                            names = "--restore",
                            paramLabel = "BACKUP_DIRECTORY",
                            description =
                                    "Creates the cluster from the newest backup in this directory, with a new password for the administrator.")
                    @Nullable
                    Path backupRoot)
            throws IOException, InterruptedException, SQLException {
        ClusterDirectory directory = new ClusterDirectory(root);
        ClusterOptions options = new ClusterOptions(
                workerCount,
                replicaCount,
                basePort,
                heapSize == null ? null : parseHeapSize(heapSize),
                settings == null ? Map.of() : settings,
                diskCount);
        BackupReader backup = backupRoot == null ? null : BackupReader.openBackup(backupRoot, null);
        if (tls) {
            directory.createCertificate();
        }
        ClusterSpec spec = backup == null
                ? new ClusterLauncher(directory).startCluster(options)
                : restoreCluster(directory, options, backup);
        List<NodeSpec> workers = new ArrayList<>();
        for (NodeSpec worker : spec.getNodes(NodeRole.WORKER)) {
            // A removed worker has exited.
            new NodeProcess(directory, worker).findProcess().ifPresent(_ -> workers.add(worker));
        }
        System.out.printf(
                "The cluster in %s is serving with %d worker%s.%n",
                directory.getRoot(), workers.size(), workers.size() == 1 ? "" : "s");
        printUsage(directory, workers.getFirst());
    }

    @Command(
            name = "start-node",
            description = "Starts one stopped node, also after its data directory was deleted or replaced.")
    void startNode(
            @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = DIRECTORY_HELP) Path root,
            @Parameters(paramLabel = "NAME", description = "The node's name.") String name)
            throws IOException, InterruptedException {
        new ClusterLauncher(new ClusterDirectory(root)).startNodes(List.of(name));
        System.out.println("Node " + name + " is running.");
    }

    @Command(name = "status", description = "Lists the nodes, whether or not they run.")
    void printStatus(
            @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = DIRECTORY_HELP) Path root,
            @Option(
                            names = "--json",
                            description = "Prints JSON, with directories and the administrator's credentials.")
                    boolean json)
            throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        List<Map<String, @Nullable Object>> nodes = new ArrayList<>();
        ClusterSpec spec = directory.readSpec();
        for (NodeSpec node : spec.nodes()) {
            nodes.add(describeNode(directory, spec, node));
        }
        if (json) {
            System.out.println(
                    ClusterDirectory.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(Map.of("nodes", nodes)));
            return;
        }
        String format = "%-12s %-8s %-8s %-8s %-9s %s%n";
        System.out.printf(format, "NAME", "ROLE", "STATE", "PID", "SQL PORT", "WEB PAGE");
        for (Map<String, @Nullable Object> node : nodes) {
            System.out.printf(
                    format,
                    node.get("name"),
                    node.get("role"),
                    node.get("pid") == null ? "stopped" : "running",
                    Objects.toString(node.get("pid"), "-"),
                    Objects.toString(node.get("sql_port"), "-"),
                    node.get("http_url"));
        }
    }

    @Command(name = "stop", description = "Stops every node, including paused ones. The data stays.")
    void stopCluster(
            @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = DIRECTORY_HELP) Path root)
            throws IOException, InterruptedException {
        int stoppedCount = new ClusterLauncher(new ClusterDirectory(root)).stopCluster();
        System.out.println(stoppedCount == 0 ? "No node was running." : "Stopped " + stoppedCount + " nodes.");
    }

    /** Prints how to connect to worker and how to stop the cluster. */
    public static void printUsage(ClusterDirectory directory, NodeSpec worker) throws IOException {
        String command = System.getProperty("nyala.command", "nyala");
        String url = directory.getSqlUrl(worker);
        String password = directory.readAdminPassword();
        // Other users of the machine can read the arguments of a process, but not its environment.
        System.out.printf("  Connect:  NYALA_URL=%s %s sql%n", url, command);
        System.out.printf("       or:  PGPASSWORD=%s psql %s%n", password, url.replace(":" + password + "@", "@"));
        System.out.printf("  Web page: %s%n", directory.getHttpUrl(worker));
        System.out.printf("  Stop:     %s cluster stop --dir %s%n", command, directory.getRoot());
    }

    /** Returns when the workers have copied all data files. */
    private static ClusterSpec restoreCluster(ClusterDirectory directory, ClusterOptions options, BackupReader backup)
            throws IOException, InterruptedException, SQLException {
        backup.checkHasDataFiles();
        long repairRate = Settings.load(NodeRole.WORKER, null, options.settings())
                .findValue(DaemonSetting.REPAIR_RATE)
                .orElse(StorageConfig.REPAIR_RATE_PER_DISK);
        ClusterLauncher launcher = new ClusterLauncher(directory);
        launcher.seedCluster(options, backup);
        ClusterSpec spec = launcher.startCluster(options);
        String url = "jdbc:postgresql://%s:%d/%s"
                .formatted(
                        ClusterDirectory.HOST,
                        spec.getNodes(NodeRole.WORKER).getFirst().getSqlPort(),
                        ClusterDirectory.DATABASE_NAME);
        try (Connection connection =
                DriverManager.getConnection(url, ClusterDirectory.ADMIN_NAME, directory.readAdminPassword())) {
            FileHandover handover = new FileHandover(connection, RestoredState.BACKUP_MEMBER_NAME, repairRate);
            handover.awaitOtherMembers("Restoring");
            // A set that has members and still names the backup has a file that could not be copied.
            backup.checkFileContents(handover.listFileIds());
            handover.awaitReplication(
                    "Restoring",
                    Math.min(
                            ReplicaPlacement.REPLICA_COUNT,
                            spec.getNodes(NodeRole.WORKER).size()));
        }
        return spec;
    }

    private static Map<String, @Nullable Object> describeNode(
            ClusterDirectory directory, ClusterSpec spec, NodeSpec node) throws IOException {
        Optional<ProcessHandle> process = new NodeProcess(directory, node).findProcess();
        boolean worker = node.role() == NodeRole.WORKER;
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("name", node.name());
        fields.put("role", node.role().getLabel());
        fields.put("pid", process.map(ProcessHandle::pid).orElse(null));
        fields.put("running", process.isPresent());
        fields.put("data_directory", directory.getDataDirectory(node).toString());
        fields.put(
                "storage_directories",
                worker
                        ? directory.getStorageDirectories(spec, node).stream()
                                .map(Path::toString)
                                .toList()
                        : null);
        fields.put("sql_port", worker ? node.getSqlPort() : null);
        fields.put("sql_url", worker ? directory.getSqlUrl(node) : null);
        fields.put("http_url", directory.getHttpUrl(node));
        fields.put(
                "import_directory", worker ? directory.getImportDirectory(node).toString() : null);
        fields.put("log_file", directory.getLogFile(node).toString());
        return fields;
    }

    private static long parseHeapSize(String text) {
        try {
            long heapBytes = ValueParsers.parseSize(text);
            if (heapBytes < MIN_HEAP_BYTES) {
                throw new IllegalArgumentException("expected at least 64m");
            }
            return heapBytes;
        } catch (IllegalArgumentException e) {
            throw ClusterSpec.createError("invalid value \"" + text + "\" for --heap: " + e.getMessage());
        }
    }
}
