package io.nyala.execution.spill;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The spill files of one worker: their disk quota, and the threads that read and write them. Thread-safe. */
public final class SpillManager implements AutoCloseable {
    private static final int MIN_IO_THREAD_COUNT = 2;
    private static final long STACK_BYTES = 8 << 20;

    final SpillConfig config;

    /** Runs single reads and writes, which wait for nothing but the disk. */
    final ExecutorService ioExecutor;

    /** Runs the steps that need random access to spilled rows. A pipeline instance has at most one at a time. */
    final ExecutorService blockingExecutor = Executors.newCachedThreadPool(createThreadFactory("spill-paging-"));

    private final AtomicLong usedBytes = new AtomicLong();

    public SpillManager(SpillConfig config, int queryThreadCount) {
        this.config = config;
        ioExecutor = Executors.newFixedThreadPool(
                Math.max(MIN_IO_THREAD_COUNT, queryThreadCount), createThreadFactory("spill-io-"));
    }

    /** @param errorHandler stops the query after a failed write; must not block */
    public SpillSpace createSpace(Consumer<Throwable> errorHandler) {
        return new SpillSpace(this, errorHandler);
    }

    /** Returns the size of the open spill files. */
    public long getUsedBytes() {
        return usedBytes.get();
    }

    @Override
    public void close() {
        ioExecutor.shutdown();
        blockingExecutor.shutdown();
    }

    void reserveDisk(long byteCount) {
        usedBytes.updateAndGet(oldBytes -> {
            checkQuota(oldBytes + byteCount);
            return oldBytes + byteCount;
        });
    }

    /** Throws DISK_FULL if totalBytes exceeds the quota. */
    void checkQuota(long totalBytes) {
        if (totalBytes > config.limitBytes()) {
            throw new NyalaException(
                    SqlState.DISK_FULL,
                    "out of spill space: the queries on one worker need more than its spill-limit of %d MiB"
                            .formatted(config.limitBytes() >> 20));
        }
    }

    void releaseDisk(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }

    /** The threads have the priority of query threads, whose work they do. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static ThreadFactory createThreadFactory(String namePrefix) {
        return Thread.ofPlatform()
                .name(namePrefix, 0)
                .daemon()
                .stackSize(STACK_BYTES)
                .priority(Thread.MIN_PRIORITY)
                .factory();
    }
}
