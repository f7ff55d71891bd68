package io.nyala.benchmark.disk;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.common.FileTrees;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "refill",
        description =
                "Times the refill of one of three workers with 12 emulated hard disks each, and queries beside it. Needs Linux and gcc.",
        showDefaultValues = true)
public final class RefillCommand implements Callable<Integer> {
    private static final int SESSION_COUNT = 48;
    private static final int FILES_PER_SCAN = 4;
    private static final List<ColdQuery> QUERY_MIX = List.of(
            ColdQuery.LOOKUP,
            ColdQuery.LOOKUP,
            ColdQuery.ABSENT_KEY,
            ColdQuery.SELECTIVE_FILTER,
            ColdQuery.THREE_COLUMNS);

    @Option(names = "--dir", required = true, description = "A new directory for the cluster.")
    private Path directory = Path.of("");

    @Option(names = "--base-port")
    private int basePort = 15_432;

    @Option(names = "--files", description = "The number of files, of 125 MB each.")
    private int fileCount = 200;

    @Option(names = "--rate", description = "Cold queries per second: lookups, and scans of four files.")
    private double queriesPerSecond = 15;

    @Option(names = "--seconds", description = "The duration of the warm-up, and of the queries before the refill.")
    private int baselineSeconds = 20;

    private final Map<ColdQuery, List<String>> expectedValues = new EnumMap<>(ColdQuery.class);
    private final BlockingQueue<Connection> sessions = new LinkedBlockingQueue<>();

    @Override
    public Integer call() throws Exception {
        Path root = Files.createDirectories(directory.toAbsolutePath());
        DiskEmulator emulator = new DiskEmulator(root);
        Path samplePath = ShipmentFiles.writeSample(root.resolve("sample.parquet"), 8);
        try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(
                BenchmarkCluster.getOwnCommand(),
                root.resolve("cluster"),
                3,
                List.of(
                        "--catalog-replicas=1",
                        "--heap=2g",
                        "--disks=12",
                        "--base-port=" + basePort,
                        "--set=compaction-delay=24h"),
                emulator.getEnvironment())) {
            ShipmentFiles.importFiles(cluster, samplePath, fileCount, true);
            List<BenchmarkCluster.Worker> workers = cluster.listWorkers();
            for (int index = 0; index < SESSION_COUNT; index++) {
                sessions.add(
                        BenchmarkCluster.openConnection(workers.get(index % 2).sqlUrl()));
            }
            for (ColdQuery query : QUERY_MIX) {
                expectedValues.put(
                        query,
                        TimedResult.runQuery(sessions.element(), formatStatement(query, 0))
                                .values());
            }
            emulator.setModel(DiskModel.HDD);
            BenchmarkCluster.Worker target = workers.getLast();
            ProcessHandle process = ProcessHandle.of(target.pid()).orElseThrow();
            process.destroyForcibly();
            process.onExit().get();
            for (String phase : List.of("Warm-up", "Two workers alone")) {
                long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(baselineSeconds);
                runQueries(phase, emulator, () -> System.nanoTime() - endNanos > 0);
            }
            FileTrees.deleteTree(root.resolve("cluster/data").resolve(target.name()));
            try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
                Future<String> refill =
                        executor.submit(() -> measureRefill(cluster, target.name(), Files.size(samplePath)));
                runQueries("During the refill", emulator, refill::isDone);
                System.out.println(refill.get());
            }
        } finally {
            for (Connection session : sessions) {
                session.close();
            }
        }
        return 0;
    }

    private String measureRefill(BenchmarkCluster cluster, String targetName, long fileBytes) throws Exception {
        long startNanos = System.nanoTime();
        Path dataDirectory = directory.resolve("cluster/data").resolve(targetName);
        FutureTask<Double> steadyRate =
                new FutureTask<>(() -> measureSteadyRate(dataDirectory.toFile(), fileCount * fileBytes));
        Thread.ofPlatform().daemon().start(steadyRate);
        cluster.runCommand("start-node", List.of(targetName));
        BenchmarkCluster.Worker target = cluster.listWorkers().getLast();
        String sql = "SELECT sum(replica_count) >= %d FROM system.disks WHERE node_name = '%s'"
                .formatted(fileCount, target.name());
        try (Connection connection = BenchmarkCluster.openConnection(target.sqlUrl())) {
            while (!TimedResult.runQuery(connection, sql).values().equals(List.of("t"))) {
                Thread.sleep(200);
            }
        }
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        double byteCount = (double) (fileCount * fileBytes);
        return "Start and refill of %.1f GB: %.1f s, %.0f MB/s; from 10%% to 90%% of the bytes: %.0f MB/s"
                .formatted(byteCount / 1e9, elapsedSeconds, byteCount / elapsedSeconds / 1e6, steadyRate.get() / 1e6);
    }

    /** Returns the bytes per second at which dataDirectory grows from 10% to 90% of totalBytes. */
    private static double measureSteadyRate(File dataDirectory, long totalBytes) throws InterruptedException {
        long startBytes = waitUntilSize(dataDirectory, totalBytes / 10);
        long startNanos = System.nanoTime();
        long endBytes = waitUntilSize(dataDirectory, totalBytes / 10 * 9);
        return (endBytes - startBytes) * 1e9 / (System.nanoTime() - startNanos);
    }

    private static long waitUntilSize(File tree, long minBytes) throws InterruptedException {
        while (true) {
            long sizeBytes = measureSize(tree);
            if (sizeBytes >= minBytes) {
                return sizeBytes;
            }
            Thread.sleep(200);
        }
    }

    /** Unlike Files.walk, this tolerates files that are renamed meanwhile. */
    private static long measureSize(File tree) {
        File[] children = tree.listFiles();
        return children == null
                ? tree.length()
                : Arrays.stream(children).mapToLong(RefillCommand::measureSize).sum();
    }

    /** Every phase has the same queries and Poisson arrivals. A latency counts from the arrival. */
    private void runQueries(String phase, DiskEmulator emulator, BooleanSupplier isDone) throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        List<Future<Double>> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (long dueNanos = System.nanoTime();
                    !isDone.getAsBoolean();
                    dueNanos += (long) (1e9 * random.nextExponential() / queriesPerSecond)) {
                TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
                int firstFileIndex = results.size() % (fileCount / FILES_PER_SCAN) * FILES_PER_SCAN;
                if (firstFileIndex == 0) {
                    emulator.evictPages();
                }
                long arrivalNanos = dueNanos;
                ColdQuery query = QUERY_MIX.get(random.nextInt(QUERY_MIX.size()));
                int fileIndex = firstFileIndex + (query == ColdQuery.LOOKUP ? random.nextInt(FILES_PER_SCAN) : 0);
                results.add(executor.submit(() -> {
                    Connection session = sessions.take();
                    try {
                        TimedResult.runQuery(session, formatStatement(query, fileIndex))
                                .checkValues(expectedValues.getOrDefault(query, List.of()));
                    } finally {
                        sessions.add(session);
                    }
                    return (System.nanoTime() - arrivalNanos) / 1e6;
                }));
            }
        }
        List<Double> latencies = new ArrayList<>();
        for (Future<Double> result : results) {
            latencies.add(result.get());
        }
        latencies.sort(null);
        int count = latencies.size();
        System.out.printf(
                "%s: p50 %.0f ms, p90 %.0f ms, p99 %.0f ms, of %d%n",
                phase, latencies.get(count / 2), latencies.get(count * 9 / 10), latencies.get(count * 99 / 100), count);
    }

    private static String formatStatement(ColdQuery query, int firstFileIndex) {
        return query.formatStatement(firstFileIndex, query == ColdQuery.LOOKUP ? 1 : FILES_PER_SCAN);
    }
}
