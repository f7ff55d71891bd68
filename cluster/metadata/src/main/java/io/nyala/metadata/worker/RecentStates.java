package io.nyala.metadata.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.metadata.state.MetadataState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Predicate;

/** The last states of a worker's history. Queries read one of them while the latest is not stable yet. Thread-safe. */
final class RecentStates {
    private static final int MAX_STATE_COUNT = 64;
    private static final long MAX_BLOB_BYTES = 2 << 20;

    private record Entry(MetadataState state, long blobBytes) {}

    /** Newest first. */
    @GuardedBy("this")
    private final Deque<Entry> entries = new ArrayDeque<>();

    @GuardedBy("this")
    private long totalBlobBytes;

    @GuardedBy("this")
    private boolean isIdle;

    /** @param blobBytes the size of the blobs that the successor of state has replaced, which only this entry retains */
    synchronized void addState(MetadataState state, long blobBytes) {
        isIdle = false;
        entries.addFirst(new Entry(state, blobBytes));
        totalBlobBytes += blobBytes;
        while (entries.size() > MAX_STATE_COUNT || totalBlobBytes > MAX_BLOB_BYTES) {
            totalBlobBytes -= entries.removeLast().blobBytes;
        }
    }

    synchronized Optional<MetadataState> findLatestState(Predicate<MetadataState> condition) {
        return entries.stream().map(Entry::state).filter(condition).findFirst();
    }

    /** Releases the states if none was added since the previous call. */
    synchronized void clearIfIdle() {
        if (isIdle) {
            clearStates();
        }
        isIdle = true;
    }

    synchronized void clearStates() {
        entries.clear();
        totalBlobBytes = 0;
    }
}
