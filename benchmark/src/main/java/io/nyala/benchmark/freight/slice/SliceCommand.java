package io.nyala.benchmark.freight.slice;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.freight.data.DataOptions;
import io.nyala.benchmark.freight.data.FreightConfiguration;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.FreightLoader;
import io.nyala.benchmark.freight.driver.RunEvaluation;
import io.nyala.benchmark.freight.driver.RunObserver;
import io.nyala.benchmark.freight.driver.RunRecord;
import io.nyala.benchmark.freight.driver.RunSummary;
import io.nyala.benchmark.freight.driver.TrafficOptions;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.benchmark.freight.phase.ProfileReader;
import io.nyala.benchmark.freight.slice.EmulatedMachine.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command "benchmark freight slice". See journal/slices.md. */
@Command(
        name = "slice",
        description = {
            "Runs --workers of the fleet's 250 workers on this machine, with their share of the rows at --scale, default 10.",
            "Each has --cores processors, and the fleet's JVM options and network cost. Rates are those of the whole fleet. Needs Linux and gcc."
        })
public final class SliceCommand implements Callable<Integer> {
    private record StageResult(RunRecord run, ProcessorAccount account, String phases) {}

    @Mixin
    private DataOptions dataOptions = new DataOptions(FreightConfiguration.SLICE);

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Mixin
    private LastingFaults faults = new LastingFaults();

    @Option(names = "--dir", required = true, description = "Holds the cluster and its data")
    private Path directory = Path.of("");

    @Option(names = "--cores", description = "The processors of each worker; default ${DEFAULT-VALUE}")
    private int coreCount = 4;

    @Option(names = "--allow-failures", description = "For overloads: only a wrong answer makes the exit status 1")
    private boolean allowsFailures;

    @Option(names = "--nyala", description = "The bin/nyala of the build to measure; default this one")
    private @Nullable Path otherCommand;

    @Option(
            names = "--message-micros",
            description = "Processor time charged for each read or write of a socket; default ${DEFAULT-VALUE}")
    private double messageMicros = 35;

    @Option(
            names = "--byte-nanos",
            description = "Processor time charged for each byte sent or received; default ${DEFAULT-VALUE}")
    private double byteNanos = 15;

    @Option(
            names = "--free-compilers",
            description = "Runs the JIT compilers on the spare processors, to approximate warm workers")
    private boolean hasFreeCompilers;

    @Option(names = "--later-rates", split = ",", description = "Further runs on the same workers, without a warm-up")
    private List<Double> laterRates = List.of();

    @Option(names = "--later-settings", split = ",", description = "Like --later-rates, each with one more name=value")
    private List<String> laterSettings = List.of();

    @Option(names = "--phases", description = "Also reports when the workers ended each phase of the last queries")
    private boolean reportsPhases;

    @Option(names = "--setup-file", description = "SQL to run after the load, such as CREATE ROLLUP")
    private @Nullable Path setupFile;

    @Option(names = "--cluster-argument", description = "Passed on to nyala cluster start")
    private List<String> clusterArguments = new ArrayList<>();

    @Override
    public Integer call() throws Exception {
        FreightData data = dataOptions.createData();
        Path nyalaCommand = otherCommand == null ? BenchmarkCluster.getOwnCommand() : otherCommand;
        List<String> arguments =
                Stream.concat(Stream.of("--tls"), clusterArguments.stream()).toList();
        List<TrafficOptions> stages = new ArrayList<>(List.of(traffic));
        laterRates.forEach(rate -> stages.add(traffic.withRate(rate, traffic.durationSeconds)));
        for (String setting : laterSettings) {
            stages.add(traffic.withRate(traffic.rate, traffic.durationSeconds));
            stages.getLast().settings.add(setting);
        }
        List<StageResult> results = new ArrayList<>();
        try (BenchmarkCluster launched = BenchmarkCluster.startCluster(
                nyalaCommand, directory.resolve("cluster"), dataOptions.getWorkerCount(), arguments)) {
            List<String> urls = FreightLoader.loadLocalCluster(data, launched, directory, null);
            if (setupFile != null) {
                runSetup(urls.getFirst(), Files.readString(setupFile));
            }
            SliceCluster cluster = new SliceCluster(directory.resolve("cluster"), coreCount);
            cluster.launcher.stopNodes(cluster.workers);
            cluster.startNodes(nyalaCommand, cluster.workers);
            cluster.launcher.awaitCluster(cluster.directory.readSpec(), Map.of());
            if (hasFreeCompilers) {
                cluster.moveCompilerThreads();
            }
            for (EmulatedMachine machine : cluster.machines) {
                machine.setField(Field.MESSAGE_NANOS, Math.round(messageMicros * 1000));
                machine.setField(Field.BYTE_PICOS, Math.round(byteNanos * 1000));
            }
            ProfileReader profileReader = new ProfileReader(
                    cluster.directory.getHttpUrl(cluster.workers.getLast()),
                    cluster.directory.findTlsFiles().orElseThrow(),
                    urls);
            for (TrafficOptions stage : stages) {
                List<RunObserver> observers = new ArrayList<>(faults.createObservers(cluster, nyalaCommand));
                stage.usesLabels = !observers.isEmpty();
                ProcessorAccount account = new ProcessorAccount(cluster);
                observers.add(account);
                RunRecord run =
                        new WorkloadDriver(data, urls, stage).runWorkload(observers.toArray(RunObserver[]::new));
                results.add(new StageResult(run, account, reportsPhases ? profileReader.readPhases(run) : ""));
            }
            cluster.unpinDriver();
        }
        return reportResults(results);
    }

    /** Prints the full report of each stage and then a summary of all, and returns the exit status. */
    private int reportResults(List<StageResult> results) {
        List<RunEvaluation> evaluations = new ArrayList<>();
        StringBuilder summaries = new StringBuilder();
        double heldRate = 0;
        for (StageResult result : results) {
            evaluations.add(RunEvaluation.evaluateRun(result.run(), traffic.checkedShare, Set.of()));
            result.account().printAccount();
            System.out.print(result.phases());
            RunSummary summary = evaluations.getLast().report().summarizeRun();
            summaries.append("%s, %s%n%s%n"
                    .formatted(
                            summary.formatTotals(),
                            result.account().formatSummary(summary.countAnswers()),
                            summary.formatClasses()));
            heldRate = Math.max(heldRate, summary.getHeldRate());
        }
        long wrongCount =
                evaluations.stream().mapToLong(RunEvaluation::wrongCount).sum();
        System.out.printf(
                "%n%shighest held rate %.0f; checked %d answers: %d wrong%n",
                summaries,
                heldRate,
                evaluations.stream().mapToLong(RunEvaluation::checkedCount).sum(),
                wrongCount);
        boolean hasFailures = evaluations.stream().anyMatch(evaluation -> evaluation.getExitStatus() != 0);
        return wrongCount > 0 || (hasFailures && !allowsFailures) ? 1 : 0;
    }

    private static void runSetup(String url, String sql) throws SQLException {
        try (Connection connection = BenchmarkCluster.openConnection(url);
                Statement statement = connection.createStatement()) {
            long startNanos = System.nanoTime();
            statement.execute(sql);
            System.out.printf("Setup: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
        }
    }
}
