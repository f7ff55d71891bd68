package io.nyala.execution;

/**
 * A query's claim on the threads and the memory of a worker.
 *
 * @param roleId long queries of one role share that role's part of the processor time
 * @param isBackground whether the query yields to short ones from its start
 * @param delayNanos 0 for a small query. A large one yields to small ones, and to large ones whose start plus delay is earlier
 * @param memoryLimitBytes applies if it is below the worker's limit for one query
 */
public record QueryShare(int roleId, boolean isBackground, long delayNanos, long memoryLimitBytes) {
    public static final QueryShare DEFAULT = new QueryShare(0, false, 0, Long.MAX_VALUE);
}
