package io.nyala.benchmark.suite;

import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Runs queries on several engines alternately, checks every answer, and prints the median times. */
final class SuiteComparison {
    private final List<Engine> engines;
    private final Connection duckDb;
    private final Map<String, String> queries;
    private final Map<String, ExpectedAnswer> expectedAnswers = new HashMap<>();
    private final Map<Run, List<Double>> timesMillis = new HashMap<>();
    private final Map<Run, String> failures = new LinkedHashMap<>();
    private int measuredPassCount;

    /** @param tolerance the absolute difference from DuckDB's numbers that the engine's rounding explains */
    record Engine(String name, AnswerSource source, double tolerance) {
        Engine(String name, Connection connection, double tolerance) {
            this(name, sql -> QueryAnswer.fetchAnswer(connection, sql), tolerance);
        }
    }

    interface AnswerSource {
        QueryAnswer fetchAnswer(String sql) throws SQLException;
    }

    private record Run(Engine engine, String queryName) {}

    SuiteComparison(List<Engine> engines, Connection duckDb, Map<String, String> queries) {
        this.engines = engines;
        this.duckDb = duckDb;
        this.queries = queries;
    }

    static double computeGeometricMean(DoubleStream values) {
        return Math.exp(values.map(Math::log).average().orElse(Double.NaN));
    }

    void runPass(boolean isMeasured) throws SQLException {
        measuredPassCount += isMeasured ? 1 : 0;
        for (Map.Entry<String, String> query : queries.entrySet()) {
            if (!expectedAnswers.containsKey(query.getKey())) {
                expectedAnswers.put(query.getKey(), new ExpectedAnswer(duckDb, query.getValue()));
            }
            for (Engine engine : engines) {
                runQuery(new Run(engine, query.getKey()), query.getValue(), isMeasured);
            }
        }
    }

    boolean hasFailure(Engine engine) {
        return failures.keySet().stream().anyMatch(run -> run.engine.equals(engine));
    }

    /** Prints a Markdown table. The summary covers the queries that every engine completed. */
    void printReport(PrintStream output) {
        failures.forEach(
                (run, message) -> output.printf("%s, query %s: %s%n", run.engine.name, run.queryName, message));
        printRow(output, "Query", engine -> engine.name + " ms", "First / last");
        printRow(output, "---", _ -> "---:", "---:");
        for (String queryName : queries.keySet()) {
            if (engines.stream().anyMatch(engine -> failures.containsKey(new Run(engine, queryName)))) {
                printRow(output, queryName, engine -> formatOutcome(new Run(engine, queryName)), "");
            } else {
                printTimes(output, queryName, engine -> getMedianMillis(new Run(engine, queryName)));
            }
        }
        List<String> completedNames = queries.keySet().stream()
                .filter(name -> engines.stream()
                        .allMatch(
                                engine -> getTimesMillis(new Run(engine, name)).size() == measuredPassCount))
                .toList();
        for (int pass = 0; pass < measuredPassCount; pass++) {
            int passIndex = pass;
            printMean(
                    output,
                    "Geometric mean of pass " + (pass + 1),
                    completedNames,
                    run -> getTimesMillis(run).get(passIndex));
        }
        printMean(
                output,
                "Geometric mean of " + completedNames.size() + " medians",
                completedNames,
                this::getMedianMillis);
        printTimes(
                output,
                "Total",
                engine -> completedNames.stream()
                        .mapToDouble(name -> getMedianMillis(new Run(engine, name)))
                        .sum());
    }

    private String formatOutcome(Run run) {
        return timesMillis.containsKey(run)
                ? "%.1f%s".formatted(getMedianMillis(run), failures.containsKey(run) ? " (differs)" : "")
                : "failed";
    }

    private void runQuery(Run run, String sql, boolean isMeasured) throws SQLException {
        QueryAnswer answer;
        long startNanos = System.nanoTime();
        try {
            answer = run.engine.source.fetchAnswer(sql);
        } catch (SQLException e) {
            failures.put(run, String.valueOf(e.getMessage()));
            return;
        }
        if (isMeasured) {
            timesMillis
                    .computeIfAbsent(run, _ -> new ArrayList<>())
                    .add((double) (System.nanoTime() - startNanos) / 1e6);
        }
        requireNonNull(expectedAnswers.get(run.queryName))
                .findDifference(answer, run.engine.tolerance)
                .ifPresent(difference -> failures.put(run, difference));
    }

    private double getMedianMillis(Run run) {
        return Quantiles.median().compute(getTimesMillis(run));
    }

    private List<Double> getTimesMillis(Run run) {
        return timesMillis.getOrDefault(run, List.of());
    }

    private void printMean(PrintStream output, String label, List<String> queryNames, ToDoubleFunction<Run> getMillis) {
        printTimes(
                output,
                label,
                engine -> computeGeometricMean(
                        queryNames.stream().map(name -> new Run(engine, name)).mapToDouble(getMillis)));
    }

    private void printTimes(PrintStream output, String label, ToDoubleFunction<Engine> getMillis) {
        double ratio = getMillis.applyAsDouble(engines.getFirst()) / getMillis.applyAsDouble(engines.getLast());
        printRow(output, label, engine -> "%.1f".formatted(getMillis.applyAsDouble(engine)), "%.2f".formatted(ratio));
    }

    private void printRow(PrintStream output, String label, Function<Engine, String> formatter, String lastCell) {
        output.println(engines.stream()
                .map(formatter)
                .collect(Collectors.joining(" | ", "| " + label + " | ", " | " + lastCell + " |")));
    }
}
