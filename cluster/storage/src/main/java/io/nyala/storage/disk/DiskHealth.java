package io.nyala.storage.disk;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one disk has failed or is blocked. It has failed after MIN_ERROR_COUNT consecutive errors of a probe, until
 * one succeeds. A full disk has not failed. Thread-safe; no method blocks.
 */
public final class DiskHealth {
    private static final int MIN_ERROR_COUNT = 3;

    private final DiskWatchdog.Probe syncedProbe;
    private final DiskWatchdog syncWatchdog;
    private final DiskWatchdog bufferedWatchdog;
    private final AtomicInteger errorCount = new AtomicInteger();
    private volatile @Nullable String failure;
    private volatile boolean isSuspect;
    private volatile boolean isFull;

    /** @param executor runs the probes, which block, two at a time */
    public DiskHealth(
            String workerName, DiskWatchdog.Probe syncedProbe, DiskWatchdog.Probe bufferedProbe, Executor executor) {
        this.syncedProbe = syncedProbe;
        syncWatchdog = new DiskWatchdog(workerName, SqlState.CANNOT_CONNECT_NOW, this::runProbe, executor);
        bufferedWatchdog = new DiskWatchdog(workerName, SqlState.IO_ERROR, bufferedProbe, executor);
    }

    /** Returns the watchdog for work that needs fsyncs. */
    public DiskWatchdog getSyncWatchdog() {
        return syncWatchdog;
    }

    /** Returns the watchdog for temporary files. Other workers can hold the replicas of a write while only fsyncs block here. */
    public DiskWatchdog getBufferedWatchdog() {
        return bufferedWatchdog;
    }

    /** Call every DiskWatchdog.CHECK_INTERVAL. A disk whose last probe had an error is probed even without needsProbe. */
    public void checkDisk(boolean needsProbe) {
        syncWatchdog.checkDisk();
        bufferedWatchdog.checkDisk();
        if (needsProbe || isSuspect) {
            syncWatchdog.startProbe();
        }
    }

    /** Starts a probe after an error that may be this disk's. */
    public void reportError() {
        isSuspect = true;
        syncWatchdog.startProbe();
    }

    /** Counts the disk as failed until a probe succeeds. */
    public void markFailed(String cause) {
        isSuspect = true;
        failure = "the disk of the data files has failed: " + cause;
    }

    public void markWorking() {
        recordWorkingDisk(false);
    }

    public boolean hasFailed() {
        return failure != null;
    }

    public boolean isBlocked() {
        return findBlockingCause().isPresent();
    }

    /** Whether the last probe found no space or no inode. */
    public boolean isFull() {
        return isFull;
    }

    /** Whether an error or a late probe suggests that the disk is about to fail, so that new files should avoid it. */
    public boolean isSuspect() {
        return isSuspect || syncWatchdog.isLate() || bufferedWatchdog.isLate();
    }

    /** Returns the cause while the disk has failed or is blocked. */
    public Optional<String> findFailure() {
        return Optional.ofNullable(failure).or(this::findBlockingCause);
    }

    private Optional<String> findBlockingCause() {
        return syncWatchdog.findFailure().or(bufferedWatchdog::findFailure);
    }

    private void runProbe(Runnable progressListener) {
        try {
            syncedProbe.runProbe(progressListener);
            recordWorkingDisk(false);
        } catch (IOException | NyalaException e) {
            if (StorageErrors.convertWriteError(e).hasKind(ErrorKind.NO_DISK_SPACE)) {
                recordWorkingDisk(true);
                return;
            }
            isSuspect = true;
            if (errorCount.incrementAndGet() >= MIN_ERROR_COUNT) {
                markFailed(e.toString());
            }
        }
    }

    private void recordWorkingDisk(boolean lacksSpace) {
        errorCount.set(0);
        isFull = lacksSpace;
        isSuspect = lacksSpace;
        failure = null;
    }
}
