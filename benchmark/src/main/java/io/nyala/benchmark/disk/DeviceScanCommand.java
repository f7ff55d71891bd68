package io.nyala.benchmark.disk;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "device-scans",
        description = "Times queries of more data than fits in memory, on one worker and the real device. Needs Linux.",
        showDefaultValues = true)
public final class DeviceScanCommand implements Callable<Integer> {
    private static final int READER_COUNT = 32;

    @Option(names = "--dir", required = true, description = "A new directory on the device.")
    private Path directory = Path.of("");

    @Option(names = "--base-port")
    private int basePort = 15_432;

    @Option(names = "--files", description = "The number of files, of 125 MB each.")
    private int fileCount = 128;

    @Option(names = "--rounds")
    private int roundCount = 3;

    @Option(names = "--evict", description = "Evicts the files from the page cache before each query, with dd.")
    private boolean evictsFiles;

    @Override
    public Integer call() throws Exception {
        Path root = Files.createDirectories(directory.toAbsolutePath());
        Path samplePath = ShipmentFiles.writeSample(root.resolve("sample.parquet"), 8);
        try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(
                root.resolve("cluster"),
                1,
                List.of(
                        "--catalog-replicas=1",
                        "--heap=1g",
                        "--base-port=" + basePort,
                        "--set=compaction-delay=24h"))) {
            ShipmentFiles.importFiles(cluster, samplePath, fileCount, false);
            long fileBytes = Files.size(samplePath);
            List<Path> paths;
            try (Stream<Path> stream = Files.find(
                    root.resolve("cluster/data/worker-1/files"),
                    3,
                    (_, attributes) -> attributes.size() == fileBytes)) {
                paths = stream.toList();
            }
            BenchmarkCluster.Worker worker = cluster.listWorkers().getFirst();
            try (Connection connection = BenchmarkCluster.openConnection(worker.sqlUrl())) {
                Map<ColdQuery, List<String>> expectedValues = new EnumMap<>(ColdQuery.class);
                for (int round = 0; round < roundCount; round++) {
                    double bytesPerSecond = measureDevice(paths);
                    System.out.printf("Concurrent direct reads of 1 MiB: %.0f MB/s%n", bytesPerSecond / 1e6);
                    for (ColdQuery query :
                            List.of(ColdQuery.ALL_MEASURES, ColdQuery.SELECTIVE_FILTER, ColdQuery.THREE_COLUMNS)) {
                        runDd(evictsFiles ? paths : List.of(), "iflag=nocache", "count=0");
                        TimedResult result = measureQuery(connection, worker, query, bytesPerSecond);
                        result.checkValues(expectedValues.computeIfAbsent(query, _ -> result.values()));
                    }
                }
            }
        }
        return 0;
    }

    private TimedResult measureQuery(
            Connection connection, BenchmarkCluster.Worker worker, ColdQuery query, double bytesPerSecond)
            throws IOException, SQLException {
        long initialBytes = getDeviceBytes(worker);
        double initialCpuSeconds = worker.getCpuSeconds();
        TimedResult result = TimedResult.runQuery(connection, query.formatStatement(0, fileCount));
        double byteCount = (double) (getDeviceBytes(worker) - initialBytes);
        System.out.printf(
                "%s: %.0f ms, device roofline %.0f ms, processor time %.0f ms; %.1f MB per file from the device%n",
                query,
                result.elapsedMillis(),
                1e3 * byteCount / bytesPerSecond,
                1e3 * (worker.getCpuSeconds() - initialCpuSeconds),
                byteCount / fileCount / 1e6);
        return result;
    }

    private static long getDeviceBytes(BenchmarkCluster.Worker worker) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + worker.pid() + "/io")).stream()
                .filter(line -> line.startsWith("read_bytes: "))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                .sum();
    }

    /** Returns the bytes per second of concurrent reads that bypass the page cache. */
    private static double measureDevice(List<Path> paths) throws IOException {
        List<Path> readPaths = paths.stream().limit(READER_COUNT).toList();
        long startNanos = System.nanoTime();
        runDd(readPaths, "iflag=direct", "bs=1M");
        return 1e9
                * (double) (readPaths.size() * Files.size(paths.getFirst()))
                / (double) (System.nanoTime() - startNanos);
    }

    /** Runs one process per path, all at once. */
    private static void runDd(List<Path> paths, String flagOperand, String sizeOperand) throws IOException {
        List<Process> processes = new ArrayList<>();
        for (Path path : paths) {
            processes.add(
                    new ProcessBuilder("dd", "if=" + path, "of=/dev/null", flagOperand, sizeOperand, "status=none")
                            .inheritIO()
                            .start());
        }
        for (Process process : processes) {
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException("dd with " + flagOperand + " exited with status " + process.exitValue());
            }
        }
    }
}
