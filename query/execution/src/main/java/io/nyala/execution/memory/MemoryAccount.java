package io.nyala.execution.memory;

/** The byte counts of a MemoryPool or of one query in it. The pool's monitor guards them. */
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
    long reservedBytes;

    /** The part of reservedBytes that can be revoked. */
    long revocableBytes;

    /** The part of revocableBytes whose revocation is in progress. */
    long revokingBytes;

    MemoryAccount(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    long getPinnedBytes() {
        return reservedBytes - revocableBytes;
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
        long remainingBytes = reservedBytes + waitingBytes - revokingBytes;
        double minRevokedBytes = waitingBytes > 0 ? 0 : MIN_REVOKED_SHARE * (double) limitBytes;
        boolean isDue = remainingBytes > REVOCATION_START_SHARE * (double) limitBytes
                && revocableBytes - revokingBytes > minRevokedBytes;
        return isDue ? remainingBytes - (long) (REVOCATION_END_SHARE * (double) limitBytes) : 0;
    }

    /** Whether the account exceeds limitBytes, and a revocation in progress will reduce it. */
    boolean awaitsRevocation() {
        return reservedBytes > limitBytes && revokingBytes > 0;
    }
}
