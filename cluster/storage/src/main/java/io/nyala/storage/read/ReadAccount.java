package io.nyala.storage.read;

import io.nyala.common.share.ShareOwner;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/** The disk time and the buffers that one query's reads use on all disks of this worker. Thread-safe. */
public final class ReadAccount {
    /** The account of all background work. It has no buffers. */
    public static final ReadAccount MAINTENANCE = new ReadAccount(ShareOwner.SYSTEM, _ -> false, _ -> {});

    /** Less than a hard disk transfers in the time of a seek, so that a lookup of many columns ranks before a scan. */
    private static final long SEEK_COST_BYTES = 128 << 10;

    /** Over a second of a hard disk. */
    static final long LARGE_COST_BYTES = 256 << 20;

    final ShareOwner owner;

    private final LongPredicate bufferAcquirer;
    private final LongConsumer bufferReleaser;
    private final AtomicLong costBytes = new AtomicLong();
    private final AtomicLong bufferBytes = new AtomicLong();

    /**
     * @param owner the accounts of one role share its turns at a disk
     * @param bufferAcquirer charges a number of bytes to the worker's budget, or returns false if they do not fit
     * @param bufferReleaser returns bytes to that budget
     */
    public ReadAccount(ShareOwner owner, LongPredicate bufferAcquirer, LongConsumer bufferReleaser) {
        this.owner = owner;
        this.bufferAcquirer = bufferAcquirer;
        this.bufferReleaser = bufferReleaser;
    }

    public boolean tryAcquireBuffer(long byteCount) {
        boolean isAcquired = bufferAcquirer.test(byteCount);
        bufferBytes.addAndGet(isAcquired ? byteCount : 0);
        return isAcquired;
    }

    public void releaseBuffer(long byteCount) {
        bufferBytes.addAndGet(-byteCount);
        bufferReleaser.accept(byteCount);
    }

    public long getBufferBytes() {
        return bufferBytes.get();
    }

    boolean isLarge() {
        return costBytes.get() > LARGE_COST_BYTES;
    }

    /** Counts a read of byteCount bytes, and returns the cost of all reads so far, with seeks converted to bytes. */
    long chargeRead(long byteCount) {
        return costBytes.addAndGet(byteCount + SEEK_COST_BYTES);
    }
}
