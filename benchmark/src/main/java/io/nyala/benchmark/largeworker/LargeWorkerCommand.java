package io.nyala.benchmark.largeworker;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.cluster.BenchmarkCluster.Worker;
import io.nyala.common.FileTrees;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Separate workers share no lock and send no message, so their sum is the limit for one worker on the same processors. */
@Command(
        name = "large-worker",
        description = {
            "Compares the statements per second of one worker with those of separate small ones on the same processors.",
            "Needs taskset and idle processors. Exits with 1 unless the large worker reaches 80%% in each workload."
        })
public final class LargeWorkerCommand implements Callable<Integer> {
    private static final double MIN_SHARE = 0.8;
    private static final int PORTS_PER_CLUSTER = 20;

    private record Result(double rate, double busyProcessorCount) {
        String format() {
            return "%.0f/s on %.1f busy processors".formatted(rate, busyProcessorCount);
        }
    }

    @Option(names = "--nyala", description = "The command of the measured build. Default: this checkout's.")
    private Path nyalaCommand = BenchmarkCluster.getOwnCommand();

    @Option(names = "--processors", description = "Of the workers, counted from 0. Default: ${DEFAULT-VALUE}.")
    private int processorCount = 24;

    @Option(names = "--client-processors", description = "As taskset lists them. Default: ${DEFAULT-VALUE}.")
    private String clientProcessors = "26-31";

    @Option(names = "--small-workers", description = "0 measures only the large worker. Default: ${DEFAULT-VALUE}.")
    private int smallWorkerCount = 6;

    @Option(names = "--workloads", split = ",", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    private List<Workload> workloads = List.of(Workload.values());

    @Option(names = "--warmup-seconds", description = "Of the first workload. Default: ${DEFAULT-VALUE}.")
    private int warmupSeconds = 30;

    @Option(names = "--seconds", description = "Of each measurement, and of later warm-ups. Default: ${DEFAULT-VALUE}.")
    private int durationSeconds = 12;

    @Option(names = "--heap", description = "Of each worker. Default: ${DEFAULT-VALUE}.")
    private String heapSize = "12g";

    @Option(names = "--base-port", description = "Default: ${DEFAULT-VALUE}.")
    private int basePort = 10000;

    private final String password = UUID.randomUUID().toString();

    @Override
    public Integer call() throws Exception {
        Map<Workload, Result> small = smallWorkerCount == 0 ? Map.of() : measureClusters(smallWorkerCount);
        Map<Workload, Result> large = measureClusters(1);
        int exitStatus = 0;
        for (Workload workload : small.keySet()) {
            double share = Objects.requireNonNull(large.get(workload)).rate()
                    / small.get(workload).rate();
            System.out.printf("%s: %.2f%n", workload, share);
            exitStatus = share < MIN_SHARE ? 1 : exitStatus;
        }
        return exitStatus;
    }

    /** Runs clusterCount clusters of one worker, which divide the processors. */
    private Map<Workload, Result> measureClusters(int clusterCount) throws Exception {
        Path directory = Files.createTempDirectory("nyala-large-worker");
        List<BenchmarkCluster> clusters = new ArrayList<>();
        try {
            List<Worker> workers = new ArrayList<>();
            int width = processorCount / clusterCount;
            for (int index = 0; index < clusterCount; index++) {
                pinProcess(index * width + "-" + ((index + 1) * width - 1));
                int port = basePort + index * PORTS_PER_CLUSTER;
                clusters.add(BenchmarkCluster.startCluster(
                        nyalaCommand,
                        directory.resolve(Integer.toString(index)),
                        1,
                        List.of("--catalog-replicas=1", "--heap=" + heapSize, "--base-port=" + port)));
                workers.add(clusters.getLast().listWorkers().getFirst());
                createObjects(workers.getLast());
            }
            pinProcess(clientProcessors);
            Map<Workload, Result> results = new EnumMap<>(Workload.class);
            for (Workload workload : workloads) {
                Result result = measureWorkload(workload, workers, results.isEmpty() ? warmupSeconds : durationSeconds);
                System.out.printf("%s, %d x %d: %s%n", workload, clusterCount, width, result.format());
                results.put(workload, result);
            }
            return results;
        } finally {
            for (BenchmarkCluster cluster : clusters) {
                cluster.close();
            }
            FileTrees.deleteTree(directory);
        }
    }

    /** The nodes that this process starts inherit its processors. */
    private static void pinProcess(String processors) throws IOException, InterruptedException {
        String pid = Long.toString(ProcessHandle.current().pid());
        Process process = new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", processors, pid)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (process.waitFor() != 0) {
            throw new IOException("taskset cannot select the processors " + processors);
        }
    }

    private void createObjects(Worker worker) throws SQLException {
        int roleCount =
                workloads.stream().mapToInt(workload -> workload.roleCount).reduce(1, Math::max);
        try (Connection connection = BenchmarkCluster.openConnection(worker.sqlUrl());
                Statement statement = connection.createStatement()) {
            statement.execute(Workload.SETUP_SQL);
            statement.execute("GRANT SELECT, INSERT ON depots, shipments, scans TO PUBLIC");
            for (int roleIndex = 0; roleIndex < roleCount; roleIndex++) {
                statement.execute("CREATE ROLE analyst%d LOGIN PASSWORD '%s'".formatted(roleIndex, password));
            }
        }
    }

    private Result measureWorkload(Workload workload, List<Worker> workers, int discardedSeconds) throws Exception {
        List<Connection> connections = new ArrayList<>();
        LongAdder statementCount = new LongAdder();
        AtomicBoolean isStopped = new AtomicBoolean();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int index = 0; index < workload.sessionCount; index++) {
                connections.add(connectToWorker(workers.get(index % workers.size()), index, workload));
            }
            List<Future<?>> sessions = new ArrayList<>();
            for (Connection connection : connections) {
                sessions.add(threads.submit(() -> {
                    while (!isStopped.get()) {
                        workload.runStatement(connection);
                        statementCount.increment();
                    }
                    return null;
                }));
            }
            Result result;
            try {
                Thread.sleep(Duration.ofSeconds(discardedSeconds));
                result = sampleRate(statementCount, workers);
            } finally {
                isStopped.set(true);
            }
            for (Future<?> session : sessions) {
                session.get();
            }
            return result;
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    private Result sampleRate(LongAdder statementCount, List<Worker> workers) throws InterruptedException {
        double startCpuSeconds =
                workers.stream().mapToDouble(Worker::getCpuSeconds).sum();
        long startCount = statementCount.sum();
        long startNanos = System.nanoTime();
        Thread.sleep(Duration.ofSeconds(durationSeconds));
        double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
        return new Result(
                (double) (statementCount.sum() - startCount) / seconds,
                (workers.stream().mapToDouble(Worker::getCpuSeconds).sum() - startCpuSeconds) / seconds);
    }

    private Connection connectToWorker(Worker worker, int sessionIndex, Workload workload) throws SQLException {
        URI uri = URI.create(worker.sqlUrl());
        return BenchmarkCluster.openConnection("jdbc:postgresql://%s:%d%s?user=analyst%d&password=%s&preferQueryMode=%s"
                .formatted(
                        uri.getHost(),
                        uri.getPort(),
                        uri.getRawPath(),
                        sessionIndex % workload.roleCount,
                        password,
                        workload.usesExtendedProtocol ? "extended" : "simple"));
    }
}
