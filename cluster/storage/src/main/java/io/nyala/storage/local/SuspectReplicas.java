package io.nyala.storage.local;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The ids of this worker's replicas that were reported as missing or corrupt, and are not yet restored. Thread-safe. */
public final class SuspectReplicas {
    private final Set<Long> fileIds = ConcurrentHashMap.newKeySet();
    private final Set<Long> changedIds = ConcurrentHashMap.newKeySet();
    private final Semaphore additions = new Semaphore(0);

    /** Does not block. It is harmless if the replica is intact, or is not this worker's. */
    public void addFile(long fileId) {
        if (fileIds.add(fileId)) {
            changedIds.add(fileId);
            additions.release();
        }
    }

    public void removeFile(long fileId) {
        if (fileIds.remove(fileId)) {
            changedIds.add(fileId);
        }
    }

    /** Returns up to maxCount files that were added or removed since a call last returned them. For one consumer. */
    public List<Long> takeChangedIds(int maxCount) {
        List<Long> takenIds = changedIds.stream().limit(maxCount).toList();
        takenIds.forEach(changedIds::remove);
        return takenIds;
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
