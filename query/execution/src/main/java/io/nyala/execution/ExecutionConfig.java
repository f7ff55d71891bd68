package io.nyala.execution;

import io.nyala.common.HeapBudget;
import io.nyala.execution.spill.SpillConfig;

/**
 * @param memoryLimitBytes the heap that all queries on this worker may retain together
 * @param queryMemoryLimitBytes the heap that one query may retain on this worker
 */
public record ExecutionConfig(int threadCount, long memoryLimitBytes, long queryMemoryLimitBytes, SpillConfig spill) {
    private static final long MAX_BYTES_PER_PROCESSOR = 1536 << 20;

    /** Creates a configuration that does not spill. */
    public ExecutionConfig(int threadCount, long memoryLimitBytes, long queryMemoryLimitBytes) {
        this(threadCount, memoryLimitBytes, queryMemoryLimitBytes, SpillConfig.DISABLED);
    }

    /**
     * One thread per processor. At least half of the heap is left to metadata, caches and the garbage collector. The limit
     * per processor bounds a full collection, whose pause is proportional to the live objects per collector thread.
     */
    public static ExecutionConfig createDefault() {
        Runtime runtime = Runtime.getRuntime();
        long memoryLimitBytes = Math.min(
                HeapBudget.QUERY_POOL.getLimitBytes(), MAX_BYTES_PER_PROCESSOR * runtime.availableProcessors());
        return new ExecutionConfig(runtime.availableProcessors(), memoryLimitBytes, memoryLimitBytes / 10 * 9);
    }
}
