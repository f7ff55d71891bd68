package io.nyala.benchmark.metadata;

import io.nyala.cli.cluster.NodeSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The disk, memory, threads and processor time of idle workers. It reads /proc, so it needs Linux. */
final class FootprintMeasurements {
    private static final Duration IDLE_WINDOW = Duration.ofSeconds(10);
    private static final int IDLE_WINDOW_COUNT = 4;
    private static final int HEAP_SAMPLE_COUNT = 3;

    private final MeasuredCluster cluster;
    private final RunLength length;
    private final Figures figures;

    FootprintMeasurements(MeasuredCluster cluster, RunLength length, Figures figures) {
        this.cluster = cluster;
        this.length = length;
        this.figures = figures;
    }

    void measureMetadata() throws Exception {
        long partitionCount;
        try (Connection connection = cluster.openConnection(cluster.workers.getFirst())) {
            partitionCount =
                    Long.parseLong(MeasuredCluster.executeSql(connection, "SELECT count(*) FROM system.partitions")
                            .getFirst());
            figures.addFigure(
                    "Workers, tables, partitions",
                    cluster.workers.size() + ", "
                            + MeasuredCluster.executeSql(connection, "SHOW TABLES")
                                    .size() + ", " + partitionCount);
        }
        figures.addDistribution(
                "Metadata directory of a worker, per partition",
                MeasuredCluster.mapNodes(
                        cluster.workers,
                        worker -> (double) Figures.measureDirectoryBytes(cluster.directory
                                        .getDataDirectory(worker)
                                        .resolve("metadata"))
                                / partitionCount),
                "B");
        figures.addDistribution(
                "Live heap of a whole worker, metadata included",
                MeasuredCluster.mapNodes(
                        cluster.workers.reversed().stream()
                                .limit(HEAP_SAMPLE_COUNT)
                                .toList(),
                        this::measureLiveHeap),
                "MB");
    }

    /** Skips one window, and then takes one sample of the processor time per worker and window. */
    void measureIdleWorkers(String condition) throws Exception {
        length.sleepFor(IDLE_WINDOW);
        List<Double> percentages = new ArrayList<>();
        List<Duration> before = MeasuredCluster.mapNodes(cluster.workers, this::readProcessorTime);
        for (int window = 0; window < IDLE_WINDOW_COUNT; window++) {
            length.sleepFor(IDLE_WINDOW);
            List<Duration> after = MeasuredCluster.mapNodes(cluster.workers, this::readProcessorTime);
            for (int index = 0; index < after.size(); index++) {
                percentages.add(100.0
                        * (double) after.get(index).minus(before.get(index)).toMillis()
                        / (double) length.scaleDuration(IDLE_WINDOW).toMillis());
            }
            before = after;
        }
        figures.addDistribution("Idle worker " + condition + ": processor", percentages, "% of a core");
        figures.addDistribution(
                "Idle worker " + condition + ": private memory",
                MeasuredCluster.mapNodes(cluster.workers, worker -> readStatusField(worker, "RssAnon:") / 1024),
                "MB");
        figures.addDistribution(
                "Idle worker " + condition + ": threads",
                MeasuredCluster.mapNodes(cluster.workers, worker -> readStatusField(worker, "Threads:")),
                "");
    }

    private Duration readProcessorTime(NodeSpec worker) throws IOException {
        return cluster.getProcess(worker).info().totalCpuDuration().orElseThrow();
    }

    private double readStatusField(NodeSpec worker, String field) throws IOException {
        return Files.readAllLines(Path.of(
                        "/proc", Long.toString(cluster.getProcess(worker).pid()), "status"))
                .stream()
                .filter(line -> line.startsWith(field))
                .mapToDouble(line -> Double.parseDouble(line.replaceAll("\\D", "")))
                .findFirst()
                .orElseThrow();
    }

    /** The class histogram follows a full collection, and its last line ends with the total bytes. */
    private double measureLiveHeap(NodeSpec worker) throws IOException {
        Process jcmd = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                        Long.toString(cluster.getProcess(worker).pid()),
                        "GC.class_histogram")
                .start();
        String histogram = new String(jcmd.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        return Double.parseDouble(histogram.substring(histogram.lastIndexOf(' '))) / (1 << 20);
    }
}
