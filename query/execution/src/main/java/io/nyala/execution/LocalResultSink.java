package io.nyala.execution;

import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.vector.Batch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Passes the result of a query without a coordinator to a consumer, one batch at a time, until that returns false. Thread-safe. */
final class LocalResultSink implements ExchangeSink {
    private final Predicate<Batch> consumer;
    private volatile boolean isAbandoned;

    LocalResultSink(Predicate<Batch> consumer) {
        this.consumer = consumer;
    }

    @Override
    public int getReceiverCount() {
        return 1;
    }

    @Override
    public void sendBatch(int receiverIndex, Batch batch) {
        broadcastBatch(batch);
    }

    @Override
    public synchronized void broadcastBatch(Batch batch) {
        isAbandoned = isAbandoned || !consumer.test(batch);
    }

    @Override
    public CompletableFuture<Void> getWritableFuture() {
        return Pipeline.READY;
    }

    @Override
    public boolean isAbandoned() {
        return isAbandoned;
    }

    @Override
    public void finishOutput() {}
}
