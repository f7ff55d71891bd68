package io.nyala.benchmark.metadata;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.FreightLoader;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.common.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures how metadata and membership behave at full size, under checked query load. */
@Command(
        name = "metadata",
        description =
                "Starts and loads a cluster unless it is there, and measures changes, faults, outages and the footprint of its workers")
public final class MetadataCommand implements Callable<Integer> {
    enum Step {
        IDLE,
        FOOTPRINT,
        BASELINE,
        BYTES,
        SYNC,
        VISIBILITY,
        CATCH_UP,
        PLANNING,
        HEALTH,
        DEATH,
        FAILOVER,
        FROZEN_COORDINATOR,
        HEALTH_OUTAGE,
        CATALOG_OUTAGE,
        OUTAGE,
        RESTART,
        IDLE_AFTER_LOAD,
        /** Drops the largest table, so the data must be loaded again afterwards. */
        DROP,
        GROWTH
    }

    @Option(names = "--dir", required = true, description = "Holds the cluster and its data, as for freight local")
    private Path directory = Path.of("");

    @Option(names = "--workers", description = "At least 8; default ${DEFAULT-VALUE}")
    private int workerCount = 250;

    @Option(names = "--scale", description = "Of the freight data; default ${DEFAULT-VALUE}")
    private double scale = 0.1;

    @Option(names = "--small", description = "Leaves out the cold tables, for a rehearsal")
    private boolean isSmall;

    @Option(names = "--rate", description = "Queries per second beside the measurements; default ${DEFAULT-VALUE}")
    private double rate = 60;

    @Option(names = "--outage-seconds", description = "Default ${DEFAULT-VALUE}")
    private int outageSeconds = 300;

    @Option(
            names = "--growth-partitions",
            split = ",",
            description = "The sizes of the step GROWTH; default ${DEFAULT-VALUE}")
    private List<Integer> growthPartitionCounts = List.of(2_000_000, 20_000_000);

    @Option(names = "--steps", split = ",", description = "Runs only these of ${COMPLETION-CANDIDATES}")
    private List<Step> steps = List.of(Step.values());

    @Option(names = "--cluster-argument", description = "Passed on to nyala cluster start")
    private List<String> clusterArguments = new ArrayList<>();

    @Option(names = "--keep-running", description = "Leaves the cluster running")
    private boolean keepsRunning;

    @Mixin
    private RunLength length = new RunLength();

    private final Figures figures = new Figures();
    private boolean hasFailed;

    @Override
    public Integer call() throws Exception {
        System.setProperty("org.slf4j.simpleLogger.log.org.apache.ratis", "warn");
        try {
            if (steps.stream().anyMatch(step -> step != Step.GROWTH)) {
                measureCluster();
            }
            for (int partitionCount : steps.contains(Step.GROWTH) ? growthPartitionCounts : List.<Integer>of()) {
                Path growthDirectory = Files.createTempDirectory(Files.createDirectories(directory), "growth-");
                new GrowthMeasurement(growthDirectory, partitionCount, length, figures).measureGrowth();
                FileTrees.deleteTree(growthDirectory);
            }
        } finally {
            figures.printAll();
        }
        return hasFailed ? 1 : 0;
    }

    private void measureCluster() throws Exception {
        FreightData data = new FreightData(1, scale, !isSmall);
        List<String> arguments = Stream.concat(Stream.of("--catalog-replicas=3"), clusterArguments.stream())
                .toList();
        BenchmarkCluster launched = BenchmarkCluster.startCluster(directory.resolve("cluster"), workerCount, arguments);
        try {
            FreightLoader.loadLocalCluster(data, launched, directory, null);
            MeasuredCluster cluster = new MeasuredCluster(launched, directory.resolve("cluster"));
            for (Step step : steps) {
                try {
                    runStep(step, cluster, data);
                } catch (SQLException | ExecutionException | TimeoutException | IOException e) {
                    figures.addFigure("Step " + step + " FAILED", e.toString());
                    hasFailed = true;
                    cluster.startAllNodes();
                }
            }
        } finally {
            if (!keepsRunning) {
                launched.close();
            }
        }
    }

    private void runStep(Step step, MeasuredCluster cluster, FreightData data) throws Exception {
        QueryLoad load = new QueryLoad(cluster, data, rate, figures);
        ChangeMeasurements changes = new ChangeMeasurements(cluster, length, figures);
        OutageMeasurements outages = new OutageMeasurements(cluster, length, figures);
        FootprintMeasurements footprint = new FootprintMeasurements(cluster, length, figures);
        switch (step) {
            case IDLE -> footprint.measureIdleWorkers("after start");
            case IDLE_AFTER_LOAD -> footprint.measureIdleWorkers("after load");
            case FOOTPRINT -> footprint.measureMetadata();
            case BASELINE -> {
                load.runBeside("while warming up", () -> length.sleepFor(Duration.ofSeconds(60)));
                load.runBeside("without a fault", () -> length.sleepFor(Duration.ofSeconds(30)));
            }
            case BYTES -> changes.measureBytes();
            case SYNC -> load.runBeside("beside the frozen workers", () -> changes.measureSyncAlter(20));
            case VISIBILITY -> load.runBeside("beside those changes", changes::measureVisibility);
            case CATCH_UP -> load.runBeside("beside that backlog", changes::measureCatchUp);
            case PLANNING -> load.runBeside("beside that planning", () -> changes.measurePlanning(data));
            case HEALTH -> load.runBeside("beside those faults", outages::measureHealthFaults);
            case DEATH -> {
                for (int victimCount : List.of(1, 50)) {
                    for (String signal : List.of("STOP", "KILL")) {
                        load.runBeside("beside that fault", () -> outages.measureDeathDetection(signal, victimCount));
                    }
                }
            }
            case FAILOVER -> load.runBeside("beside those failovers", outages::measureFailover);
            case FROZEN_COORDINATOR -> load.runBeside("beside that fault", outages::measureFrozenCoordinator);
            case HEALTH_OUTAGE -> measureOutage("without the health service", cluster.healthServices, load, outages);
            case CATALOG_OUTAGE -> measureOutage("without the catalog", cluster.catalogs, load, outages);
            case OUTAGE ->
                measureOutage(
                        "without both services",
                        Stream.concat(cluster.catalogs.stream(), cluster.healthServices.stream())
                                .toList(),
                        load,
                        outages);
            case RESTART -> load.runBeside("beside those restarts", () -> outages.measureRestarts("services up"));
            case DROP -> {
                try (Connection connection = cluster.openConnection(cluster.workers.getFirst())) {
                    Files.delete(directory.resolve("urls"));
                    changes.measureBytes(connection, "drop the table", "DROP TABLE sensor_readings");
                }
            }
            case GROWTH -> {}
        }
    }

    private void measureOutage(String condition, List<NodeSpec> services, QueryLoad load, OutageMeasurements outages)
            throws Exception {
        load.runBeside(
                "during " + outageSeconds + " s " + condition,
                () -> outages.measureServiceOutage(condition, services, Duration.ofSeconds(outageSeconds)));
    }
}
