package io.nyala.catalog.commit;

import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The commits that a leader has accepted and not yet answered. Confined to the control loop. */
final class PendingCommits {
    private final IdentityHashMap<CompletableFuture<?>, CommitRequest> requestsByResponse = new IdentityHashMap<>();
    private final ReplicaClock clock;
    private final Executor controlLoop;
    private long overdueVersion;

    /** @param inheritedVersion the last commit of earlier leaders, whose deadlines are unknown */
    PendingCommits(ReplicaClock clock, Executor controlLoop, long inheritedVersion) {
        this.clock = clock;
        this.controlLoop = controlLoop;
        overdueVersion = inheritedVersion;
    }

    void addCommit(CommitRequest request, CompletableFuture<CommitResponse> response) {
        if (request.getCommitId() == 0 || response.isDone()) {
            return;
        }
        CompletableFuture<?> recordedResponse = response.thenAcceptAsync(
                answer -> overdueVersion = Math.max(overdueVersion, clock.isExpired(request) ? answer.getVersion() : 0),
                controlLoop);
        requestsByResponse.put(recordedResponse, request);
        recordedResponse.whenCompleteAsync((_, _) -> requestsByResponse.remove(recordedResponse), controlLoop);
    }

    /** Returns the version of the last commit that may have become stable after its deadline. */
    long getOverdueVersion() {
        return overdueVersion;
    }

    /** Completes once the commits whose senders may have reported an unknown outcome by now are answered. */
    CompletableFuture<Void> waitForOverdueCommits() {
        return CompletableFuture.allOf(requestsByResponse.entrySet().stream()
                .filter(commit -> !commit.getValue().hasDeadline() || clock.isExpired(commit.getValue()))
                .map(Map.Entry::getKey)
                .toArray(CompletableFuture<?>[]::new));
    }
}
