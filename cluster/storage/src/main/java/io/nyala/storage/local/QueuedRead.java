package io.nyala.storage.local;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.nyala.common.NyalaException;
import io.nyala.parquet.ByteRange;
import io.nyala.storage.read.DiskQueue;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One read of a DiskQueue, into a buffer that is charged to a ReadAccount. If the account has no room, the read only fills
 * the page cache. Thread-safe.
 */
final class QueuedRead {
    /** An arena is locked while the kernel maps the pages of a new chunk, so a single one would limit an SSD. */
    private static final int ARENA_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

    /** Direct chunks of 8 KiB << 9 = 4 MiB, without thread caches. */
    private static final ByteBufAllocator ALLOCATOR =
            new PooledByteBufAllocator(true, 0, ARENA_COUNT, 8192, 9, 0, 0, false);

    final ByteRange range;
    final CompletableFuture<?> future;
    private final SharedDescriptor descriptor;
    private final ReadAccount account;
    private final boolean isCharged;

    @GuardedBy("this")
    private @Nullable ByteBuf buffer;

    @GuardedBy("this")
    private boolean isRunning;

    @GuardedBy("this")
    private boolean isReleased;

    /** Submits the read. descriptor must stay open until releaseRead. */
    QueuedRead(SharedDescriptor descriptor, ByteRange range, DiskQueue queue, ReadAccount account) {
        this.descriptor = descriptor;
        this.range = range;
        this.account = account;
        isCharged = account.tryAcquireBuffer(range.getLength());
        future = queue.submitRead(account, range.getLength(), this::readRange);
    }

    /** Call once future is complete. Returns false if there is no buffer, and throws the error of a failed read. */
    synchronized boolean copyBytes(long position, byte[] target, int offset, int length) throws IOException {
        if (future.isCompletedExceptionally()) {
            if (future.exceptionNow() instanceof IOException error) {
                throw error;
            }
            throw NyalaException.from(future.exceptionNow());
        } else if (buffer == null) {
            return false;
        }
        buffer.getBytes((int) (position - range.start()), target, offset, length);
        return true;
    }

    /** Call once. The buffer of a running read is released when that read returns. */
    void releaseRead() {
        boolean isIdle;
        synchronized (this) {
            isReleased = true;
            isIdle = !isRunning;
        }
        future.cancel(false);
        if (isIdle) {
            releaseBuffer();
        }
    }

    private boolean readRange() throws IOException {
        synchronized (this) {
            if (isReleased) {
                return false;
            }
            isRunning = true;
            descriptor.retain();
        }
        ByteBuf target = null;
        try {
            int length = (int) range.getLength();
            target = isCharged ? tryAllocateBuffer(length) : null;
            LinuxFiles.readFully(
                    descriptor.number,
                    range.start(),
                    length,
                    target == null ? null : MemorySegment.ofBuffer(target.nioBuffer(0, length)));
            return true;
        } finally {
            descriptor.release();
            if (finishRead(target)) {
                releaseBuffer();
            }
        }
    }

    /** Returns whether releaseRead was called meanwhile. */
    private synchronized boolean finishRead(@Nullable ByteBuf target) {
        buffer = target;
        isRunning = false;
        return isReleased;
    }

    private void releaseBuffer() {
        synchronized (this) {
            if (buffer != null) {
                buffer.release();
                buffer = null;
            }
        }
        if (isCharged) {
            account.releaseBuffer(range.getLength());
        }
    }

    /** Network buffers share the JVM's limit of direct memory, and may have used it up. */
    private static @Nullable ByteBuf tryAllocateBuffer(int length) {
        try {
            return ALLOCATOR.directBuffer(length, length);
        } catch (OutOfMemoryError _) {
            return null;
        }
    }
}
