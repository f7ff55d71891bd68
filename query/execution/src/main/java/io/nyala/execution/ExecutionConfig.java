package io.nyala.execution;

/**
 * @param memoryLimitBytes the heap that all queries on this worker may retain together
 * @param queryMemoryLimitBytes the heap that one query may retain on this worker
 */
public record ExecutionConfig(int threadCount, long memoryLimitBytes, long queryMemoryLimitBytes) {
    /** One thread per processor. Half of the heap is left to metadata, buffers and the garbage collector. */
    public static ExecutionConfig createDefault() {
        Runtime runtime = Runtime.getRuntime();
        long memoryLimitBytes = runtime.maxMemory() / 2;
        return new ExecutionConfig(runtime.availableProcessors(), memoryLimitBytes, memoryLimitBytes / 10 * 9);
    }
}
