package io.nyala.coordinator.transaction;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.FileIds;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Aborts the write that owns a transaction's locks if its session is idle for too long while another waits. Thread-safe. */
final class IdleLockTimer {
    private static final Executor POLL_EXECUTOR =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread);

    private final MetadataService metadata;
    private final LongSupplier idleNanos;
    private final long writeId;
    private final long timeoutMillis;
    private volatile boolean hasExpired;

    /** @param timeoutMillis 0 for no limit */
    IdleLockTimer(MetadataService metadata, LongSupplier idleNanos, long writeId, long timeoutMillis) {
        this.metadata = metadata;
        this.idleNanos = idleNanos;
        this.writeId = writeId;
        this.timeoutMillis = timeoutMillis;
    }

    /** Polls until the write is closed. */
    void start() {
        if (timeoutMillis > 0) {
            POLL_EXECUTOR.execute(this::pollSession);
        }
    }

    void checkNotExpired() {
        if (hasExpired) {
            throw new NyalaException(
                            SqlState.SERIALIZATION_FAILURE,
                            "the transaction has lost its locks: it was idle for longer than idle_lock_timeout (%d ms) while another one waited for them"
                                    .formatted(timeoutMillis))
                    .withHint("Nothing was changed. Run the transaction again.");
        }
    }

    private void pollSession() {
        MetadataSnapshot snapshot = metadata.getSnapshot();
        if (snapshot.getWriteHorizon().includesFile(FileIds.createFileId(writeId, 0))) {
            return;
        }
        if (idleNanos.getAsLong() > TimeUnit.MILLISECONDS.toNanos(timeoutMillis)
                && snapshot.getFileLocks().isAwaited(writeId)) {
            hasExpired = true;
            metadata.abortWrite(writeId);
        } else {
            POLL_EXECUTOR.execute(this::pollSession);
        }
    }
}
