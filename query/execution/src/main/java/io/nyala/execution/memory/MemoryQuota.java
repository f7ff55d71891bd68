package io.nyala.execution.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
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

    private final AtomicLong usedBytes = new AtomicLong();

    /** Without waiters, a change takes no lock. */
    private volatile boolean hasWaiters;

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

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Takes byteCount if that stays within the limit. */
    public boolean tryAcquire(long byteCount) {
        if (!tryAddBytes(byteCount, limitBytes - byteCount)) {
            return false;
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
            hasWaiters = true;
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
        usedBytes.addAndGet(deltaBytes);
        reservation.addBytes(deltaBytes);
        while (hasWaiters) {
            Waiter granted = pollGrantableWaiter();
            if (granted == null) {
                return;
            }
            long unusedBytes = granted.future().complete(null) ? 0 : granted.byteCount();
            reservation.addBytes(granted.byteCount() - unusedBytes);
            usedBytes.addAndGet(-unusedBytes);
        }
    }

    private boolean tryAddBytes(long byteCount, long maxUsedBytes) {
        return usedBytes.getAndUpdate(bytes -> bytes <= maxUsedBytes ? bytes + byteCount : bytes) <= maxUsedBytes;
    }

    private synchronized @Nullable Waiter pollGrantableWaiter() {
        while (!waiters.isEmpty() && waiters.element().future().isDone()) {
            waiters.remove();
        }
        Waiter next = waiters.peek();
        hasWaiters = next != null;
        if (next == null) {
            return null;
        }
        long maxUsedBytes = next.byteCount() > limitBytes ? limitBytes / 4 : limitBytes - next.byteCount();
        return tryAddBytes(next.byteCount(), maxUsedBytes) ? waiters.remove() : null;
    }
}
