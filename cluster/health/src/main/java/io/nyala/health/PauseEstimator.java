package io.nyala.health;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Estimates in milliseconds how long a garbage collection could stop this worker before its next heartbeat. From outside,
 * such a pause looks like a freeze, so the worker announces it in advance. Not thread-safe. The rates are the slowest that
 * were measured; see journal/bugs/runtime-21-collection-pauses.md.
 */
public final class PauseEstimator implements IntSupplier {
    /** A young collection that copies into pages which a virtual machine has not touched yet. */
    private static final long COPYING_MILLIS_PER_GIB = 12_000;

    /** A full collection on one thread. */
    private static final long MARKING_MILLIS_PER_GIB = 2_200;

    private final LongSupplier queryBytes;
    private final LongSupplier reservedBytes;
    private long previousQueryBytes;

    /**
     * @param queryBytes the state of running queries, all of which may be young
     * @param reservedBytes that and the caches
     */
    public PauseEstimator(LongSupplier queryBytes, LongSupplier reservedBytes) {
        this.queryBytes = queryBytes;
        this.reservedBytes = reservedBytes;
    }

    /** Assumes that the queries grow as much again as since the previous call. */
    @Override
    public int getAsInt() {
        long currentBytes = queryBytes.getAsLong();
        long youngBytes = currentBytes + Math.max(0, currentBytes - previousQueryBytes);
        previousQueryBytes = currentBytes;
        return (int) (Math.max(youngBytes * COPYING_MILLIS_PER_GIB, reservedBytes.getAsLong() * MARKING_MILLIS_PER_GIB)
                >> 30);
    }
}
