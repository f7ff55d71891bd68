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
import java.util.concurrent.atomic.AtomicLong;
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

    /** Whether info has the processor time of the attempt that progress is a sample of. */
    @GuardedBy("this")
    private boolean isProgressCharged;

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
        if (progress == null) {
            return current;
        }
        QueryInfo.Builder row = progress.addTotals(current.toBuilder());
        return (isProgressCharged ? row.setCpuNanos(current.getCpuNanos()) : row).build();
    }

    /** Keeps the running plan, with its latest sample if there is one. That sample remains if the statement fails. */
    public synchronized void recordProgress(DistributedPlan plan, @Nullable AttemptProfile sample) {
        progress = sample;
        isProgressCharged = false;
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

    /** Charges the processor time of an attempt whose result is not used, as its reports arrive. They also replace its sample. */
    public void recordDiscardedAttempt(ProfileCollector collector, boolean isSampled) {
        AtomicReference<@Nullable AttemptProfile> shown = new AtomicReference<>();
        synchronized (this) {
            isProgressCharged |= isSampled;
            shown.set(isSampled ? progress : null);
        }
        AtomicLong chargedNanos = new AtomicLong();
        collector.setListener(current -> {
            long addedNanos = current.sumCpuNanos() - chargedNanos.getAndSet(current.sumCpuNanos());
            updateTotals(
                    shown.get() == null ? current : shown.getAndSet(current),
                    current,
                    row -> row.setCpuNanos(row.getCpuNanos() + addedNanos));
        });
    }

    private void replaceProfile(AttemptProfile previous, AttemptProfile current) {
        updateTotals(previous, current, row -> current.replaceTotals(previous, row));
    }

    /** Updates the row, and shows current with the last plan if that has previous. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized void updateTotals(
            @Nullable AttemptProfile previous, AttemptProfile current, Consumer<QueryInfo.Builder> update) {
        ExecutedPlan executed = lastPlan == null ? null : lastPlan.get();
        if (executed != null && executed.profile() == previous) {
            lastPlan = new SoftReference<>(new ExecutedPlan(executed.plan(), current));
        }
        if (finished == null) {
            update.accept(info);
        } else {
            finished.updateInfo(row -> {
                update.accept(row);
                return row;
            });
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
