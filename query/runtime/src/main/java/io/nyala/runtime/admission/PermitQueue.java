package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.common.share.ShareOwner;
import io.nyala.common.share.ShareUsage;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
 * The owner with the fewest permits for its weight goes first. It does no I/O. Thread-safe.
 */
final class PermitQueue {
    /** One permit takes at most this part of the capacity, and that part is kept for a role's first query of a size class. */
    private static final int MAX_PERMIT_DIVISOR = 4;

    /** Pages and batches cannot spill, so a permit for measured ones may take this part instead. */
    private static final int MAX_IN_FLIGHT_DIVISOR = 2;

    private static final int MIN_PERMIT_DIVISOR = 12;
    private static final long BASE_PERMIT_BYTES = 16 << 20;
    private static final long PERMIT_BYTES_PER_THREAD = 4 << 20;

    private static final int MIN_PARALLEL_COUNT = 4;
    private static final long STATE_BYTES_PER_PARALLEL_QUERY = 48 << 20;

    /** After a query has run this long, its measured memory says more than its estimate. */
    static final long MEASURED_AGE_NANOS = 5_000_000_000L;

    /** Besides its measured memory, such a query counts with this part of bufferBytes. */
    private static final int UNMEASURED_BUFFER_DIVISOR = 4;

    private record Share(ShareOwner owner, int sizeClass) {}

    private record Usage(int permitCount, long stateBytes) {
        static final Usage NONE = new Usage(0, 0);
    }

    private static final class Permit {
        final Share share;
        final long byteCount;
        final long stateBytes;

        /** Whether the query was estimated as short, and has grown. */
        final boolean isShort;

        final CompletableFuture<Void> grantFuture = new CompletableFuture<>();
        int holderCount;

        /** When the query's fragments started on this worker. */
        OptionalLong startNanos = OptionalLong.empty();

        Permit(Share share, long byteCount, long stateBytes, boolean isShort) {
            this.isShort = isShort;
            this.share = share;
            this.byteCount = byteCount;
            this.stateBytes = stateBytes;
        }
    }

    private final long capacityBytes;
    private final MonotonicClock clock;
    private final LongSupplier measuredBytes;

    /** What a query holds besides its state: pre-aggregation tables, exchange buffers and batches in flight. */
    private final long bufferBytes;
    /** The number of large queries that keeps all threads busy. */
    private final int parallelCount;

    @GuardedBy("this")
    private final Map<Long, Permit> permitsById = new HashMap<>();
    /** In arrival order. */
    @GuardedBy("this")
    private final Set<Permit> waiters = new LinkedHashSet<>();

    @GuardedBy("this")
    private final ShareUsage permitCounts = new ShareUsage();

    @GuardedBy("this")
    private final Map<Share, Usage> usagesByShare = new HashMap<>();

    @GuardedBy("this")
    private long grantedBytes;

    /** @param measuredBytes returns the memory on this worker that cannot be spilled */
    PermitQueue(long capacityBytes, int threadCount, MonotonicClock clock, LongSupplier measuredBytes) {
        this.clock = clock;
        this.measuredBytes = measuredBytes;
        this.capacityBytes = capacityBytes;
        parallelCount = Math.max(MIN_PARALLEL_COUNT, threadCount);
        bufferBytes =
                Math.min(BASE_PERMIT_BYTES + PERMIT_BYTES_PER_THREAD * threadCount, capacityBytes / MIN_PERMIT_DIVISOR);
    }

    /**
     * Adds a holder to the permit of resources, and queues the permit if it is new. Each call needs one releasePermit.
     *
     * @param isForced whether to grant the permit at once, also beyond the capacity
     * @return a future that completes when the permit is granted; its callbacks must not block
     */
    CompletableFuture<Void> acquirePermit(ResourceRequest resources, long stateBytes, boolean isForced) {
        List<Permit> granted = new ArrayList<>();
        Permit permit;
        synchronized (this) {
            permit = permitsById.get(resources.getPermitId());
            if (permit == null) {
                permit = enqueuePermit(resources, stateBytes);
            }
            permit.holderCount++;
            if (isForced && waiters.contains(permit)) {
                grantPermit(permit, granted);
            }
            grantWaiters(granted);
        }
        granted.forEach(next -> next.grantFuture.complete(null));
        return permit.grantFuture;
    }

    void releasePermit(long permitId) {
        List<Permit> granted = new ArrayList<>();
        synchronized (this) {
            Permit permit = Objects.requireNonNull(permitsById.get(permitId));
            if (--permit.holderCount > 0) {
                return;
            }
            permitsById.remove(permitId);
            if (!waiters.remove(permit)) {
                countPermit(permit, -1);
            }
            grantWaiters(granted);
        }
        granted.forEach(next -> next.grantFuture.complete(null));
    }

    /** Declares that the query of a granted permit runs on this worker from now on. */
    synchronized void recordStart(long permitId) {
        Objects.requireNonNull(permitsById.get(permitId)).startNanos = OptionalLong.of(clock.getNanos());
    }

    /** Grants the permits that the age and the measured memory of running queries now allow. Call it while one waits. */
    void grantDuePermits() {
        List<Permit> granted = new ArrayList<>();
        synchronized (this) {
            grantWaiters(granted);
        }
        granted.forEach(next -> next.grantFuture.complete(null));
    }

    synchronized int getGrantedCount() {
        return permitsById.size() - waiters.size();
    }

    @GuardedBy("this")
    private Permit enqueuePermit(ResourceRequest resources, long stateBytes) {
        long byteCount = resources.getAdmission() == Admission.EXCLUSIVE
                ? capacityBytes
                : Math.max(
                        bufferBytes + Math.min(stateBytes, capacityBytes / MAX_PERMIT_DIVISOR - bufferBytes),
                        Math.min(bufferBytes + resources.getInFlightBytes(), capacityBytes / MAX_IN_FLIGHT_DIVISOR));
        Permit permit = new Permit(
                new Share(GroupRequests.getOwner(resources), resources.getSizeClass()),
                byteCount,
                Math.min(stateBytes, byteCount),
                resources.getAdmission() == Admission.NONE || resources.getIsUnderestimated());
        permitsById.put(resources.getPermitId(), permit);
        waiters.add(permit);
        return permit;
    }

    @GuardedBy("this")
    private void grantWaiters(List<Permit> granted) {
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
        if (grantedBytes + waiter.byteCount <= getLimitBytes(waiter)) {
            return true;
        } else if (usagesByShare.containsKey(waiter.share) && !waiter.isShort) {
            return false;
        }
        long usedBytes = grantedBytes + measuredBytes.getAsLong();
        for (Permit permit : listLongPermits()) {
            if (permit.share.equals(waiter.share) || permit.byteCount == capacityBytes) {
                return false;
            }
            usedBytes -= permit.byteCount - bufferBytes / UNMEASURED_BUFFER_DIVISOR;
        }
        return usedBytes + waiter.byteCount <= capacityBytes - capacityBytes / MAX_PERMIT_DIVISOR;
    }

    @GuardedBy("this")
    private long getLimitBytes(Permit waiter) {
        return capacityBytes - (usagesByShare.containsKey(waiter.share) ? capacityBytes / MAX_PERMIT_DIVISOR : 0);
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
        Map<Share, Usage> usages = usagesByShare;
        return waiters.stream()
                .filter(condition)
                .filter(permit -> !isSaturated(usages.getOrDefault(permit.share, Usage.NONE)))
                .min(Comparator.<Permit, ShareOwner>comparing(permit -> permit.share.owner(), permitCounts)
                        .thenComparingInt(permit ->
                                usages.getOrDefault(permit.share, Usage.NONE).permitCount()))
                .orElse(null);
    }

    /**
     * Whether a further query of a share with usage would add live data, which lengthens every collection, but no
     * throughput. Other shares overtake such a query. See journal/admission.md.
     */
    private boolean isSaturated(Usage usage) {
        return usage.permitCount() >= parallelCount
                && usage.stateBytes() >= parallelCount * STATE_BYTES_PER_PARALLEL_QUERY;
    }

    @GuardedBy("this")
    private void grantPermit(Permit permit, List<Permit> granted) {
        waiters.remove(permit);
        countPermit(permit, 1);
        granted.add(permit);
    }

    @GuardedBy("this")
    private void countPermit(Permit permit, int delta) {
        grantedBytes += delta * permit.byteCount;
        permitCounts.addAmount(permit.share.owner(), delta);
        Usage usage = usagesByShare.getOrDefault(permit.share, Usage.NONE);
        if (usage.permitCount() + delta == 0) {
            usagesByShare.remove(permit.share);
        } else {
            usagesByShare.put(
                    permit.share,
                    new Usage(usage.permitCount() + delta, usage.stateBytes() + delta * permit.stateBytes));
        }
    }
}
