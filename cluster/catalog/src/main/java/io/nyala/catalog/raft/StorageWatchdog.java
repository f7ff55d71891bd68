package io.nyala.catalog.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.server.leader.LeaderState;
import org.jspecify.annotations.Nullable;

/**
 * Collects the storage failures that one run of a Ratis server survives without being able to work. The supervisor then
 * restarts the server, which verifies and repairs its files. Thread-safe.
 */
final class StorageWatchdog {
    private static final long SNAPSHOT_CHECK_INTERVAL_NANOS =
            Duration.ofSeconds(5).toNanos();
    private static final long MAX_UNSTORED_TERM_NANOS = Duration.ofSeconds(5).toNanos();
    /** A race with a purge can end an appender once. One that cannot read an entry is replaced without a pause. */
    private static final int MAX_APPENDER_COUNT = 100;

    private final RaftDirectory directory;
    private final Map<LeaderState, Integer> appenderCounts = new ConcurrentHashMap<>();
    private volatile @Nullable String failure;
    private volatile long nextSnapshotCheckNanos = System.nanoTime();
    private volatile @Nullable UnstoredTerm unstoredTerm;

    /** @param sinceNanos when a check first found that the file lacks term */
    private record UnstoredTerm(long term, long sinceNanos) {}

    StorageWatchdog(RaftDirectory directory) {
        this.directory = directory;
    }

    RaftDirectory getDirectory() {
        return directory;
    }

    Optional<String> findFailure() {
        return Optional.ofNullable(failure);
    }

    void recordFailure(String description) {
        failure = description;
    }

    /** A failed write of the term leaves an empty file, or ends the election thread. Call repeatedly. */
    void checkTerm(long currentTerm, long nowNanos) throws IOException {
        long storedTerm = directory.readStoredTerm();
        UnstoredTerm earlier = unstoredTerm;
        if (storedTerm >= currentTerm) {
            unstoredTerm = null;
        } else if (earlier == null || storedTerm >= earlier.term()) {
            unstoredTerm = new UnstoredTerm(currentTerm, nowNanos);
        } else if (nowNanos - earlier.sinceNanos() > MAX_UNSTORED_TERM_NANOS) {
            recordFailure("the term " + currentTerm + " cannot be stored");
        }
    }

    void recordAppenderStart(LeaderState leader) {
        appenderCounts.keySet().removeIf(earlier -> earlier != leader);
        if (appenderCounts.merge(leader, 1, Integer::sum) > MAX_APPENDER_COUNT) {
            recordFailure("entries that a follower needs cannot be read");
        }
    }

    /** Call when the last chunk of a snapshot has failed, as it does if the digest differs. */
    void checkSnapshot() {
        // A small snapshot is one chunk, which fails ten times a second while a follower is down.
        if (System.nanoTime() - nextSnapshotCheckNanos < 0) {
            return;
        }
        nextSnapshotCheckNanos = System.nanoTime() + SNAPSHOT_CHECK_INTERVAL_NANOS;
        try {
            directory.getSnapshots().verifyLatestSnapshot();
        } catch (IOException e) {
            recordFailure("the snapshot cannot be sent: " + e.getMessage());
        }
    }
}
