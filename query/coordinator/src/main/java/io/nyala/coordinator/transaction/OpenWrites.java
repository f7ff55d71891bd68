package io.nyala.coordinator.transaction;

import io.nyala.metadata.MetadataService;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The writes that own the new files and the locks of one transaction. */
public final class OpenWrites {
    private final MetadataService metadata;
    private final List<Long> writeIds = new ArrayList<>();
    private long lockWriteId;
    private @Nullable IdleLockTimer lockTimer;

    OpenWrites(MetadataService metadata) {
        this.metadata = metadata;
    }

    /** Makes the commit close writeId, or a rollback abort it. */
    public void addWrite(long writeId) {
        writeIds.add(writeId);
    }

    /**
     * Returns the write that owns the locks, and opens it with writeOpener if there is none.
     *
     * @param idleNanos tells any thread for how long the session has been idle
     */
    public long getLockWriteId(LongSupplier writeOpener, LongSupplier idleNanos, long idleTimeoutMillis) {
        checkLocksNotExpired();
        if (!writeIds.contains(lockWriteId)) {
            lockWriteId = writeOpener.getAsLong();
            addWrite(lockWriteId);
            lockTimer = new IdleLockTimer(metadata, idleNanos, lockWriteId, idleTimeoutMillis);
            lockTimer.start();
        }
        return lockWriteId;
    }

    public boolean ownsLocksOf(long writeId) {
        return writeId == lockWriteId && writeIds.contains(writeId);
    }

    /** Whether another transaction waits for a lock of this one, as far as this worker knows. */
    public boolean hasAwaitedLock() {
        return writeIds.contains(lockWriteId)
                && metadata.getSnapshot().getFileLocks().isAwaited(lockWriteId);
    }

    public int getCount() {
        return writeIds.size();
    }

    void checkLocksNotExpired() {
        if (lockTimer != null && writeIds.contains(lockWriteId)) {
            lockTimer.checkNotExpired();
        }
    }

    /** Returns the selected writes, which a rollback then no longer aborts. */
    List<Long> removeWrites(Predicate<Long> isSelected) {
        List<Long> removedIds = writeIds.stream().filter(isSelected).toList();
        writeIds.removeIf(isSelected);
        return removedIds;
    }

    void abortAfter(int keptCount) {
        List<Long> discardedIds = writeIds.subList(keptCount, writeIds.size());
        discardedIds.forEach(metadata::abortWrite);
        discardedIds.clear();
    }
}
