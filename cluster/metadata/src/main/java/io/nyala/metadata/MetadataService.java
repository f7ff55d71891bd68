package io.nyala.metadata;

import io.nyala.metadata.file.FileDeletion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's access to the metadata. Methods that return no future block, for at most 15 s each, and throw
 * NyalaException. CANNOT_CONNECT_NOW means that the catalog or the witnesses were unreachable and nothing was changed.
 */
public interface MetadataService {
    /** The timeout of the fence, and of each call to the catalog that names none. */
    Duration TIMEOUT = Duration.ofSeconds(12);

    /** Returns the local snapshot at once. It may lack acknowledged commits. */
    MetadataSnapshot getSnapshot();

    /**
     * Returns a snapshot that has at least minVersion and every sync commit acknowledged before this call, and no commit
     * that a recovery could lose. It may be older than getSnapshot. The future
     * may complete on an event loop, so dependent stages must not block. It fails within 15 s.
     *
     * @param allowStale whether to use the local snapshot if neither the witnesses nor the catalog can be reached
     */
    CompletableFuture<MetadataSnapshot> getFencedSnapshot(long minVersion, boolean allowStale);

    /** listener receives new snapshots in order, possibly skipping versions, and must not block. */
    void addSnapshotListener(Consumer<MetadataSnapshot> listener);

    /** Sets the one listener, which also receives the records replayed since the start. It must not block. */
    void setDeletionListener(Consumer<FileDeletion> listener);

    /**
     * Completes once no recovery can undo snapshot, its aborts included. It has no timeout, and is cancelled if this worker
     * leaves the history of snapshot. Dependent stages must not block.
     */
    CompletableFuture<Void> waitUntilDurable(MetadataSnapshot snapshot);

    /**
     * Completes once getFencedSnapshot shows every commit that has ended with STATEMENT_COMPLETION_UNKNOWN and that will take
     * effect, or whose client has disconnected, with the version of the last one that it may have omitted after that.
     * It needs the catalog, and fails within timeout. The default suits a service whose commits never have that outcome.
     */
    default CompletableFuture<Long> waitForOverdueCommits(Duration timeout) {
        return CompletableFuture.completedFuture(0L);
    }

    /** Returns an id for a new schema, relation or role. */
    int allocateObjectId(Duration timeout);

    /**
     * Opens a write and returns its id for FileIds.createFileId. commitChanges or abortWrite must close it.
     *
     * @param sync whether the write is expected to commit with sync
     * @param isTemporary as in Operation.BeginWrite
     */
    long beginWrite(boolean sync, boolean isTemporary, Duration timeout);

    /**
     * Applies changes atomically and exactly once, and closes writeIds, whose files outside changes are then deleted.
     * After STATEMENT_COMPLETION_UNKNOWN the commit may or may not be applied; any other error aborts writeIds.
     *
     * @param writeIds must include the write of every new file
     * @param sync whether to return only once every coordinator's later queries see the commit
     * @param timeout a large commit gets more, in proportion to its size
     */
    CommitResult commitChanges(List<? extends Change> changes, List<Long> writeIds, boolean sync, Duration timeout);

    /** @param client null for a commit of maintenance */
    default CommitResult commitChanges(
            List<? extends Change> changes,
            List<Long> writeIds,
            boolean sync,
            @Nullable CommitClient client,
            Duration timeout) {
        return commitChanges(changes, writeIds, sync, timeout);
    }

    /** Announces changes that an open transaction will commit, so that their files stay replicated meanwhile. Never blocks. */
    default void announceChanges(List<? extends Change> changes) {}

    /** Suspends the catalog's write timeout for writeId until abortWrite, while this worker is reachable. Never blocks. */
    default void retainWrite(long writeId) {}

    /** Whether this worker is connected to the catalog's leader. */
    default boolean isCatalogReachable() {
        return true;
    }

    /** Returns for about how long this worker has heard no leader that has a majority of the witnesses. Never blocks. */
    default long getCommitOutageNanos() {
        return 0;
    }

    /** Whether this worker's last attempt to store its metadata has failed. */
    default boolean hasStorageFailed() {
        return false;
    }

    /** Whether this worker's metadata cannot advance, because a write to its disk has not returned for seconds. */
    default boolean isStorageBlocked() {
        return false;
    }

    /** Returns the workers that hold an announced file. They change when repair moves the files of a retained write. */
    default Optional<List<String>> findHolders(long fileId) {
        return Optional.empty();
    }

    /** Aborts the write in the background, unless it has been committed. Never blocks or throws. */
    void abortWrite(long writeId);

    default int allocateObjectId() {
        return allocateObjectId(TIMEOUT);
    }

    default long beginWrite() {
        return beginWrite(true, false, TIMEOUT);
    }

    default CommitResult commitChanges(List<? extends Change> changes, List<Long> writeIds, boolean sync) {
        return commitChanges(changes, writeIds, sync, TIMEOUT);
    }
}
