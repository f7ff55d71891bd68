package io.nyala.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A bounded queue between two pipelines of one fragment, so that many instances can consume the rows of one. */
public final class LocalExchange implements ExchangeSource {
    private static final int MAX_BATCH_COUNT = 64;
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    @GuardedBy("this")
    private final Queue<Batch> batches = new ArrayDeque<>();

    @GuardedBy("this")
    private long queuedBytes;

    @GuardedBy("this")
    private boolean isInputFinished;

    private volatile boolean isClosed;

    /** Completed, and replaced, when a waiting reader or writer should look again. */
    @GuardedBy("this")
    private CompletableFuture<Void> readerWakeup = new CompletableFuture<>();

    @GuardedBy("this")
    private CompletableFuture<Void> writerWakeup = new CompletableFuture<>();

    public SinkFactory createSinkFactory() {
        return new SinkFactory() {
            @Override
            public Sink createSink() {
                return new QueueSink();
            }

            @Override
            public boolean isSatisfied() {
                return isClosed;
            }

            @Override
            public CompletableFuture<?> finishInput() {
                synchronized (LocalExchange.this) {
                    isInputFinished = true;
                }
                wakeReaders();
                return Pipeline.READY;
            }
        };
    }

    @Override
    public @Nullable Batch pollBatch() {
        Batch batch;
        boolean isHalfEmpty;
        synchronized (this) {
            batch = batches.poll();
            queuedBytes -= batch == null ? 0 : Batches.getNominalBytes(batch);
            isHalfEmpty = batches.size() <= MAX_BATCH_COUNT / 2 && queuedBytes <= MAX_QUEUED_BYTES / 2;
        }
        if (isHalfEmpty) {
            wakeWriters();
        }
        return batch;
    }

    @Override
    public synchronized boolean isFinished() {
        return isInputFinished && batches.isEmpty();
    }

    @Override
    public synchronized CompletableFuture<Void> getReadyFuture() {
        return isInputFinished || !batches.isEmpty() ? Pipeline.READY : readerWakeup;
    }

    @Override
    public void close() {
        isClosed = true;
        wakeWriters();
    }

    private void wakeReaders() {
        CompletableFuture<Void> future;
        synchronized (this) {
            future = readerWakeup;
            readerWakeup = new CompletableFuture<>();
        }
        future.complete(null);
    }

    private void wakeWriters() {
        CompletableFuture<Void> future;
        synchronized (this) {
            future = writerWakeup;
            writerWakeup = new CompletableFuture<>();
        }
        future.complete(null);
    }

    private final class QueueSink implements Sink {
        @Override
        public void pushBatch(Batch batch) {
            synchronized (LocalExchange.this) {
                batches.add(batch);
                queuedBytes += Batches.getNominalBytes(batch);
            }
            wakeReaders();
        }

        @Override
        public CompletableFuture<?> getWritableFuture() {
            synchronized (LocalExchange.this) {
                boolean isFull = batches.size() >= MAX_BATCH_COUNT || queuedBytes >= MAX_QUEUED_BYTES;
                return isFull && !isClosed ? writerWakeup : Pipeline.READY;
            }
        }

        @Override
        public boolean finishInput() {
            return true;
        }
    }
}
