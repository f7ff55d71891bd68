package io.nyala.coordinator.transaction;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's calls to the catalog. Those of one statement and of its implicit commit share one timeout with the fence, so
 * that a series of outages cannot add up. Time spent executing counts only during an outage of the catalog or the witnesses. Confined to the session's thread.
 */
public final class CatalogCalls {
    /** With the second for which a commit waits for the local replica, this stays below the promised 15 s. */
    private static final Duration STATEMENT_TIMEOUT = Duration.ofMillis(13_500);

    /** A failed attempt may have waited 7.5 s for a silent worker. This still covers the election of a catalog leader. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    /** After a shorter wait the fence keeps its own timeout, whose error names the silent nodes. */
    private static final Duration MIN_NOTABLE_WAIT = Duration.ofMillis(100);

    /** For the calls that need no witnesses, and for a definite refusal of the others. */
    private static final Duration MIN_OUTAGE_TIMEOUT = Duration.ofSeconds(1);

    private final MetadataService metadata;
    private final BooleanSupplier isSyncMode;
    private final Runnable cancellationCheck;
    private final MonotonicClock clock;
    private long waitedNanos;
    private long statementStartNanos;

    public CatalogCalls(
            MetadataService metadata, BooleanSupplier isSyncMode, Runnable cancellationCheck, MonotonicClock clock) {
        this.cancellationCheck = cancellationCheck;
        this.isSyncMode = isSyncMode;
        this.metadata = metadata;
        this.clock = clock;
        statementStartNanos = clock.getNanos();
    }

    public long beginWrite() {
        return beginWrite(false);
    }

    /** @param isTemporary whether the write's files are for a temporary table */
    public long beginWrite(boolean isTemporary) {
        return beginWriteWithin(isTemporary, MetadataService.TIMEOUT);
    }

    /** Returns the source of the write ids of one query's attempts. */
    public LongSupplier createWriteOpener(BooleanSupplier isTemporary) {
        AtomicBoolean isRetry = new AtomicBoolean();
        return () -> beginWriteWithin(
                isTemporary.getAsBoolean(), isRetry.getAndSet(true) ? RETRY_TIMEOUT : MetadataService.TIMEOUT);
    }

    public int allocateObjectId() {
        return callBeforeCommit(metadata::allocateObjectId, _ -> {});
    }

    public CommitResult commitChanges(List<? extends Change> changes, List<Long> writeIds, boolean sync) {
        return commitChanges(changes, writeIds, sync, null);
    }

    public CommitResult commitChanges(
            List<? extends Change> changes, List<Long> writeIds, boolean sync, @Nullable CommitClient client) {
        Duration remaining = STATEMENT_TIMEOUT.minusNanos(Math.min(waitedNanos, MetadataService.TIMEOUT.toNanos()));
        long startNanos = clock.getNanos();
        try {
            return metadata.commitChanges(
                    changes, writeIds, sync, client, limitByOutage(findMinimum(remaining, MetadataService.TIMEOUT)));
        } finally {
            recordWait(clock.getNanos() - startNanos);
        }
    }

    MetadataSnapshot awaitSnapshot(long minVersion) {
        MetadataSnapshot snapshot = metadata.getSnapshot();
        return snapshot.getVersion() >= minVersion ? snapshot : awaitFencedSnapshot(minVersion);
    }

    public MetadataSnapshot awaitFencedSnapshot(long minVersion) {
        long startNanos = clock.getNanos();
        try {
            return Futures.awaitResult(
                    limitLaterFence(metadata.getFencedSnapshot(minVersion, false)), cancellationCheck);
        } finally {
            recordWait(clock.getNanos() - startNanos);
        }
    }

    /** Turns a failure of this process after a commit was sent, which says nothing about that commit, into 40003. */
    public static NyalaException qualifyLocalFailure(NyalaException error) {
        if (!(error.getCause() instanceof OutOfMemoryError)
                && !error.hasKind(ErrorKind.STACK_OVERFLOW)
                && (!error.hasKind(ErrorKind.BUG) || error.getCause() == null)) {
            return error;
        }
        return new NyalaException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the commit may or may not take effect, because the worker failed meanwhile: " + error.getMessage(),
                error);
    }

    /** Returns fence, or a copy that fails when the statement's earlier waits have left it too little of its own timeout. */
    public <T> CompletableFuture<T> limitFence(CompletableFuture<T> fence) {
        return limitFence(fence, waitedNanos);
    }

    /** Like limitFence, for a write that has run or waited, and which the current outage may have stalled meanwhile. */
    public <T> CompletableFuture<T> limitLaterFence(CompletableFuture<T> fence) {
        return limitFence(
                fence,
                Math.max(
                        waitedNanos,
                        MetadataService.TIMEOUT
                                .minus(limitByOutage(MetadataService.TIMEOUT))
                                .toNanos()));
    }

    private static <T> CompletableFuture<T> limitFence(CompletableFuture<T> fence, long usedNanos) {
        if (fence.isDone() || usedNanos < MIN_NOTABLE_WAIT.toNanos()) {
            return fence;
        }
        CompletableFuture<T> copy = fence.copy();
        CompletableFuture.delayedExecutor(MetadataService.TIMEOUT.toNanos() - usedNanos, TimeUnit.NANOSECONDS)
                .execute(() -> copy.completeExceptionally(new NyalaException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "the catalog service and the witnesses did not answer within the statement's %d s"
                                .formatted(MetadataService.TIMEOUT.toSeconds()))));
        return copy;
    }

    public void beginStatement() {
        statementStartNanos = clock.getNanos();
        resetWait();
    }

    /** Renews the statement's timeout, except during an outage. */
    public void resetWait() {
        waitedNanos = 0;
    }

    public long getWaitedNanos() {
        return waitedNanos;
    }

    public void recordWait(long nanos) {
        waitedNanos += nanos;
    }

    private long beginWriteWithin(boolean isTemporary, Duration maxTimeout) {
        boolean sync = isSyncMode.getAsBoolean();
        return callBeforeCommit(
                timeout -> metadata.beginWrite(sync, isTemporary, findMinimum(timeout, maxTimeout)),
                metadata::abortWrite);
    }

    /**
     * Ends before STATEMENT_TIMEOUT, since a commit that had no time left would have an unknown outcome.
     *
     * @param releaser receives the result of a call that has outlived the statement's cancellation
     */
    private <T> T callBeforeCommit(Function<Duration, T> call, Consumer<T> releaser) {
        long startNanos = clock.getNanos();
        Duration timeout =
                limitByOutage(Duration.ofNanos(Math.max(0, MetadataService.TIMEOUT.toNanos() - waitedNanos)));
        CompletableFuture<T> result =
                CompletableFuture.supplyAsync(() -> call.apply(timeout), Thread::startVirtualThread);
        try {
            return Futures.awaitResult(result, cancellationCheck);
        } catch (NyalaException e) {
            result.thenAccept(releaser);
            throw e;
        } finally {
            recordWait(clock.getNanos() - startNanos);
        }
    }

    /** The fault behind an outage has usually stalled the statement's fragments and copies too, or the holder of its lock. */
    private Duration limitByOutage(Duration timeout) {
        long overlapNanos = Math.min(clock.getNanos() - statementStartNanos, metadata.getCommitOutageNanos());
        Duration remaining = STATEMENT_TIMEOUT.minusNanos(overlapNanos);
        return findMinimum(timeout, remaining.compareTo(MIN_OUTAGE_TIMEOUT) < 0 ? MIN_OUTAGE_TIMEOUT : remaining);
    }

    private static Duration findMinimum(Duration first, Duration second) {
        return first.compareTo(second) < 0 ? first : second;
    }
}
