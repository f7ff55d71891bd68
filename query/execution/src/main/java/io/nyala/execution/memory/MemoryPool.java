package io.nyala.execution.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.share.ShareOwner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the queries of one worker share. Thread-safe.
 *
 * <p>When it fills up, the largest revocable reservations are revoked, and their writers wait for that. A revocation
 * needs only the local disk, so this wait cannot be part of a deadlock. Memory that is not revocable is pinned. A query
 * fails only if pinned memory alone exceeds a limit.
 *
 * <p>The pool's counts are atomic, and a change takes only its query's monitor. The pool's monitor is for grants, and for
 * the decisions of a full pool.
 */
public final class MemoryPool {
    static final CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);

    /** A query that holds less does not wait for the revocations of others. */
    private static final long MIN_THROTTLED_BYTES = 1 << 20;

    private static final long MIN_NOTABLE_BYTES = 4 << 20;
    private static final int NOTABLE_SHARE_DIVISOR = 64;
    /** While the queries that have not grown hold more than this share together, one that adds memory counts as grown. */
    private static final int UNGROWN_SHARE_DIVISOR = 4;
    /** Except one that holds less than this, so that the smallest queries still overtake a burst. */
    private static final long MIN_GROWN_BYTES = 256 << 10;

    private static final int READ_SHARE_DIVISOR = 8;
    /** Keeps dozens of hard disks busy. */
    private static final long MAX_READ_BYTES = 1 << 30;

    private final MemoryAccount account;
    private final MemoryQuota readQuota;
    private final Set<QueryMemory> queries = ConcurrentHashMap.newKeySet();

    @GuardedBy("this")
    private final Set<QueryMemory> throttledQueries = new HashSet<>();

    private final Deque<Waiter> waiters = new ArrayDeque<>();
    /** The sum of QueryMemory.ungrownBytes. */
    private final AtomicLong ungrownBytes = new AtomicLong();

    private volatile boolean hasWaiters;
    private volatile boolean hasRevocations;

    private record Waiter(MemoryReservation reservation, long byteCount, CompletableFuture<Void> future) {}

    public MemoryPool(long limitBytes) {
        account = new MemoryAccount(limitBytes);
        readQuota = new MemoryQuota(this, "reads", Math.min(MAX_READ_BYTES, limitBytes / READ_SHARE_DIVISOR));
    }

    /**
     * Opens the account of a query, or of any other user of memory.
     *
     * @param failureHandler stops the query if a revocation fails, or another query needs its pinned memory; must not
     *     block
     */
    public QueryMemory registerQuery(ShareOwner owner, long queryLimitBytes, Consumer<NyalaException> failureHandler) {
        return new QueryMemory(this, owner, Math.min(queryLimitBytes, account.limitBytes), failureHandler);
    }

    /** Registers a holder of memory that reads for no role. */
    public QueryMemory registerQuery(long queryLimitBytes, Consumer<NyalaException> failureHandler) {
        return registerQuery(ShareOwner.SYSTEM, queryLimitBytes, failureHandler);
    }

    /** Returns a reservation whose growth never fails. Its holder bounds it. It is pinned if revoker is null. */
    public MemoryReservation createSharedReservation(String ownerName, @Nullable Revoker revoker) {
        QueryMemory holder = registerQuery(account.limitBytes, _ -> {});
        holder.isShared = true;
        return new MemoryReservation(holder, ownerName, null, revoker);
    }

    /** Returns the quota for the buffers of disk reads. */
    public MemoryQuota getReadQuota() {
        return readQuota;
    }

    public long getLimitBytes() {
        return account.limitBytes;
    }

    public long getReservedBytes() {
        return account.getReservedBytes();
    }

    /** Returns the reserved bytes without those of shared reservations. */
    public long getQueryBytes() {
        return queries.stream()
                .filter(query -> !query.isShared)
                .mapToLong(query -> query.account.getReservedBytes())
                .sum();
    }

    /** Returns the reserved bytes that cannot be revoked. */
    public long getPinnedBytes() {
        return account.getPinnedBytes();
    }

    /** Returns the pinned bytes, and the pages and batches that queries hold outside the pool. */
    public long getUnspillableBytes() {
        return account.getPinnedBytes() + account.unreservedBytes.get();
    }

    /** Whether so much is pinned that working sets get only their minimum, and buffers should shrink. */
    public boolean isUnderPressure() {
        return account.getGrantableBytes() < 0;
    }

    /** Charges the current size of reservation. Throws OUT_OF_MEMORY if it is pinned and exceeds a limit. */
    void updateCharge(MemoryReservation reservation) {
        QueryMemory query = reservation.query;
        boolean[] isPoolFull = {false};
        changeQuery(query, _ -> isPoolFull[0] = !tryChargeReservation(reservation));
        if (isPoolFull[0]) {
            changePool(query, actions -> {
                if (!tryChargeReservation(reservation)) {
                    pinBeyondLimit(reservation, actions);
                }
            });
        }
    }

    /** Sets the floor of reservation to maxBytes, or to as much as is grantable if that is at least minBytes. */
    void grantBytes(MemoryReservation reservation, long minBytes, long maxBytes) {
        changePool(reservation.query, _ -> {
            long grantableBytes = reservation.chargedBytes
                    + Math.min(account.getGrantableBytes(), reservation.query.account.getGrantableBytes());
            if (grantableBytes >= minBytes) {
                reservation.floorBytes = Math.min(grantableBytes, maxBytes);
                chargeReservation(reservation);
            }
        });
    }

    void setUncoveredPageBytes(QueryMemory query, long byteCount) {
        changeQuery(query, _ -> {
            addUnreservedBytes(query, byteCount - query.uncoveredPageBytes);
            query.uncoveredPageBytes = byteCount;
        });
    }

    void addInFlightBytes(QueryMemory query, long deltaBytes) {
        changeQuery(query, _ -> {
            addUnreservedBytes(query, deltaBytes);
            query.inFlightBytes += deltaBytes;
        });
    }

    void markGrown(QueryMemory query) {
        changeQuery(query, actions -> recordGrowth(query, actions));
    }

    CompletableFuture<Void> enqueueWaiter(MemoryReservation reservation, long byteCount) {
        Waiter waiter = new Waiter(reservation, byteCount, new CompletableFuture<>());
        if (byteCount > reservation.query.account.limitBytes) {
            return CompletableFuture.failedFuture(createQueryLimitError(reservation));
        }
        if (!changePool(reservation.query, _ -> waiters.add(waiter))) {
            waiter.future.cancel(false);
        }
        waiter.future.exceptionally(_ -> {
            changePool(reservation.query, _ -> waiters.remove(waiter));
            return null;
        });
        return waiter.future;
    }

    void pinReservation(MemoryReservation reservation) {
        changePool(reservation.query, _ -> {
            addCharge(reservation, -reservation.chargedBytes);
            reservation.revoker = null;
            reservation.isRevoking = false;
            chargeReservation(reservation);
        });
    }

    CompletableFuture<Void> getRevocationFuture(QueryMemory query) {
        return hasRevocations ? throttleQuery(query) : READY;
    }

    private synchronized CompletableFuture<Void> throttleQuery(QueryMemory query) {
        if (!isThrottled(query)) {
            return READY;
        }
        if (throttledQueries.add(query)) {
            query.revocationFuture = new CompletableFuture<>();
        }
        return query.revocationFuture;
    }

    void releaseQuery(QueryMemory query) {
        changeQuery(query, _ -> {
            queries.remove(query);
            account.revokingBytes.addAndGet(-query.account.revokingBytes.get());
            account.revocableBytes.addAndGet(-query.account.revocableBytes.get());
            account.pinnedBytes.addAndGet(-query.account.pinnedBytes.get());
            account.unreservedBytes.addAndGet(-query.account.unreservedBytes.get());
            query.revocableReservations.clear();
            query.isClosed = true;
        });
    }

    /**
     * Applies change under the monitor of query, and reacts to the new counts. Callbacks run after the monitors are released.
     * Does nothing if query is closed.
     */
    private void changeQuery(QueryMemory query, Consumer<List<Runnable>> change) {
        List<Runnable> actions = new ArrayList<>(0);
        // rebalance sets its flags before it reads the counts, so either it sees this change, or this thread sees the
        // flags.
        if (applyChange(query, change, actions)
                && (hasWaiters
                        || hasRevocations
                        || account.revokingBytes.get() > 0
                        || account.getBytesToRevoke(0) > 0
                        || query.account.getBytesToRevoke(0) > 0)) {
            rebalance(query, actions);
        }
        actions.forEach(Runnable::run);
    }

    /** Like changeQuery, under the pool's monitor too. Returns false if query is closed. */
    private boolean changePool(QueryMemory query, Consumer<List<Runnable>> change) {
        List<Runnable> actions = new ArrayList<>(0);
        synchronized (this) {
            if (!applyChange(query, change, actions)) {
                return false;
            }
            rebalance(query, actions);
        }
        actions.forEach(Runnable::run);
        return true;
    }

    private boolean applyChange(QueryMemory query, Consumer<List<Runnable>> change, List<Runnable> actions) {
        synchronized (query) {
            if (query.isClosed) {
                return false;
            }
            if (!query.isRegistered) {
                query.isRegistered = true;
                queries.add(query);
            }
            change.accept(actions);
            checkGrowth(query, actions);
            query.exceedsGrantLimit = query.account.getGrantableBytes() < 0;
            query.isNearLimit = query.account.isNearLimit();
            return true;
        }
    }

    private synchronized void rebalance(QueryMemory query, List<Runnable> actions) {
        hasWaiters = !waiters.isEmpty();
        admitWaiters(actions);
        startRevocations(List.of(query), query.account.getBytesToRevoke(0), actions);
        startRevocations(
                queries, account.getBytesToRevoke(waiters.isEmpty() ? 0 : waiters.element().byteCount), actions);
        hasRevocations = account.revokingBytes.get() > 0 || !throttledQueries.isEmpty();
        wakeThrottledQueries(actions);
    }

    /** Admission does not bound the number of short queries on a worker, so this bounds the sum of their memory. */
    private void checkGrowth(QueryMemory query, List<Runnable> actions) {
        if (query.isGrown || query.isShared) {
            return;
        }
        long heldBytes = query.isClosed ? 0 : query.account.getReservedBytes() + query.account.unreservedBytes.get();
        long deltaBytes = heldBytes - query.ungrownBytes;
        long totalBytes = ungrownBytes.addAndGet(deltaBytes);
        query.ungrownBytes = heldBytes;
        if (query.peakBytes > Math.max(MIN_NOTABLE_BYTES, account.limitBytes / NOTABLE_SHARE_DIVISOR)
                || (deltaBytes > 0
                        && heldBytes >= MIN_GROWN_BYTES
                        && totalBytes > account.limitBytes / UNGROWN_SHARE_DIVISOR)) {
            recordGrowth(query, actions);
        }
    }

    private void recordGrowth(QueryMemory query, List<Runnable> actions) {
        ungrownBytes.addAndGet(-query.ungrownBytes);
        query.ungrownBytes = 0;
        query.isGrown = true;
        actions.add(() -> query.growthFuture.complete(null));
    }

    /** Returns false, and changes nothing, if reservation is pinned and its growth needs an eviction or must fail. */
    private boolean tryChargeReservation(MemoryReservation reservation) {
        QueryMemory query = reservation.query;
        long deltaBytes = reservation.computeCharge() - reservation.chargedBytes;
        if (deltaBytes <= 0 || reservation.revoker != null || query.isShared) {
            addCharge(reservation, deltaBytes);
            return true;
        }
        checkQueryLimit(reservation, deltaBytes);
        if (query.isEvicted || !account.tryPinBytes(deltaBytes, account.limitBytes)) {
            return false;
        }
        query.addCharge(reservation, deltaBytes);
        return true;
    }

    private void chargeReservation(MemoryReservation reservation) {
        addCharge(reservation, reservation.computeCharge() - reservation.chargedBytes);
    }

    private void addCharge(MemoryReservation reservation, long deltaBytes) {
        account.addCharge(reservation, deltaBytes);
        reservation.query.addCharge(reservation, deltaBytes);
    }

    private void addUnreservedBytes(QueryMemory query, long deltaBytes) {
        account.unreservedBytes.addAndGet(deltaBytes);
        query.account.unreservedBytes.addAndGet(deltaBytes);
    }

    private void setRevoking(MemoryReservation reservation, boolean isRevoking) {
        if (reservation.isRevoking != isRevoking) {
            reservation.isRevoking = isRevoking;
            long deltaBytes = isRevoking ? reservation.chargedBytes : -reservation.chargedBytes;
            account.revokingBytes.addAndGet(deltaBytes);
            reservation.query.account.revokingBytes.addAndGet(deltaBytes);
        }
    }

    /** Admits waiters in arrival order. One that exceeds the grant limit is admitted once little else is pinned. */
    private void admitWaiters(List<Runnable> actions) {
        for (Waiter waiter : List.copyOf(waiters)) {
            if (waiter.reservation.query.isClosed) {
                waiters.remove(waiter);
                actions.add(() -> waiter.future.cancel(false));
            }
        }
        while (!waiters.isEmpty() && isAdmissible(waiters.element())) {
            Waiter waiter = waiters.remove();
            MemoryReservation reservation = waiter.reservation;
            reservation.floorBytes = waiter.byteCount;
            boolean isOpen = applyChange(reservation.query, _ -> chargeReservation(reservation), actions);
            actions.add(() -> {
                if (!isOpen) {
                    waiter.future.cancel(false);
                } else if (!waiter.future.complete(null)) {
                    reservation.releaseUnusedBytes();
                }
            });
        }
    }

    private boolean isAdmissible(Waiter waiter) {
        synchronized (waiter.reservation.query) {
            long deltaBytes = waiter.byteCount - waiter.reservation.chargedBytes;
            boolean isGrantable = deltaBytes <= account.getGrantableBytes()
                    || account.getPinnedBytes() - waiter.reservation.chargedBytes <= account.limitBytes / 8;
            return isGrantable && deltaBytes <= account.limitBytes - account.getReservedBytes();
        }
    }

    private void startRevocations(Collection<QueryMemory> holders, long byteCount, List<Runnable> actions) {
        if (byteCount <= 0) {
            return;
        }
        long remainingBytes = byteCount;
        for (MemoryReservation reservation : MemoryShares.orderRevocations(holders)) {
            synchronized (reservation.query) {
                Revoker revoker = reservation.revoker;
                if (remainingBytes > 0 && revoker != null && !reservation.query.isClosed) {
                    remainingBytes -= reservation.chargedBytes;
                    setRevoking(reservation, true);
                    actions.add(
                            () -> revoker.revokeMemory().whenComplete((_, error) -> endRevocation(reservation, error)));
                }
            }
        }
    }

    /** After an error the reservation still counts as being revoked, since the end of its query releases it. */
    private void endRevocation(MemoryReservation reservation, @Nullable Throwable error) {
        if (error == null) {
            changePool(reservation.query, _ -> setRevoking(reservation, false));
        } else {
            reservation.query.failureHandler.accept(NyalaException.from(error));
        }
    }

    private boolean isThrottled(QueryMemory query) {
        return !query.isClosed
                && query.account.getReservedBytes() >= MIN_THROTTLED_BYTES
                && (account.awaitsRevocation() || query.account.awaitsRevocation());
    }

    @GuardedBy("this")
    private void wakeThrottledQueries(List<Runnable> actions) {
        for (QueryMemory query : List.copyOf(throttledQueries)) {
            if (!isThrottled(query)) {
                throttledQueries.remove(query);
                CompletableFuture<Void> future = query.revocationFuture;
                actions.add(() -> future.complete(null));
            }
        }
    }

    /**
     * Charges requester or throws. If the pool is full of pinned memory, the query that MemoryShares chooses fails. Until
     * it has stopped, the pool may exceed its limit by at most a quarter.
     */
    private void pinBeyondLimit(MemoryReservation requester, List<Runnable> actions) {
        QueryMemory query = requester.query;
        long deltaBytes = requester.computeCharge() - requester.chargedBytes;
        checkQueryLimit(requester, deltaBytes);
        if (query.isEvicted || !account.tryPinBytes(deltaBytes, (long) (1.25 * (double) account.limitBytes))) {
            throw createPoolError(requester.ownerName);
        }
        // Evicted queries release memory without the pool's monitor, so their bytes cannot be subtracted from its
        // count.
        long excessBytes = deltaBytes - account.limitBytes;
        for (QueryMemory other : queries) {
            excessBytes += other.isEvicted ? 0 : other.account.getPinnedBytes();
        }
        if (excessBytes > 0) {
            QueryMemory largest = MemoryShares.chooseEviction(queries, query, deltaBytes);
            largest.isEvicted = true;
            if (largest == query) {
                account.pinnedBytes.addAndGet(-deltaBytes);
                throw createPoolError(requester.ownerName);
            }
            NyalaException error = createPoolError(largest.getLargestOwnerName());
            actions.add(() -> largest.failureHandler.accept(error));
        }
        query.addCharge(requester, deltaBytes);
    }

    private static void checkQueryLimit(MemoryReservation reservation, long deltaBytes) {
        MemoryAccount queryAccount = reservation.query.account;
        if (deltaBytes > queryAccount.limitBytes - queryAccount.getPinnedBytes()) {
            throw createQueryLimitError(reservation);
        }
    }

    private static NyalaException createQueryLimitError(MemoryReservation reservation) {
        return new NyalaException(
                SqlState.OUT_OF_MEMORY,
                formatError(
                        reservation.ownerName,
                        "the query needs more than its limit of %d MiB on one worker for data that cannot be spilled",
                        reservation.query.account.limitBytes));
    }

    private NyalaException createPoolError(String ownerName) {
        return new MemoryContentionException(formatError(
                ownerName,
                "the queries on one worker need more than %d MiB for data that cannot be spilled, and this is the largest",
                account.limitBytes));
    }

    private static String formatError(String ownerName, String reasonFormat, long byteCount) {
        return "out of memory in " + ownerName + ": " + reasonFormat.formatted(byteCount >> 20);
    }
}
