package io.nyala.daemon;

import io.nyala.common.FatalErrors;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends a node whose heap is so full of live data that it does little but collect it. The collectors raise no error while each
 * collection frees a little, so no supervisor would restart it. Confined to a thread that allocates nothing.
 */
final class HeapWatchdog {
    static final Duration WINDOW = Duration.ofSeconds(20);

    private static final int POLLS_PER_WINDOW = 10;
    private static final double MAX_COLLECTION_SHARE = 0.8;

    /** A single long collection, or a frozen process, is no evidence of a full heap. */
    private static final int MIN_COLLECTION_COUNT = 10;

    private static final Set<String> FULL_COLLECTOR_NAMES =
            Set.of("PS MarkSweep", "G1 Old Generation", "MarkSweepCompact");

    private final long windowMillis;

    // The totals at the last poll at which the share of collections was below MAX_COLLECTION_SHARE.
    private long startMillis;
    private long startCollectionMillis;
    private long startCollectionCount;

    HeapWatchdog(Duration window) {
        windowMillis = window.toMillis();
    }

    static void startWatching(Duration window) {
        ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> FULL_COLLECTOR_NAMES.contains(collector.getName()))
                .forEach(collector -> Thread.ofPlatform()
                        .daemon()
                        .name("heap-watchdog")
                        .start(() -> new HeapWatchdog(window).watchCollector(collector)));
    }

    /** Takes the totals of the full collections at nowMillis, and returns whether the heap is exhausted. */
    boolean recordSample(long nowMillis, long collectionMillis, long collectionCount) {
        long elapsedMillis = nowMillis - startMillis;
        if (collectionMillis - startCollectionMillis < MAX_COLLECTION_SHARE * elapsedMillis) {
            startMillis = nowMillis;
            startCollectionMillis = collectionMillis;
            startCollectionCount = collectionCount;
            return false;
        }
        return elapsedMillis >= windowMillis && collectionCount - startCollectionCount >= MIN_COLLECTION_COUNT;
    }

    private void watchCollector(GarbageCollectorMXBean collector) {
        Runnable exit =
                FatalErrors.prepareExit("its Java heap is full: collections have taken over %d%% of the last %d s"
                        .formatted(Math.round(100 * MAX_COLLECTION_SHARE), windowMillis / 1000));
        long originNanos = System.nanoTime();
        while (!recordSample(
                (System.nanoTime() - originNanos) / 1_000_000,
                collector.getCollectionTime(),
                collector.getCollectionCount())) {
            LockSupport.parkNanos(windowMillis * 1_000_000 / POLLS_PER_WINDOW);
        }
        exit.run();
    }
}
