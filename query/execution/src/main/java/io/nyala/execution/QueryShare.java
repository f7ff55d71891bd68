package io.nyala.execution;

/**
 * A query's claim on the threads and the memory of a worker.
 *
 * @param roleId long queries of one role share that role's part of the processor time
 * @param isBackground whether the query yields to short ones from its start
 * @param memoryLimitBytes applies if it is below the worker's limit for one query
 */
public record QueryShare(int roleId, boolean isBackground, long memoryLimitBytes) {
    public static final QueryShare DEFAULT = new QueryShare(0, false, Long.MAX_VALUE);
}
