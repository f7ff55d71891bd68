package io.nyala.daemon.warmup;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Requests a full collection before garbage makes the old generation outgrow its pre-touched pages. The parallel collector
 * would grow it to its maximum first, touching new pages inside young collections. See journal/jvm-options.md.
 */
public final class HeapGrowthLimiter {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    /** A smaller initial size means that no heap was reserved. */
    private static final long MIN_INITIAL_BYTES = 256 << 20;

    private static final double MAX_GARBAGE_SHARE = 0.7;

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
    static boolean shouldCollect(MemoryUsage usage, long survivingBytes, long reservedBytes) {
        return usage.getCommitted() < usage.getMax()
                && usage.getUsed() > 2 * survivingBytes
                && usage.getUsed() - reservedBytes > MAX_GARBAGE_SHARE * usage.getCommitted();
    }

    private static void watchPool(MemoryPoolMXBean pool, LongSupplier reservedBytes) {
        try {
            while (true) {
                Thread.sleep(POLL_INTERVAL);
                long survivingBytes =
                        Objects.requireNonNull(pool.getCollectionUsage()).getUsed();
                if (shouldCollect(pool.getUsage(), survivingBytes, reservedBytes.getAsLong())) {
                    System.gc();
                }
            }
        } catch (InterruptedException _) {
            // The worker is stopping.
        }
    }
}
