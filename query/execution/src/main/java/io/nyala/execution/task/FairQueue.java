package io.nyala.execution.task;

import io.nyala.execution.task.RunQueue.Priority;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Divides a worker's processor time by weight among the roles that want it. Roles of similar use share one RunQueue, which
 * then orders queries without regard to roles. The queries of a role that is MAX_LEAD_NANOS ahead of a waiting role move
 * to a RunQueue of their own, which gets a slice whenever that lead shrinks. See journal/fair-shares.md. Not thread-safe.
 */
final class FairQueue<T> {
    static final long MAX_LEAD_NANOS = 100_000_000;

    /** How far an idle role falls behind. For the part beyond MAX_LEAD_NANOS it goes before every busy role. */
    static final long MAX_CREDIT_NANOS = 150_000_000;

    /** A role that uses less than this part of one thread keeps its credit, however many roles are busy. */
    private static final int FREE_SHARE_DIVISOR = 20;

    private static final int FULL_LEAD_QUERY_COUNT = 4;

    private record Entry<T>(T query, Priority priority, long cpuNanos, long enqueueNanos) {}

    private static final class Share<T> {
        final RunQueue<Entry<T>> throttledQueue = new RunQueue<>();
        int throttledCount;

        /** The role's queries in both queues. */
        int waitingCount;

        /** On the scale of virtualNanos. */
        long usedNanos = Long.MIN_VALUE;

        int weight = 1;

        private boolean isThrottledTurn;

        /** A role with many waiting queries would use all of MAX_LEAD_NANOS before a newer query of another role runs. */
        boolean isWithinLead(long minUsedNanos) {
            return usedNanos - minUsedNanos <= MAX_LEAD_NANOS / Math.ceilDiv(waitingCount, FULL_LEAD_QUERY_COUNT);
        }

        /** Returns false at every second call while the role has queries in commonQueue too, which would otherwise starve. */
        boolean takeThrottledTurn() {
            isThrottledTurn = !isThrottledTurn || throttledCount == waitingCount;
            return isThrottledTurn;
        }
    }

    private final RunQueue<Entry<T>> commonQueue = new RunQueue<>();
    private final Map<Integer, Share<T>> sharesByRoleId = new HashMap<>();

    /** The use of a role that has had exactly its share. */
    private long virtualNanos;

    /** The range of the weights of recently active roles. Use is scaled to minWeight, so that only their ratios matter. */
    private int minWeight = 1;

    private int maxWeight = 1;

    private long lastPollNanos;
    private boolean hasIdleThread = true;

    /** The processor time of the slices since the last poll. Threads that the operating system starves repay no more than that. */
    private long busyNanos;

    private final int backlogQueryCount;

    FairQueue(long nowNanos) {
        this(nowNanos, Integer.MAX_VALUE);
    }

    /** @param backlogQueryCount a role with more waiting queries runs its short ones oldest first */
    FairQueue(long nowNanos, int backlogQueryCount) {
        this.backlogQueryCount = backlogQueryCount;
        lastPollNanos = nowNanos;
    }

    void addQuery(T query, Priority priority, long cpuNanos, long nowNanos) {
        Share<T> share = getShare(priority.roleId());
        share.waitingCount++;
        Entry<T> entry = new Entry<>(query, priority, cpuNanos, nowNanos);
        if (share.throttledCount > 0) {
            throttleEntry(entry, share);
        } else {
            commonQueue.addQuery(entry, priority, cpuNanos, nowNanos, share.waitingCount > backlogQueryCount);
        }
    }

    @Nullable
    T pollQuery(long nowNanos) {
        // Time that nobody wanted repays every role's use.
        long elapsedNanos = nowNanos - lastPollNanos;
        virtualNanos += hasIdleThread
                ? elapsedNanos
                : Math.min(elapsedNanos, busyNanos) * minWeight / maxWeight / FREE_SHARE_DIVISOR;
        busyNanos = 0;
        minWeight = Integer.MAX_VALUE;
        maxWeight = 1;
        lastPollNanos = nowNanos;
        long minUsedNanos = Long.MAX_VALUE;
        Share<T> firstThrottled = null;
        for (Iterator<Share<T>> shares = sharesByRoleId.values().iterator(); shares.hasNext(); ) {
            Share<T> share = shares.next();
            minWeight = Math.min(minWeight, share.weight);
            maxWeight = Math.max(maxWeight, share.weight);
            share.usedNanos = Math.max(share.usedNanos, virtualNanos - MAX_CREDIT_NANOS);
            if (share.waitingCount > 0) {
                minUsedNanos = Math.min(minUsedNanos, share.usedNanos);
            } else if (share.usedNanos == virtualNanos - MAX_CREDIT_NANOS && sharesByRoleId.size() > 1) {
                shares.remove();
            }
            if (share.throttledCount > 0 && (firstThrottled == null || share.usedNanos < firstThrottled.usedNanos)) {
                firstThrottled = share;
            }
        }
        hasIdleThread = minUsedNanos == Long.MAX_VALUE;
        if (hasIdleThread) {
            return null;
        }
        virtualNanos = Math.max(virtualNanos, minUsedNanos);

        if (firstThrottled != null && firstThrottled.isWithinLead(minUsedNanos) && firstThrottled.takeThrottledTurn()) {
            firstThrottled.throttledCount--;
            firstThrottled.waitingCount--;
            return Objects.requireNonNull(firstThrottled.throttledQueue.pollQuery(nowNanos))
                    .query();
        }
        // A role within maxUsedNanos has a query in commonQueue, so this ends.
        while (true) {
            Entry<T> entry = Objects.requireNonNull(commonQueue.pollQuery(nowNanos));
            Share<T> share = getShare(entry.priority().roleId());
            if (share.isWithinLead(minUsedNanos)) {
                share.waitingCount--;
                return entry.query();
            }
            throttleEntry(entry, share);
        }
    }

    /** Returns the number of queries outside the long lanes. */
    int getForegroundQueryCount() {
        int queryCount = commonQueue.getForegroundQueryCount();
        for (Share<T> share : sharesByRoleId.values()) {
            queryCount += share.throttledQueue.getForegroundQueryCount();
        }
        return queryCount;
    }

    void recordSlice(int roleId, int weight, long sliceNanos) {
        Share<T> share = getShare(roleId);
        share.weight = weight;
        busyNanos += sliceNanos;
        share.usedNanos += sliceNanos * Math.min(minWeight, weight) / weight;
        commonQueue.recordSlice(roleId, sliceNanos);
    }

    private Share<T> getShare(int roleId) {
        Share<T> share = sharesByRoleId.computeIfAbsent(roleId, _ -> new Share<>());
        share.usedNanos = Math.max(share.usedNanos, virtualNanos - MAX_CREDIT_NANOS);
        return share;
    }

    private void throttleEntry(Entry<T> entry, Share<T> share) {
        share.throttledCount++;
        share.throttledQueue.addQuery(
                entry,
                entry.priority(),
                entry.cpuNanos(),
                entry.enqueueNanos(),
                share.waitingCount > backlogQueryCount);
    }
}
