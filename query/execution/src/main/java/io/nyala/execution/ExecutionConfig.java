package io.nyala.execution;

import io.nyala.common.WorkerCapacity;
import io.nyala.execution.spill.SpillConfig;

/** @param queryMemoryLimitBytes the heap that one query may retain on this worker */
public record ExecutionConfig(WorkerCapacity capacity, long queryMemoryLimitBytes, SpillConfig spill) {
    /** Creates the configuration of a worker with one disk. */
    public ExecutionConfig(int threadCount, long memoryLimitBytes, long queryMemoryLimitBytes, SpillConfig spill) {
        this(new WorkerCapacity(threadCount, memoryLimitBytes, 1), queryMemoryLimitBytes, spill);
    }

    /** Creates a configuration that does not spill. */
    public ExecutionConfig(int threadCount, long memoryLimitBytes, long queryMemoryLimitBytes) {
        this(threadCount, memoryLimitBytes, queryMemoryLimitBytes, SpillConfig.DISABLED);
    }

    /** One thread per processor. At least half of the heap is left to metadata, caches and the garbage collector. */
    public static ExecutionConfig createDefault() {
        WorkerCapacity capacity = WorkerCapacity.measureProcess(1);
        return new ExecutionConfig(capacity, capacity.memoryBytes() / 10 * 9, SpillConfig.DISABLED);
    }

    public int threadCount() {
        return capacity.processorCount();
    }

    /** Returns the heap that all queries on this worker may retain together. */
    public long memoryLimitBytes() {
        return capacity.memoryBytes();
    }
}
