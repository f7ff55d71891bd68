package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import io.nyala.benchmark.freight.driver.RunRecord.WriteOutcome;
import io.nyala.benchmark.freight.query.QueryClass;
import java.io.PrintStream;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The figures of a run. A failed, refused or wrong query counts as infinite latency. */
public final class RunReport {
    private static final int TIMELINE_SECONDS = 10;

    private final RunRecord run;
    private final List<QueryOutcome> measured;

    public RunReport(RunRecord run) {
        this.run = run;
        this.measured = run.queries().stream()
                .filter(query ->
                        query.arrivalSeconds() >= run.warmupSeconds() && query.queryClass() != QueryClass.TRACKING)
                .toList();
    }

    public boolean hasFailures() {
        return listErrors().findAny().isPresent();
    }

    public RunSummary summarizeRun() {
        return new RunSummary(run);
    }

    public double getP99Millis() {
        return getPercentile(getLatencies(measured), 0.99);
    }

    public void printReport(PrintStream output) {
        groupQueries(measured, query -> query.queryClass() + " " + query.templateName())
                .forEach((name, queries) -> printRow(output, name.toLowerCase(Locale.ROOT), getLatencies(queries)));
        printBreakdowns(output);
        output.printf("p99 ms per %d s from %s:", TIMELINE_SECONDS, Instant.ofEpochMilli(run.startEpochMillis()));
        groupQueries(run.queries(), query -> (int) query.arrivalSeconds() / TIMELINE_SECONDS)
                .values()
                .forEach(queries -> output.printf(" %.0f", getPercentile(getLatencies(queries), 0.99)));
        output.printf("%nanswers per second in those periods:");
        groupQueries(
                        run.queries().stream()
                                .filter(query -> query.error() == null)
                                .toList(),
                        query -> (int) (query.arrivalSeconds() + query.latencyMillis() / 1000) / TIMELINE_SECONDS)
                .values()
                .forEach(queries -> output.printf(" %d", queries.size() / TIMELINE_SECONDS));
        output.println();
        listErrors()
                .collect(Collectors.groupingBy(error -> error.replaceAll("\\d+", "N"), Collectors.toList()))
                .values()
                .stream()
                .limit(8)
                .forEach(errors -> output.printf("%d errors like: %s%n", errors.size(), errors.getFirst()));
        output.printf("%-32s %7s %9s %9s %9s%n", "latency in ms", "count", "p50", "p99", "max");
        run.writes().stream()
                .collect(Collectors.groupingBy(WriteOutcome::kind, TreeMap::new, Collectors.toList()))
                .forEach((kind, writes) -> printRow(
                        output,
                        kind,
                        writes.stream()
                                .mapToDouble(write ->
                                        write.error() == null ? write.latencyMillis() : Double.POSITIVE_INFINITY)
                                .sorted()
                                .toArray()));
        printQueryRows(output);
    }

    void printQueryRows(PrintStream output) {
        printRow(
                output,
                "tracking",
                getLatencies(run.selectQueries(query -> query.arrivalSeconds() >= run.warmupSeconds()
                                && query.queryClass() == QueryClass.TRACKING)
                        .queries()));
        printRow(
                output,
                "warm-up",
                getLatencies(run.queries().stream()
                        .filter(query -> query.arrivalSeconds() < run.warmupSeconds()
                                && query.queryClass() != QueryClass.TRACKING)
                        .toList()));
        groupQueries(measured, QueryOutcome::queryClass)
                .forEach((queryClass, queries) ->
                        printRow(output, queryClass.name().toLowerCase(Locale.ROOT), getLatencies(queries)));
        printRow(output, "all", getLatencies(measured));
        groupQueries(measured, QueryOutcome::queryClass).forEach((queryClass, queries) -> {
            List<QueryOutcome> answered =
                    queries.stream().filter(query -> query.error() == null).toList();
            if (answered.size() < queries.size()) {
                printRow(output, "answered " + queryClass.name().toLowerCase(Locale.ROOT), getLatencies(answered));
            }
        });
        output.println(formatSummary());
    }

    public long countWrongAnswers() {
        return listErrors().filter(AnswerChecker.WRONG_ANSWER::equals).count();
    }

    /** Returns the share of the queries whose seed an earlier query had. */
    public double getRepeatedShare() {
        return 1
                - (double) run.queries().stream()
                                .mapToLong(QueryOutcome::seed)
                                .distinct()
                                .count()
                        / run.queries().size();
    }

    public String formatSummary() {
        return "rate %.0f/s, %d queries, %d failed, %d wrong, p99 %.1f ms"
                .formatted(
                        run.rate(),
                        run.queries().size(),
                        run.queries().stream()
                                .filter(query -> query.error() != null)
                                .count(),
                        countWrongAnswers(),
                        getP99Millis());
    }

    /** Prints the medians of the server's figures per class, and for the slowest 1% of all queries. */
    private void printBreakdowns(PrintStream output) {
        if (run.breakdowns().isEmpty()) {
            return;
        }
        printProcessorTimes(output);
        output.println("medians: " + String.join(" ", QueryBreakdown.COLUMN_NAMES));
        groupQueries(measured, query -> query.queryClass().name().toLowerCase(Locale.ROOT))
                .forEach((name, queries) -> printBreakdownRow(output, name, queries));
        double p99Millis = getP99Millis();
        List<QueryOutcome> slowQueries = measured.stream()
                .filter(query -> query.latencyMillis() >= p99Millis)
                .toList();
        printBreakdownRow(output, "slowest 1%", slowQueries);
        output.println(
                "slowest 1% by class: " + countMostFrequent(slowQueries.stream().map(QueryOutcome::queryClass)));
        output.println("slowest 1% by slowest worker: "
                + countMostFrequent(findBreakdowns(slowQueries).map(QueryBreakdown::slowestNodeName)));
        printRow(
                output,
                "start of 5,000 instances",
                findBreakdowns(measured)
                        .filter(breakdown -> breakdown.getValue("instance_count") >= 5000)
                        .mapToDouble(breakdown -> breakdown.getValue("last_instance_start_ms"))
                        .sorted()
                        .toArray());
    }

    private void printProcessorTimes(PrintStream output) {
        output.print("mean cpu_ms:");
        groupQueries(measured, QueryOutcome::templateName)
                .forEach((name, queries) -> findBreakdowns(queries)
                        .mapToDouble(breakdown -> breakdown.getValue("cpu_ms"))
                        .average()
                        .ifPresent(millis -> output.printf(" %s=%.2f", name, millis)));
        output.println();
    }

    private void printBreakdownRow(PrintStream output, String name, List<QueryOutcome> queries) {
        output.printf("%-12s", name);
        for (String columnName : QueryBreakdown.COLUMN_NAMES) {
            double[] values = findBreakdowns(queries)
                    .mapToDouble(breakdown -> breakdown.getValue(columnName))
                    .sorted()
                    .toArray();
            output.printf(" %7.1f", getPercentile(values, 0.5));
        }
        output.println();
    }

    private Stream<QueryBreakdown> findBreakdowns(List<QueryOutcome> queries) {
        return queries.stream()
                .flatMap(query -> Stream.ofNullable(run.breakdowns().get(query.seed())));
    }

    private static List<Map.Entry<String, Long>> countMostFrequent(Stream<?> values) {
        return values.collect(Collectors.groupingBy(Object::toString, Collectors.counting())).entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(6)
                .toList();
    }

    private Stream<String> listErrors() {
        return Stream.concat(
                        run.queries().stream().map(QueryOutcome::error),
                        run.writes().stream().map(WriteOutcome::error))
                .filter(Objects::nonNull);
    }

    private static <K extends Comparable<K>> Map<K, List<QueryOutcome>> groupQueries(
            List<QueryOutcome> queries, Function<QueryOutcome, K> classifier) {
        return queries.stream().collect(Collectors.groupingBy(classifier, TreeMap::new, Collectors.toList()));
    }

    private static void printRow(PrintStream output, String name, double[] sortedLatencies) {
        if (sortedLatencies.length > 0) {
            output.printf(
                    "%-32s %7d %9.1f %9.1f %9.1f%n",
                    name,
                    sortedLatencies.length,
                    getPercentile(sortedLatencies, 0.5),
                    getPercentile(sortedLatencies, 0.99),
                    getPercentile(sortedLatencies, 1));
        }
    }

    static double[] getLatencies(List<QueryOutcome> queries) {
        return queries.stream()
                .mapToDouble(query -> query.error() == null ? query.latencyMillis() : Double.POSITIVE_INFINITY)
                .sorted()
                .toArray();
    }

    /** Uses the nearest rank. */
    public static double getPercentile(double[] sortedValues, double fraction) {
        return sortedValues.length == 0
                ? Double.NaN
                : sortedValues[(int) Math.ceil(fraction * sortedValues.length) - 1];
    }
}
