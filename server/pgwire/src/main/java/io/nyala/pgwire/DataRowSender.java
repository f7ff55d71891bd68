package io.nyala.pgwire;

import io.nyala.common.HeapBudget;
import io.nyala.coordinator.client.RowConsumer;
import io.nyala.coordinator.format.OutputBuffer;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.format.RowEncoder;
import io.nyala.coordinator.format.ValueFormat;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Sends the rows of one execution as DataRow messages. Beyond its first rows, other threads encode a few batches ahead, while the
 * session's thread reads the spool and writes to the socket. Confined to that thread. See journal/result-encoding.md.
 */
final class DataRowSender implements RowConsumer, AutoCloseable {
    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int MAX_PENDING_BATCH_COUNT = 8;
    private static final long MIN_PARALLEL_ROW_COUNT = 2L * Batch.TARGET_ROW_COUNT;
    private static final long MAX_PARALLEL_BATCH_BYTES = 1 << 20;

    /** Bounds the encoded batches that wait for all clients of this process. Without a permit, a session encodes by itself. */
    private static final Semaphore BATCH_PERMITS = new Semaphore(Math.clamp(
            HeapBudget.ENCODED_RESULTS.getLimitBytes() / (2 * MAX_PARALLEL_BATCH_BYTES), 0, 3 * (PROCESSOR_COUNT - 1)));

    private final MessageWriter writer;
    private final List<DataType> types;
    private final ResultFormats formats;
    private final Supplier<ValueFormat> valueFormats;
    private final Queue<CompletableFuture<OutputBuffer>> pendingBatches = new ArrayDeque<>(0);
    private long rowCount;

    DataRowSender(
            MessageWriter writer, List<DataType> types, ResultFormats formats, Supplier<ValueFormat> valueFormats) {
        this.writer = writer;
        this.types = types;
        this.formats = formats;
        this.valueFormats = valueFormats;
    }

    @Override
    public void acceptRows(Batch batch) {
        ValueFormat valueFormat = valueFormats.get();
        rowCount += batch.rowCount();
        long byteCount = rowCount < MIN_PARALLEL_ROW_COUNT
                ? Long.MAX_VALUE
                : RowEncoder.estimateSelfContainedBytes(batch, types);
        if (byteCount <= MAX_PARALLEL_BATCH_BYTES && acquirePermit()) {
            pendingBatches.add(CompletableFuture.supplyAsync(() -> MessageWriter.encodeDataRows(
                    new RowEncoder(batch, types, formats, valueFormat), batch.rowCount(), (int) byteCount)));
        } else {
            finishRows();
            writer.writeDataRows(new RowEncoder(batch, types, formats, valueFormat), batch.rowCount());
        }
    }

    @Override
    public void finishRows() {
        while (!pendingBatches.isEmpty()) {
            sendOldestBatch();
        }
    }

    /** Drops the batches that a failure has left. */
    @Override
    public void close() {
        if (!pendingBatches.isEmpty()) {
            BATCH_PERMITS.release(pendingBatches.size());
            pendingBatches.clear();
        }
    }

    private boolean acquirePermit() {
        while (pendingBatches.size() == MAX_PENDING_BATCH_COUNT || !BATCH_PERMITS.tryAcquire()) {
            if (pendingBatches.isEmpty()) {
                return false;
            }
            sendOldestBatch();
        }
        return true;
    }

    private void sendOldestBatch() {
        try {
            writer.sendMessages(pendingBatches.remove().join());
        } finally {
            BATCH_PERMITS.release();
        }
    }
}
