package io.nyala.execution;

import io.nyala.execution.spill.SpillConfig;

/**
 * @param memoryLimitBytes the heap that all queries on this worker may retain together
 * @param queryMemoryLimitBytes the heap that one query may retain on this worker
 */
public record ExecutionConfig(int threadCount, long memoryLimitBytes, long queryMemoryLimitBytes, SpillConfig spill) {
    /** Creates a configuration that does not spill. */
    public ExecutionConfig(int threadCount, long memoryLimitBytes, long queryMemoryLimitBytes) {
        this(threadCount, memoryLimitBytes, queryMemoryLimitBytes, SpillConfig.DISABLED);
    }

    /** One thread per processor. Half of the heap is left to metadata, buffers and the garbage collector. */
    public static ExecutionConfig createDefault() {
        Runtime runtime = Runtime.getRuntime();
        long memoryLimitBytes = runtime.maxMemory() / 2;
        return new ExecutionConfig(runtime.availableProcessors(), memoryLimitBytes, memoryLimitBytes / 10 * 9);
    }
}
