package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.schedule.LoadLevels;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;

/** Computes a worker's load figure: the recent mean number of queries per processor that were ready to run, in percent. */
public final class LoadMeter {
    private static final long LONG_QUERY_CPU_NANOS = 1_000_000_000;

    private static final double MAX_TAIL_FACTOR = 6;

    static final double LOAD_PER_QUERY = 100;
    /** One large query fills a second, so single readings say little about the next one. */
    private static final double READING_WEIGHT = 0.3;

    private final MonotonicClock clock;
    private final int processorCount;
    private final LongAdder demandNanos = new LongAdder();
    private final LongAdder longQueryDemandNanos = new LongAdder();
    private volatile DoubleSupplier diskBacklog = () -> 0;

    @GuardedBy("this")
    private long lastReadNanos;

    @GuardedBy("this")
    private double load;

    public LoadMeter(MonotonicClock clock, int processorCount) {
        this.clock = clock;
        this.processorCount = processorCount;
        this.lastReadNanos = clock.getNanos();
    }

    /**
     * Adds time during which a query was running on a processor or waiting for one.
     *
     * @param totalCpuNanos the processor time that the query has used on this worker
     */
    public void recordDemand(long nanos, long totalCpuNanos) {
        (totalCpuNanos < LONG_QUERY_CPU_NANOS ? demandNanos : longQueryDemandNanos).add(nanos);
    }

    /** The queries that wait for each disk count like long ones per processor, and alone can exceed the bound of those. */
    public void setDiskBacklog(DoubleSupplier queriesPerDisk) {
        diskBacklog = queriesPerDisk;
    }

    /** Returns the load, including the demand since the previous call. */
    public synchronized int readLoad() {
        long nowNanos = clock.getNanos();
        double loadPerNano = LOAD_PER_QUERY / processorCount / (double) Math.max(1, nowNanos - lastReadNanos);
        lastReadNanos = nowNanos;
        double diskLoad = LOAD_PER_QUERY * diskBacklog.getAsDouble();
        double longQueryLoad = loadPerNano * (double) longQueryDemandNanos.sumThenReset();
        double reading = loadPerNano * (double) demandNanos.sumThenReset()
                + Math.max(diskLoad, Math.min(longQueryLoad + diskLoad, LoadLevels.MAX_OF_LONG_QUERIES));
        load += READING_WEIGHT * (Math.min(reading, 100_000) - load);
        return (int) load;
    }

    /** Whether the worker's load is enough to explain that it is late. */
    public static boolean isWorkerBusy(MembershipView view, String workerName) {
        WorkerInfo worker = view.findWorker(workerName);
        return worker != null && worker.load() >= LoadLevels.BUSY;
    }

    /** Returns how many times longer than in an idle cluster the slowest healthy worker of a query is expected to take. */
    public static double estimateTailFactor(MembershipView view) {
        return Math.clamp(computeLoadQuantile(view.getAvailableWorkers(), 0.9) / LoadLevels.LOW, 1, MAX_TAIL_FACTOR);
    }

    /** Returns 0 if workers is empty. */
    static int computeLoadQuantile(List<WorkerInfo> workers, double quantile) {
        int[] loads = workers.stream().mapToInt(WorkerInfo::load).sorted().toArray();
        return loads.length == 0 ? 0 : loads[(int) ((loads.length - 1) * quantile)];
    }

    /** Whether most of the available workers are overloaded. */
    public static boolean isClusterSaturated(MembershipView view) {
        List<WorkerInfo> workers = view.getAvailableWorkers();
        return 2
                        * workers.stream()
                                .filter(worker -> worker.load() >= LoadLevels.OVERLOADED)
                                .count()
                > workers.size();
    }
}
