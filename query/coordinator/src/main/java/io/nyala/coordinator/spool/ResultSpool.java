package io.nyala.coordinator.spool;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.vector.Batch;
import io.nyala.vector.BatchCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Holds the result of one attempt, in memory and then on disk, until the attempt has succeeded. Thread-safe. */
public final class ResultSpool implements ExchangeSink, AutoCloseable {
    public static final long MAX_RESULT_BYTES = 16L << 30;
    private static final long MAX_MEMORY_BYTES = 16 << 20;

    private record Extent(long offset, int length) {}

    private final SpoolDirectory directory;
    private final List<Batch> memoryBatches = new ArrayList<>();
    private final List<Extent> extents = new ArrayList<>();
    private long memoryBytes;
    private long fileBytes;
    private long rowCount;
    private @Nullable FileChannel file;
    private boolean isClosed;

    ResultSpool(SpoolDirectory directory) {
        this.directory = directory;
    }

    public synchronized long getRowCount() {
        return rowCount;
    }

    public synchronized int getBatchCount() {
        return memoryBatches.size() + extents.size();
    }

    /** Returns the batch at batchIndex, in the order of the result. No batch is empty. */
    public synchronized Batch readBatch(int batchIndex) {
        if (batchIndex < memoryBatches.size()) {
            return memoryBatches.get(batchIndex);
        }
        Extent extent = extents.get(batchIndex - memoryBatches.size());
        ByteBuffer buffer = ByteBuffer.allocate(extent.length());
        try {
            while (buffer.hasRemaining()) {
                if (Objects.requireNonNull(file).read(buffer, extent.offset() + buffer.position()) < 0) {
                    throw new IOException("the file is truncated");
                }
            }
        } catch (IOException e) {
            throw new NyalaException(SqlState.IO_ERROR, "cannot read the spooled result: " + e.getMessage(), e);
        }
        return BatchCodec.decodeBatch(buffer.flip());
    }

    public Iterator<Batch> readBatches() {
        return IntStream.range(0, getBatchCount()).mapToObj(this::readBatch).iterator();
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
    public void broadcastBatch(Batch batch) {
        if (batch.rowCount() > 0 && !addToMemory(batch)) {
            addToFile(BatchCodec.encodeBatch(batch), batch.rowCount());
        }
    }

    @Override
    public CompletableFuture<Void> getWritableFuture() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isAbandoned() {
        return false;
    }

    @Override
    public void finishOutput() {
        // The attempt learns of the end from its root fragment's completion.
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        memoryBatches.clear();
        extents.clear();
        directory.releaseMemory(memoryBytes);
        memoryBytes = 0;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized boolean addToMemory(Batch batch) {
        long byteCount = batch.getRetainedBytes();
        if (isClosed
                || file != null
                || memoryBytes + byteCount > MAX_MEMORY_BYTES
                || !directory.reserveMemory(byteCount)) {
            return false;
        }
        memoryBatches.add(batch);
        memoryBytes += byteCount;
        rowCount += batch.rowCount();
        return true;
    }

    private synchronized void addToFile(ByteString bytes, int batchRowCount) {
        if (isClosed) {
            return;
        }
        if (fileBytes + bytes.size() > MAX_RESULT_BYTES) {
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the result exceeds the limit of %d GiB".formatted(MAX_RESULT_BYTES >> 30))
                    .withHint("Add a LIMIT, or store the result with CREATE TABLE AS.");
        }
        try {
            if (file == null) {
                file = directory.openFile();
            }
            ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
            while (buffer.hasRemaining()) {
                file.write(buffer);
            }
        } catch (IOException e) {
            throw new NyalaException(SqlState.DISK_FULL, "cannot spool the result to disk: " + e.getMessage(), e);
        }
        extents.add(new Extent(fileBytes, bytes.size()));
        fileBytes += bytes.size();
        rowCount += batchRowCount;
    }
}
