package io.nyala.runtime.admission;

import io.nyala.common.HeapBudget;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.share.ShareOwner;
import io.nyala.common.share.ShareUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits the queries of one coordinator. It enforces the concurrency limits of roles, and bounds the short queries that
 * start at a time, and the queries whose buffers are in its heap. The owner with the fewest running queries for its weight goes first.
 * Thread-safe. A thread that finds the lock taken leaves its change to the holder, since parked threads would form a convoy.
 */
public final class AdmissionController {
    public static final int MAX_QUEUED_QUERY_COUNT = 500;
    public static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(30);

    /** A query that has run this long was underestimated or waits for a fault, and leaves the short lane. */
    static final long MAX_LANE_NANOS = 100_000_000;

    /** Some tens of microseconds, which is less than it takes to park and wake a thread. */
    private static final int MAX_SPIN_COUNT = 2000;

    private static final int QUERIES_PER_PROCESSOR = 16;
    private static final int SATURATED_QUERIES_PER_PROCESSOR = 4;

    /** A running query's batches in flight, its inboxes and the unwritten part of its result. */
    private static final long BUFFER_BYTES_PER_QUERY = 4 << 20;

    /** Which of the two bounds on running queries applies. */
    private enum Bound {
        SHORT,
        LARGE,
        NONE
    }

    private enum Work {
        READ,
        WRITE,
        /** Of a session's own thread. Only the WriteThrottle counts it. */
        PARSING
    }

    /** The admission of one query. Close it whether or not it has been granted. */
    public final class Slot implements AutoCloseable {
        private final ShareOwner owner;
        private final long roleLimit;
        private final boolean isShort;
        private final Work work;
        private final CompletableFuture<Void> grantFuture = new CompletableFuture<>();
        /** When it was granted, or else when its role was last at its limit. */
        private long startNanos = clock.getNanos();

        private Bound bound;
        private volatile boolean isGranted;

        /** As of the request or the last admitWaiters. Null until the request has been applied. */
        private volatile @Nullable String queueReason;

        private Slot(ShareOwner owner, long roleLimit, boolean isShort, Work work, Bound bound) {
            this.bound = bound;
            this.owner = owner;
            this.roleLimit = roleLimit;
            this.isShort = isShort;
            this.work = work;
        }

        /** Completes when the query may run, or fails with 53000. Its callbacks must not block. */
        public CompletableFuture<Void> getGrantFuture() {
            return grantFuture;
        }

        /** @param delayNanos the longest time for which the finished query has waited for a processor on one worker */
        public void recordDelay(long delayNanos) {
            if (isShort && work == Work.READ) {
                changeSlots(() -> writeThrottle.recordRead(owner, delayNanos, clock.getNanos()));
            }
        }

        /** Call it before a granted query waits for permits, so that it does not keep short queries from running. */
        public void markLarge() {
            changeSlots(() -> {
                if (bound == Bound.SHORT) {
                    boundCounts.merge(Bound.SHORT, -1, Integer::sum);
                    boundCounts.merge(Bound.LARGE, 1, Integer::sum);
                    bound = Bound.LARGE;
                    grantSlots();
                }
            });
        }

        /** Returns why the query waits. */
        public String getQueueReason() {
            return Objects.requireNonNull(queueReason);
        }

        @Override
        public void close() {
            changeSlots(() -> releaseSlot(this));
        }

        /** Whether admission cannot tell the two apart, so that the earlier one goes first. */
        private boolean isAlike(Slot other) {
            return owner.equals(other.owner)
                    && roleLimit == other.roleLimit
                    && isShort == other.isShort
                    && work == other.work
                    && bound == other.bound;
        }
    }

    private final MonotonicClock clock;
    private final int processorCount;
    private final WriteThrottle<Slot> writeThrottle;
    private final BooleanSupplier isClusterSaturated;

    private final ReentrantLock lock = new ReentrantLock();
    private final Queue<Runnable> pendingChanges = new ConcurrentLinkedQueue<>();

    /** The size of waiters. */
    private volatile int waiterCount;

    // The lock guards the following fields, and those of the slots.
    /** In arrival order. */
    private final Set<Slot> waiters = new LinkedHashSet<>();
    /** The granted slots in the short lane, oldest first. */
    private final SequencedSet<Slot> laneSlots = new LinkedHashSet<>();

    private final ShareUsage runningCounts = new ShareUsage();

    /** The number of granted slots. */
    private final Map<Bound, Integer> boundCounts = new EnumMap<>(Bound.class);

    private final long maxRunningCount;

    /** The waiters that are not short. */
    private int longWaiterCount;

    /** Those whose futures releaseLock completes. */
    private final List<Slot> grantedSlots = new ArrayList<>();

    public AdmissionController(MonotonicClock clock, int processorCount, BooleanSupplier isClusterSaturated) {
        this(
                clock,
                processorCount,
                isClusterSaturated,
                HeapBudget.RUNNING_QUERIES.getLimitBytes() / BUFFER_BYTES_PER_QUERY);
    }

    AdmissionController(
            MonotonicClock clock, int processorCount, BooleanSupplier isClusterSaturated, long maxRunningCount) {
        this.maxRunningCount = maxRunningCount;
        this.clock = clock;
        this.processorCount = processorCount;
        writeThrottle = new WriteThrottle<>(processorCount);
        this.isClusterSaturated = isClusterSaturated;
    }

    /** @param roleLimit the most queries of owner's role that may run at a time */
    public Slot requestSlot(ShareOwner owner, long roleLimit, boolean isShort, boolean isWrite) {
        return requestSlot(
                owner, roleLimit, isShort, isWrite ? Work.WRITE : Work.READ, isShort ? Bound.SHORT : Bound.LARGE);
    }

    /** For a short query that reads no table, such as one that lists or cancels others. Running queries do not delay it. */
    public Slot requestCatalogSlot(ShareOwner owner, long roleLimit) {
        return requestSlot(owner, roleLimit, true, Work.READ, Bound.NONE);
    }

    private Slot requestSlot(ShareOwner owner, long roleLimit, boolean isShort, Work work, Bound bound) {
        Slot slot = new Slot(owner, roleLimit, isShort, work, bound);
        if (isShort && waiterCount >= MAX_QUEUED_QUERY_COUNT) {
            runLocked(() -> {
                if (isQueueFull(owner.roleId())) {
                    throw createOverloadError("%d queries are already queued on this worker".formatted(waiters.size()));
                }
            });
        }
        changeSlots(() -> {
            waiters.add(slot);
            longWaiterCount += isShort ? 0 : 1;
            grantSlots();
            slot.queueReason = slot.isGranted ? "" : describeWait(slot);
        });
        for (int spinCount = 0; slot.queueReason == null && spinCount < MAX_SPIN_COUNT; spinCount++) {
            Thread.onSpinWait();
        }
        if (slot.queueReason == null) {
            runLocked(() -> {});
        }
        if (slot.isGranted) {
            slot.grantFuture.complete(null);
        }
        return slot;
    }

    /** For the parsing and analysis of a long request. It is never refused. */
    public Slot requestParsingSlot(ShareOwner owner) {
        return requestSlot(owner, Long.MAX_VALUE, false, Work.PARSING, Bound.NONE);
    }

    /**
     * Admits the waiters that the current bounds allow, and refuses those that the full lane has held for MAX_QUEUE_TIME. No
     * other wait has a timeout. Call it periodically while a query waits.
     */
    public void admitWaiters() {
        List<Slot> expiredSlots = new ArrayList<>(0);
        runLocked(() -> {
            grantSlots();
            long nowNanos = clock.getNanos();
            for (Slot slot : waiters) {
                slot.queueReason = describeWait(slot);
                if (!isEligible(slot)) {
                    slot.startNanos = nowNanos;
                } else if (slot.isShort && nowNanos - slot.startNanos > MAX_QUEUE_TIME.toNanos()) {
                    expiredSlots.add(slot);
                }
            }
            expiredSlots.forEach(this::removeWaiter);
        });
        expiredSlots.forEach(slot -> slot.grantFuture.completeExceptionally(
                createOverloadError("the query was queued for %d s".formatted(MAX_QUEUE_TIME.toSeconds()))));
    }

    /** Applies change under the lock, in order with all others, on this thread or soon on the one that holds the lock. */
    private void changeSlots(Runnable change) {
        pendingChanges.add(change);
        combineChanges();
    }

    /** Waits for the lock, and runs action after the pending changes. */
    private void runLocked(Runnable action) {
        lock.lock();
        try {
            applyChanges();
            action.run();
        } finally {
            releaseLock();
            combineChanges();
        }
    }

    private void combineChanges() {
        while (!pendingChanges.isEmpty() && lock.tryLock()) {
            try {
                applyChanges();
            } finally {
                releaseLock();
            }
        }
    }

    private void applyChanges() {
        for (Runnable change = pendingChanges.poll(); change != null; change = pendingChanges.poll()) {
            change.run();
        }
    }

    /** Wakes other threads only afterwards, since they could preempt this one. */
    private void releaseLock() {
        List<Slot> slots = List.copyOf(grantedSlots);
        grantedSlots.clear();
        waiterCount = waiters.size();
        lock.unlock();
        slots.forEach(slot -> slot.grantFuture.complete(null));
    }

    private void grantSlots() {
        long nowNanos = clock.getNanos();
        while (!laneSlots.isEmpty() && nowNanos - laneSlots.getFirst().startNanos > MAX_LANE_NANOS) {
            laneSlots.removeFirst();
        }
        for (Slot slot = findNextWaiter(); slot != null; slot = findNextWaiter()) {
            grantSlot(slot, nowNanos);
            grantedSlots.add(slot);
        }
    }

    private String describeWait(Slot slot) {
        if (!isWithinRoleLimit(slot)) {
            return "the role is at max_concurrent_queries = " + slot.roleLimit;
        }
        if (!isWithinBound(slot)) {
            return "the coordinator is at its limit of running queries";
        }
        return isEligible(slot)
                ? "the coordinator is at its limit of short queries"
                : "the role's writes yield to the reads of other roles";
    }

    private void grantSlot(Slot slot, long nowNanos) {
        removeWaiter(slot);
        slot.isGranted = true;
        if (slot.work != Work.PARSING) {
            runningCounts.addAmount(slot.owner, 1);
        }
        boundCounts.merge(slot.bound, 1, Integer::sum);
        slot.startNanos = nowNanos;
        if (slot.isShort) {
            laneSlots.add(slot);
        }
        if (slot.work != Work.READ) {
            writeThrottle.addWrite(slot, slot.owner, nowNanos);
        }
    }

    private void removeWaiter(Slot slot) {
        longWaiterCount -= waiters.remove(slot) && !slot.isShort ? 1 : 0;
    }

    public static NyalaException createOverloadError(String cause) {
        return new NyalaException(SqlState.INSUFFICIENT_RESOURCES, "the cluster is overloaded: " + cause)
                .withHint("Nothing was changed. Send the statement again later.");
    }

    private void releaseSlot(Slot slot) {
        if (!slot.isGranted) {
            removeWaiter(slot);
            return;
        }
        slot.isGranted = false;
        laneSlots.remove(slot);
        boundCounts.merge(slot.bound, -1, Integer::sum);
        if (slot.work != Work.READ) {
            writeThrottle.removeWrite(slot, slot.owner, clock.getNanos());
        }
        if (slot.work != Work.PARSING) {
            runningCounts.addAmount(slot.owner, -1);
        }
        grantSlots();
    }

    private @Nullable Slot findNextWaiter() {
        if (waiters.isEmpty()) {
            return null;
        }
        boolean hasCapacity = hasCapacity(laneSlots.size());
        // A role without a running query does not wait for the queries of a few others.
        boolean admitsIdleRole = hasCapacity || hasCapacity(runningCounts.getRoleCount());
        if (!admitsIdleRole && longWaiterCount == 0) {
            return null;
        }
        Slot next = null;
        Slot previous = null;
        for (Slot slot : waiters) {
            if ((previous == null || !slot.isAlike(previous))
                    && (hasCapacity || !slot.isShort || (admitsIdleRole && getRunningCount(slot) == 0))
                    && isEligible(slot)
                    && (next == null || precedesSlot(slot, next))) {
                next = slot;
                if (slot.work != Work.PARSING && runningCounts.getWeightedAmount(slot.owner) == 0) {
                    break;
                }
            }
            previous = slot;
        }
        return next;
    }

    /** Parsed statements go first, since their syntax trees lengthen every collection. */
    private boolean precedesSlot(Slot slot, Slot other) {
        int order = Boolean.compare(slot.work == Work.PARSING, other.work == Work.PARSING);
        return (order == 0 ? runningCounts.compare(slot.owner, other.owner) : order) < 0;
    }

    private boolean hasCapacity(int queryCount) {
        return queryCount < SATURATED_QUERIES_PER_PROCESSOR * processorCount
                || (queryCount < QUERIES_PER_PROCESSOR * processorCount && !isClusterSaturated.getAsBoolean());
    }

    /** Beyond its bound, the queue still takes the queries of a role that has less than an equal part of it, up to twice the bound. */
    private boolean isQueueFull(int roleId) {
        List<Integer> roleIds = waiters.stream()
                .filter(this::isEligible)
                .map(slot -> slot.owner.roleId())
                .toList();
        return roleIds.size() >= 2 * MAX_QUEUED_QUERY_COUNT
                || (roleIds.size() >= MAX_QUEUED_QUERY_COUNT
                        && Collections.frequency(roleIds, roleId)
                                        * Set.copyOf(roleIds).size()
                                >= MAX_QUEUED_QUERY_COUNT);
    }

    private boolean isEligible(Slot slot) {
        return isWithinRoleLimit(slot)
                && isWithinBound(slot)
                && (slot.work == Work.READ || writeThrottle.admitsWrite(slot.owner, clock.getNanos()));
    }

    /** A further quarter is for the roles that run fewer queries than there is room left. */
    private boolean isWithinBound(Slot slot) {
        long runningCount = boundCounts.getOrDefault(slot.bound, 0);
        return slot.bound == Bound.NONE
                || runningCount < maxRunningCount
                || getRunningCount(slot) < maxRunningCount + maxRunningCount / 4 - runningCount;
    }

    private boolean isWithinRoleLimit(Slot slot) {
        return slot.roleLimit == Long.MAX_VALUE || getRunningCount(slot) < slot.roleLimit;
    }

    private long getRunningCount(Slot slot) {
        return runningCounts.getRoleAmount(slot.owner);
    }
}
