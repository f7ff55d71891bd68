package io.nyala.common;

/**
 * The size of one worker. Counts, windows and thresholds are formulas of it, since the workers of a cluster may differ.
 *
 * @param processorCount the threads that run queries
 * @param memoryBytes the heap that all queries may retain together
 * @param diskCount the storage directories
 */
public record WorkerCapacity(int processorCount, long memoryBytes, int diskCount) {
    /** Bounds a full collection, whose pause is proportional to the live objects per collector thread. */
    private static final long MAX_BYTES_PER_PROCESSOR = 1536 << 20;

    public WorkerCapacity {
        if (processorCount < 1 || memoryBytes < 1 || diskCount < 1) {
            throw new IllegalArgumentException("processorCount %d, memoryBytes %d and diskCount %d must be positive"
                    .formatted(processorCount, memoryBytes, diskCount));
        }
    }

    /** Returns the capacity without settings. At least half of the heap is left to metadata, caches and the collector. */
    public static WorkerCapacity measureProcess(int diskCount) {
        int processorCount = Runtime.getRuntime().availableProcessors();
        return new WorkerCapacity(
                processorCount,
                Math.min(HeapBudget.QUERY_POOL.getLimitBytes(), MAX_BYTES_PER_PROCESSOR * processorCount),
                diskCount);
    }

    public long getBytesPerProcessor() {
        return memoryBytes / processorCount;
    }
}
