package io.nyala.catalog.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;

/** Decides when a replica writes a snapshot, which bounds its log and the replay at its next start. Thread-safe. */
final class SnapshotPolicy {
    /** Bulk commits fill the log and the heap long before they reach the entry count. */
    private static final long MAX_LOG_BYTES = 64 << 20;

    /** Replaying an entry costs about as much as loading this many bytes of a snapshot. */
    private static final long ENTRY_OVERHEAD_BYTES = 8 << 10;

    /** Limits the snapshots of a replica that applies entries all the time to 20 MB/s. */
    private static final long APPLY_NANOS_PER_SNAPSHOT_BYTE = 50;

    private final int maxEntryCount;

    /** A restart repeats the work of applying, which neither the count nor the size of the entries predicts. */
    private final long maxApplyNanos;

    @GuardedBy("this")
    private long entryCount;

    @GuardedBy("this")
    private long logBytes;

    @GuardedBy("this")
    private long applyNanos;

    @GuardedBy("this")
    private long lastSnapshotBytes;

    @GuardedBy("this")
    private long lastSnapshotNanos;

    @GuardedBy("this")
    private boolean hasLevelRisen;

    SnapshotPolicy(int maxEntryCount, Duration maxApplyTime) {
        this.maxApplyNanos = maxApplyTime.toNanos();
        this.maxEntryCount = maxEntryCount;
    }

    synchronized void recordEntry(long sizeBytes, long elapsedNanos) {
        entryCount++;
        logBytes += sizeBytes;
        applyNanos += elapsedNanos;
    }

    /** The snapshot after a commit that raises the feature level spares later starts the replay of the former semantics. */
    synchronized void recordLevelRise() {
        hasLevelRisen = true;
    }

    /** A large state is saved less often, so that the work of saving stays proportional to the work of applying. */
    synchronized boolean isSnapshotDue() {
        return hasLevelRisen
                || applyNanos
                        >= Math.max(
                                maxApplyNanos,
                                Math.max(2 * lastSnapshotNanos, lastSnapshotBytes * APPLY_NANOS_PER_SNAPSHOT_BYTE))
                || ((entryCount >= maxEntryCount || logBytes >= MAX_LOG_BYTES)
                        && logBytes + entryCount * ENTRY_OVERHEAD_BYTES >= lastSnapshotBytes);
    }

    synchronized void recordSnapshotStart() {
        hasLevelRisen = false;
        entryCount = 0;
        logBytes = 0;
        applyNanos = 0;
    }

    synchronized void recordSnapshotEnd(long sizeBytes, long elapsedNanos) {
        lastSnapshotBytes = sizeBytes;
        lastSnapshotNanos = elapsedNanos;
    }
}
