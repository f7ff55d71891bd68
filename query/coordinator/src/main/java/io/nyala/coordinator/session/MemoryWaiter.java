package io.nyala.coordinator.session;

import io.nyala.coordinator.transaction.Transaction;
import io.nyala.runtime.admission.FairQuota;
import io.nyala.runtime.attempt.QueryRunner;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.setting.ResourceGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes a session wait for the memory of a FairQuota. Confined to the session's thread. */
final class MemoryWaiter implements SessionMemory.Acquirer {
    /** The holders of the memory may wait for this session, and no detection of deadlocks sees that. */
    private static final Duration URGENT_TIMEOUT = Duration.ofMinutes(5);

    private static final long POLL_MILLIS = 1000;

    private final Session session;
    private @Nullable StatementContext statement;

    MemoryWaiter(Session session) {
        this.session = session;
    }

    /** Runs step, in which a wait shows context as queued. */
    <T> T runTracked(StatementContext context, Supplier<T> step) {
        StatementContext outerStatement = statement;
        statement = context;
        try {
            return step.get();
        } finally {
            statement = outerStatement;
        }
    }

    @Override
    public boolean acquireBytes(FairQuota.Account account, long totalBytes) {
        int groupId = ResourceGroup.resolveForRole(
                        session.getServices().metadata().getSnapshot(), session.getRoleId())
                .createOwner(session.getRoleId())
                .groupId();
        boolean isUrgent = isAwaited();
        CompletableFuture<Void> grant = account.growTo(totalBytes, groupId, isUrgent);
        long deadlineNanos = System.nanoTime() + (isUrgent ? URGENT_TIMEOUT : QueryRunner.MAX_QUERY_TIME).toNanos();
        while (!grant.isDone() && System.nanoTime() - deadlineNanos < 0) {
            awaitGrant(grant.copy().completeOnTimeout(null, POLL_MILLIS, TimeUnit.MILLISECONDS));
            if (!isUrgent && !grant.isDone() && isAwaited()) {
                isUrgent = true;
                grant = account.growTo(totalBytes, groupId, true);
                deadlineNanos = System.nanoTime() + URGENT_TIMEOUT.toNanos();
            }
        }
        return grant.isDone();
    }

    /** Whether the holders of the memory may be waiting for this session: for its locks, or for its shared commit. */
    private boolean isAwaited() {
        Transaction transaction = session.findTransaction();
        return session.getChannel().getProcessId() == QueryHistory.UNLISTED_PROCESS_ID
                || (transaction != null && transaction.getOpenWrites().hasAwaitedLock());
    }

    private void awaitGrant(CompletableFuture<Void> grant) {
        StatementContext context = statement;
        if (context == null) {
            // A holder of the memory may need the slot to parse its next statement.
            session.getThrottle().releaseSlot();
            session.awaitGrant(grant);
            return;
        }
        TrackedQuery query = context.getTrackedQuery();
        long startNanos = System.nanoTime();
        query.updateInfo(
                info -> info.setState("queued").setQueueReason("other statements hold the memory of its coordinator"));
        try {
            context.awaitResult(grant);
        } finally {
            query.updateInfo(info -> info.setState("running")
                    .setQueueReason("")
                    .setQueuedNanos(info.getQueuedNanos() + System.nanoTime() - startNanos));
        }
    }
}
