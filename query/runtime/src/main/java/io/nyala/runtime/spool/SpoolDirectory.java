package io.nyala.runtime.spool;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.ThreadPools;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.local.ScratchDirectory;
import io.nyala.storage.local.UnlinkedFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Creates the spools of one worker, and bounds the heap and the disk space that they hold together. Thread-safe. */
public final class SpoolDirectory {

    private static final int WRITER_THREAD_COUNT = 4;
    private static final int READER_THREAD_COUNT = 16;
    private static final long MIN_BACKLOG_BYTES = 8 << 20;

    private final Path directory;
    final MemoryQuota memory;
    private final DiskLimit diskLimit;
    private final AtomicLong diskBytes = new AtomicLong();
    final AtomicLong unwrittenBytes = new AtomicLong();
    final Executor writeExecutor;

    /** A read on a session's virtual thread would hold its carrier, which other connections need. */
    final Executor readExecutor = ThreadPools.createOnDemandPool("spool-read", READER_THREAD_COUNT);

    private final DiskWatchdog watchdog;

    public SpoolDirectory(Path directory, MemoryQuota memory, DiskLimit diskLimit) {
        this(directory, memory, diskLimit, ThreadPools.createOnDemandPool("spool", WRITER_THREAD_COUNT));
    }

    /** Spool files are unlinked as soon as they are open, so directory holds nothing after a crash. */
    SpoolDirectory(Path directory, MemoryQuota memory, DiskLimit diskLimit, Executor writeExecutor) {
        this.directory = directory;
        this.memory = memory;
        this.diskLimit = diskLimit;
        this.writeExecutor = writeExecutor;
        watchdog = new DiskWatchdog(directory);
    }

    public ResultSpool createSpool() {
        return createSpool(Long.MAX_VALUE);
    }

    /** @param groupLimitBytes max_temporary_bytes of the query's resource group */
    public ResultSpool createSpool(long groupLimitBytes) {
        return new ResultSpool(this, writeExecutor, groupLimitBytes);
    }

    /** Does no I/O. */
    public SpoolFile createFile() {
        return new SpoolFile(this);
    }

    /** Its owner runs its checks. Without them, statements wait for a blocked disk. */
    public DiskWatchdog getWatchdog() {
        return watchdog;
    }

    public long getDiskBytes() {
        return diskBytes.get();
    }

    /** Whether the batches that wait for the disk take as much of the heap as the results in memory may. */
    boolean isBacklogged() {
        return unwrittenBytes.get() > Math.max(MIN_BACKLOG_BYTES, memory.getLimitBytes());
    }

    boolean isHalfFull() {
        return diskLimit.isExceededBy(2 * diskBytes.get());
    }

    void reserveDisk(long byteCount) {
        if (diskLimit.isExceededBy(diskBytes.addAndGet(byteCount))) {
            releaseDisk(byteCount);
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the results and uploads on this worker exceed its spool-limit of %d MiB"
                                    .formatted(diskLimit.getBytes() >> 20))
                    .withHint("Close cursors, add a LIMIT, or store the result with CREATE TABLE AS.");
        }
    }

    void releaseDisk(long byteCount) {
        diskBytes.addAndGet(-byteCount);
    }

    RandomAccessFile openFile() throws IOException {
        return UnlinkedFiles.createFile(
                new ScratchDirectory(directory),
                ".spool",
                path -> new RandomAccessFile(path.toFile(), "rw"),
                watchdog::recordProgress);
    }
}
