package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.runtime.admission.FairQuota;
import io.nyala.runtime.spool.ResultSpool;
import org.jspecify.annotations.Nullable;

/** The memory for the copies that a session makes of long values while it sends them from a spool to its client. */
public final class SendReservation implements AutoCloseable {
    /** The bytes from the file, the decoded batch, and the output buffer while it grows. */
    private static final int COPY_COUNT = 4;

    /** Null for ordinary slices, of which the heap has room for one per session. So a client that stops reading them delays nobody. */
    private final FairQuota.@Nullable Account account;

    /**
     * Waits for the memory. The wait ends at a cancellation or a timeout of the statement.
     *
     * @param maxBufferBytes the most bytes of rows that the session collects before it sends them
     */
    public SendReservation(Session session, RowSource rows, long maxBufferBytes) {
        long batchBytes = rows.getMaxBatchBytes();
        long bufferBytes = Math.min(maxBufferBytes, rows.getTotalBytes());
        if (Math.max(batchBytes, bufferBytes) <= ResultSpool.SLICE_BYTES) {
            account = null;
            return;
        }
        long byteCount = COPY_COUNT * batchBytes + bufferBytes;
        account = session.getServices().memory().senders().openAccount();
        try {
            if (!session.getMemoryWaiter().acquireBytes(account, byteCount)) {
                throw new NyalaException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: sending the result needs %d MiB, which other sessions of this worker have not released"
                                .formatted(Math.ceilDiv(byteCount, 1 << 20)));
            }
        } catch (RuntimeException | Error e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() {
        if (account != null) {
            account.shrinkTo(0);
        }
    }
}
