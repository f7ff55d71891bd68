package io.nyala.execution.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The part of a MemoryPool that one kind of buffer takes over all queries and sessions. Its bytes make operators spill
 * sooner, and are never taken back by the pool; its own limit bounds them. Thread-safe.
 */
public final class MemoryQuota {
    private record Waiter(long byteCount, CompletableFuture<Void> future) {}

    private final String name;
    private final long limitBytes;
    private final MemoryReservation reservation;

    @GuardedBy("this")
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    @GuardedBy("this")
    private long usedBytes;

    public MemoryQuota(MemoryPool pool, String name, long limitBytes) {
        this.name = name;
        this.limitBytes = limitBytes;
        reservation = pool.createSharedReservation(name, null);
    }

    public String getName() {
        return name;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Takes byteCount if that stays within the limit. */
    public boolean tryAcquire(long byteCount) {
        synchronized (this) {
            if (byteCount > limitBytes - usedBytes) {
                return false;
            }
            usedBytes += byteCount;
        }
        reservation.addBytes(byteCount);
        return true;
    }

    /**
     * Takes byteCount once it fits, in arrival order. More than the limit is granted once at most a quarter of the limit
     * is in use. To stop waiting, cancel the future; if that fails, the bytes have been granted.
     */
    public CompletableFuture<Void> acquireWhenAvailable(long byteCount) {
        Waiter waiter = new Waiter(byteCount, new CompletableFuture<>());
        synchronized (this) {
            waiters.add(waiter);
        }
        waiter.future().exceptionally(_ -> {
            addBytes(0);
            return null;
        });
        addBytes(0);
        return waiter.future();
    }

    /** Takes deltaBytes regardless of the limit, or releases bytes if it is negative. */
    public void addBytes(long deltaBytes) {
        Waiter granted;
        synchronized (this) {
            usedBytes += deltaBytes;
            granted = pollGrantableWaiter();
        }
        reservation.addBytes(deltaBytes);
        while (granted != null) {
            long unusedBytes = granted.future().complete(null) ? 0 : granted.byteCount();
            reservation.addBytes(granted.byteCount() - unusedBytes);
            synchronized (this) {
                usedBytes -= unusedBytes;
                granted = pollGrantableWaiter();
            }
        }
    }

    @GuardedBy("this")
    private @Nullable Waiter pollGrantableWaiter() {
        while (!waiters.isEmpty() && waiters.element().future().isDone()) {
            waiters.remove();
        }
        Waiter next = waiters.peek();
        if (next == null
                || usedBytes > (next.byteCount() > limitBytes ? limitBytes / 4 : limitBytes - next.byteCount())) {
            return null;
        }
        usedBytes += next.byteCount();
        return waiters.remove();
    }
}
