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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the queries of one worker share. Thread-safe.
 *
 * <p>When it fills up, the largest revocable reservations are revoked, and their writers wait for that. A revocation
 * needs only the local disk, so this wait cannot be part of a deadlock. Memory that is not revocable is pinned. A query
 * fails only if pinned memory alone exceeds a limit.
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
    private final Set<QueryMemory> queries = new HashSet<>();

    @GuardedBy("this")
    private final Set<QueryMemory> throttledQueries = new HashSet<>();

    private final Deque<Waiter> waiters = new ArrayDeque<>();
    /** The sum of QueryMemory.ungrownBytes. The monitor guards it. */
    private long ungrownBytes;

    private volatile boolean isUnderPressure;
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

    public synchronized long getReservedBytes() {
        return account.reservedBytes;
    }

    /** Returns the reserved bytes without those of shared reservations. */
    public synchronized long getQueryBytes() {
        return queries.stream()
                .filter(query -> !query.isShared)
                .mapToLong(query -> query.account.reservedBytes)
                .sum();
    }

    /** Returns the reserved bytes that cannot be revoked. */
    public synchronized long getPinnedBytes() {
        return account.getPinnedBytes();
    }

    /** Returns the pinned bytes, and the pages and batches that queries hold outside the pool. */
    public synchronized long getUnspillableBytes() {
        return account.getPinnedBytes()
                + queries.stream()
                        .mapToLong(query -> query.uncoveredPageBytes + query.inFlightBytes)
                        .sum();
    }

    /** Whether so much is pinned that working sets get only their minimum, and buffers should shrink. */
    public boolean isUnderPressure() {
        return isUnderPressure;
    }

    /** Charges the current size of reservation. Throws OUT_OF_MEMORY if it is pinned and exceeds a limit. */
    void updateCharge(MemoryReservation reservation) {
        changeAccounts(reservation.query, actions -> {
            long deltaBytes = reservation.computeCharge() - reservation.chargedBytes;
            if (deltaBytes > 0 && reservation.revoker == null && !reservation.query.isShared) {
                checkPinnedGrowth(reservation, deltaBytes, actions);
            }
            chargeReservation(reservation);
        });
    }

    /** Sets the floor of reservation to maxBytes, or to as much as is grantable if that is at least minBytes. */
    void grantBytes(MemoryReservation reservation, long minBytes, long maxBytes) {
        changeAccounts(reservation.query, _ -> {
            long grantableBytes = reservation.chargedBytes
                    + Math.min(account.getGrantableBytes(), reservation.query.account.getGrantableBytes());
            if (grantableBytes >= minBytes) {
                reservation.floorBytes = Math.min(grantableBytes, maxBytes);
                chargeReservation(reservation);
            }
        });
    }

    void setUncoveredPageBytes(QueryMemory query, long byteCount) {
        changeAccounts(query, _ -> query.uncoveredPageBytes = byteCount);
    }

    void addInFlightBytes(QueryMemory query, long deltaBytes) {
        changeAccounts(query, _ -> {
            queries.add(query);
            query.inFlightBytes += deltaBytes;
        });
    }

    void markGrown(QueryMemory query) {
        changeAccounts(query, actions -> recordGrowth(query, actions));
    }

    CompletableFuture<Void> enqueueWaiter(MemoryReservation reservation, long byteCount) {
        Waiter waiter = new Waiter(reservation, byteCount, new CompletableFuture<>());
        if (byteCount > reservation.query.account.limitBytes) {
            return CompletableFuture.failedFuture(createQueryLimitError(reservation));
        }
        if (!changeAccounts(reservation.query, _ -> waiters.add(waiter))) {
            waiter.future.cancel(false);
        }
        waiter.future.exceptionally(_ -> {
            changeAccounts(reservation.query, _ -> waiters.remove(waiter));
            return null;
        });
        return waiter.future;
    }

    void pinReservation(MemoryReservation reservation) {
        changeAccounts(reservation.query, _ -> {
            addCharge(reservation, -reservation.chargedBytes);
            reservation.query.revocableReservations.remove(reservation);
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
        changeAccounts(query, actions -> {
            queries.remove(query);
            account.reservedBytes -= query.account.reservedBytes;
            account.revocableBytes -= query.account.revocableBytes;
            account.revokingBytes -= query.account.revokingBytes;
            query.revocableReservations.clear();
            query.isClosed = true;
            for (Waiter waiter : List.copyOf(waiters)) {
                if (waiter.reservation.query == query) {
                    waiters.remove(waiter);
                    actions.add(() -> waiter.future.cancel(false));
                }
            }
        });
    }

    /**
     * Applies change under the monitor, and reacts to the new counts. Callbacks run after the monitor is released.
     * Returns false, and does nothing, if query is closed.
     */
    private boolean changeAccounts(QueryMemory query, Consumer<List<Runnable>> change) {
        List<Runnable> actions = new ArrayList<>(0);
        synchronized (this) {
            if (query.isClosed) {
                return false;
            }
            change.accept(actions);
            admitWaiters(actions);
            startRevocations(List.of(query), query.account.getBytesToRevoke(0), actions);
            startRevocations(
                    queries, account.getBytesToRevoke(waiters.isEmpty() ? 0 : waiters.element().byteCount), actions);
            wakeThrottledQueries(actions);
            checkGrowth(query, actions);
            isUnderPressure = account.getGrantableBytes() < 0;
            hasRevocations = account.revokingBytes > 0;
            query.exceedsGrantLimit = query.account.getGrantableBytes() < 0;
            query.isNearLimit = query.account.isNearLimit();
        }
        actions.forEach(Runnable::run);
        return true;
    }

    /** Admission does not bound the number of short queries on a worker, so this bounds the sum of their memory. */
    private void checkGrowth(QueryMemory query, List<Runnable> actions) {
        if (query.isGrown || query.isShared) {
            return;
        }
        long heldBytes =
                query.isClosed ? 0 : query.account.reservedBytes + query.uncoveredPageBytes + query.inFlightBytes;
        long deltaBytes = heldBytes - query.ungrownBytes;
        ungrownBytes += deltaBytes;
        query.ungrownBytes = heldBytes;
        if (query.peakBytes > Math.max(MIN_NOTABLE_BYTES, account.limitBytes / NOTABLE_SHARE_DIVISOR)
                || (deltaBytes > 0
                        && heldBytes >= MIN_GROWN_BYTES
                        && ungrownBytes > account.limitBytes / UNGROWN_SHARE_DIVISOR)) {
            recordGrowth(query, actions);
        }
    }

    private void recordGrowth(QueryMemory query, List<Runnable> actions) {
        ungrownBytes -= query.ungrownBytes;
        query.ungrownBytes = 0;
        query.isGrown = true;
        actions.add(() -> query.growthFuture.complete(null));
    }

    private void chargeReservation(MemoryReservation reservation) {
        QueryMemory query = reservation.query;
        addCharge(reservation, reservation.computeCharge() - reservation.chargedBytes);
        queries.add(query);
        query.peakBytes = Math.max(query.peakBytes, query.account.reservedBytes);
        if (reservation.revoker == null) {
            query.recordPinnedCharge(reservation);
        } else if (reservation.chargedBytes > 0) {
            query.revocableReservations.add(reservation);
        } else {
            query.revocableReservations.remove(reservation);
        }
    }

    private void addCharge(MemoryReservation reservation, long deltaBytes) {
        reservation.chargedBytes += deltaBytes;
        for (MemoryAccount target : List.of(account, reservation.query.account)) {
            target.reservedBytes += deltaBytes;
            target.revocableBytes += reservation.revoker == null ? 0 : deltaBytes;
            target.revokingBytes += reservation.isRevoking ? deltaBytes : 0;
        }
    }

    private void setRevoking(MemoryReservation reservation, boolean isRevoking) {
        long chargedBytes = reservation.chargedBytes;
        addCharge(reservation, -chargedBytes);
        reservation.isRevoking = isRevoking;
        addCharge(reservation, chargedBytes);
    }

    /** Admits waiters in arrival order. One that exceeds the grant limit is admitted once little else is pinned. */
    private void admitWaiters(List<Runnable> actions) {
        while (!waiters.isEmpty()) {
            Waiter waiter = waiters.element();
            long deltaBytes = waiter.byteCount - waiter.reservation.chargedBytes;
            boolean isGrantable = deltaBytes <= account.getGrantableBytes()
                    || account.getPinnedBytes() - waiter.reservation.chargedBytes <= account.limitBytes / 8;
            if (!isGrantable || deltaBytes > account.limitBytes - account.reservedBytes) {
                return;
            }
            waiters.remove();
            waiter.reservation.floorBytes = waiter.byteCount;
            chargeReservation(waiter.reservation);
            actions.add(() -> {
                if (!waiter.future.complete(null)) {
                    waiter.reservation.releaseUnusedBytes();
                }
            });
        }
    }

    private void startRevocations(Collection<QueryMemory> holders, long byteCount, List<Runnable> actions) {
        if (byteCount <= 0) {
            return;
        }
        List<MemoryReservation> candidates = MemoryShares.orderRevocations(holders);
        long remainingBytes = byteCount;
        for (MemoryReservation reservation : candidates) {
            Revoker revoker = reservation.revoker;
            if (remainingBytes > 0 && revoker != null) {
                remainingBytes -= reservation.chargedBytes;
                setRevoking(reservation, true);
                actions.add(() -> revoker.revokeMemory().whenComplete((_, error) -> endRevocation(reservation, error)));
            }
        }
    }

    /** After an error the reservation still counts as being revoked, since the end of its query releases it. */
    private void endRevocation(MemoryReservation reservation, @Nullable Throwable error) {
        if (error == null) {
            changeAccounts(reservation.query, _ -> setRevoking(reservation, false));
        } else {
            reservation.query.failureHandler.accept(NyalaException.from(error));
        }
    }

    private boolean isThrottled(QueryMemory query) {
        return !query.isClosed
                && query.account.reservedBytes >= MIN_THROTTLED_BYTES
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
     * Throws unless requester may pin deltaBytes more. If the pool is full of pinned memory, the query that
     * MemoryShares chooses fails. Until it has stopped, the pool may exceed its limit by at most a quarter.
     */
    private void checkPinnedGrowth(MemoryReservation requester, long deltaBytes, List<Runnable> actions) {
        QueryMemory query = requester.query;
        if (deltaBytes > query.account.limitBytes - query.account.getPinnedBytes()) {
            throw createQueryLimitError(requester);
        }
        long excessBytes = account.getPinnedBytes() + deltaBytes - account.limitBytes;
        if (query.isEvicted || excessBytes > account.limitBytes / 4) {
            throw createPoolError(requester.ownerName);
        }
        if (excessBytes <= 0) {
            return;
        }
        for (QueryMemory other : queries) {
            excessBytes -= other.isEvicted ? other.account.getPinnedBytes() : 0;
        }
        if (excessBytes <= 0) {
            return;
        }
        QueryMemory largest = MemoryShares.chooseEviction(queries, query, deltaBytes);
        largest.isEvicted = true;
        if (largest == query) {
            throw createPoolError(requester.ownerName);
        }
        Consumer<NyalaException> failureHandler = largest.failureHandler;
        NyalaException error = createPoolError(largest.getLargestOwnerName());
        actions.add(() -> failureHandler.accept(error));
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
