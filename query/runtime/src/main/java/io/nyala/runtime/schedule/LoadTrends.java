package io.nyala.runtime.schedule;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import java.util.HashMap;
import java.util.Map;

/**
 * Each worker's load over the last minute. The broadcast load covers a few seconds, so coordinators that follow it
 * alone all avoid a weak worker, find it idle, and overload it again. See journal/load-oscillation.md. Thread-safe.
 */
public final class LoadTrends {
    private static final double READING_WEIGHT = 0.025;
    private static final double HALF_SPEED_LOAD = 25;
    /** A backlog says no more about a worker's capacity than saturation does. */
    private static final int MAX_LOAD = 300;

    private static final double GAIN = 1.5;

    private record Trend(double logarithm, double slowdown) {}

    private volatile Map<String, Trend> trends = Map.of();
    private volatile double meanLoad;

    /** Call once a second, from one thread. */
    public void recordLoads(MembershipView view) {
        Map<String, Trend> newTrends = HashMap.newHashMap(view.getWorkers().size());
        double loadSum = 0;
        for (WorkerInfo worker : view.getAvailableWorkers()) {
            int load = Math.min(worker.load(), MAX_LOAD);
            loadSum += load;
            double reading = Math.log(1 + load / HALF_SPEED_LOAD);
            Trend old = trends.get(worker.name());
            double logarithm = old == null ? reading : old.logarithm() + READING_WEIGHT * (reading - old.logarithm());
            newTrends.put(worker.name(), new Trend(logarithm, Math.exp(GAIN * logarithm)));
        }
        trends = newTrends;
        meanLoad = loadSum / Math.max(1, newTrends.size());
    }

    /** Returns the mean of the latest loads. */
    double getMeanLoad() {
        return meanLoad;
    }

    /** Returns a factor of at least 1 on the worker's expected time. */
    double getSlowdown(String workerName) {
        Trend trend = trends.get(workerName);
        return trend == null ? 1 : trend.slowdown();
    }
}
