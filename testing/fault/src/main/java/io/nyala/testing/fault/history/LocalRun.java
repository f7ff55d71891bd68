package io.nyala.testing.fault.history;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterOptions;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.testing.fault.network.ProxiedCluster;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Records one history on a new local cluster under a seeded fault schedule.
 *
 * @param kinds the faults to draw from, besides those of a combined round; FULL_DISK mounts file systems, and requires root
 * @param extraSettings daemon settings by key, which override those of the run
 */
record LocalRun(
        Path directory,
        long seed,
        Duration duration,
        List<FaultKind> kinds,
        ScheduleMode mode,
        int workerCount,
        Map<String, String> extraSettings) {
    private static final int CATALOG_REPLICA_COUNT = 3;
    private static final long HEAP_BYTES = 512L << 20;
    /** Longer than every bound that the checker applies. */
    static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(75);
    /** Makes repair, compaction and deletion happen within a run, and turns the dispatch records on. */
    static final Map<String, String> SETTINGS = Map.of(
            DaemonSetting.LOG_LEVEL.key(), "debug",
            DaemonSetting.REPAIR_DELAY.key(), "5s",
            DaemonSetting.COMPACTION_DELAY.key(), "10s",
            DaemonSetting.DELETION_GRACE_PERIOD.key(), "90s");

    /** Returns the history file. */
    Path recordHistory() throws IOException, InterruptedException, SQLException {
        Map<String, String> settings = new HashMap<>(SETTINGS);
        settings.putAll(extraSettings);
        ClusterOptions options = new ClusterOptions(workerCount, CATALOG_REPLICA_COUNT, null, HEAP_BYTES, settings);
        Path file = directory.resolve("history.jsonl");
        List<Path> volumes = new ArrayList<>();
        if (mode != ScheduleMode.SINGLE && kinds.contains(FaultKind.FOREIGN_DISK)) {
            createForeignCluster(settings);
        }
        try {
            if (kinds.contains(FaultKind.FULL_DISK)) {
                for (NodeSpec node : ClusterSpec.create(options).nodes()) {
                    Path volume = new ClusterDirectory(directory).getDataDirectory(node);
                    Disks.mountVolume(volume);
                    volumes.add(volume);
                }
            }
            try (ProxiedCluster cluster =
                            ProxiedCluster.start(directory, workerCount, CATALOG_REPLICA_COUNT, HEAP_BYTES, settings);
                    HistoryFile history = new HistoryFile(file, seed, true)) {
                runWorkload(cluster, history);
            }
        } finally {
            for (Path volume : volumes) {
                Disks.unmountVolume(volume);
            }
        }
        return file;
    }

    /** It has the same node names, secrets and tables, so that only its id keeps it from answering the clients. */
    private void createForeignCluster(Map<String, String> settings) throws IOException, SQLException {
        Path root = directory.resolve(Disks.FOREIGN_CLUSTER);
        try (LocalCluster nodes = LocalCluster.start(root, workerCount, CATALOG_REPLICA_COUNT, HEAP_BYTES, settings);
                HistoryFile history = new HistoryFile(root.resolve("history.jsonl"), seed, false)) {
            Workload workload = new Workload(history, listEndpoints(nodes), seed, STATEMENT_TIMEOUT, true);
            workload.startClients();
            workload.stopClients();
        }
        for (String fileName : List.of("secret", "admin-password")) {
            Files.copy(root.resolve(fileName), directory.resolve(fileName), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    static List<WorkerUri> listEndpoints(LocalCluster nodes) {
        return IntStream.range(0, nodes.getWorkerNames().size())
                .mapToObj(index -> new WorkerUri(nodes.getWorkerNames().get(index), URI.create(nodes.getSqlUrl(index))))
                .toList();
    }

    private void runWorkload(ProxiedCluster cluster, HistoryFile history) throws InterruptedException, SQLException {
        LocalCluster nodes = cluster.nodes();
        List<String> workerNames = nodes.getWorkerNames();
        ActivityCounters counters = new ActivityCounters(nodes);
        FaultSchedule schedule = new FaultSchedule(seed, kinds, mode, workerNames, nodes.getCatalogNames());
        FaultInjector injector = new FaultInjector(cluster, history);
        Workload workload = new Workload(
                history, listEndpoints(nodes), seed, STATEMENT_TIMEOUT, mode == ScheduleMode.COMBINED_SYNC);
        workload.startClients();
        Instant deadline = Instant.now().plus(duration);
        boolean isRecovered = true;
        while (isRecovered && Instant.now().isBefore(deadline)) {
            Thread.sleep(schedule.drawGap());
            counters.sampleWorkers(injector.getWorkerNames());
            isRecovered = injector.runRound(schedule.drawRound());
        }
        workload.stopClients();
        if (isRecovered) {
            workload.runFinalReads(injector.getWorkerNames()::contains);
            history.appendEvent(counters.createEvent(injector.getWorkerNames()));
        }
        workerNames.forEach(name -> history.appendEvent(DispatchRecords.parseLog(name, nodes.readLog(name))));
    }
}
