package io.nyala.execution.task;

import io.nyala.execution.task.QueryOrder.Lane;
import io.nyala.execution.task.QueryOrder.Priority;
import io.nyala.execution.task.QueryOrder.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a worker's processor time by weight among the owners that want it. Each owner has one run queue and a virtual
 * time. An owner that is MAX_LEAD_NANOS ahead of a waiting one is throttled; among the others, QueryOrder decides without
 * regard to owners. Operations take amortized logarithmic time. See journal/fair-shares.md. Not thread-safe.
 */
final class FairQueue<T> {
    static final long MAX_LEAD_NANOS = 100_000_000;

    /** How far an idle owner falls behind. For the part beyond MAX_LEAD_NANOS it goes before every busy owner. */
    static final long MAX_CREDIT_NANOS = 150_000_000;

    /** The interval of the only pass over all owners and queries. */
    static final long SWEEP_INTERVAL_NANOS = 20_000_000;

    /** An owner that uses less than this part of one thread keeps its credit, however many owners are busy. */
    private static final int FREE_SHARE_DIVISOR = 20;

    private static final int FULL_LEAD_QUERY_COUNT = 4;

    /** One light query can throttle all busy owners. Resuming them all at once would make its cost linear. */
    private static final int MAX_RESUMED_COUNT = 2;

    private record Entry<T>(T query, Share<T> share, Request request, QueryOrder.Key key, long sequence)
            implements Comparable<Entry<T>> {
        @Override
        public int compareTo(Entry<T> other) {
            int order = Long.compare(key.dueNanos(), other.key.dueNanos());
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    /** One owner. Its fields change only between detachShare and attachShare. */
    private static final class Share<T> {
        final int ownerId;
        final Map<Lane, Queue<Entry<T>>> runQueue = new EnumMap<>(Lane.class);
        int waitingCount;

        /** On the scale of virtualNanos. */
        long usedNanos = Long.MIN_VALUE;

        /** 0 until the first slice. */
        int weight;

        boolean isThrottled;

        Share(int ownerId) {
            this.ownerId = ownerId;
        }

        /**
         * Returns the use of the least served owner from which this one may run. With many waiting queries it would use
         * all of MAX_LEAD_NANOS before a newer query of another owner runs.
         */
        long getEligibleNanos() {
            return usedNanos - MAX_LEAD_NANOS / Math.ceilDiv(waitingCount, FULL_LEAD_QUERY_COUNT);
        }

        void addEntry(Entry<T> entry) {
            runQueue.computeIfAbsent(entry.key().lane(), _ -> new PriorityQueue<>())
                    .add(entry);
        }

        Stream<Entry<T>> streamEntries() {
            return runQueue.values().stream().flatMap(Queue::stream);
        }
    }

    private final QueryOrder order = new QueryOrder();
    private final Map<Integer, Share<T>> sharesByOwnerId = new HashMap<>();

    private final NavigableSet<Share<T>> waitingShares = new TreeSet<>(
            Comparator.<Share<T>>comparingLong(share -> share.usedNanos).thenComparingInt(share -> share.ownerId));
    private final NavigableSet<Share<T>> throttledShares = new TreeSet<>(
            Comparator.<Share<T>>comparingLong(Share::getEligibleNanos).thenComparingInt(share -> share.ownerId));

    /** By Lane.ordinal, the first query of each owner that is not throttled. */
    private final List<NavigableSet<Entry<T>>> candidates = new ArrayList<>();

    /** The use of an owner that has had exactly its share. */
    private long virtualNanos;

    /** The range of the weights of recently active owners. Use is scaled to minWeight, so that only their ratios matter. */
    private int minWeight = Integer.MAX_VALUE;

    private int maxWeight = 1;

    private long lastAdvanceNanos;
    private long lastSweepNanos;
    private long lastSequence;
    private boolean hasIdleThread = true;
    private int foregroundQueryCount;

    private final int backlogQueryCount;

    FairQueue(long nowNanos) {
        this(nowNanos, Integer.MAX_VALUE);
    }

    /** @param backlogQueryCount an owner with more waiting queries runs its short ones oldest first */
    FairQueue(long nowNanos, int backlogQueryCount) {
        this.backlogQueryCount = backlogQueryCount;
        lastAdvanceNanos = nowNanos;
        lastSweepNanos = nowNanos;
        Stream.of(Lane.values()).forEach(_ -> candidates.add(new TreeSet<>()));
    }

    void addQuery(T query, Priority priority, long cpuNanos, long nowNanos) {
        Share<T> share = detachOwner(priority.roleId());
        Request request = new Request(priority, cpuNanos, nowNanos, ++share.waitingCount > backlogQueryCount);
        share.addEntry(new Entry<>(query, share, request, order.computeKey(request), ++lastSequence));
        foregroundQueryCount += request.isLong() ? 0 : 1;
        attachShare(share);
    }

    @Nullable
    T pollQuery(long nowNanos) {
        advanceClock(nowNanos, 0);
        hasIdleThread = waitingShares.isEmpty();
        if (hasIdleThread) {
            return null;
        }
        long minUsedNanos = getMinUsedNanos();
        virtualNanos = Math.max(virtualNanos, minUsedNanos);
        // The least served owner is eligible, so afterwards an eligible owner has a candidate.
        for (int count = 0; count < MAX_RESUMED_COUNT && !throttledShares.isEmpty(); count++) {
            updateThrottling(throttledShares.first());
        }
        Entry<T> entry = candidates
                .get(order.chooseLane(lane -> hasEligibleCandidate(lane, minUsedNanos))
                        .ordinal())
                .first();
        Share<T> share = entry.share();
        detachShare(share);
        Objects.requireNonNull(share.runQueue.get(entry.key().lane())).remove();
        share.waitingCount--;
        foregroundQueryCount -= entry.request().isLong() ? 0 : 1;
        attachShare(share);
        return entry.query();
    }

    /** Returns the number of queries outside the long lanes. */
    int getForegroundQueryCount() {
        return foregroundQueryCount;
    }

    void recordSlice(int ownerId, int weight, long sliceNanos, long nowNanos) {
        advanceClock(nowNanos, sliceNanos);
        hasIdleThread = false;
        Share<T> share = detachOwner(ownerId);
        share.weight = weight;
        includeWeight(weight);
        if (waitingShares.isEmpty()) {
            // No other owner waits, so this one has had no more than its share.
            virtualNanos = Math.max(virtualNanos, share.usedNanos);
        }
        share.usedNanos += sliceNanos * minWeight / weight;
        attachShare(share);
    }

    /** @param busyNanos the processor time since the last call. Threads that the operating system starves repay no more than that */
    private void advanceClock(long nowNanos, long busyNanos) {
        // Time that nobody wanted repays every owner's use.
        long elapsedNanos = Math.max(0, nowNanos - lastAdvanceNanos);
        virtualNanos += hasIdleThread
                ? elapsedNanos
                : Math.min(elapsedNanos, busyNanos) * Math.min(minWeight, maxWeight) / maxWeight / FREE_SHARE_DIVISOR;
        lastAdvanceNanos += elapsedNanos;
        if (nowNanos - lastSweepNanos >= SWEEP_INTERVAL_NANOS) {
            lastSweepNanos = nowNanos;
            sweepShares(nowNanos);
        }
    }

    private void sweepShares(long nowNanos) {
        sharesByOwnerId.values().removeIf(share -> share.waitingCount == 0 && share.usedNanos <= getFloorNanos());
        minWeight = Integer.MAX_VALUE;
        maxWeight = 1;
        sharesByOwnerId.values().stream()
                .filter(share -> share.weight > 0)
                .forEach(share -> includeWeight(share.weight));
        if (order.adaptToBacklog(
                waitingShares.stream().flatMap(Share::streamEntries).map(Entry::request), nowNanos)) {
            List.copyOf(waitingShares).forEach(this::recomputeKeys);
        }
    }

    private void recomputeKeys(Share<T> share) {
        detachShare(share);
        List<Entry<T>> entries = share.streamEntries().toList();
        share.runQueue.clear();
        for (Entry<T> old : entries) {
            share.addEntry(
                    new Entry<>(old.query(), share, old.request(), order.computeKey(old.request()), old.sequence()));
        }
        attachShare(share);
    }

    private void includeWeight(int weight) {
        minWeight = Math.min(minWeight, weight);
        maxWeight = Math.max(maxWeight, weight);
    }

    /** Throttles the owners of the first candidates that are ahead of minUsedNanos. */
    private boolean hasEligibleCandidate(Lane lane, long minUsedNanos) {
        NavigableSet<Entry<T>> entries = candidates.get(lane.ordinal());
        while (!entries.isEmpty() && entries.first().share().getEligibleNanos() > minUsedNanos) {
            updateThrottling(entries.first().share());
        }
        return !entries.isEmpty();
    }

    private void updateThrottling(Share<T> share) {
        if (share.isThrottled != isAhead(share)) {
            detachShare(share);
            attachShare(share);
        }
    }

    private boolean isAhead(Share<T> share) {
        return share.getEligibleNanos() > getMinUsedNanos();
    }

    private long getFloorNanos() {
        return virtualNanos - MAX_CREDIT_NANOS;
    }

    private long getMinUsedNanos() {
        return Math.max(waitingShares.first().usedNanos, getFloorNanos());
    }

    private Share<T> detachOwner(int ownerId) {
        Share<T> share = sharesByOwnerId.computeIfAbsent(ownerId, Share::new);
        detachShare(share);
        share.usedNanos = Math.max(share.usedNanos, getFloorNanos());
        return share;
    }

    private void detachShare(Share<T> share) {
        if (share.waitingCount == 0) {
            return;
        }
        waitingShares.remove(share);
        if (share.isThrottled) {
            throttledShares.remove(share);
            return;
        }
        for (Queue<Entry<T>> entries : share.runQueue.values()) {
            if (!entries.isEmpty()) {
                candidates.get(entries.element().key().lane().ordinal()).remove(entries.element());
            }
        }
    }

    private void attachShare(Share<T> share) {
        if (share.waitingCount == 0) {
            return;
        }
        waitingShares.add(share);
        share.isThrottled = isAhead(share);
        if (share.isThrottled) {
            throttledShares.add(share);
            return;
        }
        for (Queue<Entry<T>> entries : share.runQueue.values()) {
            if (!entries.isEmpty()) {
                candidates.get(entries.element().key().lane().ordinal()).add(entries.element());
            }
        }
    }
}
