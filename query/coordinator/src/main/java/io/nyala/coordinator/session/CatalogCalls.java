package io.nyala.coordinator.session;

import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * A session's calls to the catalog. Those of one statement and of its implicit commit share one timeout with the fence, so
 * that a series of outages cannot add up. Time spent executing does not count. Confined to the session's thread.
 */
public final class CatalogCalls {
    /** With the second for which a commit waits for the local replica, this stays below the promised 15 s. */
    private static final Duration STATEMENT_TIMEOUT = Duration.ofMillis(13_500);

    /** A failed attempt may have waited 7.5 s for a silent worker. This still covers the election of a catalog leader. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final MetadataService metadata;
    private final BooleanSupplier isSyncMode;
    private final MonotonicClock clock;
    private long waitedNanos;

    CatalogCalls(MetadataService metadata, BooleanSupplier isSyncMode, MonotonicClock clock) {
        this.isSyncMode = isSyncMode;
        this.metadata = metadata;
        this.clock = clock;
    }

    public long beginWrite() {
        return callBeforeCommit(timeout -> metadata.beginWrite(isSyncMode.getAsBoolean(), timeout));
    }

    /** Returns the source of the write ids of one query's attempts. */
    LongSupplier createWriteOpener() {
        AtomicBoolean isRetry = new AtomicBoolean();
        return () -> isRetry.getAndSet(true)
                ? callBeforeCommit(
                        timeout -> metadata.beginWrite(isSyncMode.getAsBoolean(), findMinimum(timeout, RETRY_TIMEOUT)))
                : beginWrite();
    }

    int allocateObjectId() {
        return callBeforeCommit(metadata::allocateObjectId);
    }

    CommitResult commitChanges(List<? extends Change> changes, List<Long> writeIds, boolean sync) {
        Duration remaining = STATEMENT_TIMEOUT.minusNanos(Math.min(waitedNanos, MetadataService.TIMEOUT.toNanos()));
        return metadata.commitChanges(changes, writeIds, sync, findMinimum(remaining, MetadataService.TIMEOUT));
    }

    /** Turns a failure of this process after a commit was sent, which says nothing about that commit, into 40003. */
    static NyalaException qualifyLocalFailure(NyalaException error) {
        if (!(error.getCause() instanceof OutOfMemoryError)
                && error.getSqlState() != SqlState.STATEMENT_TOO_COMPLEX
                && (error.getSqlState() != SqlState.INTERNAL_ERROR || error.getCause() == null)) {
            return error;
        }
        return new NyalaException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the commit may or may not take effect, because the worker failed meanwhile: " + error.getMessage(),
                error);
    }

    void beginStatement() {
        waitedNanos = 0;
    }

    void recordWait(long nanos) {
        waitedNanos += nanos;
    }

    /** Ends before STATEMENT_TIMEOUT, since a commit that had no time left would have an unknown outcome. */
    private <T> T callBeforeCommit(Function<Duration, T> call) {
        long startNanos = clock.getNanos();
        try {
            return call.apply(Duration.ofNanos(Math.max(0, MetadataService.TIMEOUT.toNanos() - waitedNanos)));
        } finally {
            recordWait(clock.getNanos() - startNanos);
        }
    }

    private static Duration findMinimum(Duration first, Duration second) {
        return first.compareTo(second) < 0 ? first : second;
    }
}
