package io.nyala.testing.fault.history;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterOptions;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.daemon.config.Setting;
import io.nyala.testing.fault.network.ProxiedCluster;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Records one history on a new local cluster under a seeded fault schedule.
 *
 * @param kinds the faults to draw from; FULL_DISK mounts file systems, and therefore requires root
 */
record LocalRun(Path directory, long seed, Duration duration, List<FaultKind> kinds) {
    private static final int WORKER_COUNT = 5;
    private static final int CATALOG_REPLICA_COUNT = 3;
    private static final long HEAP_BYTES = 512L << 20;
    /** Longer than every bound that the checker applies. */
    private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(75);
    /** Makes repair, compaction and deletion happen within a run, and turns the dispatch records on. */
    private static final Map<String, String> SETTINGS = Map.of(
            Setting.LOG_LEVEL.key(), "debug",
            Setting.REPAIR_DELAY.key(), "5s",
            Setting.COMPACTION_DELAY.key(), "10s",
            Setting.DELETION_GRACE_PERIOD.key(), "90s");

    /** Returns the history file. */
    Path recordHistory() throws IOException, InterruptedException, SQLException {
        ClusterOptions options = new ClusterOptions(WORKER_COUNT, CATALOG_REPLICA_COUNT, null, HEAP_BYTES, SETTINGS);
        Path file = directory.resolve("history.jsonl");
        List<Path> volumes = new ArrayList<>();
        try {
            if (kinds.contains(FaultKind.FULL_DISK)) {
                for (NodeSpec node : ClusterSpec.create(options).nodes()) {
                    Path volume = new ClusterDirectory(directory).getDataDirectory(node);
                    Disks.mountVolume(volume);
                    volumes.add(volume);
                }
            }
            try (ProxiedCluster cluster =
                            ProxiedCluster.start(directory, WORKER_COUNT, CATALOG_REPLICA_COUNT, HEAP_BYTES, SETTINGS);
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

    private void runWorkload(ProxiedCluster cluster, HistoryFile history) throws InterruptedException, SQLException {
        LocalCluster nodes = cluster.nodes();
        List<String> workerNames = nodes.getWorkerNames();
        List<Endpoint> endpoints = IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> new Endpoint(workerNames.get(index), URI.create(nodes.getSqlUrl(index))))
                .toList();
        FaultSchedule schedule = new FaultSchedule(seed, kinds, workerNames, nodes.getCatalogNames());
        FaultInjector injector = new FaultInjector(cluster, history);
        Workload workload = new Workload(history, endpoints, seed, STATEMENT_TIMEOUT);
        workload.startClients();
        Instant deadline = Instant.now().plus(duration);
        boolean isRecovered = true;
        while (isRecovered && Instant.now().isBefore(deadline)) {
            Thread.sleep(schedule.drawGap());
            isRecovered = injector.runRound(schedule.drawRound());
        }
        workload.stopClients();
        if (isRecovered) {
            workload.runFinalReads();
        }
        workerNames.forEach(name -> history.appendEvent(DispatchRecords.parseLog(name, nodes.readLog(name))));
    }
}
