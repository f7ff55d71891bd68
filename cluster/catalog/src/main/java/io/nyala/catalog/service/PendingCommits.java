package io.nyala.catalog.service;

import io.nyala.metadata.proto.CommitRequest;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The commits that a leader has accepted and not yet answered. Confined to the control loop. */
final class PendingCommits {
    private final IdentityHashMap<CompletableFuture<?>, CommitRequest> requestsByResponse = new IdentityHashMap<>();
    private final ReplicaClock clock;
    private final Executor controlLoop;

    PendingCommits(ReplicaClock clock, Executor controlLoop) {
        this.clock = clock;
        this.controlLoop = controlLoop;
    }

    void addCommit(CommitRequest request, CompletableFuture<?> response) {
        if (request.getCommitId() != 0 && !response.isDone()) {
            requestsByResponse.put(response, request);
            response.whenCompleteAsync((_, _) -> requestsByResponse.remove(response), controlLoop);
        }
    }

    /** Completes once the commits whose senders may have reported an unknown outcome by now are answered. */
    CompletableFuture<Void> waitForOverdueCommits() {
        return CompletableFuture.allOf(requestsByResponse.entrySet().stream()
                .filter(commit -> !commit.getValue().hasDeadline() || clock.isExpired(commit.getValue()))
                .map(Map.Entry::getKey)
                .toArray(CompletableFuture<?>[]::new));
    }
}
