package io.nyala.execution.task;

import io.nyala.execution.task.RunQueue.Priority;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders large queries by their start plus a delay that grows with their cost. With fixed delays, a backlog that exceeds
 * them would delay the cheapest query as much as the others, so they grow with the backlog. See journal/shedding-by-cost.md.
 * Not thread-safe.
 */
final class BatchLane<T> {
    static final long MAX_DELAY_NANOS = 10_000_000_000L;

    /** The factor of all delays grows by one for each such interval by which the earliest query is overdue. */
    private static final double OVERDUE_NANOS_PER_FACTOR = 500e6;

    private record Entry<T>(T query, long startNanos, long delayNanos) {
        long getDueNanos(double delayFactor) {
            return startNanos + Math.min((long) (delayFactor * (double) delayNanos), MAX_DELAY_NANOS);
        }
    }

    private final List<Entry<T>> entries = new ArrayList<>();

    void addQuery(T query, Priority priority) {
        entries.add(new Entry<>(query, priority.startNanos(), priority.delayNanos()));
    }

    /** The lane must not be empty. */
    T removeQuery(long nowNanos) {
        int index = findEarliestIndex(1);
        long overdueNanos = nowNanos - entries.get(index).getDueNanos(1);
        if (overdueNanos > 0) {
            index = findEarliestIndex(1 + (double) overdueNanos / OVERDUE_NANOS_PER_FACTOR);
        }
        return entries.remove(index).query();
    }

    int getQueryCount() {
        return entries.size();
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    private int findEarliestIndex(double delayFactor) {
        int earliestIndex = 0;
        long earliestNanos = entries.getFirst().getDueNanos(delayFactor);
        for (int index = 1; index < entries.size(); index++) {
            long dueNanos = entries.get(index).getDueNanos(delayFactor);
            if (dueNanos - earliestNanos < 0) {
                earliestIndex = index;
                earliestNanos = dueNanos;
            }
        }
        return earliestIndex;
    }
}
