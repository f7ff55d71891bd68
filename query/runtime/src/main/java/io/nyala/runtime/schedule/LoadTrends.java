package io.nyala.runtime.schedule;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import java.util.HashMap;
import java.util.List;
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

    /** These raise MAX_LOAD and LoadLevels.BACKLOG in an overloaded cluster, where all workers would otherwise look alike. */
    private static final int MAX_LOAD_PER_MEDIAN = 12;

    private static final int BACKLOG_PER_MEDIAN = 8;

    private static final long BACKLOGGED_LOAD_PER_MEDIAN = 4;

    private static final double GAIN = 1.5;

    private record Trend(double logarithm, double slowdown) {}

    private volatile Map<String, Trend> trends = Map.of();
    private volatile int medianLoad;

    /** Call once a second, from one thread. */
    public void recordLoads(MembershipView view) {
        Map<String, Trend> newTrends = HashMap.newHashMap(view.getWorkers().size());
        List<WorkerInfo> workers = view.getAvailableWorkers();
        medianLoad = workers.stream()
                .mapToInt(WorkerInfo::load)
                .sorted()
                .skip(workers.size() / 2)
                .findFirst()
                .orElse(0);
        for (WorkerInfo worker : workers) {
            int load = Math.min(worker.load(), Math.max(MAX_LOAD, MAX_LOAD_PER_MEDIAN * medianLoad));
            double reading = Math.log(1 + load / HALF_SPEED_LOAD);
            Trend old = trends.get(worker.name());
            double logarithm = old == null ? reading : old.logarithm() + READING_WEIGHT * (reading - old.logarithm());
            newTrends.put(worker.name(), new Trend(logarithm, Math.exp(GAIN * logarithm)));
        }
        trends = newTrends;
    }

    /** Whether worker has a queue that is far longer than most workers', or too long for repeated work in any cluster. */
    public boolean isBacklogged(WorkerInfo worker) {
        return worker.load()
                >= Math.clamp(BACKLOGGED_LOAD_PER_MEDIAN * medianLoad, LoadLevels.OVERLOADED, LoadLevels.CONGESTED);
    }

    /** Returns the median of the latest loads. */
    int getMedianLoad() {
        return medianLoad;
    }

    /** Returns a factor of at least 1 on the worker's expected time, from its trend and its latest load. */
    double getSlowdown(WorkerInfo worker) {
        Trend trend = trends.get(worker.name());
        return (trend == null ? 1 : trend.slowdown())
                * (1 + worker.load() / Math.max(LoadLevels.BACKLOG, BACKLOG_PER_MEDIAN * medianLoad));
    }
}
