package io.nyala.runtime.attempt;

import org.jspecify.annotations.Nullable;

/**
 * The session settings that affect how a plan runs.
 *
 * @param instancesPerNode 0 for automatic
 * @param nodeOpeningMicros the estimated scan time that one more worker must save to be added to a query
 * @param isProfiled whether to collect the statistics of each operator, for EXPLAIN ANALYZE
 * @param cacheTag a part of every key of the query cache, or null to bypass the cache
 */
public record RunOptions(
        int maxAttemptCount,
        int instancesPerNode,
        boolean isHedgingEnabled,
        int nodeOpeningMicros,
        boolean isProfiled,
        @Nullable String cacheTag) {
    public static final RunOptions DEFAULT = new RunOptions(3, 0, true, 4000, false);

    /** Creates options that bypass the query cache. */
    public RunOptions(
            int maxAttemptCount,
            int instancesPerNode,
            boolean isHedgingEnabled,
            int nodeOpeningMicros,
            boolean isProfiled) {
        this(maxAttemptCount, instancesPerNode, isHedgingEnabled, nodeOpeningMicros, isProfiled, null);
    }
}
