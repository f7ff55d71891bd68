package io.nyala.benchmark.freight.peer;

import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.benchmark.freight.driver.RunRecord;
import io.nyala.benchmark.freight.driver.RunReport;
import io.nyala.benchmark.freight.driver.TrafficOptions;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** Finds one engine's highest rate with p99 under 2 s. Each search starts at the result of the previous one. */
final class RateSearch {
    private static final double MAX_P99_MILLIS = 2000;
    /** A short run accumulates less backlog at the same overload. */
    private static final double MAX_SEARCH_P99_MILLIS = 800;

    private static final double RATE_STEP = 1.08;
    private static final int WARM_UP_FACTOR = 4;

    private final String engineName;
    private final Function<TrafficOptions, WorkloadDriver> drivers;
    private final TrafficOptions traffic;
    private final int searchSeconds;
    private double startRate;

    RateSearch(
            String engineName,
            Function<TrafficOptions, WorkloadDriver> drivers,
            TrafficOptions traffic,
            int searchSeconds,
            double startRate) {
        this.engineName = engineName;
        this.drivers = drivers;
        this.traffic = traffic;
        this.searchSeconds = searchSeconds;
        this.startRate = startRate;
    }

    /** Sends the queries of every rate up to twice startRate, so that compiled code and partition caches are warm. */
    void warmUpEngine() throws SQLException, InterruptedException, ExecutionException {
        runTraffic(startRate / 2, WARM_UP_FACTOR * searchSeconds);
    }

    /** Moves in growing steps until one rate holds and one does not, and then bisects. */
    double findHighestRate() throws SQLException, InterruptedException, ExecutionException {
        double heldRate = 0;
        double failedRate = Double.POSITIVE_INFINITY;
        double rate = startRate;
        for (double step = RATE_STEP; failedRate > heldRate * RATE_STEP * 1.001 && rate >= 1; step *= RATE_STEP) {
            if (holdsRate(rate, searchSeconds)) {
                heldRate = rate;
            } else {
                failedRate = rate;
            }
            rate = heldRate == 0
                    ? rate / step
                    : Double.isInfinite(failedRate) ? rate * step : Math.sqrt(heldRate * failedRate);
        }
        while (searchSeconds < traffic.durationSeconds
                && heldRate >= 1
                && !holdsRate(heldRate, traffic.durationSeconds)) {
            heldRate /= RATE_STEP;
        }
        startRate = heldRate;
        return heldRate;
    }

    private boolean holdsRate(double rate, int durationSeconds)
            throws SQLException, InterruptedException, ExecutionException {
        RunReport report = new RunReport(new AnswerChecker(runTraffic(rate, durationSeconds)).checkAnswers());
        System.out.printf(
                "%s: %s, %.1f%% repeated%n", engineName, report.formatSummary(), 100 * report.getRepeatedShare());
        if (report.countWrongAnswers() > 0) {
            throw new IllegalStateException(engineName + " returned a wrong answer");
        }
        return report.getP99Millis()
                < (durationSeconds < traffic.durationSeconds ? MAX_SEARCH_P99_MILLIS : MAX_P99_MILLIS);
    }

    private RunRecord runTraffic(double rate, int durationSeconds)
            throws SQLException, InterruptedException, ExecutionException {
        return drivers.apply(traffic.withRate(rate, durationSeconds)).runWorkload();
    }
}
