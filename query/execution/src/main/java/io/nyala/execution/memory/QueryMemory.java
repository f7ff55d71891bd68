package io.nyala.execution.memory;

import io.nyala.common.NyalaException;
import io.nyala.common.share.ShareOwner;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One query's account in a MemoryPool. Its monitor guards its fields and the charges of its reservations, and is taken after the pool's. */
public final class QueryMemory implements AutoCloseable {
    private static final long MIN_BUFFER_BYTES = 1 << 20;
    private static final int MIN_BUFFERS_PER_INSTANCE = 10;

    final MemoryPool pool;
    final ShareOwner owner;
    final MemoryAccount account;
    final Consumer<NyalaException> failureHandler;
    final Set<MemoryReservation> revocableReservations = new HashSet<>();
    /** The pool's monitor guards it. */
    CompletableFuture<Void> revocationFuture = MemoryPool.READY;

    final CompletableFuture<Void> growthFuture = new CompletableFuture<>();
    long peakBytes;
    /** The bytes that PageAllowance holds outside the account. */
    long uncoveredPageBytes;
    /** The sum of the query's InFlightMemory. */
    long inFlightBytes;

    /** What the query holds in all, until it has grown. */
    long ungrownBytes;

    boolean isGrown;
    /** Whether this is the account of a MemoryQuota, which cannot fail. */
    boolean isShared;

    boolean isRegistered;
    volatile boolean isEvicted;
    volatile boolean isClosed;
    volatile boolean exceedsGrantLimit;
    volatile boolean isNearLimit;
    private final AtomicReference<CompletableFuture<?>> exclusiveSteps = new AtomicReference<>(MemoryPool.READY);
    private final AtomicInteger activeInstanceCount = new AtomicInteger();
    private final PageAllowance pageAllowance = new PageAllowance(this);
    private final ReadBudget readBudget;
    private volatile CompletableFuture<Void> awaitedWrite = MemoryPool.READY;
    private @Nullable MemoryReservation largestPinnedReservation;

    QueryMemory(MemoryPool pool, ShareOwner owner, long limitBytes, Consumer<NyalaException> failureHandler) {
        this.pool = pool;
        this.account = new MemoryAccount(limitBytes);
        this.failureHandler = failureHandler;
        this.owner = owner;
        readBudget = new ReadBudget(pool, owner);
    }

    /** @param ownerName the operator or other holder that a memory error names, such as "Aggregate" */
    public MemoryReservation createReservation(String ownerName) {
        return new MemoryReservation(this, ownerName, null, null);
    }

    /** Returns a reservation whose growth never fails. Its holder waits for getRevocationFuture between additions. */
    public MemoryReservation createRevocableReservation(String ownerName, Revoker revoker) {
        return new MemoryReservation(this, ownerName, null, revoker);
    }

    /**
     * Returns a future that is complete unless the query or the pool is over its limit with revocations in progress, or
     * throttleUntil is in effect.
     */
    public CompletableFuture<Void> getRevocationFuture() {
        CompletableFuture<Void> write = awaitedWrite;
        return write.isDone() ? pool.getRevocationFuture(this) : write;
    }

    /** Makes the query's tasks wait for write, which must depend only on the local disk. */
    public void throttleUntil(CompletableFuture<Void> write) {
        awaitedWrite = write;
    }

    public PageAllowance getPageAllowance() {
        return pageAllowance;
    }

    public ReadBudget getReadBudget() {
        return readBudget;
    }

    public long getLimitBytes() {
        return account.limitBytes;
    }

    /** Returns the most that reserveUpTo and tryReserve grant to the whole query. */
    public long getGrantLimitBytes() {
        return account.getGrantLimitBytes();
    }

    /**
     * Queues a step that pins much memory and ends with endFuture, and returns a future that completes when the earlier ones
     * have ended. A step must wait only for the local disk.
     */
    public CompletableFuture<?> enqueueExclusiveStep(CompletableFuture<?> endFuture) {
        return exclusiveSteps.getAndUpdate(earlierSteps -> CompletableFuture.allOf(earlierSteps, endFuture));
    }

    /** Counts the pipeline instances that have read a row and have not ended. Each may hold buffers. */
    public void addActiveInstances(int deltaCount) {
        activeInstanceCount.addAndGet(deltaCount);
    }

    public int getActiveInstanceCount() {
        return activeInstanceCount.get();
    }

    /** Returns the size to which each buffer shrinks under pressure. Those of all active instances fit the limit. */
    public long getMinBufferBytes() {
        return Math.clamp(
                account.limitBytes / MIN_BUFFERS_PER_INSTANCE / Math.max(1, activeInstanceCount.get()),
                MIN_BUFFER_BYTES / 8,
                MIN_BUFFER_BYTES);
    }

    /** Whether the query or the pool has pinned so much that buffers should shrink. Takes no lock. */
    public boolean isUnderPressure() {
        return exceedsGrantLimit || pool.isUnderPressure();
    }

    /** Whether the query has pinned nearly all of its own limit. Takes no lock. */
    public boolean isNearLimit() {
        return isNearLimit;
    }

    /**
     * Completes when the account first holds a notable part of the pool, or adds to the memory of smaller queries that do so
     * together. Its callbacks must not block.
     */
    public CompletableFuture<Void> getGrowthFuture() {
        return growthFuture;
    }

    /** Completes getGrowthFuture now, so that this query's memory does not make smaller queries count as grown. */
    public void markGrown() {
        pool.markGrown(this);
    }

    public synchronized long getInFlightBytes() {
        return inFlightBytes;
    }

    public synchronized long getPeakBytes() {
        return peakBytes;
    }

    /** Releases every reservation, and cancels those that wait. Later changes of them have no effect. */
    @Override
    public void close() {
        pool.releaseQuery(this);
    }

    /** The caller holds the monitor, and adds deltaBytes to the pool's account. */
    void addCharge(MemoryReservation reservation, long deltaBytes) {
        reservation.chargedBytes += deltaBytes;
        account.addCharge(reservation, deltaBytes);
        peakBytes = Math.max(peakBytes, account.getReservedBytes());
        if (reservation.revoker != null) {
            if (reservation.chargedBytes > 0) {
                revocableReservations.add(reservation);
            } else {
                revocableReservations.remove(reservation);
            }
        } else if (largestPinnedReservation == null
                || reservation.chargedBytes > largestPinnedReservation.chargedBytes) {
            largestPinnedReservation = reservation;
        }
    }

    synchronized String getLargestOwnerName() {
        return largestPinnedReservation == null ? "a query" : largestPinnedReservation.ownerName;
    }
}
