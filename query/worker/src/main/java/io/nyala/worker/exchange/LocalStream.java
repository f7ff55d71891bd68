package io.nyala.worker.exchange;

import com.google.protobuf.ByteString;
import io.nyala.execution.batch.Batches;
import io.nyala.vector.Batch;
import java.util.function.Supplier;

/** Hands batches to an inbox of this process without encoding them. */
final class LocalStream extends OutboundStream {
    /** Batches share dictionaries and pages, so their retained bytes would overstate what the window holds. */
    private static final int ESTIMATED_VALUE_BYTES = 12;

    private final Inbox inbox;
    private final int senderIndex;
    private final FileTally files;

    LocalStream(Inbox inbox, StreamSource source, long windowBytes) {
        super(windowBytes);
        this.inbox = inbox;
        this.senderIndex = source.senderIndex();
        this.files = source.files();
        if (inbox.registerSender(senderIndex, () -> this) == null) {
            stopStream();
        }
    }

    @Override
    void sendBatch(Batch batch, Supplier<ByteString> encodedBatch) {
        if (doneFuture.isDone()) {
            return;
        }
        long estimatedBytes = (long) batch.rowCount() * ESTIMATED_VALUE_BYTES * Math.max(1, batch.columns().length);
        long byteCount =
                Math.max(Math.max(estimatedBytes, Batches.getNominalBytes(batch)), batch.getRetainedBytes() / 8);
        synchronized (this) {
            totalBatchCount++;
            consumeCredit(byteCount);
        }
        inbox.addBatch(senderIndex, this, () -> batch, byteCount);
        inbox.signalReady();
    }

    @Override
    void finishStream() {
        long batchCount;
        synchronized (this) {
            batchCount = totalBatchCount;
        }
        inbox.endStream(senderIndex, batchCount, files);
        inbox.signalReady();
        stopStream();
    }
}
