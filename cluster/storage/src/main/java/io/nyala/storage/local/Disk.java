package io.nyala.storage.local;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.storage.disk.DiskCall;
import io.nyala.storage.disk.DiskExecutor;
import io.nyala.storage.disk.DiskHealth;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.read.DiskQueue;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** One storage directory of a worker, with its health. Its DiskSet decides whether it is online. Thread-safe. */
public final class Disk {
    /** Checks that a storage directory may be used, at the start and after each failure. */
    @FunctionalInterface
    interface MountCheck {
        void prepareDirectory(Path path) throws IOException;
    }

    /** A DiskCall without a result. */
    @FunctionalInterface
    public interface Action {
        void runAction() throws IOException;
    }

    private final Path path;
    private final MountCheck mountCheck;
    private final ReplicaDirectory directory;
    private final DiskExecutor executor = new DiskExecutor();
    private final Executor probeExecutor;
    private final DiskHealth health;
    private final DiskQueue readQueue;
    private final AtomicBoolean isMeasuring = new AtomicBoolean();
    private final AtomicLong reloadCount = new AtomicLong();
    private volatile boolean isOpening = true;
    private volatile boolean hasOldTemporaryFiles = true;
    private volatile boolean isOnline;
    private volatile long usableBytes;
    private volatile long totalBytes;
    private volatile long firstOwnWriteId = Long.MAX_VALUE;

    Disk(String workerName, Path path, MountCheck mountCheck, boolean isOnlyDisk, Executor probeExecutor) {
        this.path = path;
        this.mountCheck = mountCheck;
        readQueue = new DiskQueue(!isOnlyDisk);
        this.probeExecutor = probeExecutor;
        executor.addBlockListener(() -> readQueue.failPendingReads(DiskExecutor.createBlockedError()));
        directory = new ReplicaDirectory(getReplicaRoot(path));
        health = new DiskHealth(workerName, this::probeDisk, directory.getProbes()::probeBufferedWrite, probeExecutor);
    }

    static Path getReplicaRoot(Path storageDirectory) {
        return storageDirectory.resolve("files");
    }

    public Path getPath() {
        return path;
    }

    public DiskHealth getHealth() {
        return health;
    }

    /** Blocks. As DiskExecutor.runCall, and probes the disk after an error. */
    public <T> T runCall(DiskCall<T> call) throws IOException {
        try {
            return executor.runCall(call);
        } catch (NoSuchFileException e) {
            throw e;
        } catch (IOException e) {
            health.reportError();
            throw e;
        }
    }

    public void runAction(Action action) throws IOException {
        runCall(() -> {
            action.runAction();
            return true;
        });
    }

    public DiskQueue getReadQueue() {
        return readQueue;
    }

    /**
     * Blocks. Maintenance that reads filePath sequentially calls it ahead of each read. At the start of each 2 MiB, it brings those
     * into the page cache with one read in the last lane of the queue.
     */
    public void prefetchForMaintenance(Path filePath, long position) {
        int length = LinuxFiles.MAX_BLOCKING_BYTES;
        if (position % length == 0) {
            // The caller's own read meets any error again, and reports it.
            Futures.awaitResult(readQueue
                    .submitRead(
                            ReadAccount.MAINTENANCE,
                            length,
                            () -> LinuxFiles.IS_AVAILABLE && LinuxFiles.prefetchRange(filePath, position, length))
                    .exceptionally(_ -> false));
        }
    }

    public DiskExecutor getExecutor() {
        return executor;
    }

    /** Call those of its methods that do I/O through runCall. */
    public ReplicaDirectory getDirectory() {
        return directory;
    }

    /** Whether its replicas count. */
    public boolean isOnline() {
        return isOnline;
    }

    void setOnline(boolean isOnline) {
        this.isOnline = isOnline;
    }

    /** Returns how often the replicas have been listed after a failure. */
    long getReloadCount() {
        return reloadCount.get();
    }

    /** Returns the last measurement. */
    long getUsableBytes() {
        return usableBytes;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    /** Returns the result of ReplicaDirectory.claimForCluster, or Long.MAX_VALUE before claimForCluster. */
    long getFirstOwnWriteId() {
        return firstOwnWriteId;
    }

    void claimForCluster(long clusterId) throws IOException {
        firstOwnWriteId = runCall(() -> directory.claimForCluster(clusterId));
    }

    /** Blocks. After an error the disk has failed, and its probes repeat these steps. */
    void openDisk() throws IOException {
        health.markFailed(path + " has not been listed yet");
        try {
            prepareDirectory();
            loadDirectory();
            health.markWorking();
        } catch (IOException | NyalaException e) {
            health.markFailed(e.toString());
            try {
                // A read-only disk may have the last replica of a file.
                directory.loadFileIds();
            } catch (IOException listingError) {
                e.addSuppressed(listingError);
            }
            throw e;
        } finally {
            isOpening = false;
        }
    }

    /** Does not block. As DiskHealth.checkDisk. A late call or read starts a probe, and fails once the disk counts as blocked. */
    void checkDisk(boolean needsProbe) {
        if (isOpening) {
            return;
        }
        long callCheckCount = executor.checkCalls(health.isBlocked());
        long readCheckCount = readQueue.checkStall();
        health.checkDisk(needsProbe || Math.max(callCheckCount, readCheckCount) >= DiskWatchdog.PROBE_CHECK_COUNT);
        if (readCheckCount >= DiskWatchdog.BLOCKED_CHECK_COUNT && health.isBlocked()) {
            readQueue.failPendingReads(DiskExecutor.createBlockedError());
        }
        if (!isMeasuring.getAndSet(true)) {
            probeExecutor.execute(() -> {
                try {
                    measureSpace();
                } finally {
                    isMeasuring.set(false);
                }
            });
        }
    }

    /** Blocks. Returns the usable bytes, which are 0 unless the disk is writable. */
    long measureSpace() {
        boolean isWritable = directory.getProbes().isWritable();
        if (!isWritable && !health.isSuspect()) {
            health.reportError();
        }
        totalBytes = path.toFile().getTotalSpace();
        usableBytes = isWritable ? directory.getUsableBytes() : 0;
        return usableBytes;
    }

    /** A disk that has failed may have been replaced since. */
    private void probeDisk(Runnable progressListener) throws IOException {
        if (!health.hasFailed() && directory.isReplaced()) {
            health.markFailed(path + " has been replaced");
        }
        if (!health.hasFailed()) {
            directory.getProbes().probeSyncedWrite(progressListener);
            return;
        }
        IOException spaceError = null;
        try {
            prepareDirectory();
            directory.getProbes().probeSyncedWrite(progressListener);
        } catch (IOException e) {
            if (StorageErrors.getSqlState(e) != SqlState.DISK_FULL) {
                throw e;
            }
            spaceError = e;
        }
        loadDirectory();
        reloadCount.incrementAndGet();
        if (spaceError != null) {
            throw spaceError;
        }
    }

    private void prepareDirectory() throws IOException {
        mountCheck.prepareDirectory(path);
        directory.createLayout();
    }

    private void loadDirectory() throws IOException {
        firstOwnWriteId = Long.MAX_VALUE;
        directory.loadFileIds();

        if (hasOldTemporaryFiles) {
            directory.deleteTemporaryFiles();
            hasOldTemporaryFiles = false;
        }
        measureSpace();
    }
}
