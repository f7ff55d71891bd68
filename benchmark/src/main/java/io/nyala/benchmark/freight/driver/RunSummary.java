package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import io.nyala.benchmark.freight.query.QueryClass;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The measured part of a run in two lines, and whether the run held its rate. */
public final class RunSummary {
    private static final double MAX_P99_MILLIS = 2000;

    private final RunRecord run;
    private final List<QueryOutcome> queries;
    private final List<QueryOutcome> analystQueries;

    RunSummary(RunRecord run) {
        this.run = run;
        queries = run.selectQueries(query -> query.arrivalSeconds() >= run.warmupSeconds())
                .queries();
        analystQueries = queries.stream()
                .filter(query -> query.queryClass() != QueryClass.TRACKING)
                .toList();
    }

    public long countAnswers() {
        return queries.stream().filter(query -> query.error() == null).count();
    }

    /** Returns the rate if the p99 of the five classes and that of Heavy alone are below MAX_P99_MILLIS, and else 0. */
    public double getHeldRate() {
        List<QueryOutcome> heavyQueries = queries.stream()
                .filter(query -> query.queryClass() == QueryClass.HEAVY)
                .toList();
        return getMillis(analystQueries, 0.99) >= MAX_P99_MILLIS || getMillis(heavyQueries, 0.99) >= MAX_P99_MILLIS
                ? 0
                : run.rate();
    }

    public String formatTotals() {
        double timelyShare = (double) analystQueries.stream()
                        .filter(query -> query.error() == null && query.latencyMillis() < MAX_P99_MILLIS)
                        .count()
                / analystQueries.size();
        return "rate %.0f: p50 %.1f p99 %.1f, within 2 s %.0f/s, failed %d of %d"
                .formatted(
                        run.rate(),
                        getMillis(analystQueries, 0.5),
                        getMillis(analystQueries, 0.99),
                        run.rate() * timelyShare,
                        queries.size() - countAnswers(),
                        queries.size());
    }

    /** Returns p50, p99 and the mean time on query threads of each class, in milliseconds. */
    public String formatClasses() {
        return queries.stream()
                .collect(Collectors.groupingBy(QueryOutcome::queryClass, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(group -> "%s %.1f/%.0f/%.1f"
                        .formatted(
                                group.getKey().name().toLowerCase(Locale.ROOT),
                                getMillis(group.getValue(), 0.5),
                                getMillis(group.getValue(), 0.99),
                                computeMeanProcessorMillis(group.getValue())))
                .collect(Collectors.joining(", ", "  p50/p99/cpu ms: ", ""));
    }

    private double computeMeanProcessorMillis(List<QueryOutcome> group) {
        return group.stream()
                .filter(query -> query.error() == null)
                .flatMap(query -> Stream.ofNullable(run.breakdowns().get(query.seed())))
                .mapToDouble(breakdown -> breakdown.getValue("cpu_ms"))
                .average()
                .orElse(Double.NaN);
    }

    private static double getMillis(List<QueryOutcome> group, double fraction) {
        return RunReport.getPercentile(RunReport.getLatencies(group), fraction);
    }
}
