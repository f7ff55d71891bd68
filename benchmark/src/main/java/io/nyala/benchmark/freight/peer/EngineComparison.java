package io.nyala.benchmark.freight.peer;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.benchmark.freight.driver.RunReport;
import io.nyala.benchmark.freight.driver.TrafficOptions;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.benchmark.freight.driver.WorkloadDriver.Target;
import io.nyala.benchmark.freight.query.FreightQuery;
import io.nyala.benchmark.freight.query.QueryClass;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures engines in turn on the same files: the highest rate with p99 under 2 s, and one client's lookup time. */
public final class EngineComparison {
    private static final double MAX_P99_MILLIS = 2000;
    private static final double FIRST_RATE = 10;
    private static final double RATE_PRECISION = 1.15;
    private static final int LOOKUP_COUNT = 250;

    private final FreightData data;
    private final Map<String, Target> targets;
    private final TrafficOptions traffic;
    private final Map<String, List<Double>> ratesByEngine = new LinkedHashMap<>();
    private final Map<String, List<Double>> lookupMillisByEngine = new LinkedHashMap<>();

    public EngineComparison(FreightData data, Map<String, Target> targets, TrafficOptions traffic) {
        this.data = data;
        this.targets = targets;
        this.traffic = traffic;
        traffic.isReadOnly = true;
        traffic.warmupSeconds = 0;
    }

    /** @param firstRates the rate at which the search starts, for any of the engines */
    public void compareEngines(int roundCount, Map<String, Double> firstRates)
            throws SQLException, InterruptedException, ExecutionException {
        for (int round = 0; round < roundCount; round++) {
            for (Map.Entry<String, Target> engine : targets.entrySet()) {
                List<Double> rates = ratesByEngine.computeIfAbsent(engine.getKey(), _ -> new ArrayList<>());
                rates.add(
                        rates.isEmpty()
                                ? warmUpAndFindRate(engine, firstRates.getOrDefault(engine.getKey(), FIRST_RATE))
                                : findHighestRate(engine, rates.getLast(), RATE_PRECISION));
                lookupMillisByEngine
                        .computeIfAbsent(engine.getKey(), _ -> new ArrayList<>())
                        .add(measureLookup(engine.getValue()));
            }
        }
        ratesByEngine.forEach((name, rates) -> System.out.printf(
                "%-7s highest queries/s: %s; one-partition aggregate p50 ms: %s%n",
                name,
                formatValues("%.0f", rates),
                formatValues("%.2f", Objects.requireNonNull(lookupMillisByEngine.get(name)))));
    }

    /** The warm-up sends the queries of the first two steps, so that compiled code and partition caches are warm. */
    private double warmUpAndFindRate(Map.Entry<String, Target> engine, double firstRate)
            throws SQLException, InterruptedException, ExecutionException {
        int measuredSeconds = traffic.durationSeconds;
        traffic.rate = firstRate / 2;
        traffic.durationSeconds = 4 * measuredSeconds;
        new WorkloadDriver(data, engine.getValue(), List.of(), traffic).runWorkload();
        traffic.durationSeconds = measuredSeconds;
        return findHighestRate(engine, firstRate, 2);
    }

    /** Moves by stepFactor until one rate holds and one does not, and then bisects. */
    private double findHighestRate(Map.Entry<String, Target> engine, double firstRate, double stepFactor)
            throws SQLException, InterruptedException, ExecutionException {
        double heldRate = 0;
        double failedRate = Double.POSITIVE_INFINITY;
        double rate = firstRate;
        while (failedRate > heldRate * RATE_PRECISION * 1.001 && rate >= 1) {
            if (holdsRate(engine, rate)) {
                heldRate = rate;
            } else {
                failedRate = rate;
            }
            rate = heldRate == 0
                    ? rate / stepFactor
                    : Double.isInfinite(failedRate) ? rate * stepFactor : Math.sqrt(heldRate * failedRate);
        }
        return heldRate;
    }

    private boolean holdsRate(Map.Entry<String, Target> engine, double rate)
            throws SQLException, InterruptedException, ExecutionException {
        traffic.rate = rate;
        RunReport report = new RunReport(
                new AnswerChecker(new WorkloadDriver(data, engine.getValue(), List.of(), traffic).runWorkload())
                        .checkAnswers());
        System.out.printf("%s: %s%n", engine.getKey(), report.formatSummary());
        if (report.countWrongAnswers() > 0) {
            throw new IllegalStateException(engine.getKey() + " returned a wrong answer");
        }
        return report.getP99Millis() < MAX_P99_MILLIS;
    }

    /** Times the second of two passes over the same literals, so that no engine's partition cache is cold. */
    private double measureLookup(Target target) throws SQLException {
        List<FreightQuery> queries = IntStream.iterate(0, seed -> seed + 1)
                .mapToObj(seed -> FreightQuery.createQuery(data, QueryClass.LOOKUP, traffic.seed + seed))
                .filter(query -> query.templateName().equals("gateway_summary"))
                .limit(LOOKUP_COUNT)
                .toList();
        double[] millis = new double[queries.size()];
        try (Connection connection = target.openSession(0);
                Statement statement = connection.createStatement()) {
            for (int index = 0; index < 2 * millis.length; index++) {
                FreightQuery query = queries.get(index % millis.length);
                String sql = target.formatSql(query);
                long startNanos = System.nanoTime();
                List<String> rows = AnswerChecker.readRows(statement.executeQuery(sql));
                millis[index % millis.length] = (double) (System.nanoTime() - startNanos) / 1e6;
                if (!rows.equals(query.expectedRows().apply(0))) {
                    throw new IllegalStateException("wrong answer to " + sql);
                }
            }
        }
        Arrays.sort(millis);
        return millis[millis.length / 2];
    }

    private static String formatValues(String format, List<Double> values) {
        return values.stream().map(value -> format.formatted(value)).collect(Collectors.joining(", "));
    }
}
