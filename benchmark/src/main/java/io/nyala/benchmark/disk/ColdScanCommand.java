package io.nyala.benchmark.disk;

import static io.nyala.benchmark.disk.ShipmentFiles.MEASURE_COUNT;
import static io.nyala.benchmark.disk.ShipmentFiles.ROWS_PER_GROUP;
import static io.nyala.benchmark.disk.ShipmentFiles.ROWS_PER_PAGE;
import static io.nyala.benchmark.disk.TimedResult.runQuery;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.disk.DiskEmulator.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cold-scans",
        description = "Times queries of uncached files on one worker with emulated disks. Needs Linux and gcc.",
        showDefaultValues = true)
public final class ColdScanCommand implements Callable<Integer> {
    private static final int CONCURRENT_SCAN_COUNT = 8;
    private static final List<ColdQuery> TIMED_QUERIES =
            List.of(ColdQuery.LOOKUP, ColdQuery.ABSENT_KEY, ColdQuery.THREE_COLUMNS, ColdQuery.SELECTIVE_FILTER);

    @Option(names = "--dir", required = true, description = "A new directory for the cluster.")
    private Path directory = Path.of("");

    @Option(names = "--nyala", description = "The bin/nyala of the release to measure.")
    private @Nullable Path nyalaCommand;

    @Option(names = "--base-port")
    private int basePort = 15_432;

    @Option(names = "--disks", split = ",", description = "${COMPLETION-CANDIDATES}")
    private List<DiskModel> models = List.of(DiskModel.HDD, DiskModel.SSD);

    @Option(names = "--files", description = "The files per scan. The table has four times as many, all links to one.")
    private int fileCount = 24;

    @Option(names = "--row-groups", description = "The row groups per file, of 16 MB each.")
    private int rowGroupCount = 8;

    @Option(
            names = "--rounds",
            description = "Only the first round of the first disk also reads footers and checksums.")
    private int roundCount = 3;

    @Option(
            names = "--directories",
            description = "With more than one, each storage directory is one emulated disk, without stripes.")
    private int directoryCount = 1;

    @Override
    public Integer call() throws Exception {
        Path root = Files.createDirectories(directory.toAbsolutePath());
        DiskEmulator emulator = new DiskEmulator(root);
        List<String> options = new ArrayList<>(
                List.of("--catalog-replicas=1", "--heap=2g", "--base-port=" + basePort, "--set=compaction-delay=24h"));
        if (directoryCount > 1) {
            options.add("--disks=" + directoryCount);
        }
        try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(
                nyalaCommand == null ? BenchmarkCluster.getOwnCommand() : nyalaCommand,
                root.resolve("cluster"),
                1,
                options,
                emulator.getEnvironment())) {
            BenchmarkCluster.Worker worker = cluster.listWorkers().getFirst();
            try (Connection connection = BenchmarkCluster.openConnection(worker.sqlUrl())) {
                Path samplePath = ShipmentFiles.writeSample(root.resolve("sample.parquet"), rowGroupCount);
                ShipmentFiles.importFiles(cluster, samplePath, TIMED_QUERIES.size() * fileCount + 1, true);
                long fileBytes = Files.size(samplePath);
                for (int index = 0; index < 40; index++) {
                    for (ColdQuery query : TIMED_QUERIES) {
                        runQuery(connection, query.formatStatement(TIMED_QUERIES.size() * fileCount, 1));
                    }
                }
                for (DiskModel model : models) {
                    emulator.setModel(model);
                    for (int round = 0; round < roundCount; round++) {
                        emulator.evictPages();
                        for (ColdQuery query : TIMED_QUERIES) {
                            measureQuery(connection, emulator, model, query, fileBytes);
                        }
                        measureInterference(connection, emulator, model, worker.sqlUrl());
                    }
                }
            }
        }
        System.out.println("Reads that blocked a query thread: " + emulator.getValue(Field.QUERY_THREAD_WAITS));
        return 0;
    }

    private void measureQuery(
            Connection connection, DiskEmulator emulator, DiskModel model, ColdQuery query, long fileBytes)
            throws SQLException {
        int filesPerQuery = query == ColdQuery.LOOKUP ? 1 : fileCount;
        int queryCount = fileCount / filesPerQuery;
        long initialBytes = emulator.getValue(Field.DISK_BYTES);
        long[] initialBusyNanos = emulator.getBusyNanos();
        double coldMillis = 0;
        double cachedMillis = 0;
        for (int index = 0; index < queryCount; index++) {
            String sql = query.formatStatement(TIMED_QUERIES.indexOf(query) * fileCount + index, filesPerQuery);
            TimedResult cold = runQuery(connection, sql);
            TimedResult cached = runQuery(connection, sql).checkValues(cold.values());
            coldMillis += cold.elapsedMillis() / queryCount;
            cachedMillis += cached.elapsedMillis() / queryCount;
        }
        double bytesPerFile = (double) (emulator.getValue(Field.DISK_BYTES) - initialBytes) / fileCount;
        long[] busyNanos = emulator.getBusyNanos();
        double busiestMillis = IntStream.range(0, busyNanos.length)
                .mapToDouble(index -> (busyNanos[index] - initialBusyNanos[index]) / 1e6)
                .max()
                .orElseThrow();
        Demand demand = computeDemand(connection, query, fileBytes);
        double diskMillis = filesPerQuery * model.computeRooflineMillis(demand.seekCount, demand.byteCount);
        System.out.printf(
                "%s %s: cold %.0f ms, cached %.0f ms, disk roofline %.0f ms, busiest disk %.0f ms; %.2f MB per file, minimum %.2f%n",
                model,
                query,
                coldMillis,
                cachedMillis,
                diskMillis,
                busiestMillis / queryCount,
                bytesPerFile / 1e6,
                demand.byteCount / 1e6);
    }

    /** The least that a query must read of one file, without metadata. It seeks once per column chunk. */
    private record Demand(double seekCount, double byteCount) {}

    private Demand computeDemand(Connection connection, ColdQuery query, long fileBytes) throws SQLException {
        double columnBytes = (double) Double.BYTES * ROWS_PER_GROUP * rowGroupCount;
        return switch (query) {
            case LOOKUP ->
                new Demand(3 + MEASURE_COUNT, (double) fileBytes * ROWS_PER_PAGE / ROWS_PER_GROUP / rowGroupCount);
            case ABSENT_KEY -> new Demand(rowGroupCount, 4096.0 * rowGroupCount);
            case THREE_COLUMNS -> new Demand(3 * rowGroupCount, 3 * columnBytes);
            case ALL_MEASURES -> new Demand(rowGroupCount, MEASURE_COUNT * columnBytes);
            case SELECTIVE_FILTER -> {
                List<String> counts = runQuery(
                                connection,
                                "SELECT count(DISTINCT (id - 1) / %d), count(DISTINCT (id - 1) / %d) FROM shipments WHERE file_index = %d AND %s"
                                        .formatted(
                                                ROWS_PER_GROUP,
                                                ROWS_PER_PAGE,
                                                TIMED_QUERIES.size() * fileCount,
                                                query.condition))
                        .values();
                yield new Demand(
                        rowGroupCount + 2 * Double.parseDouble(counts.getFirst()),
                        columnBytes + 2 * Double.parseDouble(counts.getLast()) * Double.BYTES * ROWS_PER_PAGE);
            }
        };
    }

    private void measureInterference(Connection connection, DiskEmulator emulator, DiskModel model, String url)
            throws Exception {
        emulator.evictPages();
        int filesPerScan = Math.ceilDiv(2 * fileCount, CONCURRENT_SCAN_COUNT);
        long initialBytes = emulator.getValue(Field.DISK_BYTES);
        long startNanos = System.nanoTime();
        List<Double> lookupMillis = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<TimedResult>> scans = new ArrayList<>();
            for (int index = 0; index < CONCURRENT_SCAN_COUNT; index++) {
                String sql = ColdQuery.ALL_MEASURES.formatStatement(fileCount + index * filesPerScan, filesPerScan);
                scans.add(executor.submit(() -> {
                    try (Connection scanConnection = BenchmarkCluster.openConnection(url)) {
                        return runQuery(scanConnection, sql);
                    }
                }));
            }
            do {
                lookupMillis.add(runQuery(connection, ColdQuery.LOOKUP.formatStatement(lookupMillis.size(), 1))
                        .elapsedMillis());
            } while (lookupMillis.size() < fileCount && !scans.stream().allMatch(Future::isDone));
            for (Future<TimedResult> scan : scans) {
                scan.get();
            }
        }
        lookupMillis.sort(null);
        System.out.printf(
                "%s LOOKUP beside %d scans of %.0f MB/s together: median %.0f ms, maximum %.0f ms, of %d%n",
                model,
                CONCURRENT_SCAN_COUNT,
                1e3
                        * (double) (emulator.getValue(Field.DISK_BYTES) - initialBytes)
                        / (double) (System.nanoTime() - startNanos),
                lookupMillis.get(lookupMillis.size() / 2),
                lookupMillis.getLast(),
                lookupMillis.size());
    }
}
