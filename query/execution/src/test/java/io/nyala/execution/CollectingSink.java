package io.nyala.execution;

import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.BatchCodec;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An ExchangeSink that keeps each receiver's batches, after a round trip through BatchCodec. */
public final class CollectingSink implements ExchangeSink {
    private final List<List<Batch>> receivedBatches = new ArrayList<>();
    private final CompletableFuture<Void> firstBatchFuture = new CompletableFuture<>();
    private volatile CompletableFuture<Void> writableFuture = Pipeline.READY;
    private volatile boolean isAbandoned;
    private volatile boolean isFinished;

    public CollectingSink(int receiverCount) {
        for (int index = 0; index < receiverCount; index++) {
            receivedBatches.add(new ArrayList<>());
        }
    }

    public synchronized List<List<Object>> getRows(int receiverIndex, List<DataType> types) {
        List<List<Object>> rows = new ArrayList<>();
        for (Batch batch : receivedBatches.get(receiverIndex)) {
            IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(batch.getRow(types, row)));
        }
        return rows;
    }

    public synchronized int getBatchCount(int receiverIndex) {
        return receivedBatches.get(receiverIndex).size();
    }

    public void awaitFirstBatch() {
        firstBatchFuture.join();
    }

    public void setWritableFuture(CompletableFuture<Void> future) {
        writableFuture = future;
    }

    public void abandonOutput() {
        isAbandoned = true;
    }

    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public int getReceiverCount() {
        return receivedBatches.size();
    }

    @Override
    public synchronized void sendBatch(int receiverIndex, Batch batch) {
        receivedBatches.get(receiverIndex).add(BatchCodec.decodeBatch(BatchCodec.encodeBatch(batch)));
        firstBatchFuture.complete(null);
    }

    @Override
    public void broadcastBatch(Batch batch) {
        IntStream.range(0, getReceiverCount()).forEach(index -> sendBatch(index, batch));
    }

    @Override
    public CompletableFuture<Void> getWritableFuture() {
        return writableFuture;
    }

    @Override
    public boolean isAbandoned() {
        return isAbandoned;
    }

    @Override
    public void finishOutput() {
        isFinished = true;
    }
}
