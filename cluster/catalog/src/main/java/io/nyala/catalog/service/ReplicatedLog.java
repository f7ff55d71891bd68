package io.nyala.catalog.service;

import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.metadata.Change;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.state.ChangeWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The consensus underneath a CatalogStore. Futures may complete on any thread. */
public interface ReplicatedLog {
    /** Commits and applies entry. After a failure the entry may still be applied. */
    CompletableFuture<CommitResponse> appendEntry(CatalogEntry entry);

    /** Completes once the local store has every entry that was committed before this call. */
    CompletableFuture<Void> awaitLinearizableRead();

    /** Returns the term in which this replica leads and has applied all earlier terms' entries, or 0. */
    long getLeaderTerm();

    /** Whether a majority of the replicas has compared its log with all others, which only the loss of all disks defeats. */
    boolean isTrusted();

    default CompletableFuture<CommitResponse> appendCommit(CommitRequest request) {
        return appendEntry(CatalogEntry.newBuilder()
                .setFormatVersion(CatalogStore.ENTRY_FORMAT_VERSION)
                .setCommit(request.toByteString())
                .build());
    }

    /** Commits bookkeeping that is harmless to apply twice. */
    default CompletableFuture<CommitResponse> appendOperations(List<? extends Change> operations) {
        return appendCommit(CommitRequest.newBuilder()
                .setChanges(ChangeWriter.encodeChanges(operations))
                .build());
    }
}
