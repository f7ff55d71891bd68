package io.nyala.execution.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Registration;
import io.nyala.storage.disk.DiskCall;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.ScratchDirectory;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.BatchCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The spill files of one query on one worker. Blocks are appended to the newest file, and a file is deleted once all its
 * blocks have been released. Thread-safe. writeBlock and readBlock wait for the disk: call them in a submitted job.
 * The future of a job fails while the disk is blocked.
 */
public final class SpillSpace implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SpillSpace.class);
    private static final long MIN_FILE_BYTES = 16 << 20;

    /** A new file takes this fraction of the query's files, which bounds both unreleased space and open files. */
    private static final int FILE_SIZE_DIVISOR = 32;

    final boolean isBackground;

    private final SpillManager manager;
    private final long limitBytes;
    private final Consumer<Throwable> errorHandler;

    @GuardedBy("this")
    private final Set<SpillFile> files = new HashSet<>();

    private final AtomicInteger pendingWriteCount = new AtomicInteger();

    /** Held while a file is created. Query threads take only the monitor, so they never wait for that. */
    private final ReentrantLock appendLock = new ReentrantLock();

    @GuardedBy("this")
    private @Nullable SpillFile newestFile;

    @GuardedBy("this")
    private long fileBytes;

    private volatile boolean isClosed;

    SpillSpace(SpillManager manager, Consumer<Throwable> errorHandler, boolean isBackground, long limitBytes) {
        this.limitBytes = limitBytes;
        this.isBackground = isBackground;
        this.manager = manager;
        this.errorHandler = errorHandler;
    }

    public int getAggregationDivisor() {
        return manager.config.aggregationDivisor();
    }

    public long getThresholdBytes() {
        return manager.config.thresholdBytes();
    }

    /** Runs job, which may only write blocks, on an I/O thread. Its failure fails the query. */
    public CompletableFuture<Void> submitWrite(Runnable job) {
        pendingWriteCount.incrementAndGet();
        return submitJob(
                        () -> {
                            job.run();
                            return true;
                        },
                        manager.ioExecutor)
                .<Void>thenApply(_ -> null)
                .whenComplete((_, error) -> {
                    pendingWriteCount.decrementAndGet();
                    if (error != null && !isClosed) {
                        errorHandler.accept(error);
                    }
                });
    }

    public int getPendingWriteCount() {
        return pendingWriteCount.get();
    }

    /** Runs job, which may only read blocks, on an I/O thread. */
    public <T> CompletableFuture<T> submitRead(Supplier<T> job) {
        return submitJob(job, manager.ioExecutor);
    }

    /** Runs job, which computes and may read and write many blocks, on a thread that no other job waits for. */
    public <T> CompletableFuture<T> submitBlockingJob(Supplier<T> job) {
        return submitJob(job, manager.blockingExecutor);
    }

    /** @param operatorName the owner of batches, which an error names */
    public SpillBlock writeBlock(List<Batch> batches, String operatorName) {
        if (manager.config.limit().isExceededBy(1)) {
            throw new NyalaException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory in " + operatorName
                            + ": the query needs more than its limit on one worker, and cannot spill");
        }
        ByteString bytes = encodeBatches(batches);
        try (Registration _ = manager.watchdog.beginCall()) {
            SpillBlock block = allocateBlock(bytes.size(), computeChecksum(bytes.asReadOnlyByteBufferList()));
            return runFileCall(block.file.directory, "write", () -> {
                block.file.writeBytes(bytes, block.position);
                return block;
            });
        }
    }

    /** Returns the batches of block. Each is decoded by the thread that takes it from the iterator. */
    public Iterator<Batch> readBlock(SpillBlock block) {
        ByteBuffer bytes;
        try (Registration _ = manager.watchdog.beginCall()) {
            bytes = runFileCall(
                    block.file.directory, "read", () -> block.file.readBytes(block.position, block.byteCount));
        }
        if (computeChecksum(List.of(bytes.duplicate())) != block.checksum) {
            throw createIoError(
                    block.file.directory, "read", new IOException("wrong checksum at offset " + block.position));
        }
        List<ByteBuffer> encodings = new ArrayList<>();
        while (bytes.hasRemaining()) {
            int length = bytes.getInt();
            encodings.add(bytes.slice(bytes.position(), length));
            bytes.position(bytes.position() + length);
        }
        return encodings.stream().map(BatchCodec::decodeBatch).iterator();
    }

    /** Declares that block will not be read again. */
    public synchronized void releaseBlock(SpillBlock block) {
        if (--block.file.liveBlockCount == 0) {
            deleteFile(block.file);
        }
    }

    /** Deletes every file. Later reads and writes fail. */
    @Override
    public synchronized void close() {
        isClosed = true;
        List.copyOf(files).forEach(this::deleteFile);
        if (isBackground) {
            manager.removeSpace(this);
        }
    }

    private <T> CompletableFuture<T> submitJob(Supplier<T> job, ExecutorService executor) {
        try {
            return manager.watchdog.submitJob(
                    () -> {
                        checkOpen();
                        return job.get();
                    },
                    executor);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(
                    new NyalaException(SqlState.ADMIN_SHUTDOWN, "the worker is shutting down", e));
        }
    }

    private SpillBlock allocateBlock(int byteCount, int checksum) {
        appendLock.lock();
        try {
            SpillBlock block = appendToNewestFile(byteCount, checksum);
            if (block != null) {
                return block;
            }
            manager.checkQuota(this, byteCount);
            ScratchDirectory directory = manager.config.directoryChooser().get();
            return appendToNewFile(
                    runFileCall(directory, "write", () -> manager.createFile(directory)), byteCount, checksum);
        } finally {
            appendLock.unlock();
        }
    }

    private synchronized @Nullable SpillBlock appendToNewestFile(int byteCount, int checksum) {
        return newestFile == null || newestFile.sizeBytes >= Math.max(MIN_FILE_BYTES, fileBytes / FILE_SIZE_DIVISOR)
                ? null
                : appendBlock(newestFile, byteCount, checksum);
    }

    private synchronized SpillBlock appendToNewFile(SpillFile file, int byteCount, int checksum) {
        files.add(file);
        newestFile = file;
        if (isClosed) {
            deleteFile(file);
        }
        checkOpen();
        return appendBlock(file, byteCount, checksum);
    }

    @GuardedBy("this")
    private SpillBlock appendBlock(SpillFile file, int byteCount, int checksum) {
        if (byteCount > limitBytes - fileBytes) {
            throw new NyalaException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "the query's spill files on one worker exceed max_temporary_bytes of its resource group, %d MB"
                            .formatted(limitBytes >> 20));
        }
        manager.reserveDisk(this, byteCount);
        SpillBlock block = new SpillBlock(file, file.sizeBytes, byteCount, checksum);
        file.sizeBytes += byteCount;
        file.liveBlockCount++;
        fileBytes += byteCount;
        return block;
    }

    /** Closing the last descriptor frees the file's extents, which can take long, so another thread does that. */
    @GuardedBy("this")
    private void deleteFile(SpillFile file) {
        if (!files.remove(file)) {
            return;
        }
        newestFile = newestFile == file ? null : newestFile;
        fileBytes -= file.sizeBytes;
        manager.releaseDisk(this, file.sizeBytes);
        // A virtual thread would keep its carrier while the disk is blocked.
        Thread.ofPlatform().daemon().name("spill-close").start(() -> {
            try {
                file.channel.close();
            } catch (IOException e) {
                LOG.warn("Cannot close a spill file in {}", file.directory.path(), e);
            }
        });
    }

    private void checkOpen() {
        if (isClosed) {
            throw new NyalaException(SqlState.QUERY_CANCELED, "the query has been stopped");
        }
    }

    private static <T> T runFileCall(ScratchDirectory directory, String action, DiskCall<T> call) {
        try {
            return directory.runCall(call);
        } catch (IOException e) {
            throw createIoError(directory, action, e);
        }
    }

    private static NyalaException createIoError(ScratchDirectory directory, String action, IOException cause) {
        return new NyalaException(
                StorageErrors.getSqlState(cause),
                "cannot %s a spill file in %s: %s".formatted(action, directory.path(), cause),
                cause);
    }

    private static ByteString encodeBatches(List<Batch> batches) {
        ByteString bytes = ByteString.EMPTY;
        for (Batch batch : batches) {
            ByteString encoding = BatchCodec.encodeBatch(batch);
            bytes = bytes.concat(ByteString.copyFrom(
                            ByteBuffer.allocate(Integer.BYTES).putInt(0, encoding.size())))
                    .concat(encoding);
        }
        return bytes;
    }

    private static int computeChecksum(List<ByteBuffer> parts) {
        CRC32C checksum = new CRC32C();
        parts.forEach(checksum::update);
        return (int) checksum.getValue();
    }
}
