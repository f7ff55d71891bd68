package io.nyala.benchmark.freight.phase;

import io.nyala.benchmark.freight.driver.RunReport;
import io.nyala.benchmark.freight.phase.QueryProfile.Phase;
import io.nyala.benchmark.freight.phase.QueryProfile.Span;
import java.io.PrintStream;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Prints when the workers ended each phase of a query, and what they did until then. See journal/where-time-goes.md. */
final class PhaseReport {
    private final PrintStream output;

    PhaseReport(PrintStream output) {
        this.output = output;
    }

    void printGroup(String name, List<QueryProfile> profiles) {
        if (profiles.isEmpty()) {
            return;
        }
        output.printf(
                "phases of %s, medians of %d queries in ms: latency %.1f, workers %.0f, scanned MB %.2f",
                name,
                profiles.size(),
                computeMedian(profiles, profile -> profile.outcome().latencyMillis()),
                computeMedian(
                        profiles, profile -> profile.fields().path("node_count").asDouble(0)),
                computeMedian(
                        profiles,
                        profile -> profile.fields().path("scanned_byte_count").asDouble(0) / 1e6));
        for (String stage : List.of("elapsed", "planning", "fence", "queued", "execution", "cpu")) {
            output.printf(", %s %.1f", stage, computeMedian(profiles, profile -> profile.getMillis(stage + "_nanos")));
        }
        output.println();
        List<List<Span>> participants = listSpans(profiles, profile -> profile.listWorkerSpans(Phase.values()));
        printQuantiles("start", participants, Span::startMillis);
        for (Phase phase : Phase.values()) {
            List<List<Span>> queries = listSpans(profiles, profile -> profile.listWorkerSpans(phase));
            if (!queries.isEmpty()) {
                printQuantiles(phase.name().toLowerCase(Locale.ROOT), queries, Span::endMillis);
                printLastWorkers(queries);
            }
        }
        printShares(participants);
    }

    private static List<List<Span>> listSpans(List<QueryProfile> profiles, Function<QueryProfile, List<Span>> select) {
        return profiles.stream().map(select).filter(spans -> !spans.isEmpty()).toList();
    }

    private void printQuantiles(String name, List<List<Span>> queries, ToDoubleFunction<Span> time) {
        output.printf(
                "  %s in %d queries: half of the workers %.1f, 90%% %.1f, all %.1f%n",
                name,
                queries.size(),
                computeMedian(queries, spans -> computeQuantile(spans, time, 0.5)),
                computeMedian(queries, spans -> computeQuantile(spans, time, 0.9)),
                computeMedian(queries, spans -> computeQuantile(spans, time, 1)));
    }

    private void printLastWorkers(List<List<Span>> queries) {
        Map.Entry<String, Long> mostFrequent = Collections.max(
                queries.stream()
                        .collect(Collectors.groupingBy(spans -> findLast(spans).workerName(), Collectors.counting()))
                        .entrySet(),
                Map.Entry.comparingByValue());
        output.printf(
                "    the last beside the median worker, mean ms: start %+.1f, work %+.1f, wait %+.1f; %s was last %d times%n",
                computeMeanExcess(queries, Span::startMillis),
                computeMeanExcess(queries, Span::workMillis),
                computeMeanExcess(queries, Span::getWaitMillis),
                mostFrequent.getKey(),
                mostFrequent.getValue());
    }

    /** A worker that ends after the 90% counts as working and waiting in the ratio of its whole span. */
    private void printShares(List<List<Span>> queries) {
        double totalMillis = 0;
        double unstartedMillis = 0;
        double workMillis = 0;
        double endedMillis = 0;
        for (List<Span> spans : queries) {
            double limitMillis = computeQuantile(spans, Span::endMillis, 0.9);
            for (Span span : spans) {
                double startMillis = Math.min(span.startMillis(), limitMillis);
                double endMillis = Math.min(span.endMillis(), limitMillis);
                totalMillis += limitMillis;
                unstartedMillis += startMillis;
                endedMillis += limitMillis - endMillis;
                if (span.workMillis() > 0) {
                    workMillis +=
                            (endMillis - startMillis) * span.workMillis() / (span.workMillis() + span.getWaitMillis());
                }
            }
        }
        output.printf(
                "  until 90%% had ended, %% of the workers' time: not started %.0f, operators %.0f, waiting %.0f, ended %.0f%n",
                100 * unstartedMillis / totalMillis,
                100 * workMillis / totalMillis,
                100 * (1 - (unstartedMillis + workMillis + endedMillis) / totalMillis),
                100 * endedMillis / totalMillis);
    }

    private static Span findLast(List<Span> spans) {
        return Collections.max(spans, Comparator.comparingDouble(Span::endMillis));
    }

    private static double computeMeanExcess(List<List<Span>> queries, ToDoubleFunction<Span> value) {
        return queries.stream()
                .mapToDouble(spans -> value.applyAsDouble(findLast(spans)) - computeMedian(spans, value))
                .average()
                .orElseThrow();
    }

    private static <T> double computeMedian(List<T> items, ToDoubleFunction<T> value) {
        return computeQuantile(items, value, 0.5);
    }

    private static <T> double computeQuantile(List<T> items, ToDoubleFunction<T> value, double fraction) {
        return RunReport.getPercentile(
                items.stream().mapToDouble(value).sorted().toArray(), fraction);
    }
}
