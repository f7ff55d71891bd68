package io.nyala.storage.transfer;

import io.nyala.health.WorkerInfo;
import java.time.Duration;

/**
 * The bytes per second that this worker receives, or sends, for repair. While it runs queries, the rate is also bounded by the
 * processors that they leave free. The disk queues give queries their share of the disks. See journal/repair-at-scale.md.
 */
record RepairRate(ClusterServices services, long maxBytesPerSecond) {
    /** What a file costs at least: one block of the file system. */
    static final long MIN_COST_BYTES = 4096;

    /** About a third of a processor on a virtual network that costs 15 ns a byte, and a few percent on a real one. */
    private static final long BYTES_PER_FREE_PROCESSOR = 24L << 20;

    /** Free processors beyond the first count this many times, since a burst of queries rarely needs all of them. */
    private static final double FURTHER_PROCESSOR_WEIGHT = 2;

    /** For bursts of queries. It matters only on a worker with few processors. */
    private static final double SPARE_PROCESSORS = 0.25;

    /** Repair goes on under any load. */
    private static final double MIN_FREE_SHARE = 0.25;

    /** A lower WorkerInfo.load, as from monitoring, counts as idle. */
    private static final int MIN_QUERY_LOAD = 5;

    /** Bounds how long a query on one processor competes with repair at full speed. */
    private static final Duration BURST = Duration.ofMillis(20);

    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

    Throttle createThrottle() {
        return new Throttle(this::getBytesPerSecond, MIN_COST_BYTES, BURST);
    }

    long getBytesPerSecond() {
        WorkerInfo worker = services.membership().getView().findWorker(services.getLocalName());
        return computeBytesPerSecond(maxBytesPerSecond, PROCESSOR_COUNT, worker == null ? 0 : worker.load());
    }

    /** @param load as WorkerInfo.load, where 100 is one runnable query per processor */
    static long computeBytesPerSecond(long maxBytesPerSecond, int processorCount, int load) {
        double freeProcessors =
                Math.max(processorCount * MIN_FREE_SHARE, processorCount * (1 - load / 100.0) - SPARE_PROCESSORS);
        double weight = Math.min(1, freeProcessors) + FURTHER_PROCESSOR_WEIGHT * Math.max(0, freeProcessors - 1);
        return load < MIN_QUERY_LOAD
                ? maxBytesPerSecond
                : Math.min(maxBytesPerSecond, (long) (weight * BYTES_PER_FREE_PROCESSOR));
    }
}
