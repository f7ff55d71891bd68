package io.nyala.execution.task;

import io.nyala.common.share.ShareOwner;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets a group make up for the time in which it had no runnable query on this worker, as when all its queries waited for
 * another worker. FairQueue forgets that much sooner. See journal/resource-groups.md. Not thread-safe.
 */
final class ShareCorrection {
    private static final double MAX_LAG_NANOS_PER_THREAD = 2e9;
    private static final int CATCH_UP_DIVISOR = 8;

    private final double maxLagNanos;

    /** The processor time of each group, divided by its weight. */
    private final Map<Integer, Double> weightedNanosByGroupId = new HashMap<>();

    private double maxWeightedNanos;

    ShareCorrection(int threadCount) {
        maxLagNanos = MAX_LAG_NANOS_PER_THREAD * threadCount;
    }

    /** Returns the time to charge for the slice, which is less while its group lags behind another. */
    long recordSlice(ShareOwner owner, long sliceNanos) {
        double floorNanos = maxWeightedNanos - maxLagNanos / owner.weight();
        double weightedNanos =
                Math.max(weightedNanosByGroupId.getOrDefault(owner.groupId(), maxWeightedNanos), floorNanos)
                        + (double) sliceNanos / owner.weight();
        weightedNanosByGroupId.put(owner.groupId(), weightedNanos);
        maxWeightedNanos = Math.max(maxWeightedNanos, weightedNanos);
        return (maxWeightedNanos - weightedNanos) * owner.weight() > FairQueue.MAX_CREDIT_NANOS
                ? sliceNanos / CATCH_UP_DIVISOR
                : sliceNanos;
    }

    void clearLags() {
        weightedNanosByGroupId.clear();
    }
}
