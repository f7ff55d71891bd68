package io.nyala.runtime.admission;

import io.nyala.common.share.ShareOwner;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a role's concurrent writes and long requests on one coordinator while other roles read there. Most of their work is
 * parsing, encoding, replication and the commit, which no worker's scheduler orders. See journal/fair-shares.md. Not thread-safe.
 */
final class WriteThrottle<T> {
    static final long MAX_READ_DELAY_NANOS = 10_000_000;

    /** The bound doubles in each such interval of a burst without a delayed read. A write that runs longer no longer counts. */
    static final long INTERVAL_NANOS = 1_000_000_000;

    private static final int MAX_DOUBLING_COUNT = 16;

    private record Read(ShareOwner reader, long endNanos) {}

    /** The writes of one role, until it has had none for INTERVAL_NANOS. */
    private static final class Burst<T> {
        final SequencedMap<T, Long> startNanosByWrite = new LinkedHashMap<>();
        long lastActiveNanos;

        /** When it began, or another role's read was last delayed. */
        long resetNanos;

        Burst(long nowNanos) {
            resetNanos = nowNanos;
        }
    }

    private final int processorCount;
    private final Map<Integer, Burst<T>> burstsByRoleId = new HashMap<>();
    private @Nullable Read lastRead;

    /** The last read of another role than that of lastRead. */
    private @Nullable Read otherRead;

    WriteThrottle(int processorCount) {
        this.processorCount = processorCount;
    }

    /** The reads of a role that is writing do not count, so writers do not throttle each other by their key checks. */
    void recordRead(ShareOwner reader, long delayNanos, long nowNanos) {
        removeEndedBursts(nowNanos);
        if (burstsByRoleId.containsKey(reader.roleId())) {
            return;
        }
        if (lastRead != null && lastRead.reader.roleId() != reader.roleId()) {
            otherRead = lastRead;
        }
        lastRead = new Read(reader, nowNanos);
        if (delayNanos > MAX_READ_DELAY_NANOS) {
            burstsByRoleId.values().forEach(burst -> burst.resetNanos = nowNanos);
        }
    }

    boolean admitsWrite(ShareOwner writer, long nowNanos) {
        Burst<T> burst = getBurst(writer, nowNanos);
        Read read = lastRead != null && lastRead.reader.roleId() == writer.roleId() ? otherRead : lastRead;
        if (read == null || nowNanos - read.endNanos > MAX_DOUBLING_COUNT * INTERVAL_NANOS) {
            return true;
        }
        SequencedMap<T, Long> writes = burst.startNanosByWrite;
        while (!writes.isEmpty() && nowNanos - writes.firstEntry().getValue() > INTERVAL_NANOS) {
            writes.pollFirstEntry();
        }
        long minBound = Math.ceilDiv(processorCount * writer.weight(), writer.weight() + read.reader.weight());
        return writes.size() < minBound << Math.min((nowNanos - burst.resetNanos) / INTERVAL_NANOS, MAX_DOUBLING_COUNT);
    }

    void addWrite(T write, ShareOwner writer, long nowNanos) {
        getBurst(writer, nowNanos).startNanosByWrite.put(write, nowNanos);
    }

    void removeWrite(T write, ShareOwner writer, long nowNanos) {
        getBurst(writer, nowNanos).startNanosByWrite.remove(write);
    }

    private Burst<T> getBurst(ShareOwner writer, long nowNanos) {
        removeEndedBursts(nowNanos);
        Burst<T> burst = burstsByRoleId.computeIfAbsent(writer.roleId(), _ -> new Burst<>(nowNanos));
        burst.lastActiveNanos = nowNanos;
        return burst;
    }

    private void removeEndedBursts(long nowNanos) {
        burstsByRoleId
                .values()
                .removeIf(burst ->
                        burst.startNanosByWrite.isEmpty() && nowNanos - burst.lastActiveNanos > INTERVAL_NANOS);
    }
}
