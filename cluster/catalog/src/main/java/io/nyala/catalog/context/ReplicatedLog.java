package io.nyala.catalog.context;

import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.metadata.Change;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The consensus underneath a CatalogStore. Futures may complete on any thread. */
public interface ReplicatedLog {
    /**
     * Commits and applies entry. After a failure the entry may still be applied, unless precondition has returned false.
     *
     * @param precondition is tested on any thread, atomically with giving entry its index in the log
     */
    CompletableFuture<CommitResponse> appendEntry(CatalogEntry entry, BooleanSupplier precondition);

    /** Completes once the local store has every entry that was committed before this call. */
    CompletableFuture<Void> awaitLinearizableRead();

    /** Returns the term in which this replica leads and has applied all earlier terms' entries, or 0. */
    long getLeaderTerm();

    /** Whether this replica leads, or has recently heard from a leader. */
    boolean hasLeader();

    /** Returns the state of every replica, by address. For a leader, those that do not follow it are SILENT. */
    Map<String, RecoveryState> getReplicaStates();

    /** Returns the highest feature level that every replica is known to support. */
    int getCommonFeatureLevel();

    /** Whether this replica's state is CONTINUOUS. */
    boolean isCaughtUp();

    /** Whether this replica's directory is a copy of the one that it last used, and it has not caught up since. */
    boolean isCopy();

    /** Call when this replica starts to serve. */
    void markCaughtUp();

    /** Completes once every replica has every entry that was committed before this call, and fails after a timeout. */
    CompletableFuture<Void> awaitFullReplication();

    /** Keeps state on this replica's disk, and raises an alert. Call before an entry replaces it by another history. */
    CompletableFuture<Void> archiveState(MetadataState state);

    /** Moves blobs to this replica's disk, if it has one, once they take too much heap. May block. */
    default void limitHeap(List<Blob> blobs) {}

    default CompletableFuture<CommitResponse> appendCommit(CommitRequest request) {
        return appendCommit(request, () -> true);
    }

    default CompletableFuture<CommitResponse> appendCommit(CommitRequest request, BooleanSupplier precondition) {
        return appendEntry(CatalogStore.createEntry(request, CatalogStore.ENTRY_FORMAT_VERSION), precondition);
    }

    /** Commits bookkeeping that is harmless to apply twice. */
    default CompletableFuture<CommitResponse> appendOperations(List<? extends Change> operations) {
        return appendEntry(CatalogStore.createEntry(operations), () -> true);
    }
}
