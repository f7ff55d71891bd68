package io.nyala.coordinator.attempt;

/**
 * The session settings that affect how a plan runs.
 *
 * @param instancesPerNode 0 for automatic
 * @param nodeOpeningMicros the estimated scan time that one more worker must save to be added to a query
 * @param isProfiled whether to collect the statistics of each operator, for EXPLAIN ANALYZE
 */
public record RunOptions(
        int maxAttemptCount,
        int instancesPerNode,
        boolean isHedgingEnabled,
        int nodeOpeningMicros,
        boolean isProfiled) {
    public static final RunOptions DEFAULT = new RunOptions(3, 0, true, 4000, false);
}
