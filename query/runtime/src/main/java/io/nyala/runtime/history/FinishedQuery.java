package io.nyala.runtime.history;

import io.nyala.common.NyalaException;
import io.nyala.common.ServiceSteps;
import io.nyala.plan.PlanPrinter;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.proto.QueryRecord;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A statement that has ended. Late reports of workers and the failure of its commit still change its row. Thread-safe. */
public final class FinishedQuery {
    private static final Duration LATE_REPORT_TIMEOUT = Duration.ofSeconds(1);

    /** A write of a longer transaction is recorded without the outcome of its commit. */
    public static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(20);

    private static final int MAX_PROFILE_LINE_COUNT = 200;
    private static final int OVERHEAD_BYTES = 500;
    private static final int BYTES_PER_NAME = 80;

    private final long endNanos = System.nanoTime();
    private volatile QueryRecord record;
    private volatile boolean awaitsCommit;

    /** A slow statement keeps its plan for createRecord. */
    private final boolean isSlow;

    private volatile @Nullable SoftReference<ExecutedPlan> plan;

    FinishedQuery(
            QueryRecord record, boolean awaitsCommit, boolean isSlow, @Nullable SoftReference<ExecutedPlan> plan) {
        this.record = record;
        this.awaitsCommit = awaitsCommit;
        this.isSlow = isSlow;
        this.plan = plan;
    }

    public QueryInfo getInfo() {
        return record.getInfo();
    }

    public long estimateHeapBytes() {
        return OVERHEAD_BYTES
                + (long) getInfo().getText().length()
                + getInfo().getErrorMessage().length()
                + record.getApplicationName().length()
                + (long) BYTES_PER_NAME * record.getTableNamesCount();
    }

    /** Whether the row is unlikely to change again. */
    public boolean isFinal() {
        return System.nanoTime() - endNanos > (awaitsCommit ? COMMIT_TIMEOUT : LATE_REPORT_TIMEOUT).toNanos();
    }

    /** Formats the profile of a slow statement, and so is not for a session's thread. */
    public QueryRecord createRecord() {
        return Optional.ofNullable(isSlow ? plan : null)
                .map(SoftReference::get)
                .map(slowQuery -> ServiceSteps.callStep(
                        () -> formatProfile(slowQuery),
                        failure -> "The profile cannot be printed: "
                                + NyalaException.from(failure).getMessage()))
                .map(profile -> record.toBuilder().setProfile(profile).build())
                .orElse(record);
    }

    boolean awaitsCommit() {
        return awaitsCommit;
    }

    synchronized void updateInfo(UnaryOperator<QueryInfo.Builder> update) {
        record = record.toBuilder().setInfo(update.apply(getInfo().toBuilder())).build();
    }

    @Nullable
    SoftReference<ExecutedPlan> getPlan() {
        return plan;
    }

    synchronized void replacePlan(@Nullable SoftReference<ExecutedPlan> newPlan) {
        plan = plan == null ? null : newPlan;
    }

    /** Forgets the plan, unless the statement was slow. */
    synchronized void releasePlan() {
        plan = isSlow ? plan : null;
    }

    /** @param error null unless the commit has failed */
    void recordTransactionEnd(@Nullable NyalaException error) {
        if (error != null) {
            updateInfo(info -> info.getSqlState().isEmpty() ? TrackedQuery.setError(info, error) : info);
        }
        awaitsCommit = false;
    }

    private static String formatProfile(ExecutedPlan query) {
        return PlanPrinter.formatPlan(
                        query.plan(), Objects.requireNonNullElse(query.profile(), PlanPrinter.Annotations.NONE))
                .stream()
                .limit(MAX_PROFILE_LINE_COUNT)
                .map(QueryHistory::truncateText)
                .collect(Collectors.joining("\n"));
    }
}
