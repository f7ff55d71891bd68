package io.nyala.storage.service;

import io.nyala.common.SqlState;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.local.SuspectReplicas;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a disk that refuses every new file. A full disk has not failed. */
final class DiskMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
    private static final int MIN_ERROR_COUNT = 3;

    private final ReplicaDirectory directory;
    private final SuspectReplicas suspects;
    private int errorCount;
    private volatile @Nullable String failure;

    DiskMonitor(ReplicaDirectory directory, SuspectReplicas suspects) {
        this.directory = directory;
        this.suspects = suspects;
    }

    /** Returns the cause while the disk has failed. Thread-safe. */
    Optional<String> findFailure() {
        return Optional.ofNullable(failure);
    }

    /** Probes the disk while there is a sign of an error. For one thread. */
    void checkDisk(boolean hasMetadataFailed) {
        if (failure == null && suspects.getFileCount() == 0 && !hasMetadataFailed && directory.isWritable()) {
            errorCount = 0;
            return;
        }
        try {
            directory.probeDisk();
        } catch (IOException e) {
            if (StorageErrors.getSqlState(e) != SqlState.DISK_FULL) {
                recordError(e);
                return;
            }
        }
        errorCount = 0;
        failure = null;
    }

    private void recordError(IOException error) {
        if (failure == null && ++errorCount >= MIN_ERROR_COUNT) {
            failure = "the disk of the data files has failed: " + error;
            LOG.error("Other workers take over this worker's files after repair-delay, since {}", failure);
        }
    }
}
