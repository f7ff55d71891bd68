package io.nyala.pgwire;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.memory.MemoryQuota;

/**
 * Charges the large messages of one connection to the worker's quota, from before their body is read until they have been
 * handled. While a message waits, TCP holds its client back. Thread-safe.
 */
final class MessageMemory implements AutoCloseable {
    private static final int MIN_COUNTED_BYTES = 128 << 10;

    /** The received parts, the assembled body, and the decoded text or parameters. */
    private static final int COPY_COUNT = 3;

    private final MemoryQuota quota;

    @GuardedBy("this")
    private long heldBytes;

    @GuardedBy("this")
    private boolean isClosed;

    MessageMemory(MemoryQuota quota) {
        this.quota = quota;
    }

    static boolean isCounted(int length) {
        return length >= MIN_COUNTED_BYTES;
    }

    /** Blocks until a body of length bytes fits. */
    void reserveMessage(int length) {
        long byteCount = (long) COPY_COUNT * length;
        quota.acquireWhenAvailable(byteCount).join();
        synchronized (this) {
            if (!isClosed) {
                heldBytes += byteCount;
                return;
            }
        }
        quota.addBytes(-byteCount);
        throw ConnectionException.ofLostConnection();
    }

    void releaseMessage(FrontendMessage message) {
        if (isCounted(message.getLength())) {
            releaseBytes((long) COPY_COUNT * message.getLength());
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        releaseBytes(heldBytes);
    }

    private synchronized void releaseBytes(long byteCount) {
        long releasedBytes = Math.min(byteCount, heldBytes);
        heldBytes -= releasedBytes;
        quota.addBytes(-releasedBytes);
    }
}
