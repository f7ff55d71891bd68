package io.nyala.catalog.commit;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.MonotonicClock;
import io.nyala.metadata.proto.ClientOrder;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** When one leader last logged a commit with each key of a ClientOrder. Thread-safe. */
final class RecentWrites {
    private static final int MAX_ENTRY_COUNT = 50_000;

    private record Access(long key, boolean isExclusive) {}

    private record Write(long sessionId, long nanos) {}

    private final MonotonicClock clock;

    /** The oldest first. */
    @GuardedBy("this")
    private final SequencedMap<Access, Write> lastWrites = new LinkedHashMap<>();

    /** Writes before this time are unknown. */
    @GuardedBy("this")
    private long horizonNanos;

    RecentWrites(MonotonicClock clock) {
        this.clock = clock;
        horizonNanos = clock.getNanos();
    }

    /** Whether another session may have logged a conflicting commit after order's connected_nanos. */
    synchronized boolean isOvertaken(ClientOrder order) {
        boolean isOvertaken = false;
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
        Write write = new Write(order.getSessionId(), clock.getNanos());
        for (long key : order.getSharedKeysList()) {
            lastWrites.putLast(new Access(key, false), write);
        }
        for (long key : order.getExclusiveKeysList()) {
            lastWrites.putLast(new Access(key, true), write);
        }
        while (lastWrites.size() > MAX_ENTRY_COUNT) {
            horizonNanos = lastWrites.pollFirstEntry().getValue().nanos();
        }
        return true;
    }

    /** A session's own write hides the earlier ones, which is right: its client was connected after them. */
    private synchronized boolean hasLaterWrite(ClientOrder order, Access access) {
        Write write = lastWrites.get(access);
        return write == null
                ? horizonNanos - order.getConnectedNanos() >= 0
                : write.sessionId() != order.getSessionId() && write.nanos() - order.getConnectedNanos() >= 0;
    }
}
