package io.nyala.execution.pipeline;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.OptionalLong;

/** Chooses the instance count of each pipeline of a fragment, and counts the instances that read a row. Thread-safe. */
public final class InstanceCounts {
    private final int requestedCount;

    @GuardedBy("this")
    private int greatestCount;

    @GuardedBy("this")
    private long lastStartNanos;

    /** @param requestedCount 0 to follow the thread count and the input size */
    public InstanceCounts(int requestedCount) {
        this.requestedCount = requestedCount;
    }

    /** Returns the greatest number of instances of one pipeline that have read a row. */
    public synchronized int getGreatestCount() {
        return greatestCount;
    }

    /** Returns the System.nanoTime at which the last of those instances read its first row, if there are several. */
    public synchronized OptionalLong getLastStartNanos() {
        return greatestCount > 1 ? OptionalLong.of(lastStartNanos) : OptionalLong.empty();
    }

    int chooseCount(SourceFactory source, int threadCount) {
        if (source.isOrdered()) {
            return 1;
        }
        return requestedCount > 0 ? requestedCount : Math.clamp(source.getUsefulInstanceCount(), 1, threadCount);
    }

    synchronized void recordActiveCount(int count) {
        if (count > greatestCount) {
            greatestCount = count;
            lastStartNanos = System.nanoTime();
        }
    }
}
