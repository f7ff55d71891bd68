package io.nyala.runtime.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.BatchCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the result of one attempt, in memory and then on disk, until the attempt has succeeded. Query threads only encode
 * batches; the directory's executor writes them, and a batch is readable before it has been written. Thread-safe.
 */
public final class ResultSpool implements ExchangeSink, AutoCloseable {
    public static final long MAX_RESULT_BYTES = 16L << 30;
    private static final long MAX_MEMORY_BYTES = 16 << 20;

    private static final long MAX_UNWRITTEN_BYTES = 1 << 20;
    private static final String SIZE_HINT = "Add a LIMIT, or store the result with CREATE TABLE AS.";
    private static final CompletableFuture<Void> WRITABLE = CompletableFuture.completedFuture(null);

    /** @param unwrittenBytes null once they are in the file, from when on checksum is valid */
    private record Extent(
            long offset, int length, int checksum, @Nullable ByteString unwrittenBytes) {}

    private final SpoolDirectory directory;
    private final Executor writeExecutor;
    private final SpoolFile file;
    private final long groupLimitBytes;

    @GuardedBy("this")
    private final List<Batch> memoryBatches = new ArrayList<>();

    @GuardedBy("this")
    private final List<Extent> extents = new ArrayList<>();

    @GuardedBy("this")
    private long memoryBytes;

    @GuardedBy("this")
    private long fileBytes;

    @GuardedBy("this")
    private long rowCount;

    @GuardedBy("this")
    private int writtenExtentCount;

    @GuardedBy("this")
    private CompletableFuture<Void> writableFuture = WRITABLE;

    @GuardedBy("this")
    private boolean isClosed;

    ResultSpool(SpoolDirectory directory, Executor writeExecutor, long groupLimitBytes) {
        this.groupLimitBytes = groupLimitBytes;
        this.writeExecutor = writeExecutor;
        this.file = directory.createFile();
        this.directory = directory;
    }

    public synchronized long getRowCount() {
        return rowCount;
    }

    /** Returns the size of the largest batch that readBatch has to decode. */
    public synchronized int getMaxEncodedBytes() {
        return extents.stream().mapToInt(Extent::length).max().orElse(0);
    }

    synchronized long getFileBytes() {
        return fileBytes;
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
        if (extent.unwrittenBytes() != null) {
            return BatchCodec.decodeBatch(extent.unwrittenBytes());
        }
        byte[] bytes = new byte[extent.length()];
        file.readBytes(extent.offset(), bytes, bytes.length, extent.checksum());
        return BatchCodec.decodeBatch(ByteBuffer.wrap(bytes));
    }

    /** The iterator of a mapped stream would keep its last batch for as long as a cursor stays open. */
    public Iterator<Batch> readBatches() {
        PrimitiveIterator.OfInt indexes = IntStream.range(0, getBatchCount()).iterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return indexes.hasNext();
            }

            @Override
            public Batch next() {
                return readBatch(indexes.nextInt());
            }
        };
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
    public synchronized CompletableFuture<Void> getWritableFuture() {
        return writableFuture;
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
        directory.memory.addBytes(-memoryBytes);
        memoryBytes = 0;
        file.close();
    }

    private synchronized boolean addToMemory(Batch batch) {
        long byteCount = batch.getRetainedBytes();
        if (isClosed
                || !extents.isEmpty()
                || memoryBytes + byteCount > MAX_MEMORY_BYTES
                || !directory.memory.tryAcquire(byteCount)) {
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
                    .withHint(SIZE_HINT);
        } else if (fileBytes + bytes.size() > groupLimitBytes) {
            throw new NyalaException(
                            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                            "the result exceeds max_temporary_bytes of the query's resource group, %d MB"
                                    .formatted(groupLimitBytes >> 20))
                    .withHint(SIZE_HINT);
        }
        file.reserveLength(fileBytes + bytes.size());
        extents.add(new Extent(fileBytes, bytes.size(), 0, bytes));
        fileBytes += bytes.size();
        rowCount += batchRowCount;
        if (writableFuture.state() == Future.State.SUCCESS && getUnwrittenBytes() > MAX_UNWRITTEN_BYTES) {
            writableFuture = directory.getWatchdog().watchFuture(new CompletableFuture<>());
        }
        if (extents.size() == writtenExtentCount + 1) {
            writeExecutor.execute(this::writeExtent);
        }
    }

    /** Writes the first unwritten extent. After a failure the remaining ones stay in memory, and the sink is not writable. */
    private void writeExtent() {
        Extent extent;
        synchronized (this) {
            if (isClosed) {
                return;
            }
            extent = extents.get(writtenExtentCount);
        }
        CompletableFuture<Void> blocked;
        int checksum;
        try {
            byte[] bytes = Objects.requireNonNull(extent.unwrittenBytes()).toByteArray();
            checksum = SpoolFile.computeChecksum(bytes, bytes.length);
            file.writeBytes(extent.offset(), bytes, 0, bytes.length);
        } catch (RuntimeException | OutOfMemoryError e) {
            synchronized (this) {
                blocked = writableFuture;
                writableFuture = CompletableFuture.failedFuture(e);
            }
            blocked.completeExceptionally(e);
            return;
        }
        synchronized (this) {
            if (isClosed) {
                return;
            }
            extents.set(writtenExtentCount++, new Extent(extent.offset(), extent.length(), checksum, null));
            if (writtenExtentCount < extents.size()) {
                writeExecutor.execute(this::writeExtent);
            }
            if (getUnwrittenBytes() > MAX_UNWRITTEN_BYTES / 2) {
                return;
            }
            blocked = writableFuture;
            writableFuture = WRITABLE;
        }
        blocked.complete(null);
    }

    @GuardedBy("this")
    private long getUnwrittenBytes() {
        return writtenExtentCount == extents.size()
                ? 0
                : fileBytes - extents.get(writtenExtentCount).offset();
    }
}
