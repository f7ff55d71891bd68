package io.nyala.execution.task;

import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The order of the queries of owners that are within their shares: one Key per query, and the rule that keeps later lanes
 * from starving. FairQueue knows nothing else about it. See journal/large-workers.md. Not thread-safe.
 */
final class QueryOrder {
    static final long SHORT_LANE_CPU_NANOS = 100_000_000;
    /** Queries of a similar size that share a thread all end late, and hold their memory together. See journal/heavy-queries.md. */
    static final long ORDERED_CPU_NANOS = 1_000_000_000;

    /** Up to this time, a query still overtakes the older ones of its backlogged role. */
    static final long UNORDERED_CPU_NANOS = 4_000_000;

    static final int LONG_LANE_PERIOD = 16;
    static final int BATCH_LANE_PERIOD = 8;
    static final long MAX_BATCH_DELAY_NANOS = 10_000_000_000L;

    private static final int UNORDERED_PERIOD = 4;
    private static final long DELAY_PER_CPU_NANO = 4;
    private static final long MAX_CPU_DELAY_NANOS = 400_000_000;

    /** Without it, a query of many short tasks would wait behind all newer queries before each of them. */
    private static final long MAX_AGE_CREDIT_NANOS = 30_000_000;

    /** delayFactor grows by one for each such interval by which the earliest large query is overdue. */
    private static final long OVERDUE_NANOS_PER_FACTOR = 500_000_000;

    /** The first three components are those of QueryShare. */
    record Priority(int roleId, boolean isBackground, long delayNanos, long startNanos) {}

    /** @param isBacklogged whether the role's short queries run oldest first. See journal/resource-groups.md */
    record Request(Priority priority, long cpuNanos, long enqueueNanos, boolean isBacklogged) {
        boolean isLong() {
            return priority.isBackground() || cpuNanos >= SHORT_LANE_CPU_NANOS;
        }
    }

    enum Lane {
        /** Small queries. Each waits in proportion to the time that it has used. */
        SHORT,
        /** This worker's parts of large queries, one after another, since each delays a query on many workers. */
        BATCH,
        /** Large queries beyond SHORT_LANE_CPU_NANOS, oldest first. */
        LONG_ORDERED,
        /** All others, in turn. */
        LONG
    }

    record Key(Lane lane, long dueNanos) {}

    /** Gives a later lane one slice in period. */
    private static final class Turn {
        private final int period;
        private int overtakingCount;

        Turn(int period) {
            this.period = period;
        }

        boolean choosesLater(boolean hasEarlier, boolean hasLater) {
            if (!hasEarlier || !hasLater) {
                return hasLater;
            }
            overtakingCount = (overtakingCount + 1) % period;
            return overtakingCount == 0;
        }
    }

    private final Turn longTurn = new Turn(LONG_LANE_PERIOD);
    private final Turn batchTurn = new Turn(BATCH_LANE_PERIOD);
    private final Turn unorderedTurn = new Turn(UNORDERED_PERIOD);

    /** A backlog that exceeds fixed delays would delay the cheapest query as much as the others. See journal/shedding-by-cost.md. */
    private long delayFactor = 1;

    Key computeKey(Request request) {
        Priority priority = request.priority();
        boolean isLarge = priority.delayNanos() > 0;
        long dueNanos = Math.max(priority.startNanos(), request.enqueueNanos() - MAX_AGE_CREDIT_NANOS)
                + Math.min(request.cpuNanos() * DELAY_PER_CPU_NANO, MAX_CPU_DELAY_NANOS);
        if (request.isLong()) {
            return isLarge && request.cpuNanos() < ORDERED_CPU_NANOS
                    ? new Key(Lane.LONG_ORDERED, priority.startNanos())
                    : new Key(Lane.LONG, dueNanos);
        }
        return isLarge || (request.isBacklogged() && request.cpuNanos() >= UNORDERED_CPU_NANOS)
                ? new Key(Lane.BATCH, computeBatchDueNanos(priority, delayFactor))
                : new Key(Lane.SHORT, dueNanos);
    }

    /** At least one lane must have a query. */
    Lane chooseLane(Predicate<Lane> hasQuery) {
        boolean hasShort = hasQuery.test(Lane.SHORT);
        boolean hasBatch = hasQuery.test(Lane.BATCH);
        boolean hasOrdered = hasQuery.test(Lane.LONG_ORDERED);
        boolean hasLong = hasQuery.test(Lane.LONG);
        if (longTurn.choosesLater(hasShort || hasBatch, hasOrdered || hasLong)) {
            return unorderedTurn.choosesLater(hasOrdered, hasLong) ? Lane.LONG : Lane.LONG_ORDERED;
        }
        return batchTurn.choosesLater(hasShort, hasBatch) ? Lane.BATCH : Lane.SHORT;
    }

    /** Returns whether computeKey now gives other keys. */
    boolean adaptToBacklog(Stream<Request> waitingRequests, long nowNanos) {
        long oldFactor = delayFactor;
        long overdueNanos = waitingRequests
                .filter(request -> !request.isLong() && request.priority().delayNanos() > 0)
                .mapToLong(request -> nowNanos - computeBatchDueNanos(request.priority(), 1))
                .reduce(0, Math::max);
        delayFactor = 1 + overdueNanos / OVERDUE_NANOS_PER_FACTOR;
        return delayFactor != oldFactor;
    }

    private static long computeBatchDueNanos(Priority priority, long factor) {
        return priority.startNanos() + (long) Math.min((double) factor * priority.delayNanos(), MAX_BATCH_DELAY_NANOS);
    }
}
