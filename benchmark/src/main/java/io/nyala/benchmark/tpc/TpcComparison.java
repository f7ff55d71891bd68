package io.nyala.benchmark.tpc;

import static java.util.Objects.requireNonNull;

import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Runs queries on several engines alternately, checks every answer, and prints the median times. */
final class TpcComparison {
    private final List<Engine> engines;
    private final Connection duckDb;
    private final Map<String, String> queries;
    private final Map<String, ExpectedAnswer> expectedAnswers = new HashMap<>();
    private final Map<Run, List<Double>> timesMillis = new HashMap<>();
    private final Map<Run, String> failures = new LinkedHashMap<>();

    /** @param tolerance the absolute difference from DuckDB's numbers that the engine's rounding explains */
    record Engine(String name, Connection connection, double tolerance) {}

    private record Run(Engine engine, String queryName) {}

    TpcComparison(List<Engine> engines, Connection duckDb, Map<String, String> queries) {
        this.engines = engines;
        this.duckDb = duckDb;
        this.queries = queries;
    }

    void runPass(boolean isMeasured) throws SQLException {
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
        printRow(output, "Query", engine -> engine.name + " ms");
        printRow(output, "---", _ -> "---:");
        for (String queryName : queries.keySet()) {
            printRow(output, queryName, engine -> {
                Run run = new Run(engine, queryName);
                return timesMillis.containsKey(run)
                        ? "%.0f%s".formatted(getMedianMillis(run), failures.containsKey(run) ? " (differs)" : "")
                        : "failed";
            });
        }
        List<String> completedNames = queries.keySet().stream()
                .filter(name -> engines.stream().allMatch(engine -> timesMillis.containsKey(new Run(engine, name))))
                .toList();
        printRow(
                output,
                "Geometric mean of " + completedNames.size(),
                engine -> "%.1f"
                        .formatted(Math.exp(completedNames.stream()
                                .mapToDouble(name -> Math.log(getMedianMillis(new Run(engine, name))))
                                .average()
                                .orElse(Double.NaN))));
        printRow(
                output,
                "Total",
                engine -> "%.0f"
                        .formatted(completedNames.stream()
                                .mapToDouble(name -> getMedianMillis(new Run(engine, name)))
                                .sum()));
    }

    private void runQuery(Run run, String sql, boolean isMeasured) throws SQLException {
        QueryAnswer answer;
        long startNanos = System.nanoTime();
        try {
            answer = QueryAnswer.fetchAnswer(run.engine.connection, sql);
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
        List<Double> times =
                requireNonNull(timesMillis.get(run)).stream().sorted().toList();
        return (times.get((times.size() - 1) / 2) + times.get(times.size() / 2)) / 2;
    }

    private void printRow(PrintStream output, String label, Function<Engine, String> formatter) {
        output.println(engines.stream().map(formatter).collect(Collectors.joining(" | ", "| " + label + " | ", " |")));
    }
}
