package io.nyala.health;

import io.nyala.common.WorkerCapacity;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Estimates in milliseconds how long a garbage collection could stop this worker before its next heartbeat. From outside,
 * such a pause looks like a freeze, so the worker announces it in advance. Not thread-safe. The rates are the slowest that
 * were measured on one thread; see journal/bugs/runtime-21-collection-pauses.md.
 */
public final class PauseEstimator implements IntSupplier {
    /** A young collection that copies into pages which a virtual machine has not touched yet. */
    private static final long COPYING_MILLIS_PER_GIB = 12_000;

    /** A full collection. */
    private static final long MARKING_MILLIS_PER_GIB = 2_200;

    /** The young generation can grow to this size between two heartbeats. */
    private static final long MIN_YOUNG_BYTES = 1L << 30;

    /** The collectors use at least 5/8 of the processors, and do not scale perfectly. */
    private static final int PROCESSORS_PER_COLLECTOR_THREAD = 2;

    private static final int MEASURED_PAUSE_FACTOR = 2;

    /** Per heartbeat, so that a measured pause counts half after about 350 of them. */
    private static final double MEASURED_PAUSE_DECAY = 0.998;

    /**
     * The state of the garbage collector.
     *
     * @param youngBytes the committed size of the young generation
     * @param pauseMillis the sum of all pauses so far
     */
    public record CollectorSample(long youngBytes, long pauseMillis) {
        public static CollectorSample measureProcess() {
            return new CollectorSample(
                    ManagementFactory.getMemoryPoolMXBeans().stream()
                            .filter(pool -> pool.getName().contains("Eden")
                                    || pool.getName().contains("Survivor"))
                            .mapToLong(pool -> pool.getUsage().getCommitted())
                            .sum(),
                    ManagementFactory.getGarbageCollectorMXBeans().stream()
                            .filter(collector -> !collector.getName().endsWith("Cycles"))
                            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                            .sum());
        }
    }

    private final int collectorThreadCount;
    private final LongSupplier queryBytes;
    private final LongSupplier reservedBytes;
    private final Supplier<CollectorSample> collector;
    private long previousQueryBytes;
    private long previousPauseMillis;
    private double measuredPauseMillis;

    /**
     * @param queryBytes the state of running queries, all of which may be young
     * @param reservedBytes that and the caches
     */
    public PauseEstimator(
            WorkerCapacity capacity,
            LongSupplier queryBytes,
            LongSupplier reservedBytes,
            Supplier<CollectorSample> collector) {
        collectorThreadCount = Math.max(1, capacity.processorCount() / PROCESSORS_PER_COLLECTOR_THREAD);
        this.queryBytes = queryBytes;
        this.reservedBytes = reservedBytes;
        this.collector = collector;
        previousPauseMillis = collector.get().pauseMillis();
    }

    /** Assumes that the queries grow as much again as since the previous call. Recent pauses raise the result. */
    @Override
    public int getAsInt() {
        CollectorSample sample = collector.get();
        measuredPauseMillis = Math.max(
                MEASURED_PAUSE_DECAY * measuredPauseMillis, (double) (sample.pauseMillis() - previousPauseMillis));
        previousPauseMillis = sample.pauseMillis();
        long currentBytes = queryBytes.getAsLong();
        long youngBytes = Math.min(
                currentBytes + Math.max(0, currentBytes - previousQueryBytes),
                Math.max(MIN_YOUNG_BYTES, sample.youngBytes()));
        previousQueryBytes = currentBytes;
        long oneThreadMillis =
                Math.max(youngBytes * COPYING_MILLIS_PER_GIB, reservedBytes.getAsLong() * MARKING_MILLIS_PER_GIB) >> 30;
        // The upper bound keeps a freeze during a collection from delaying the detection of the next one.
        return (int) Math.clamp(
                MEASURED_PAUSE_FACTOR * measuredPauseMillis, (double) oneThreadMillis / collectorThreadCount, (double)
                        oneThreadMillis);
    }
}
