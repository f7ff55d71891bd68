package io.nyala.runtime.spool;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.Futures;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.batch.Batches;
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
    /** The size of the batches in the file, except for those of one long row, or of few values that many rows repeat. */
    public static final long SLICE_BYTES = HeapBudget.RESULT_SLICE.getLimitBytes();

    /** Each slice would have its own copy of a repeated value, so a batch that would grow by more than this stays whole. */
    private static final int MAX_GROWTH_FACTOR = 4;

    private static final int DECODED_BYTES_PER_VALUE = 9;
    private static final long MAX_CACHED_BYTES = 4 << 20;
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
    private long maxDecodedBytes;

    /** What this spool has added to the directory's unwritten bytes. */
    @GuardedBy("this")
    private long countedUnwrittenBytes;

    /** The last decoded slice, if the quota had room for it. A cursor reads it again at each fetch. */
    @GuardedBy("this")
    private @Nullable Batch cachedSlice;

    @GuardedBy("this")
    private int cachedSliceIndex;

    @GuardedBy("this")
    private long cacheBytes;

    @GuardedBy("this")
    private int writtenExtentCount;

    @GuardedBy("this")
    private CompletableFuture<Void> writableFuture = WRITABLE;

    @GuardedBy("this")
    private boolean isClosed;

    private volatile Runnable cancellationCheck = () -> {};

    ResultSpool(SpoolDirectory directory, Executor writeExecutor, long groupLimitBytes) {
        this.groupLimitBytes = groupLimitBytes;
        this.writeExecutor = writeExecutor;
        this.file = directory.createFile();
        this.directory = directory;
    }

    /** @param check throws to end a wait of readBatch for the disk */
    public void setCancellationCheck(Runnable check) {
        cancellationCheck = check;
    }

    public synchronized long getRowCount() {
        return rowCount;
    }

    /** Returns the size of the largest batch that readBatch has to decode. */
    public synchronized long getMaxDecodedBytes() {
        return maxDecodedBytes;
    }

    public synchronized long getTotalBytes() {
        return memoryBytes + fileBytes;
    }

    public synchronized long getFileBytes() {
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
        if (cachedSlice != null && cachedSliceIndex == batchIndex) {
            return cachedSlice;
        }
        Batch batch = decodeExtent(extents.get(batchIndex - memoryBatches.size()));
        if (cacheBytes == 0 && maxDecodedBytes <= MAX_CACHED_BYTES && directory.memory.tryAcquire(maxDecodedBytes)) {
            cacheBytes = maxDecodedBytes;
        }
        if (cacheBytes >= maxDecodedBytes) {
            cachedSlice = batch;
            cachedSliceIndex = batchIndex;
        }
        return batch;
    }

    private Batch decodeExtent(Extent extent) {
        if (extent.unwrittenBytes() != null) {
            return BatchCodec.decodeBatch(extent.unwrittenBytes());
        }
        byte[] bytes = new byte[extent.length()];
        Futures.awaitResult(file.startRead(extent.offset(), bytes, bytes.length, extent.checksum()), cancellationCheck);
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
            addSlices(batch);
        }
    }

    /** Like broadcastBatch, but batch gets exactly one index. It must not be empty. */
    void addWholeBatch(Batch batch) {
        if (!addToMemory(batch)) {
            encodeBatch(batch, Batches.getFlatBytes(batch));
        }
    }

    @Override
    public synchronized CompletableFuture<Void> getWritableFuture() {
        return writableFuture;
    }

    /** Returns what the producer of a complete result waits for before it lets another one start. It may fail with the disk. */
    public CompletableFuture<Void> getBacklogFuture() {
        return directory.isBacklogged() ? getWritableFuture() : WRITABLE;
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
        directory.memory.addBytes(-memoryBytes - cacheBytes);
        memoryBytes = 0;
        cacheBytes = 0;
        cachedSlice = null;
        countUnwrittenBytes(0);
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

    private void addSlices(Batch batch) {
        long flatBytes = Batches.getFlatBytes(batch);
        if (flatBytes <= SLICE_BYTES
                || batch.rowCount() == 1
                || flatBytes > MAX_GROWTH_FACTOR * Batches.getOwnedBytes(batch)) {
            encodeBatch(batch, flatBytes);
            return;
        }
        // Rows differ in size, so this leaves a margin. A slice that is still too large is divided again.
        int sliceRowCount = (int) Math.max(1, batch.rowCount() * (SLICE_BYTES * 7 / 8) / flatBytes);
        for (int firstRow = 0; firstRow < batch.rowCount(); firstRow += sliceRowCount) {
            addSlices(batch.sliceRows(firstRow, Math.min(sliceRowCount, batch.rowCount() - firstRow)));
        }
    }

    private void encodeBatch(Batch batch, long flatBytes) {
        ByteString bytes = BatchCodec.encodeBatch(batch);
        long valueCount = (long) batch.rowCount() * batch.columns().length;
        addToFile(bytes, batch.rowCount(), Math.min(flatBytes, bytes.size() + DECODED_BYTES_PER_VALUE * valueCount));
    }

    private synchronized void addToFile(ByteString bytes, int batchRowCount, long decodedBytes) {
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
        maxDecodedBytes = Math.max(maxDecodedBytes, decodedBytes);
        countUnwrittenBytes(getUnwrittenBytes());
        if (writableFuture.state() == Future.State.SUCCESS && getUnwrittenBytes() > getMaxUnwrittenBytes()) {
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
            countUnwrittenBytes(getUnwrittenBytes());
            if (getUnwrittenBytes() > getMaxUnwrittenBytes() / 2) {
                return;
            }
            blocked = writableFuture;
            writableFuture = WRITABLE;
        }
        blocked.complete(null);
    }

    private long getMaxUnwrittenBytes() {
        return directory.isBacklogged() ? 0 : MAX_UNWRITTEN_BYTES;
    }

    @GuardedBy("this")
    private void countUnwrittenBytes(long byteCount) {
        directory.unwrittenBytes.addAndGet(byteCount - countedUnwrittenBytes);
        countedUnwrittenBytes = byteCount;
    }

    @GuardedBy("this")
    private long getUnwrittenBytes() {
        return writtenExtentCount == extents.size()
                ? 0
                : fileBytes - extents.get(writtenExtentCount).offset();
    }
}
