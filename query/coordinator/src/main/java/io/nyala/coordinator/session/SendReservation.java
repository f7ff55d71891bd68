package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryQuota;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The memory for the copies that a session makes of long values while it sends them from a spool to its client. */
public final class SendReservation implements AutoCloseable {
    /** The bytes from the file, the decoded batch, and the output buffer while it grows. */
    private static final int COPY_COUNT = 4;

    /** Smaller batches are not charged, so that clients which stop reading ordinary results delay nobody. */
    private static final int MIN_QUOTA_DIVISOR = 4;

    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(5);

    private final MemoryQuota quota;
    private final long byteCount;

    /** Waits for the memory. The wait ends at a cancellation or a timeout of the statement. */
    public SendReservation(Session session, RowSource rows) {
        quota = session.getServices().memory().senders();
        long copyBytes = COPY_COUNT * rows.getMaxBatchBytes();
        byteCount = copyBytes < quota.getLimitBytes() / MIN_QUOTA_DIVISOR ? 0 : copyBytes;
        if (byteCount == 0) {
            return;
        }
        CompletableFuture<Void> grant = quota.acquireWhenAvailable(byteCount);
        try {
            session.getCancellation()
                    .awaitResult(grant.copy().completeOnTimeout(null, WAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        } catch (RuntimeException e) {
            if (!grant.cancel(false)) {
                close();
            }
            throw e;
        }
        if (grant.cancel(false)) {
            throw new NyalaException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory: sending the result needs %d MiB, which other sessions of this worker have held for %d s"
                            .formatted(byteCount >> 20, WAIT_TIMEOUT.toSeconds()));
        }
    }

    @Override
    public void close() {
        if (byteCount > 0) {
            quota.addBytes(-byteCount);
        }
    }
}
