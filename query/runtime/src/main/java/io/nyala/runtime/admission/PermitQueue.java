package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.common.share.ShareOwner;
import io.nyala.common.share.ShareUsage;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which large queries run on one worker. A permit stands for a query's estimated state; it reserves no memory.
 * The owner with the fewest permits for its weight goes first, and then the query that has waited longest. It does no I/O.
 * Thread-safe. See journal/admission-by-memory.md.
 *
 * <p>A query that waits for another worker has a deferred permit here, which is never granted. Later queries leave room for
 * the largest deferred permit before them, so the first in the order comes to fit on all its workers at once.
 */
final class PermitQueue {
    /** One permit takes at most this part of the capacity, and that part is kept for a role's first query of a size class. */
    private static final int MAX_PERMIT_DIVISOR = 4;

    /** Pages and batches cannot spill, so a permit for measured ones may take this part instead. */
    private static final int MAX_IN_FLIGHT_DIVISOR = 2;

    private static final int MIN_PERMIT_DIVISOR = 12;
    private static final long BASE_PERMIT_BYTES = 16 << 20;
    private static final long PERMIT_BYTES_PER_THREAD = 4 << 20;

    /** After a query has run this long, its measured memory says more than its estimate. */
    static final long MEASURED_AGE_NANOS = 5_000_000_000L;

    /** Besides its measured memory, such a query counts with this part of bufferBytes. */
    private static final int UNMEASURED_BUFFER_DIVISOR = 4;

    private record Share(ShareOwner owner, int sizeClass) {}

    private static final class Permit {
        final long permitId;
        final Share share;
        final long byteCount;
        final long waitStartMicros;
        final long arrivalNanos;

        /** Whether the query was estimated as short, and has grown. */
        final boolean isShort;

        CompletableFuture<Void> grantFuture = new CompletableFuture<>();
        int holderCount;

        /** While the permit is deferred, until when later queries leave room for it. */
        long deferralEndNanos;

        /** When the query's fragments started on this worker. */
        OptionalLong startNanos = OptionalLong.empty();

        Permit(ResourceRequest resources, long byteCount, long waitStartMicros, long arrivalNanos) {
            permitId = resources.getPermitId();
            share = new Share(GroupRequests.getOwner(resources), resources.getSizeClass());
            isShort = resources.getAdmission() == Admission.NONE || resources.getIsUnderestimated();
            this.byteCount = byteCount;
            this.waitStartMicros = waitStartMicros;
            this.arrivalNanos = arrivalNanos;
        }
    }

    private final long capacityBytes;
    private final MonotonicClock clock;
    private final LongSupplier measuredBytes;

    /** What a query holds besides its state: pre-aggregation tables, exchange buffers and batches in flight. */
    private final long bufferBytes;

    @GuardedBy("this")
    private final Map<Long, Permit> permitsById = new HashMap<>();
    /** In arrival order. */
    @GuardedBy("this")
    private final Set<Permit> waiters = new LinkedHashSet<>();

    @GuardedBy("this")
    private final Set<Permit> deferredPermits = new HashSet<>();

    @GuardedBy("this")
    private final ShareUsage permitCounts = new ShareUsage();

    @GuardedBy("this")
    private final Map<Share, Integer> permitCountsByShare = new HashMap<>();

    @GuardedBy("this")
    private long grantedBytes;

    /** @param measuredBytes returns the memory on this worker that cannot be spilled */
    PermitQueue(long capacityBytes, int threadCount, MonotonicClock clock, LongSupplier measuredBytes) {
        this.clock = clock;
        this.measuredBytes = measuredBytes;
        this.capacityBytes = capacityBytes;
        bufferBytes =
                Math.min(BASE_PERMIT_BYTES + PERMIT_BYTES_PER_THREAD * threadCount, capacityBytes / MIN_PERMIT_DIVISOR);
    }

    /**
     * Adds a holder to the permit of resources, and queues the permit if it is new. Each call needs one releasePermit.
     *
     * @param waitStartMicros that of PermitRequest, or Long.MAX_VALUE for a query that has not waited
     * @param isForced whether to grant the permit at once, also beyond the capacity
     * @return a future that completes when the permit is granted; its callbacks must not block
     */
    CompletableFuture<Void> acquirePermit(
            ResourceRequest resources, long stateBytes, long waitStartMicros, boolean isForced) {
        synchronized (this) {
            permitsById.computeIfAbsent(
                            resources.getPermitId(), _ -> enqueuePermit(resources, stateBytes, waitStartMicros))
                    .holderCount++;
        }
        return requestGrant(resources.getPermitId(), isForced);
    }

    /** Like acquirePermit for a caller that is a holder already. A deferred permit waits again, at its position. */
    CompletableFuture<Void> requestGrant(long permitId, boolean isForced) {
        List<CompletableFuture<Void>> granted = new ArrayList<>();
        CompletableFuture<Void> grantFuture;
        synchronized (this) {
            Permit permit = getPermit(permitId);
            if (deferredPermits.remove(permit)) {
                waiters.add(permit);
            }
            if (isForced && waiters.contains(permit)) {
                grantPermit(permit, granted);
            }
            grantWaiters(granted);
            grantFuture = permit.grantFuture;
            if (!waiters.contains(permit)) {
                // Another thread may have granted it, and not yet completed its future.
                granted.add(grantFuture);
            }
        }
        granted.forEach(future -> future.complete(null));
        return grantFuture;
    }

    /**
     * Takes back the grant of a query that has not started, or ends its wait. Room is left for it only for a time that grows
     * with its wait, so that a long query on another worker does not keep this one idle.
     */
    void deferPermit(long permitId) {
        synchronized (this) {
            Permit permit = getPermit(permitId);
            if (permit.startNanos.isPresent()) {
                return;
            }
            withdrawPermit(permit);
            long nowNanos = clock.getNanos();
            permit.deferralEndNanos = nowNanos + MEASURED_AGE_NANOS + (nowNanos - permit.arrivalNanos);
            permit.grantFuture = new CompletableFuture<>();
            deferredPermits.add(permit);
        }
        grantDuePermits();
    }

    void releasePermit(long permitId) {
        synchronized (this) {
            Permit permit = getPermit(permitId);
            if (--permit.holderCount > 0) {
                return;
            }
            permitsById.remove(permitId);
            withdrawPermit(permit);
        }
        grantDuePermits();
    }

    /** Declares that the query of a granted permit runs on this worker from now on. */
    synchronized void recordStart(long permitId) {
        getPermit(permitId).startNanos = OptionalLong.of(clock.getNanos());
    }

    /** Grants the permits that the age and the measured memory of running queries now allow. Call it while one waits. */
    void grantDuePermits() {
        List<CompletableFuture<Void>> granted = new ArrayList<>();
        synchronized (this) {
            grantWaiters(granted);
        }
        granted.forEach(future -> future.complete(null));
    }

    synchronized int getGrantedCount() {
        return permitsById.size() - waiters.size() - deferredPermits.size();
    }

    @GuardedBy("this")
    private Permit getPermit(long permitId) {
        return Objects.requireNonNull(permitsById.get(permitId));
    }

    @GuardedBy("this")
    private void withdrawPermit(Permit permit) {
        if (!waiters.remove(permit) && !deferredPermits.remove(permit)) {
            countPermit(permit, -1);
        }
    }

    @GuardedBy("this")
    private Permit enqueuePermit(ResourceRequest resources, long stateBytes, long waitStartMicros) {
        long byteCount = resources.getAdmission() == Admission.EXCLUSIVE
                ? capacityBytes
                : Math.max(
                        bufferBytes + Math.min(stateBytes, capacityBytes / MAX_PERMIT_DIVISOR - bufferBytes),
                        Math.min(bufferBytes + resources.getInFlightBytes(), capacityBytes / MAX_IN_FLIGHT_DIVISOR));
        Permit permit = new Permit(resources, byteCount, waitStartMicros, clock.getNanos());
        waiters.add(permit);
        return permit;
    }

    @GuardedBy("this")
    private void grantWaiters(List<CompletableFuture<Void>> granted) {
        for (Permit next = findGrantableWaiter(); next != null; next = findGrantableWaiter()) {
            grantPermit(next, granted);
        }
    }

    /**
     * No waiter overtakes the one that is next, so small permits cannot starve a large one. The exception is a short query,
     * while the next one has to wait for long queries anyway.
     */
    @GuardedBy("this")
    private @Nullable Permit findGrantableWaiter() {
        Permit next = findNextWaiter(_ -> true);
        if (next == null || isGrantable(next)) {
            return next;
        }
        long longPermitBytes =
                listLongPermits().stream().mapToLong(permit -> permit.byteCount).sum();
        Permit shortWaiter = longPermitBytes + next.byteCount > getLimitBytes(next)
                ? findNextWaiter(permit -> permit.isShort)
                : null;
        return shortWaiter != null && isGrantable(shortWaiter) ? shortWaiter : null;
    }

    /**
     * Permits are never taken back, so estimates alone would keep a query waiting beside unused memory. For a share's first
     * permit, and for short queries until one of their share has run long, long queries count with their measured memory.
     */
    @GuardedBy("this")
    private boolean isGrantable(Permit waiter) {
        long requiredBytes = waiter.byteCount + getDeferredBytes(waiter);
        if (grantedBytes + requiredBytes <= getLimitBytes(waiter)) {
            return true;
        } else if (permitCountsByShare.containsKey(waiter.share) && !waiter.isShort) {
            return false;
        }
        long usedBytes = grantedBytes + measuredBytes.getAsLong();
        for (Permit permit : listLongPermits()) {
            if (permit.share.equals(waiter.share) || permit.byteCount == capacityBytes) {
                return false;
            }
            usedBytes -= permit.byteCount - bufferBytes / UNMEASURED_BUFFER_DIVISOR;
        }
        return usedBytes + requiredBytes <= capacityBytes - capacityBytes / MAX_PERMIT_DIVISOR;
    }

    /** Returns the room that waiter must leave for a query that waits for another worker. */
    @GuardedBy("this")
    private long getDeferredBytes(Permit waiter) {
        long nowNanos = clock.getNanos();
        long maxBytes = 0;
        for (Permit permit : deferredPermits) {
            if (nowNanos - permit.deferralEndNanos < 0 && comparePermits(permit, waiter) < 0) {
                maxBytes = Math.max(maxBytes, permit.byteCount);
            }
        }
        return maxBytes;
    }

    @GuardedBy("this")
    private long getLimitBytes(Permit waiter) {
        return capacityBytes - (permitCountsByShare.containsKey(waiter.share) ? capacityBytes / MAX_PERMIT_DIVISOR : 0);
    }

    @GuardedBy("this")
    private List<Permit> listLongPermits() {
        long nowNanos = clock.getNanos();
        return permitsById.values().stream()
                .filter(permit -> nowNanos - permit.startNanos.orElse(nowNanos) >= MEASURED_AGE_NANOS)
                .toList();
    }

    @GuardedBy("this")
    private @Nullable Permit findNextWaiter(Predicate<Permit> condition) {
        Permit next = null;
        for (Permit permit : waiters) {
            if (condition.test(permit) && (next == null || comparePermits(permit, next) < 0)) {
                next = permit;
            }
        }
        return next;
    }

    /**
     * Workers without granted permits agree on this order, so queries cannot wait for each other's deferred permits. Those
     * of release 0.6 hold permits while they wait, so they come first, and keep their order of arrival.
     */
    @GuardedBy("this")
    private int comparePermits(Permit permit, Permit other) {
        int order = permitCounts.compare(permit.share.owner(), other.share.owner());
        if (order == 0) {
            order = permitCountsByShare.getOrDefault(permit.share, 0)
                    - permitCountsByShare.getOrDefault(other.share, 0);
        }
        if (order == 0) {
            order = Long.compare(permit.waitStartMicros, other.waitStartMicros);
        }
        return order != 0 || permit.waitStartMicros == 0 ? order : Long.compare(permit.permitId, other.permitId);
    }

    @GuardedBy("this")
    private void grantPermit(Permit permit, List<CompletableFuture<Void>> granted) {
        waiters.remove(permit);
        countPermit(permit, 1);
        granted.add(permit.grantFuture);
    }

    @GuardedBy("this")
    private void countPermit(Permit permit, int delta) {
        grantedBytes += delta * permit.byteCount;
        permitCounts.addAmount(permit.share.owner(), delta);
        permitCountsByShare.merge(permit.share, delta, (count, _) -> count + delta == 0 ? null : count + delta);
    }
}
