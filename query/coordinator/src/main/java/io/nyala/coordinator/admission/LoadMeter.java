package io.nyala.coordinator.admission;

import io.nyala.common.MonotonicClock;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Computes a worker's load figure: the recent mean number of queries per processor that were ready to run, in percent. */
public final class LoadMeter {
    /** The load at which a worker has more than one query per processor, so that further ones queue. */
    private static final int OVERLOAD_THRESHOLD = 150;

    private static final int BUSY_THRESHOLD = 50;
    private static final double LOAD_PER_QUERY = 100;
    /** One large query fills a second, so single readings say little about the next one. */
    private static final double READING_WEIGHT = 0.3;

    private final MonotonicClock clock;
    private final int processorCount;
    private final LongAdder demandNanos = new LongAdder();
    private long lastReadNanos;
    private double load;

    public LoadMeter(MonotonicClock clock, int processorCount) {
        this.clock = clock;
        this.processorCount = processorCount;
        this.lastReadNanos = clock.getNanos();
    }

    /** Adds time during which a query was running on a processor or waiting for one. */
    public void recordDemand(long nanos) {
        demandNanos.add(nanos);
    }

    /** Returns the load, including the demand since the previous call. */
    public synchronized int readLoad() {
        long nowNanos = clock.getNanos();
        double queryCount = (double) demandNanos.sumThenReset() / (double) Math.max(1, nowNanos - lastReadNanos);
        lastReadNanos = nowNanos;
        load += READING_WEIGHT * (Math.min(LOAD_PER_QUERY * queryCount / processorCount, 100_000) - load);
        return (int) load;
    }

    /** Whether the worker's load is enough to explain that it is late. */
    public static boolean isWorkerBusy(MembershipView view, String workerName) {
        WorkerInfo worker = view.findWorker(workerName);
        return worker != null && worker.load() >= BUSY_THRESHOLD;
    }

    /** Whether most of the available workers are overloaded. */
    public static boolean isClusterSaturated(MembershipView view) {
        List<WorkerInfo> workers = view.getAvailableWorkers();
        return 2
                        * workers.stream()
                                .filter(worker -> worker.load() >= OVERLOAD_THRESHOLD)
                                .count()
                > workers.size();
    }
}
