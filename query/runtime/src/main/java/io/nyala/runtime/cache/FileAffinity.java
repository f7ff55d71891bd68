package io.nyala.runtime.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.cache.QueryCache;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The workers to which this coordinator last assigned the files of one aggregate, and which therefore hold their states.
 * It is a hint for the scheduler, and no answer depends on it. Thread-safe.
 */
public final class FileAffinity implements QueryCache.Entry {
    private static final int BYTES_PER_FILE = 32;
    private static final int MAX_FILES_PER_SCANNED_FILE = 16;
    private static final int MIN_FILE_LIMIT = 1024;

    @GuardedBy("this")
    private Long2ObjectMap<String> workerNamesByFileId = new Long2ObjectOpenHashMap<>(1);

    @GuardedBy("this")
    private int fileLimit = MIN_FILE_LIMIT;

    public synchronized @Nullable String findWorkerName(long fileId) {
        return workerNamesByFileId.get(fileId);
    }

    public synchronized void recordAssignment(long fileId, String workerName) {
        workerNamesByFileId.put(fileId, workerName);
    }

    /** Clears the assignments once most of them are of files that scans no longer read. */
    synchronized void limitSize(int scannedFileCount) {
        fileLimit = Math.max(fileLimit, MAX_FILES_PER_SCANNED_FILE * scannedFileCount);
        if (workerNamesByFileId.size() > fileLimit) {
            clearAssignments();
        }
    }

    synchronized void clearAssignments() {
        workerNamesByFileId = new Long2ObjectOpenHashMap<>(1);
    }

    @Override
    public synchronized long getRetainedBytes() {
        return (long) BYTES_PER_FILE * workerNamesByFileId.size();
    }
}
