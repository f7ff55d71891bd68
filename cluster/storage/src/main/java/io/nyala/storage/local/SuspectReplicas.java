package io.nyala.storage.local;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The ids of this worker's replicas that were reported as missing or corrupt, and are not yet restored. Thread-safe. */
public final class SuspectReplicas {
    private final Set<Long> fileIds = ConcurrentHashMap.newKeySet();
    private final Semaphore additions = new Semaphore(0);

    /** Does not block. It is harmless if the replica is intact, or is not this worker's. */
    public void addFile(long fileId) {
        if (fileIds.add(fileId)) {
            additions.release();
        }
    }

    public void removeFile(long fileId) {
        fileIds.remove(fileId);
    }

    public boolean containsFile(long fileId) {
        return fileIds.contains(fileId);
    }

    public int getFileCount() {
        return fileIds.size();
    }

    public Set<Long> copyFileIds() {
        return new HashSet<>(fileIds);
    }

    /** Returns whether a file was added since the last call or within timeoutSeconds. For one consumer. */
    public boolean awaitAddition(long timeoutSeconds) throws InterruptedException {
        boolean hasAddition = additions.tryAcquire(timeoutSeconds, TimeUnit.SECONDS);
        additions.drainPermits();
        return hasAddition;
    }
}
