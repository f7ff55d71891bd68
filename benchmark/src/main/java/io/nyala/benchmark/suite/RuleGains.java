package io.nyala.benchmark.suite;

import io.nyala.optimizer.OptionalRule;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Measures the workers' CPU time without each optimizer rule, on the queries whose plan that rule changes. */
final class RuleGains {
    /** Without a rule, a query may take this many times its normal time, plus a second. */
    private static final int TIMEOUT_FACTOR = 10;
    /** The kernel reports CPU time in steps of 10 ms, so a short query is repeated for this long. */
    private static final Duration MIN_CPU_TIME = Duration.ofMillis(250);

    private final Connection connection;
    private final List<ProcessHandle> workers;
    private final Map<String, String> queries;
    private final int passCount;

    private record Cost(Duration wallTime, Duration cpuTime) {}

    /** @param ratio the CPU time without the rule over the CPU time with it */
    private record Gain(String queryName, double ratio) {}

    RuleGains(Connection connection, List<ProcessHandle> workers, Map<String, String> queries, int passCount) {
        this.connection = connection;
        this.workers = workers;
        this.queries = queries;
        this.passCount = passCount;
    }

    /** Prints a Markdown table, one row at a time. A query that fails or times out is not part of the ratios. */
    void printReport(List<OptionalRule> rules, PrintStream output) throws SQLException {
        output.println("| Rule | Plans changed | Failed without it | Geometric mean | Largest | Smallest |");
        output.println("|---|---:|---:|---:|---:|---:|");
        for (OptionalRule rule : rules) {
            String ruleName = rule.name().toLowerCase(Locale.ROOT);
            List<Gain> gains = new ArrayList<>();
            int failedCount = 0;
            for (Map.Entry<String, String> query : queries.entrySet()) {
                if (!explainQuery(query.getValue(), "").equals(explainQuery(query.getValue(), ruleName))) {
                    try {
                        gains.add(new Gain(query.getKey(), measureRatio(query.getValue(), ruleName)));
                    } catch (SQLException _) {
                        failedCount++;
                    }
                }
            }
            output.printf(
                    "| `%s` | %d | %d | %s |%n", ruleName, gains.size() + failedCount, failedCount, formatGains(gains));
        }
    }

    private static String formatGains(List<Gain> gains) {
        if (gains.isEmpty()) {
            return "| |";
        }
        gains.sort(Comparator.comparingDouble(Gain::ratio));
        return "%.2f | %.2f (%s) | %.2f (%s)"
                .formatted(
                        SuiteComparison.computeGeometricMean(gains.stream().mapToDouble(Gain::ratio)),
                        gains.getLast().ratio,
                        gains.getLast().queryName,
                        gains.getFirst().ratio,
                        gains.getFirst().queryName);
    }

    /** Compares minima, because compilation and garbage collection only add to a process's CPU time. */
    private double measureRatio(String sql, String ruleName) throws SQLException {
        long enabledNanos = Long.MAX_VALUE;
        long disabledNanos = Long.MAX_VALUE;
        for (int pass = 0; pass < passCount; pass++) {
            Cost enabled = measureQuery(sql, "", Duration.ZERO);
            Cost disabled = measureQuery(
                    sql, ruleName, enabled.wallTime.multipliedBy(TIMEOUT_FACTOR).plusSeconds(1));
            enabledNanos = Math.min(enabledNanos, enabled.cpuTime.toNanos());
            disabledNanos = Math.min(disabledNanos, disabled.cpuTime.toNanos());
        }
        return (double) disabledNanos / (double) enabledNanos;
    }

    private Cost measureQuery(String sql, String disabledRule, Duration timeout) throws SQLException {
        configureSession(disabledRule, timeout);
        Duration startCpuTime = getCpuTime();
        long startNanos = System.nanoTime();
        int runCount = 0;
        Duration cpuTime = Duration.ZERO;
        for (; cpuTime.compareTo(MIN_CPU_TIME) < 0; runCount++) {
            QueryAnswer.fetchAnswer(connection, sql);
            cpuTime = getCpuTime().minus(startCpuTime);
        }
        return new Cost(
                Duration.ofNanos(System.nanoTime() - startNanos).dividedBy(runCount), cpuTime.dividedBy(runCount));
    }

    private QueryAnswer explainQuery(String sql, String disabledRule) throws SQLException {
        configureSession(disabledRule, Duration.ZERO);
        return QueryAnswer.fetchAnswer(connection, "EXPLAIN " + sql);
    }

    private void configureSession(String disabledRule, Duration timeout) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET disabled_optimizer_rules = '%s'; SET statement_timeout = %d"
                    .formatted(disabledRule, timeout.toMillis()));
        }
    }

    private Duration getCpuTime() {
        return workers.stream()
                .map(worker -> worker.info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }
}
