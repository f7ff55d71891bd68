package io.nyala.pgwire;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryQuota;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Charges the current large message of one connection to the worker's quota, from before its body is read until it has been
 * parsed. While a message waits, TCP holds its client back. Thread-safe.
 */
final class MessageMemory implements AutoCloseable {
    private static final int MIN_COUNTED_BYTES = 128 << 10;
    /** The received parts, the assembled body, and the decoded text or parameters. */
    private static final int COPY_COUNT = 3;

    private final MemoryQuota quota;
    private volatile LongSupplier timeoutMillis = () -> 0;

    @GuardedBy("this")
    private CompletableFuture<Void> grant = CompletableFuture.completedFuture(null);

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

    /** @param supplier returns the longest wait for the quota, or 0 for no limit */
    void setTimeout(LongSupplier supplier) {
        timeoutMillis = supplier;
    }

    /** Blocks until a body of length bytes fits. Throws QUERY_CANCELED after the timeout or cancelWait. */
    void reserveMessage(int length) {
        long byteCount = (long) COPY_COUNT * length;
        CompletableFuture<Void> future = quota.acquireWhenAvailable(byteCount);
        synchronized (this) {
            grant = future;
            if (isClosed) {
                future.completeExceptionally(ConnectionException.ofLostConnection());
            }
        }
        long millis = timeoutMillis.getAsLong();
        if (millis > 0 && !future.isDone()) {
            future.copy().orTimeout(millis, TimeUnit.MILLISECONDS).exceptionally(_ -> {
                future.completeExceptionally(createCancellation("statement timeout"));
                return null;
            });
        }
        Futures.awaitResult(future);
        synchronized (this) {
            if (!isClosed) {
                heldBytes += byteCount;
                return;
            }
        }
        quota.addBytes(-byteCount);
        throw ConnectionException.ofLostConnection();
    }

    synchronized void cancelWait() {
        grant.completeExceptionally(createCancellation("user request"));
    }

    synchronized void releaseMessage() {
        if (heldBytes > 0) {
            quota.addBytes(-heldBytes);
            heldBytes = 0;
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        grant.completeExceptionally(ConnectionException.ofLostConnection());
        releaseMessage();
    }

    private static NyalaException createCancellation(String cause) {
        return new NyalaException(
                SqlState.QUERY_CANCELED,
                "canceling statement due to " + cause + ", while its message waited for memory");
    }
}
