package io.nyala.external.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Spaces the requests to a store that throttles them, oldest first. Its interval settles where half of them are throttled, so a
 * store that refuses a smaller share regardless of the rate is not slowed further. Thread-safe.
 */
final class RequestPacer {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final double INTERVAL_FACTOR = 1.25;

    private final long outageNanos;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition hasChanged = lock.newCondition();

    @GuardedBy("lock")
    private final Queue<Long> waitingStartNanos = new PriorityQueue<>();

    @GuardedBy("lock")
    private long lastSendNanos = System.nanoTime();

    @GuardedBy("lock")
    private long lastChangeNanos = System.nanoTime();

    /** 0 while requests are not spaced. Written under lock. */
    private volatile long intervalNanos;

    private volatile long lastSuccessNanos = System.nanoTime();

    /** @param outageNanos after so long without a success no request waits, so that all reach their deadlines */
    RequestPacer(long outageNanos) {
        this.outageNanos = outageNanos;
    }

    boolean isActive() {
        return intervalNanos > 0;
    }

    long getLastSuccessNanos() {
        return lastSuccessNanos;
    }

    /** Blocks until the request that began at startNanos may be sent. */
    void awaitTurn(long startNanos) throws InterruptedException {
        if (!isActive()) {
            return;
        }
        lock.lock();
        try {
            waitingStartNanos.add(startNanos);
            try {
                while (isActive() && System.nanoTime() - lastSuccessNanos < outageNanos) {
                    long remainingNanos = lastSendNanos + intervalNanos - System.nanoTime();
                    boolean isOldest = waitingStartNanos.element() == startNanos;
                    if (isOldest && remainingNanos <= 0) {
                        break;
                    }
                    hasChanged.await(isOldest ? remainingNanos : MAX_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
                }
                lastSendNanos = System.nanoTime();
            } finally {
                waitingStartNanos.remove(startNanos);
                hasChanged.signalAll();
            }
        } finally {
            lock.unlock();
        }
    }

    void recordResponse(long sendNanos, boolean isThrottled) {
        if (!isThrottled) {
            lastSuccessNanos = System.nanoTime();
            if (!isActive()) {
                return;
            }
        }
        lock.lock();
        try {
            // The response to an earlier request says nothing about the present interval.
            if (sendNanos - lastChangeNanos > 0) {
                long nanos = (long) (isThrottled ? intervalNanos * INTERVAL_FACTOR : intervalNanos / INTERVAL_FACTOR);
                intervalNanos = !isThrottled && nanos < MIN_INTERVAL_NANOS
                        ? 0
                        : Math.clamp(nanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
                lastChangeNanos = System.nanoTime();
                hasChanged.signalAll();
            }
        } finally {
            lock.unlock();
        }
    }
}
