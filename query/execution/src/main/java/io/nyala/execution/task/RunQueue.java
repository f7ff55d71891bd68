package io.nyala.execution.task;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The order in which runnable queries get time slices. Small queries are in the short lane, which goes first. This worker's
 * shares of large queries follow in the batch lane, one after another, since each delays a query on many workers. Once a
 * query has used SHORT_LANE_CPU_NANOS it is in the long lane, which divides its time equally among roles. A later lane gets
 * at least one slice in its period. Within the short lane and within a role, a query waits in proportion to the time that it
 * has used. Not thread-safe.
 */
final class RunQueue<T> {
    static final long SHORT_LANE_CPU_NANOS = 100_000_000;
    /** Queries of a similar size that share a thread all end late, and hold their memory together. See journal/heavy-queries.md. */
    static final long ORDERED_CPU_NANOS = 1_000_000_000;

    /** Up to this time, a query still overtakes the older ones of its backlogged role. */
    static final long UNORDERED_CPU_NANOS = 4_000_000;

    static final int LONG_LANE_PERIOD = 16;
    static final int BATCH_LANE_PERIOD = 8;
    private static final long DELAY_PER_CPU_NANO = 4;
    private static final long MAX_DELAY_NANOS = 400_000_000;

    /** Without it, a query of many short tasks would wait behind all newer queries before each of them. */
    private static final long MAX_AGE_CREDIT_NANOS = 30_000_000;

    /** The first three components are those of QueryShare. */
    record Priority(int roleId, boolean isBackground, long delayNanos, long startNanos) {}

    private record Entry<T>(T query, long dueNanos) implements Comparable<Entry<T>> {
        @Override
        public int compareTo(Entry<T> other) {
            return Long.signum(dueNanos - other.dueNanos);
        }
    }

    private static final class RoleShare<T> {
        final Queue<Entry<T>> entries = new PriorityQueue<>();

        /** Large queries below ORDERED_CPU_NANOS, by start. The oldest takes the slices that are due to any of them. */
        final Queue<Entry<T>> orderedEntries = new PriorityQueue<>();

        final Queue<Entry<T>> orderedSlices = new PriorityQueue<>();

        /** The role's time in the long lane. A role that has been idle resumes at laneNanos, and so saves nothing up. */
        long usedNanos;

        boolean isEmpty() {
            return entries.isEmpty() && orderedEntries.isEmpty();
        }

        T removeQuery() {
            if (orderedSlices.isEmpty()
                    || (!entries.isEmpty() && entries.element().compareTo(orderedSlices.element()) <= 0)) {
                return entries.remove().query();
            }
            orderedSlices.remove();
            return orderedEntries.remove().query();
        }
    }

    /** @param backlog if not null, its oldest query takes the slice in place of query */
    private record ShortSlice<T>(
            T query, long dueNanos, @Nullable Queue<Entry<T>> backlog, int roleId)
            implements Comparable<ShortSlice<T>> {
        @Override
        public int compareTo(ShortSlice<T> other) {
            return Long.signum(dueNanos - other.dueNanos);
        }
    }

    private final Queue<ShortSlice<T>> shortLane = new PriorityQueue<>();
    private final Map<Integer, Queue<Entry<T>>> backlogsByRoleId = new HashMap<>();
    private final BatchLane<T> batchLane = new BatchLane<>();
    private final Map<Integer, RoleShare<T>> sharesByRoleId = new HashMap<>();
    /** The usedNanos of the role that was chosen last. */
    private long laneNanos;

    private int longQueryCount;
    private int overtakingCount;
    private int batchOvertakingCount;

    void addQuery(T query, Priority priority, long cpuNanos, long nowNanos) {
        addQuery(query, priority, cpuNanos, nowNanos, false);
    }

    /** @param isBacklogged whether the role's short queries run oldest first. See journal/resource-groups.md */
    void addQuery(T query, Priority priority, long cpuNanos, long nowNanos, boolean isBacklogged) {
        long dueNanos = nowNanos
                - Math.min(nowNanos - priority.startNanos(), MAX_AGE_CREDIT_NANOS)
                + Math.min(cpuNanos * DELAY_PER_CPU_NANO, MAX_DELAY_NANOS);
        if (priority.isBackground() || cpuNanos >= SHORT_LANE_CPU_NANOS) {
            addLongQuery(new Entry<>(query, dueNanos), priority, cpuNanos);
        } else if (priority.delayNanos() > 0) {
            batchLane.addQuery(query, priority);
        } else {
            Queue<Entry<T>> backlog = null;
            if (isBacklogged && cpuNanos >= UNORDERED_CPU_NANOS) {
                backlog = backlogsByRoleId.computeIfAbsent(priority.roleId(), _ -> new PriorityQueue<>());
                backlog.add(new Entry<>(query, priority.startNanos()));
            }
            shortLane.add(new ShortSlice<>(query, dueNanos, backlog, priority.roleId()));
        }
    }

    private @Nullable T pollShortQuery() {
        ShortSlice<T> slice = shortLane.poll();
        if (slice == null || slice.backlog() == null) {
            return slice == null ? null : slice.query();
        }
        if (slice.backlog().size() == 1) {
            backlogsByRoleId.remove(slice.roleId());
        }
        return slice.backlog().remove().query();
    }

    private void addLongQuery(Entry<T> entry, Priority priority, long cpuNanos) {
        RoleShare<T> share = sharesByRoleId.computeIfAbsent(priority.roleId(), _ -> new RoleShare<>());
        share.usedNanos = Math.max(share.usedNanos, laneNanos);
        if (priority.delayNanos() > 0 && cpuNanos < ORDERED_CPU_NANOS) {
            share.orderedSlices.add(entry);
            share.orderedEntries.add(new Entry<>(entry.query(), priority.startNanos()));
        } else {
            share.entries.add(entry);
        }
        longQueryCount++;
    }

    @Nullable
    T pollQuery(long nowNanos) {
        boolean hasEarlierLane = !shortLane.isEmpty() || !batchLane.isEmpty();
        if (longQueryCount == 0 || (hasEarlierLane && ++overtakingCount < LONG_LANE_PERIOD)) {
            boolean isBatchTurn =
                    !batchLane.isEmpty() && (shortLane.isEmpty() || ++batchOvertakingCount >= BATCH_LANE_PERIOD);
            batchOvertakingCount = isBatchTurn ? 0 : batchOvertakingCount;
            return isBatchTurn ? batchLane.removeQuery(nowNanos) : pollShortQuery();
        }
        RoleShare<T> next = null;
        for (Iterator<RoleShare<T>> shares = sharesByRoleId.values().iterator(); shares.hasNext(); ) {
            RoleShare<T> share = shares.next();
            if (!share.isEmpty()) {
                next = next == null || share.usedNanos < next.usedNanos ? share : next;
            } else if (share.usedNanos < laneNanos - MAX_DELAY_NANOS) {
                shares.remove();
            }
        }
        laneNanos = Objects.requireNonNull(next).usedNanos;
        overtakingCount = 0;
        longQueryCount--;
        return next.removeQuery();
    }

    /** Returns the number of queries outside the long lane. */
    int getForegroundQueryCount() {
        return shortLane.size() + batchLane.getQueryCount();
    }

    /** Charges a finished time slice to roleId, if that role is using the long lane. */
    void recordSlice(int roleId, long sliceNanos) {
        RoleShare<T> share = longQueryCount == 0 ? null : sharesByRoleId.get(roleId);
        if (share != null) {
            share.usedNanos = Math.min(share.usedNanos + sliceNanos, laneNanos + MAX_DELAY_NANOS);
        }
    }
}
