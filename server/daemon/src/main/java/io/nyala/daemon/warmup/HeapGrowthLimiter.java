package io.nyala.daemon.warmup;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Requests a full collection before garbage makes the old generation outgrow its pre-touched pages. The parallel collector
 * would grow it to its maximum first, touching new pages inside young collections. A wide query waits for every paused worker, so
 * the workers prefer the same instants of the wall clock. See journal/jvm-options.md.
 */
public final class HeapGrowthLimiter {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    /** A smaller initial size means that no heap was reserved. */
    private static final long MIN_INITIAL_BYTES = 256 << 20;

    private static final double MAX_GARBAGE_SHARE = 0.75;

    /** Every 2^MAX_ALIGNMENT_BITS polls, a worker collects if it would have to before the next such poll. */
    private static final int MAX_ALIGNMENT_BITS = 7;

    private static final double GROWTH_WEIGHT = 0.1;

    private HeapGrowthLimiter() {}

    /** @param reservedBytes the memory that queries hold now, which no collection would free */
    public static AutoCloseable startLimiting(LongSupplier reservedBytes) {
        Thread thread = Thread.startVirtualThread(() -> ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool ->
                        pool.getName().equals("PS Old Gen") && pool.getUsage().getInit() >= MIN_INITIAL_BYTES)
                .forEach(pool -> watchPool(pool, reservedBytes)));
        return thread::interrupt;
    }

    /** @param survivingBytes what the last full collection left */
    static boolean shouldCollect(MemoryUsage usage, long survivingBytes, long reservedBytes, long growthBytes) {
        return usage.getCommitted() < usage.getMax()
                && usage.getUsed() > 2 * survivingBytes
                && usage.getUsed() - reservedBytes + growthBytes > MAX_GARBAGE_SHARE * usage.getCommitted();
    }

    /**
     * Returns the growth of the old generation until the next poll whose index has as many trailing zero bits as pollIndex.
     *
     * @param pollIndex the wall-clock time in units of POLL_INTERVAL
     */
    static long predictGrowthBytes(long pollIndex, double bytesPerPoll) {
        return (long) Math.scalb(bytesPerPoll, Math.min(Long.numberOfTrailingZeros(pollIndex), MAX_ALIGNMENT_BITS));
    }

    private static void watchPool(MemoryPoolMXBean pool, LongSupplier reservedBytes) {
        long intervalMillis = POLL_INTERVAL.toMillis();
        long lastUsedBytes = pool.getUsage().getUsed();
        double bytesPerPoll = 0;
        try {
            while (true) {
                long nowMillis = System.currentTimeMillis();
                long pollIndex = nowMillis / intervalMillis + 1;
                Thread.sleep(pollIndex * intervalMillis - nowMillis);
                MemoryUsage usage = pool.getUsage();
                bytesPerPoll += GROWTH_WEIGHT * ((double) Math.max(0, usage.getUsed() - lastUsedBytes) - bytesPerPoll);
                long survivingBytes =
                        Objects.requireNonNull(pool.getCollectionUsage()).getUsed();
                if (shouldCollect(
                        usage,
                        survivingBytes,
                        reservedBytes.getAsLong(),
                        predictGrowthBytes(pollIndex, bytesPerPoll))) {
                    System.gc();
                }
                lastUsedBytes = pool.getUsage().getUsed();
            }
        } catch (InterruptedException _) {
            // The worker is stopping.
        }
    }
}
