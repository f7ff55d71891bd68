package io.nyala.execution.pipeline;

import java.util.concurrent.atomic.AtomicInteger;

/** Chooses the instance count of each pipeline of a fragment, and records the greatest. Thread-safe. */
public final class InstanceCounts {
    private final int requestedCount;
    private final AtomicInteger greatestCount = new AtomicInteger();

    /** @param requestedCount 0 to follow the thread count and the input size */
    public InstanceCounts(int requestedCount) {
        this.requestedCount = requestedCount;
    }

    public int getGreatestCount() {
        return greatestCount.get();
    }

    int chooseCount(SourceFactory source, int threadCount) {
        int count = 1;
        if (!source.isOrdered()) {
            count = requestedCount > 0 ? requestedCount : Math.clamp(source.getUsefulInstanceCount(), 1, threadCount);
        }
        if (count > greatestCount.get()) {
            greatestCount.accumulateAndGet(count, Math::max);
        }
        return count;
    }
}
