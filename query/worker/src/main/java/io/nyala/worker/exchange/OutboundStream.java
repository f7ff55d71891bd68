package io.nyala.worker.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.vector.Batch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The rows of one fragment from this node to one receiver, with a window of bytes that it has not yet consumed. */
abstract sealed class OutboundStream implements Inbox.Sender permits BackupStream, LocalStream, RemoteStream {
    private static final CompletableFuture<Void> WRITABLE = CompletableFuture.completedFuture(null);

    final long windowBytes;
    /** Completes when the receiver has the last batch or needs no more. */
    final CompletableFuture<Void> doneFuture = new CompletableFuture<>();

    @GuardedBy("this")
    long totalBatchCount;

    @GuardedBy("this")
    private long unconsumedBytes;

    private volatile CompletableFuture<Void> writableFuture = WRITABLE;

    OutboundStream(long windowBytes) {
        this.windowBytes = windowBytes;
    }

    abstract void sendBatch(Batch batch, Supplier<ByteString> encodedBatch);

    abstract void finishStream();

    final CompletableFuture<Void> getWritableFuture() {
        return writableFuture;
    }

    final synchronized void consumeCredit(long byteCount) {
        unconsumedBytes += byteCount;
        if (unconsumedBytes > windowBytes && writableFuture == WRITABLE && !doneFuture.isDone()) {
            writableFuture = new CompletableFuture<>();
        }
    }

    @Override
    public final void returnCredit(long byteCount) {
        CompletableFuture<Void> future;
        synchronized (this) {
            unconsumedBytes -= byteCount;
            if (unconsumedBytes > windowBytes && !doneFuture.isDone()) {
                return;
            }
            future = writableFuture;
            writableFuture = WRITABLE;
        }
        future.complete(null);
    }

    @Override
    public final void stopStream() {
        doneFuture.complete(null);
        returnCredit(0);
    }

    /** Returns for how long this stream's connection has been silent, or 0 if it has none or is done. */
    long getSilentNanos() {
        return 0;
    }
}
