package io.nyala.execution.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The byte counts of a MemoryPool or of one query in it. Lock-free. */
final class MemoryAccount {
    /** Revocation starts above this share of limitBytes, so that holders rarely have to wait for the disk. */
    private static final double REVOCATION_START_SHARE = 0.8;

    private static final double REVOCATION_END_SHARE = 0.7;

    /** Less revocable memory than this share of limitBytes would be written in blocks too small to be efficient. */
    private static final double MIN_REVOKED_SHARE = 1.0 / 32;

    /** Working sets are granted while the pinned bytes stay below this share of limitBytes. */
    private static final double GRANTED_SHARE = 0.6;

    /** Above this share of limitBytes in pinned bytes, buffers that can be emptied must leave the rest to what cannot. */
    private static final double NEAR_LIMIT_SHARE = 0.8;

    final long limitBytes;
    final AtomicLong pinnedBytes = new AtomicLong();
    final AtomicLong revocableBytes = new AtomicLong();

    /** The part of revocableBytes whose revocation is in progress. */
    final AtomicLong revokingBytes = new AtomicLong();

    /** The pages and batches that are held without a reservation. They count toward no limit. */
    final AtomicLong unreservedBytes = new AtomicLong();

    MemoryAccount(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    long getPinnedBytes() {
        return pinnedBytes.get();
    }

    long getReservedBytes() {
        return pinnedBytes.get() + revocableBytes.get();
    }

    /** Returns false, and changes nothing, if the pinned bytes would exceed maxBytes. */
    boolean tryPinBytes(long deltaBytes, long maxBytes) {
        long oldBytes = pinnedBytes.getAndUpdate(bytes -> deltaBytes <= maxBytes - bytes ? bytes + deltaBytes : bytes);
        return deltaBytes <= maxBytes - oldBytes;
    }

    /** Counts deltaBytes as the kind that reservation currently is. */
    void addCharge(MemoryReservation reservation, long deltaBytes) {
        (reservation.revoker == null ? pinnedBytes : revocableBytes).addAndGet(deltaBytes);
        if (reservation.isRevoking) {
            revokingBytes.addAndGet(deltaBytes);
        }
    }

    boolean isNearLimit() {
        return getPinnedBytes() > NEAR_LIMIT_SHARE * (double) limitBytes;
    }

    long getGrantLimitBytes() {
        return (long) (GRANTED_SHARE * (double) limitBytes);
    }

    long getGrantableBytes() {
        return getGrantLimitBytes() - getPinnedBytes();
    }

    /** Returns how many more bytes to revoke, if waitingBytes are about to be reserved; 0 or less for none. */
    long getBytesToRevoke(long waitingBytes) {
        long remainingBytes = getReservedBytes() + waitingBytes - revokingBytes.get();
        double minRevokedBytes = waitingBytes > 0 ? 0 : MIN_REVOKED_SHARE * (double) limitBytes;
        boolean isDue = remainingBytes > REVOCATION_START_SHARE * (double) limitBytes
                && revocableBytes.get() - revokingBytes.get() > minRevokedBytes;
        return isDue ? remainingBytes - (long) (REVOCATION_END_SHARE * (double) limitBytes) : 0;
    }

    /** Whether the account exceeds limitBytes, and a revocation in progress will reduce it. */
    boolean awaitsRevocation() {
        return getReservedBytes() > limitBytes && revokingBytes.get() > 0;
    }
}
