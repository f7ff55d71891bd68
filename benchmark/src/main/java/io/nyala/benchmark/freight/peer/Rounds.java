package io.nyala.benchmark.freight.peer;

import io.nyala.benchmark.freight.driver.TrafficOptions;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a comparison that measures several engines or settings in turn. */
final class Rounds {
    @Option(names = "--rounds", description = "Default ${DEFAULT-VALUE}")
    private int roundCount = 3;

    @Option(names = "--first-rate", description = "Where a search starts, such as Trino=50; default --rate")
    private Map<String, Double> firstRates = new LinkedHashMap<>();

    @Option(
            names = "--search-seconds",
            description = "Searches with runs of this length, and then lowers the rate until it holds for --seconds")
    private @Nullable Integer searchSeconds;

    RateSearch createSearch(String name, TrafficOptions traffic, Function<TrafficOptions, WorkloadDriver> drivers) {
        return new RateSearch(
                name,
                drivers,
                traffic,
                Objects.requireNonNullElse(searchSeconds, traffic.durationSeconds),
                firstRates.getOrDefault(name, traffic.rate));
    }

    /** Calls the engines' probes alternately, and prints each engine's figures. */
    void runProbes(String label, String format, Map<String, Callable<Double>> probes) throws Exception {
        Map<String, List<String>> figuresByEngine = new LinkedHashMap<>();
        for (int round = 0; round < roundCount; round++) {
            for (Map.Entry<String, Callable<Double>> probe : probes.entrySet()) {
                figuresByEngine
                        .computeIfAbsent(probe.getKey(), _ -> new ArrayList<>())
                        .add(format.formatted(probe.getValue().call()));
            }
        }
        figuresByEngine.forEach(
                (name, figures) -> System.out.printf("%-7s %s: %s%n", name, label, String.join(", ", figures)));
    }
}
