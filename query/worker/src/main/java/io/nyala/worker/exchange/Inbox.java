package io.nyala.worker.exchange;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one fragment sends to this node. It may receive rows before the node's start message; the senders'
 * windows bound them. Batches are decoded by the thread that polls them, never on an event loop.
 */
final class Inbox implements ExchangeSource {
    /** The receiving end of one stream. */
    interface Sender {
        void returnCredit(long byteCount);

        void stopStream();
    }

    private record Entry(Supplier<Batch> batch, long byteCount, Sender sender) {}

    private final Queue<Entry> entries = new ArrayDeque<>();
    private final Map<Integer, Sender> openSenders = new HashMap<>();
    private final Map<Integer, Long> batchCounts = new HashMap<>();
    private final LongConsumer chargeListener;
    private int senderCount = -1;
    private int endedSenderCount;
    private boolean isClosed;
    private @Nullable NyalaException failure;
    private @Nullable CompletableFuture<Void> readyFuture;

    /** @param chargeListener receives each change of the buffered bytes, outside the lock */
    Inbox(LongConsumer chargeListener) {
        this.chargeListener = chargeListener;
    }

    void setSenderCount(int count) {
        synchronized (this) {
            senderCount = count;
        }
        signalReady();
    }

    /** Returns the registered sender of senderIndex, or null if this inbox accepts no more rows. */
    synchronized @Nullable Sender registerSender(int senderIndex, Supplier<Sender> factory) {
        return isClosed ? null : openSenders.computeIfAbsent(senderIndex, _ -> factory.get());
    }

    void addBatch(int senderIndex, Sender sender, Supplier<Batch> batch, long byteCount) {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            entries.add(new Entry(batch, byteCount, sender));
            batchCounts.merge(senderIndex, 1L, Long::sum);
        }
        chargeListener.accept(byteCount);
    }

    /** Ends a stream. A count that differs from the batches received fails the reader instead of losing rows. */
    synchronized void endStream(int senderIndex, long totalBatchCount) {
        long receivedCount = batchCounts.getOrDefault(senderIndex, 0L);
        if (receivedCount != totalBatchCount && !isClosed) {
            failure = new NyalaException(
                    SqlState.CONNECTION_FAILURE,
                    "received %d of the %d batches that node %d sent"
                            .formatted(receivedCount, totalBatchCount, senderIndex));
        }
        openSenders.remove(senderIndex);
        endedSenderCount++;
    }

    /** Wakes the reader after addBatch or endStream. Call it without holding a lock. */
    void signalReady() {
        CompletableFuture<Void> future;
        synchronized (this) {
            if (readyFuture == null || !isReady()) {
                return;
            }
            future = readyFuture;
            readyFuture = null;
        }
        future.complete(null);
    }

    @Override
    public @Nullable Batch pollBatch() {
        Entry entry;
        synchronized (this) {
            if (failure != null) {
                throw failure;
            }
            entry = entries.poll();
        }
        if (entry == null) {
            return null;
        }
        chargeListener.accept(-entry.byteCount());
        entry.sender().returnCredit(entry.byteCount());
        return entry.batch().get();
    }

    @Override
    public synchronized boolean isFinished() {
        return failure == null && (isClosed || (entries.isEmpty() && endedSenderCount == senderCount));
    }

    @Override
    public synchronized CompletableFuture<Void> getReadyFuture() {
        if (isReady()) {
            return CompletableFuture.completedFuture(null);
        }
        if (readyFuture == null) {
            readyFuture = new CompletableFuture<>();
        }
        return readyFuture;
    }

    @Override
    public void close() {
        List<Sender> senders;
        long discardedBytes = 0;
        synchronized (this) {
            isClosed = true;
            for (Entry entry : entries) {
                discardedBytes += entry.byteCount();
            }
            entries.clear();
            senders = List.copyOf(openSenders.values());
            openSenders.clear();
        }
        chargeListener.accept(-discardedBytes);
        senders.forEach(Sender::stopStream);
        signalReady();
    }

    /** Closes the inbox so that a reader that is still running fails, and never mistakes it for the end of input. */
    void abortInput() {
        synchronized (this) {
            if (failure == null && !isFinished()) {
                failure = new NyalaException(SqlState.QUERY_CANCELED, "the query attempt has ended");
            }
        }
        close();
    }

    private boolean isReady() {
        return !entries.isEmpty() || failure != null || isFinished();
    }
}
