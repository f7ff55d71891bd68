package io.nyala.worker.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.execution.batch.Batches;
import io.nyala.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Hands batches to an inbox of this process without encoding them. */
final class LocalStream extends OutboundStream {
    /** Batches share dictionaries and pages, so their retained bytes would overstate what the window holds. */
    private static final int ESTIMATED_VALUE_BYTES = 12;

    private final Inbox inbox;
    private final int senderIndex;
    private final FileTally files;

    /** The batches of a replaceable scan before it has registered, which would exclude its backup scans from the inbox. */
    private final List<HeldBatch> heldBatches = new ArrayList<>(0);

    @GuardedBy("heldBatches")
    private long heldBytes;

    private volatile boolean isRegistered;

    private record HeldBatch(Batch batch, long byteCount) {}

    LocalStream(Inbox inbox, StreamSource source, long windowBytes) {
        super(windowBytes);
        this.inbox = inbox;
        this.senderIndex = source.senderIndex();
        this.files = source.files();
        if (!source.isReplaceable()) {
            registerSender();
        }
    }

    @Override
    void sendBatch(Batch batch, Supplier<ByteString> encodedBatch) {
        long estimatedBytes = (long) batch.rowCount() * ESTIMATED_VALUE_BYTES * Math.max(1, batch.columns().length);
        long byteCount =
                Math.max(Math.max(estimatedBytes, Batches.getNominalBytes(batch)), batch.getRetainedBytes() / 8);
        if (!isRegistered) {
            synchronized (heldBatches) {
                heldBytes += byteCount;
                if (!isRegistered && heldBytes < RemoteStream.REPLACEABLE_FRAME_BYTES) {
                    heldBatches.add(new HeldBatch(batch, byteCount));
                    return;
                }
            }
            registerSender();
        }
        addBatch(batch, byteCount);
        inbox.signalReady();
    }

    @Override
    void finishStream() {
        registerSender();
        if (doneFuture.isDone()) {
            return;
        }
        long batchCount;
        synchronized (this) {
            batchCount = totalBatchCount;
        }
        inbox.endStream(senderIndex, batchCount, files);
        inbox.signalReady();
        stopStream();
    }

    /** Passes the held batches on, or stops the stream if the inbox refuses it. */
    private void registerSender() {
        synchronized (heldBatches) {
            if (!isRegistered && inbox.registerSender(senderIndex, () -> this) == null) {
                stopStream();
            }
            heldBatches.forEach(held -> addBatch(held.batch(), held.byteCount()));
            heldBatches.clear();
            isRegistered = true;
        }
    }

    private void addBatch(Batch batch, long byteCount) {
        if (doneFuture.isDone()) {
            return;
        }
        synchronized (this) {
            totalBatchCount++;
            consumeCredit(byteCount);
        }
        inbox.addBatch(senderIndex, this, () -> batch, byteCount);
    }
}
