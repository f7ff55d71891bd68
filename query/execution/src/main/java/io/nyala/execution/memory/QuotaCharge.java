package io.nyala.execution.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/** The bytes that one holder has in a MemoryQuota, regardless of its limit. Thread-safe. */
public final class QuotaCharge implements AutoCloseable {
    private final MemoryQuota quota;

    @GuardedBy("this")
    private long chargedBytes;

    private volatile boolean isClosed;

    public QuotaCharge(MemoryQuota quota) {
        this.quota = quota;
    }

    /** Has no effect after close, so another thread may close a holder that is still working. */
    public void setBytes(long byteCount) {
        long deltaBytes;
        synchronized (this) {
            deltaBytes = (isClosed ? 0 : byteCount) - chargedBytes;
            chargedBytes += deltaBytes;
        }
        if (deltaBytes != 0) {
            quota.addBytes(deltaBytes);
        }
    }

    public boolean isQuotaFull() {
        return quota.getUsedBytes() >= quota.getLimitBytes();
    }

    @Override
    public void close() {
        isClosed = true;
        setBytes(0);
    }
}
