package io.nyala.catalog.commit;

import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The commits that a leader has accepted and not yet answered. Confined to the control loop, except for recordAppend. */
final class PendingCommits {
    /** A commit that takes this long to become stable has met an outage, during which its client may have given up. */
    private static final long MIN_OUTAGE_NANOS = Duration.ofSeconds(2).toNanos();

    private final Map<CommitRequest, Long> appendNanosByRequest = Collections.synchronizedMap(new IdentityHashMap<>());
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
                answer -> overdueVersion = Math.max(
                        overdueVersion, clock.isExpired(request) || hasMetOutage(request) ? answer.getVersion() : 0),
                controlLoop);
        requestsByResponse.put(recordedResponse, request);
        recordedResponse.whenCompleteAsync(
                (_, _) -> {
                    requestsByResponse.remove(recordedResponse);
                    appendNanosByRequest.remove(request);
                },
                controlLoop);
    }

    /** Call before RecentWrites decides about request, so that a concurrent barrier either refuses it or waits for it. */
    void recordAppend(CommitRequest request) {
        if (request.hasClientOrder()) {
            appendNanosByRequest.put(request, clock.getNanos());
        }
    }

    /** Returns the version of the last commit that may have become stable after its client had given up. */
    long getOverdueVersion() {
        return overdueVersion;
    }

    /** Completes once the commits are answered whose senders may have reported an unknown outcome by now, or whose clients may have disconnected. */
    CompletableFuture<Void> waitForOverdueCommits() {
        return CompletableFuture.allOf(requestsByResponse.entrySet().stream()
                .filter(commit -> !commit.getValue().hasDeadline()
                        || clock.isExpired(commit.getValue())
                        || mayBeAbandoned(commit.getValue()))
                .map(Map.Entry::getKey)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Whether request is in the log, and its client is not known to be connected. */
    private boolean mayBeAbandoned(CommitRequest request) {
        return appendNanosByRequest.containsKey(request)
                && clock.getNanos() - request.getClientOrder().getConnectedNanos() >= 0;
    }

    private boolean hasMetOutage(CommitRequest request) {
        long nowNanos = clock.getNanos();
        return mayBeAbandoned(request)
                && nowNanos - appendNanosByRequest.getOrDefault(request, nowNanos) >= MIN_OUTAGE_NANOS;
    }
}
