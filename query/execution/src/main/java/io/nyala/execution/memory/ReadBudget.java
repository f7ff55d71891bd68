package io.nyala.execution.memory;

import io.nyala.common.share.ShareOwner;
import io.nyala.storage.read.ReadAccount;

/**
 * One query's use of the worker's quota for the buffers of disk reads. They do not count toward the query's own limit, so
 * whether its data is cached never decides whether it has enough memory. Thread-safe.
 */
public final class ReadBudget {
    /** A query reads ahead while it holds at most this many times the free bytes, which divides the quota evenly. */
    private static final int MAX_HELD_PER_FREE_BYTE = 7;

    private static final int MIN_PLANS_PER_QUOTA = 4;
    private static final long MAX_PLANNED_BYTES = 32 << 20;

    private final MemoryPool pool;
    private final ReadAccount account;

    ReadBudget(MemoryPool pool, ShareOwner owner) {
        this.pool = pool;
        account = new ReadAccount(
                owner,
                byteCount -> !pool.isUnderPressure() && pool.getReadQuota().tryAcquire(byteCount),
                byteCount -> pool.getReadQuota().addBytes(-byteCount));
    }

    public ReadAccount getAccount() {
        return account;
    }

    /** Returns how much of one row group a scan requests at once. It is constant. */
    public long getMaxPlannedBytes() {
        return Math.min(MAX_PLANNED_BYTES, pool.getReadQuota().getLimitBytes() / MIN_PLANS_PER_QUOTA);
    }

    public boolean canReadAhead(long byteCount) {
        MemoryQuota quota = pool.getReadQuota();
        long freeBytes = quota.getLimitBytes() - quota.getUsedBytes() - byteCount;
        return !pool.isUnderPressure() && (account.getBufferBytes() + byteCount) / MAX_HELD_PER_FREE_BYTE <= freeBytes;
    }
}
