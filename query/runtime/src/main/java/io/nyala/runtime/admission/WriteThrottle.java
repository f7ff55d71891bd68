package io.nyala.runtime.admission;

import io.nyala.common.share.ShareOwner;
import io.nyala.common.share.ShareUsage;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a role's concurrent short writes on one coordinator while the reads of other roles wait for processors. Most of such a
 * write's work is replication and its commit, which no worker's scheduler orders. See journal/fair-shares.md. Not thread-safe.
 */
final class WriteThrottle<T> {
    static final long MAX_READ_DELAY_NANOS = 10_000_000;

    /** The bound doubles in each such interval without a delayed read. A write that runs longer no longer counts. */
    static final long INTERVAL_NANOS = 1_000_000_000;

    private static final int MAX_DOUBLING_COUNT = 16;

    private record RunningWrite(ShareOwner owner, long startNanos) {}

    private final int processorCount;
    private final SequencedMap<T, RunningWrite> runningWrites = new LinkedHashMap<>();
    private final ShareUsage runningCounts = new ShareUsage();
    private @Nullable ShareOwner delayedReader;
    private long delayedReadNanos;

    WriteThrottle(int processorCount) {
        this.processorCount = processorCount;
    }

    void recordDelayedRead(ShareOwner reader, long nowNanos) {
        if (runningCounts.getRoleAmount(reader) == 0) {
            delayedReader = reader;
            delayedReadNanos = nowNanos;
        }
    }

    boolean admitsWrite(ShareOwner writer, long nowNanos) {
        while (!runningWrites.isEmpty()
                && nowNanos - runningWrites.firstEntry().getValue().startNanos() > INTERVAL_NANOS) {
            removeWrite(runningWrites.firstEntry().getKey());
        }
        long doublingCount = (nowNanos - delayedReadNanos) / INTERVAL_NANOS;
        return delayedReader == null
                || delayedReader.equals(writer)
                || doublingCount > MAX_DOUBLING_COUNT
                || runningCounts.getRoleAmount(writer)
                        < (long) Math.ceilDiv(processorCount * writer.weight(), delayedReader.weight())
                                << doublingCount;
    }

    void addWrite(T write, ShareOwner writer, long nowNanos) {
        runningWrites.put(write, new RunningWrite(writer, nowNanos));
        runningCounts.addAmount(writer, 1);
    }

    void removeWrite(T write) {
        RunningWrite removed = runningWrites.remove(write);
        if (removed != null) {
            runningCounts.addAmount(removed.owner(), -1);
        }
    }
}
