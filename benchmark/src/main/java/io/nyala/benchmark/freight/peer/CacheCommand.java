package io.nyala.benchmark.freight.peer;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.cluster.BenchmarkCluster.Worker;
import io.nyala.benchmark.freight.data.DataOptions;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.benchmark.freight.driver.RunRecord;
import io.nyala.benchmark.freight.driver.RunReport;
import io.nyala.benchmark.freight.driver.TrafficOptions;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command "benchmark freight cache". */
@Command(name = "cache", description = "Measures a cluster with query_cache off and on in turn, with writes running")
public final class CacheCommand implements Callable<Integer> {
    private static final double DEFAULT_REPEAT_SHARE = 0.6;

    @Mixin
    private DataOptions dataOptions = new DataOptions();

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Mixin
    private Rounds rounds = new Rounds();

    @Option(names = "--dir", required = true, description = "As given to the local command with --keep-running")
    private Path directory = Path.of("");

    @Option(
            names = "--cpu",
            description = "Measures the workers' processor time per query at --rate, not the highest rate")
    private boolean measuresCpu;

    @Override
    public Integer call() throws Exception {
        FreightData data = dataOptions.createData();
        List<Worker> workers = BenchmarkCluster.startCluster(
                        directory.resolve("cluster"), dataOptions.getWorkerCount(), List.of())
                .listWorkers();
        List<String> urls = workers.stream().map(Worker::sqlUrl).toList();
        traffic.repeatShare = Objects.requireNonNullElse(traffic.repeatShare, DEFAULT_REPEAT_SHARE);
        Map<String, Callable<Double>> probes = new LinkedHashMap<>();
        for (String value : List.of("off", "on")) {
            TrafficOptions options = traffic.withRate(traffic.rate, traffic.durationSeconds);
            options.settings.add("query_cache = " + value);
            if (measuresCpu) {
                probes.put(value, () -> measureCpuMillis(new WorkloadDriver(data, urls, options), workers));
            } else {
                RateSearch search = rounds.createSearch(value, options, run -> new WorkloadDriver(data, urls, run));
                search.warmUpEngine();
                probes.put(value, search::findHighestRate);
            }
        }
        rounds.runProbes(
                measuresCpu ? "processor ms per query" : "highest queries/s", measuresCpu ? "%.3f" : "%.0f", probes);
        return 0;
    }

    private static double measureCpuMillis(WorkloadDriver driver, List<Worker> workers) throws Exception {
        long startMillis = sumCpuMillis(workers);
        RunRecord run = driver.runWorkload();
        double cpuMillis = (double) (sumCpuMillis(workers) - startMillis);
        RunReport report = new RunReport(new AnswerChecker(run).checkAnswers());
        if (report.hasFailures()) {
            throw new IllegalStateException("a query or a write failed: " + report.formatSummary());
        }
        return cpuMillis / run.queries().size();
    }

    private static long sumCpuMillis(List<Worker> workers) {
        return workers.stream()
                .mapToLong(worker -> ProcessHandle.of(worker.pid())
                        .flatMap(process -> process.info().totalCpuDuration())
                        .orElseThrow()
                        .toMillis())
                .sum();
    }
}
