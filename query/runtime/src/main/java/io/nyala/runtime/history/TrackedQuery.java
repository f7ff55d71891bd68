package io.nyala.runtime.history;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.plan.DistributedPlan;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.proto.QueryRecord;
import java.lang.ref.SoftReference;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One statement's row of system.queries, and its cancellation signal. Thread-safe. */
public final class TrackedQuery {
    private final QueryHistory history;

    @GuardedBy("this")
    private final QueryInfo.Builder info;

    @GuardedBy("this")
    private final QueryRecord.Builder record = QueryRecord.newBuilder();

    private final String queryId;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<NyalaException> cancellationFuture = new CompletableFuture<>();
    private final Set<String> suspectNames = ConcurrentHashMap.newKeySet();
    private @Nullable AttemptProfile progress;
    private volatile boolean isWrite;

    /** Soft, because a plan can hold the rows of a large VALUES list. */
    @GuardedBy("this")
    private @Nullable SoftReference<ExecutedPlan> lastPlan;

    @GuardedBy("this")
    private @Nullable FinishedQuery finished;

    TrackedQuery(QueryHistory history, QueryInfo.Builder info) {
        this.history = history;
        this.info = info;
        this.queryId = info.getQueryId();
    }

    public String getQueryId() {
        return queryId;
    }

    /** Returns the mutable set of the workers that the statement's queries have found silent. */
    public Set<String> getSuspectNames() {
        return suspectNames;
    }

    public long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    public synchronized void updateInfo(Consumer<QueryInfo.Builder> update) {
        update.accept(info);
    }

    /** Changes the columns that only system.query_history has. */
    public synchronized void updateRecord(Consumer<QueryRecord.Builder> update) {
        update.accept(record);
    }

    /** Announces a call of QueryHistory.recordTransactionEnd. */
    public void markWrite() {
        isWrite = true;
    }

    /** Returns null if it has been called before. Later reports change the result. */
    synchronized @Nullable FinishedQuery createFinishedQuery(long slowStatementNanos) {
        if (finished != null) {
            return null;
        }
        QueryInfo row = getInfo();
        finished = new FinishedQuery(
                record.setInfo(row).build(),
                isWrite && row.getSqlState().isEmpty(),
                row.getElapsedNanos() >= slowStatementNanos,
                lastPlan);
        return finished;
    }

    synchronized @Nullable SoftReference<ExecutedPlan> getPlan() {
        return lastPlan;
    }

    public synchronized QueryInfo getInfo() {
        QueryInfo current = info.setElapsedNanos(getElapsedNanos()).build();
        return progress == null
                ? current
                : progress.addTotals(current.toBuilder()).build();
    }

    /** Keeps the running plan, with its latest sample if there is one. That sample remains if the statement fails. */
    public synchronized void recordProgress(DistributedPlan plan, @Nullable AttemptProfile sample) {
        progress = sample;
        lastPlan = new SoftReference<>(new ExecutedPlan(plan, sample));
    }

    /** Adds the totals of a plan that has succeeded. A statement may run several. lateReports updates them. */
    public void recordSuccess(DistributedPlan plan, AttemptProfile profile, @Nullable ProfileCollector lateReports) {
        synchronized (this) {
            progress = null;
            profile.addTotals(info);
            lastPlan = new SoftReference<>(new ExecutedPlan(plan, profile));
        }
        if (lateReports != null) {
            AtomicReference<AttemptProfile> counted = new AtomicReference<>(profile);
            lateReports.setListener(current -> replaceProfile(counted.getAndSet(current), current));
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized void replaceProfile(AttemptProfile previous, AttemptProfile current) {
        ExecutedPlan executed = lastPlan == null ? null : lastPlan.get();
        if (executed != null && executed.profile() == previous) {
            lastPlan = new SoftReference<>(new ExecutedPlan(executed.plan(), current));
        }
        if (finished == null) {
            current.replaceTotals(previous, info);
        } else {
            finished.updateInfo(row -> current.replaceTotals(previous, row));
            finished.replacePlan(lastPlan);
        }
    }

    /** Makes the statement fail with cause at its next check. The first cause wins. */
    public void cancelQuery(NyalaException cause) {
        cancellationFuture.complete(cause);
    }

    /** Completes with the cause of cancellation, and never if there is none. */
    public CompletableFuture<NyalaException> getCancellationFuture() {
        return cancellationFuture;
    }

    public void checkCancellation() {
        if (cancellationFuture.isDone()) {
            throw cancellationFuture.join();
        }
    }

    /** Moves the statement to the recent queries. error is null if it succeeded. */
    public void finishQuery(@Nullable NyalaException error) {
        updateInfo(row -> {
            if (error == null) {
                row.setState("finished");
            } else {
                setError(row, error);
            }
        });
        history.retireQuery(this);
    }

    static QueryInfo.Builder setError(QueryInfo.Builder row, NyalaException error) {
        return row.setState(error.hasKind(ErrorKind.CANCELLATION) ? "canceled" : "failed")
                .setSqlState(error.getSqlState().getCode())
                // The message may quote an external value. The client also gets a space for its zero byte.
                .setErrorMessage(QueryHistory.truncateText(error.getMessage()).replace('\0', ' '));
    }
}
