package io.nyala.benchmark.freight.peer;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.freight.data.DataOptions;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.TrafficOptions;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.benchmark.freight.driver.WorkloadDriver.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command "benchmark freight compare". */
@Command(name = "compare", description = "Measures Nyala, Trino and DuckDB in turn, on the same files")
public final class CompareCommand implements Callable<Integer> {
    enum Measurement {
        /** The highest read rate with p99 under 2 s. */
        RATE,
        /** The median latency of a one-partition aggregate from one client. */
        LOOKUP
    }

    @Mixin
    private DataOptions dataOptions = new DataOptions();

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Option(names = "--urls", required = true, description = "A file with the SQL URL of one worker per line")
    private Path urlsFile = Path.of("");

    @Option(names = "--copy-directory", required = true, description = "As given to the local command")
    private Path copyDirectory = Path.of("");

    @Option(names = "--trino-url", description = "A Hive catalog whose local:///freight is that directory")
    private @Nullable String trinoUrl;

    @Option(names = "--no-duckdb", description = "Omits DuckDB")
    private boolean skipsDuckDb;

    @Option(names = "--no-nyala", description = "Omits Nyala")
    private boolean skipsNyala;

    @Option(names = "--measure", split = ",", description = "Any of ${COMPLETION-CANDIDATES}; default all")
    private List<Measurement> measurements = List.of(Measurement.values());

    @Mixin
    private Rounds rounds = new Rounds();

    @Override
    public Integer call() throws Exception {
        FreightData data = dataOptions.createData();
        List<String> urls = Files.readAllLines(urlsFile);
        WorkloadDriver.resetTables(data, urls);
        Map<String, Target> targets = new LinkedHashMap<>();
        if (!skipsNyala) {
            targets.put("Nyala", sessionIndex -> BenchmarkCluster.openConnection(urls.get(sessionIndex % urls.size())));
        }
        if (trinoUrl != null) {
            TrinoTarget trino = new TrinoTarget(trinoUrl);
            trino.registerTables(data);
            targets.put("Trino", trino);
        }
        try (DuckDbTarget duckDb = new DuckDbTarget(data, copyDirectory)) {
            if (!skipsDuckDb) {
                targets.put("DuckDB", duckDb);
            }
            if (measurements.contains(Measurement.RATE)) {
                compareRates(data, targets);
            }
            if (measurements.contains(Measurement.LOOKUP)) {
                compareLookups(data, targets);
            }
        }
        return 0;
    }

    private void compareRates(FreightData data, Map<String, Target> targets) throws Exception {
        traffic.isReadOnly = true;
        Map<String, Callable<Double>> probes = new LinkedHashMap<>();
        for (Map.Entry<String, Target> engine : targets.entrySet()) {
            RateSearch search = rounds.createSearch(
                    engine.getKey(),
                    traffic,
                    options -> new WorkloadDriver(data, engine.getValue(), List.of(), options));
            search.warmUpEngine();
            probes.put(engine.getKey(), search::findHighestRate);
        }
        rounds.runProbes("highest queries/s", "%.0f", probes);
    }

    private void compareLookups(FreightData data, Map<String, Target> targets) throws Exception {
        LookupLatency lookups = new LookupLatency(data, traffic.seed);
        Duration duration = Duration.ofSeconds(traffic.durationSeconds);
        Map<String, Callable<Double>> probes = new LinkedHashMap<>();
        for (Map.Entry<String, Target> engine : targets.entrySet()) {
            lookups.measureMedianMillis(engine.getValue(), duration);
            probes.put(engine.getKey(), () -> lookups.measureMedianMillis(engine.getValue(), duration));
        }
        rounds.runProbes("one-partition aggregate, p50 ms", "%.2f", probes);
    }
}
