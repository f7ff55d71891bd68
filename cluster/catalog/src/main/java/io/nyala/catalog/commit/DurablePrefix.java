package io.nyala.catalog.commit;

import io.nyala.metadata.proto.CommitResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The prefix of the log that precedes a commit which this leader has acknowledged. A recovery keeps only commits, so
 * an abort, a write id or the start of an epoch is durable only within that prefix. Confined to the control loop.
 */
final class DurablePrefix {
    /** The least number of write ids that Operation.StartEpoch skips, which the format of the log fixes. */
    private static final int SKIPPED_WRITE_ID_COUNT = 1024;

    private final Supplier<CompletableFuture<CommitResponse>> emptyCommitSender;
    private final Executor scheduler;
    private CompletableFuture<CommitResponse> runningCommit =
            CompletableFuture.completedFuture(CommitResponse.getDefaultInstance());
    private long version;
    private long writeIdLimit;

    /** @param emptyCommitSender extends the prefix when no client's commit has */
    DurablePrefix(Supplier<CompletableFuture<CommitResponse>> emptyCommitSender, Executor scheduler) {
        this.emptyCommitSender = emptyCommitSender;
        this.scheduler = scheduler;
    }

    /** baseVersion and baseNextWriteId are those of a state that precedes an acknowledged commit. */
    void recordCommit(long baseVersion, long baseNextWriteId) {
        version = Math.max(version, baseVersion);
        writeIdLimit = Math.max(writeIdLimit, baseNextWriteId + SKIPPED_WRITE_ID_COUNT);
    }

    /** Runs action once the prefix includes minVersion, or returns the response of an empty commit that was not applied. */
    CompletableFuture<CommitResponse> runWhenVersionIsDurable(
            long minVersion, Supplier<CompletableFuture<CommitResponse>> action) {
        return runWhenTrue(() -> version >= minVersion, action);
    }

    /** As runWhenVersionIsDurable, once every possible later epoch starts above writeId. */
    CompletableFuture<CommitResponse> runWhenWriteIdIsUnique(
            long writeId, Supplier<CompletableFuture<CommitResponse>> action) {
        return runWhenTrue(() -> writeId < writeIdLimit, action);
    }

    private CompletableFuture<CommitResponse> runWhenTrue(
            BooleanSupplier condition, Supplier<CompletableFuture<CommitResponse>> action) {
        if (condition.getAsBoolean()) {
            return action.get();
        }
        if (runningCommit.isDone()) {
            runningCommit = emptyCommitSender.get();
        }
        return runningCommit.thenComposeAsync(
                response -> response.getOutcome() == CommitResponse.Outcome.OUTCOME_APPLIED
                        ? runWhenTrue(condition, action)
                        : CompletableFuture.completedFuture(response),
                scheduler);
    }
}
