package io.nyala.execution.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.local.ScratchDirectory;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/** The spill files of one worker: their disk quota, and the threads that read and write them. Thread-safe. */
public final class SpillManager implements AutoCloseable {
    private static final long CLOSE_TIMEOUT_SECONDS = 3;
    private static final int MIN_IO_THREAD_COUNT = 2;

    final SpillConfig config;
    final DiskWatchdog watchdog;

    /** Runs single reads and writes, which wait for nothing but the disk. */
    final ExecutorService ioExecutor;

    /** Runs the steps that need random access to spilled rows. A pipeline instance has at most one at a time. */
    final ExecutorService blockingExecutor = Executors.newCachedThreadPool(createThreadFactory("spill-paging-"));

    @GuardedBy("this")
    private final Map<SpillSpace, Consumer<Throwable>> backgroundErrorHandlers = new HashMap<>();

    @GuardedBy("this")
    private long queryBytes;

    @GuardedBy("this")
    private long backgroundBytes;

    private final ReadWriteLock creationLock = new ReentrantReadWriteLock();

    public SpillManager(SpillConfig config, int queryThreadCount) {
        this.config = config;
        watchdog = new DiskWatchdog("the spill files");
        ioExecutor = Executors.newFixedThreadPool(
                Math.max(MIN_IO_THREAD_COUNT, queryThreadCount), createThreadFactory("spill-io-"));
    }

    /** @param errorHandler stops the query after a failed write; must not block */
    public SpillSpace createSpace(Consumer<Throwable> errorHandler) {
        return createSpace(Long.MAX_VALUE, errorHandler);
    }

    /** Like createSpace, for a query whose files may take at most limitBytes. */
    public SpillSpace createSpace(long limitBytes, Consumer<Throwable> errorHandler) {
        return new SpillSpace(this, errorHandler, false, limitBytes);
    }

    /** Like createSpace, for work that is repeated later. errorHandler also stops it when a query needs its space. */
    public synchronized SpillSpace createBackgroundSpace(Consumer<Throwable> errorHandler) {
        SpillSpace space = new SpillSpace(this, errorHandler, true, Long.MAX_VALUE);
        backgroundErrorHandlers.put(space, errorHandler);
        return space;
    }

    public DiskWatchdog getWatchdog() {
        return watchdog;
    }

    /** Returns the size of the open spill files. */
    public synchronized long getUsedBytes() {
        return queryBytes + backgroundBytes;
    }

    /** Waits for the files that are being created, each of which has a name for a moment, and refuses further ones. */
    @Override
    public void close() {
        ioExecutor.shutdown();
        blockingExecutor.shutdown();
        try {
            if (creationLock.writeLock().tryLock(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                creationLock.writeLock().unlock();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    SpillFile createFile(ScratchDirectory directory) throws IOException {
        creationLock.readLock().lock();
        try {
            if (ioExecutor.isShutdown()) {
                throw new NyalaException(SqlState.ADMIN_SHUTDOWN, "the worker is shutting down");
            }
            return new SpillFile(directory, watchdog::recordProgress);
        } finally {
            creationLock.readLock().unlock();
        }
    }

    /** A query may take the space of background work, which is then stopped. The quota is exceeded until it has. */
    void reserveDisk(SpillSpace space, long byteCount) {
        synchronized (this) {
            checkQuota(space, byteCount);
            addBytes(space, byteCount);
            if (backgroundErrorHandlers.isEmpty() || !config.limit().isExceededBy(getUsedBytes())) {
                return;
            }
            NyalaException error = new NyalaException(SqlState.DISK_FULL, "a query needs the spill space");
            // The caller holds the monitor of space.
            backgroundErrorHandlers.values().forEach(handler -> Thread.startVirtualThread(() -> handler.accept(error)));
            backgroundErrorHandlers.clear();
        }
    }

    /** Throws DISK_FULL if byteCount more bytes of space exceed the quota. */
    synchronized void checkQuota(SpillSpace space, long byteCount) {
        if (config.limit().isExceededBy((space.isBackground ? getUsedBytes() : queryBytes) + byteCount)) {
            throw new NyalaException(
                    SqlState.DISK_FULL,
                    "out of spill space: the queries on one worker need more than its spill-limit of %d MiB"
                            .formatted(config.limit().getBytes() >> 20));
        }
    }

    void releaseDisk(SpillSpace space, long byteCount) {
        addBytes(space, -byteCount);
    }

    synchronized void removeSpace(SpillSpace space) {
        backgroundErrorHandlers.remove(space);
    }

    private synchronized void addBytes(SpillSpace space, long byteCount) {
        if (space.isBackground) {
            backgroundBytes += byteCount;
        } else {
            queryBytes += byteCount;
        }
    }

    /** The threads have the priority of query threads, whose work they do. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static ThreadFactory createThreadFactory(String namePrefix) {
        return Thread.ofPlatform()
                .name(namePrefix, 0)
                .daemon()
                .priority(Thread.MIN_PRIORITY)
                .factory();
    }
}
