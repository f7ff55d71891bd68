package io.nyala.execution.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * The pages of one query's scan instances that their own reservations do not cover. Up to an allowance, which a permit
 * includes, they do not count toward the query's limit, so that a scan can always start. The rest is pinned. Thread-safe.
 */
public final class PageAllowance {
    public static final long BYTES_PER_THREAD = 4 << 20;
    /** The share of the pool that a permit has for buffers. */
    private static final int POOL_SHARE_DIVISOR = 12;

    /** A long value can be in its page, in a batch, encoded, and in a frame or in the buffer of a spool. */
    private static final int LONG_VALUE_COPY_COUNT = 4;

    private final QueryMemory query;
    private final MemoryReservation excess;

    @GuardedBy("this")
    private long byteCount;

    private volatile long maxPageBytes = Long.MAX_VALUE;

    PageAllowance(QueryMemory query) {
        this.query = query;
        excess = query.createReservation("Scan");
    }

    /** Throws OUT_OF_MEMORY, and changes nothing, if the bytes beyond the allowance cannot be pinned. */
    public synchronized void addBytes(long deltaBytes, int threadCount) {
        long excessBytes = Math.max(0, byteCount + deltaBytes - getLimitBytes(threadCount));
        excess.setBytes(excessBytes);
        byteCount += deltaBytes;
        query.pool.setUncoveredPageBytes(query, byteCount - excessBytes);
    }

    /** As QueryShare.maxPageBytes. */
    public long getMaxPageBytes() {
        return maxPageBytes;
    }

    /** Returns the error that restarts a query with permits for the copies of a page or batch of byteCount. */
    public static MemoryContentionException createLongValueRefusal(long byteCount) {
        return new MemoryContentionException(
                "out of memory: a value of %d MiB needs a permit on every worker".formatted(byteCount >> 20),
                LONG_VALUE_COPY_COUNT * byteCount);
    }

    public void setMaxPageBytes(long byteCount) {
        maxPageBytes = byteCount;
    }

    public synchronized boolean isExhausted(int threadCount) {
        return byteCount >= getLimitBytes(threadCount);
    }

    private long getLimitBytes(int threadCount) {
        return Math.clamp(
                query.pool.getLimitBytes() / POOL_SHARE_DIVISOR, BYTES_PER_THREAD, BYTES_PER_THREAD * threadCount);
    }
}
