package io.nyala.runtime.schedule;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** How often this coordinator has recently scanned each file in a query over few files. Thread-safe. */
public final class FilePopularity {
    /** Each of 250 coordinators must see MIN_SCAN_COUNT scans of a file that the cluster scans ten times a second. */
    private static final long PERIOD_NANOS = 60_000_000_000L;
    /** Fewer scans than this say little about a rate. */
    private static final int MIN_SCAN_COUNT = 3;

    private final MonotonicClock clock;

    @GuardedBy("this")
    private Long2IntMap currentCounts = new Long2IntOpenHashMap();

    @GuardedBy("this")
    private Long2IntMap previousCounts = new Long2IntOpenHashMap();

    @GuardedBy("this")
    private long periodStartNanos;

    public FilePopularity(MonotonicClock clock) {
        this.clock = clock;
        this.periodStartNanos = clock.getNanos();
    }

    /** Counts a scan, and returns the file's earlier scans per nanosecond, or 0 if there were few. */
    synchronized double recordScan(long fileId) {
        long ageNanos = clock.getNanos() - periodStartNanos;
        if (ageNanos >= PERIOD_NANOS) {
            previousCounts = ageNanos < 2 * PERIOD_NANOS ? currentCounts : new Long2IntOpenHashMap();
            currentCounts = new Long2IntOpenHashMap();
            periodStartNanos += ageNanos;
            ageNanos = 0;
        }
        int scanCount = currentCounts.mergeInt(fileId, 1, Integer::sum) + previousCounts.get(fileId);
        return scanCount < MIN_SCAN_COUNT ? 0 : (scanCount - 1.0) / (double) (PERIOD_NANOS + ageNanos);
    }
}
