package io.nyala.execution.memory;

import io.nyala.common.NyalaException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap bytes that one data structure retains. Reserve before a large allocation. Thread-safe.
 *
 * <p>The pool is charged the size or the floor, whichever is greater. The floor is memory that has been granted in
 * advance, by tryReserve, reserveUpTo or reserveWhenAvailable. Those three are not for child reservations.
 */
public final class MemoryReservation implements AutoCloseable {
    /** The accounts change only when a reservation crosses a multiple of its granule. */
    private static final long MIN_GRANULE_BYTES = 32 * 1024;

    /** All threads of a large query add to its reservations, so the granule grows to this part of their size. */
    private static final int GRANULES_PER_SIZE = 256;

    final QueryMemory query;
    final String ownerName;

    // The monitor of query guards these four fields.
    @Nullable
    Revoker revoker;

    boolean isRevoking;
    long chargedBytes;
    volatile long floorBytes;

    private final @Nullable MemoryReservation parent;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryReservation(
            QueryMemory query, String ownerName, @Nullable MemoryReservation parent, @Nullable Revoker revoker) {
        this.query = query;
        this.ownerName = ownerName;
        this.parent = parent;
        this.revoker = revoker;
    }

    /** Returns a reservation for a part of this structure. Its size is included in this one's, and is released with it. */
    public MemoryReservation createChild() {
        return new MemoryReservation(query, ownerName, this, null);
    }

    /**
     * Sets the size, without waiting. Throws OUT_OF_MEMORY, and keeps the old size, if this reservation is not revocable
     * and the pinned memory of the query or the worker is at its limit.
     */
    public void setBytes(long byteCount) {
        updatePool(usedBytes.getAndSet(byteCount), byteCount);
    }

    /** Like setBytes, relative to the current size. deltaBytes may be negative. */
    public void addBytes(long deltaBytes) {
        long oldBytes = usedBytes.getAndAdd(deltaBytes);
        updatePool(oldBytes, oldBytes + deltaBytes);
    }

    /** Returns the size or the floor, whichever is greater. */
    public long getCoveredBytes() {
        return Math.max(floorBytes, usedBytes.get());
    }

    public long getBytes() {
        return usedBytes.get();
    }

    /**
     * Raises the floor to byteCount and returns true, unless too much is pinned. The grant may revoke other
     * reservations, so wait for QueryMemory.getRevocationFuture before a large allocation.
     */
    public boolean tryReserve(long byteCount) {
        query.pool.grantBytes(this, byteCount, byteCount);
        return floorBytes >= byteCount;
    }

    /** Like tryReserve, for as much of maxBytes as is available. Returns the new floor, which may be 0. */
    public long reserveUpTo(long maxBytes) {
        query.pool.grantBytes(this, 0, maxBytes);
        return floorBytes;
    }

    /**
     * Raises the floor to byteCount once that is available, in arrival order, and revokes other reservations for it.
     * Cancel the future to stop waiting. Its callbacks run on the thread that has released memory, and must not block.
     *
     * <p>This can wait for the end of other queries. To exclude deadlocks, call it only before the work starts, while
     * the caller holds nothing, here or on another worker, that a running query needs.
     */
    public CompletableFuture<Void> reserveWhenAvailable(long byteCount) {
        return query.pool.enqueueWaiter(this, byteCount);
    }

    /** Lowers the floor to 0. */
    public void releaseUnusedBytes() {
        if (floorBytes > 0) {
            floorBytes = 0;
            query.pool.updateCharge(this);
        }
    }

    /** Ends revocability. A revocation that has already started is still delivered to the Revoker. */
    public void pinBytes() {
        query.pool.pinReservation(this);
    }

    @Override
    public void close() {
        setBytes(0);
        releaseUnusedBytes();
    }

    /** The size is negative if a child has been closed after its parent. */
    long computeCharge() {
        return Math.max(floorBytes, roundToGranule(usedBytes.get()));
    }

    private static long roundToGranule(long byteCount) {
        return byteCount & -Math.max(MIN_GRANULE_BYTES, Long.highestOneBit(byteCount) / GRANULES_PER_SIZE);
    }

    private void updatePool(long oldBytes, long newBytes) {
        try {
            if (parent != null) {
                parent.addBytes(newBytes - oldBytes);
            } else if (roundToGranule(newBytes) != roundToGranule(oldBytes)) {
                query.pool.updateCharge(this);
            }
        } catch (NyalaException e) {
            usedBytes.addAndGet(oldBytes - newBytes);
            throw e;
        }
    }
}
