package io.nyala.execution.pipeline;

import io.nyala.execution.memory.MemoryReservation;

/**
 * Memory that is granted in advance for one step over spilled rows, such as the hash table of one partition. A request
 * never waits for another query: the step adapts to the grant, which is at least two minimal buffers.
 */
public final class WorkingSet implements AutoCloseable {

    /** Further instances take what remains, and partition their rows again if that is too little. */
    private static final int MAX_SHARING_COUNT = 4;

    private final MemoryReservation reservation;
    private final PlanNodeContext context;
    private final long minBytes;

    public WorkingSet(PlanNodeContext owner) {
        reservation = owner.memory().createReservation(owner.operatorName());
        context = owner.withParent(reservation);
        minBytes = Math.min(
                2 * owner.memory().getMinBufferBytes(), owner.spillSpace().getThresholdBytes());
    }

    /** Returns the most that a step should request if it is the only one of its operator. */
    public static long getMaxBytes(PlanNodeContext context) {
        return Math.min(
                context.memory().getGrantLimitBytes(), context.spillSpace().getThresholdBytes());
    }

    /** Returns the most that a step should request if other instances of its operator run beside it. */
    public static long getMaxSharedBytes(PlanNodeContext context) {
        return Math.min(
                getMaxBytes(context),
                context.memory().getGrantLimitBytes() / 4 * 3 / Math.min(context.getThreadCount(), MAX_SHARING_COUNT));
    }

    /** Returns the context whose reservations are part of this working set. */
    public PlanNodeContext getContext() {
        return context;
    }

    public long getUsedBytes() {
        return reservation.getBytes();
    }

    /** Returns whether byteCount has been granted. A request above maxBytes is refused. */
    public boolean tryReserve(long byteCount, long maxBytes) {
        return byteCount <= minBytes || (byteCount <= maxBytes && reservation.tryReserve(byteCount));
    }

    /** Returns the granted bytes. */
    public long reserveUpTo(long maxBytes) {
        return maxBytes <= minBytes ? minBytes : Math.max(minBytes, reservation.reserveUpTo(maxBytes));
    }

    /** Returns the part of the grant that is not in use. */
    public void releaseUnusedBytes() {
        reservation.releaseUnusedBytes();
    }

    @Override
    public void close() {
        reservation.close();
    }
}
