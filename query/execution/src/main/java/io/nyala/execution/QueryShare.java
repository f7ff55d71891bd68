package io.nyala.execution;

import io.nyala.common.share.ShareOwner;

/**
 * A query's claim on the threads and the memory of a worker.
 *
 * @param isBackground whether the query yields to short ones from its start
 * @param delayNanos 0 for a small query. A large one yields to small ones, and to large ones whose start plus delay is earlier
 * @param memoryLimitBytes applies if it is below the worker's limit for one query
 * @param spillLimitBytes the limit of the query's spill files on this worker
 * @param maxPageBytes a scan fails with MemoryContentionException before it reads a larger page
 */
public record QueryShare(
        ShareOwner owner,
        boolean isBackground,
        long delayNanos,
        long memoryLimitBytes,
        long spillLimitBytes,
        long maxPageBytes) {
    public static final QueryShare DEFAULT =
            new QueryShare(ShareOwner.SYSTEM, false, 0, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
}
