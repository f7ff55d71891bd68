package io.nyala.catalog.commit;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.metadata.proto.ClientOrder;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** When one leader last logged a commit with each key of a ClientOrder, and last received a barrier. Thread-safe. */
final class RecentWrites {
    private static final int MAX_ENTRY_COUNT = 50_000;

    private record Access(long key, boolean isExclusive) {}

    /** @param otherNanos the time of the last write of another session than sessionId */
    private record Write(long sessionId, long nanos, long otherNanos) {}

    private final MonotonicClock clock;

    /** The oldest first. */
    @GuardedBy("this")
    private final SequencedMap<Access, Write> lastWrites = new LinkedHashMap<>();

    /** Writes before this time are unknown. */
    @GuardedBy("this")
    private long horizonNanos;

    @GuardedBy("this")
    private long barrierNanos;

    RecentWrites(MonotonicClock clock) {
        this.clock = clock;
        horizonNanos = clock.getNanos();
        barrierNanos = horizonNanos;
    }

    /** A write is about to take its snapshot. It may change anything, or nothing because of what that snapshot lacks. */
    synchronized void recordBarrier() {
        barrierNanos = clock.getNanos();
    }

    /** Whether another session may have logged a conflicting commit after order's connected_nanos, or begun a write after its barrier_nanos. */
    synchronized boolean isOvertaken(ClientOrder order) {
        boolean isOvertaken = order.hasBarrierNanos() && barrierNanos - order.getBarrierNanos() >= 0;
        for (long key : order.getSharedKeysList()) {
            isOvertaken |= hasLaterWrite(order, new Access(key, true));
        }
        for (long key : order.getExclusiveKeysList()) {
            isOvertaken |= hasLaterWrite(order, new Access(key, true)) || hasLaterWrite(order, new Access(key, false));
        }
        return isOvertaken;
    }

    /** Records the commit and returns true, unless it is overtaken. Call in the order of the log. */
    synchronized boolean tryRecordWrite(ClientOrder order) {
        if (isOvertaken(order)) {
            return false;
        }
        for (long key : order.getSharedKeysList()) {
            recordWrite(order, new Access(key, false));
        }
        for (long key : order.getExclusiveKeysList()) {
            recordWrite(order, new Access(key, true));
        }
        while (lastWrites.size() > MAX_ENTRY_COUNT) {
            horizonNanos = lastWrites.pollFirstEntry().getValue().nanos();
        }
        return true;
    }

    private synchronized void recordWrite(ClientOrder order, Access access) {
        lastWrites.putLast(
                access, new Write(order.getSessionId(), clock.getNanos(), findOtherWriteNanos(order, access)));
    }

    private synchronized boolean hasLaterWrite(ClientOrder order, Access access) {
        return findOtherWriteNanos(order, access) - order.getConnectedNanos() >= 0;
    }

    /** Returns a time after which no session but that of order has logged access. */
    private synchronized long findOtherWriteNanos(ClientOrder order, Access access) {
        Write write = lastWrites.get(access);
        if (write == null) {
            return horizonNanos;
        }
        return write.sessionId() == order.getSessionId() ? write.otherNanos() : write.nanos();
    }
}
