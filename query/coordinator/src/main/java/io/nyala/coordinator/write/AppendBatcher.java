package io.nyala.coordinator.write;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.relation.RelationHeader;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.runtime.setting.Setting;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the small appends of one worker's sessions share files and commits. An append commits by itself unless another one to
 * its table is running. Otherwise it joins the AppendBatch that starts next. Thread-safe. See journal/streaming-appends.md.
 */
final class AppendBatcher {
    private static final long MAX_APPEND_BYTES = 1 << 20;
    private static final long MAX_BATCH_BYTES = 16 << 20;

    /** A statement that has waited longer for the catalog commits alone, since a batch has the least time of its members. */
    private static final long MAX_MEMBER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After this time a batch starts beside the running commits, so that a stalled one does not block it. */
    private static final Executor START_TIMER = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

    /** What the members of a batch have in common: all that its commit verifies, and the limits of its queries. */
    private record Target(
            RelationHeader header,
            String schemaName,
            List<Column> columns,
            Extensions extensions,
            Set<Integer> assignedColumnIds,
            Role role,
            ResourceGroup resourceGroup) {
        static Target of(InsertBuffer buffer, Session session) {

            TableMetadata table = buffer.getTable();
            return new Target(
                    table.getHeader(),
                    buffer.getCommittedSnapshot().getSchemaName(table),
                    table.getColumns(),
                    table.getExtensions(),
                    buffer.getAssignedColumnIds(),
                    buffer.getCommittedSnapshot().findRole(session.getRoleId()).orElseThrow(),
                    session.getResourceGroup());
        }
    }

    /** The commits to one Target. The batcher's monitor guards it. */
    private static final class CommitQueue {
        int runningCount;

        @Nullable
        AppendBatch nextBatch;
    }

    @GuardedBy("this")
    private final Map<Target, CommitQueue> queues = new HashMap<>();

    /** Commits the transaction of context in a batch, or else by itself. */
    void commitTransaction(StatementContext context) {
        Runnable soleCommit = () -> SoleCommit.commitTransaction(context);
        InsertBuffer buffer = findShareableBuffer(context.getSession());
        if (buffer == null) {
            soleCommit.run();
            return;
        }
        Target target = Target.of(buffer, context.getSession());
        AppendBatch batch = joinBatch(target, context.getSession(), buffer);
        if (batch == null) {
            runCommit(target, soleCommit);
        } else if (!batch.awaitCommit(context)) {
            soleCommit.run();
        }
    }

    /** Returns null unless the transaction consists of a few buffered rows of one permanent table. */
    private static @Nullable InsertBuffer findShareableBuffer(Session session) {
        Transaction transaction = session.getTransaction();
        Collection<InsertBuffer> buffers =
                transaction.getPendingChanges().getInsertBuffers().values();
        if (buffers.size() != 1
                || !transaction.getPendingChanges().getChanges().isEmpty()
                || transaction.getPendingChanges().hasConditions()
                || transaction.getOpenWrites().getCount() > 0
                || transaction.getLabels().hasLabel()
                || session.getCatalogCalls().getWaitedNanos() > MAX_MEMBER_WAIT_NANOS) {
            return null;
        }
        InsertBuffer buffer = buffers.iterator().next();
        boolean limitsLockWait = session.getSettings().getMillis(Setting.LOCK_TIMEOUT) > 0
                && PrimaryKey.of(buffer.getTable()).isDefined();
        return buffer.getByteCount() > MAX_APPEND_BYTES
                        || (buffer.getConflictAction() != null && !hasDefaultUpsertSettings(session, buffer))
                        || buffer.getTable().isTemporary()
                        || limitsLockWait
                ? null
                : buffer;
    }

    /** The session of a batch has the login role of its members, and none of their settings. */
    private static boolean hasDefaultUpsertSettings(Session session, InsertBuffer buffer) {
        return session.getSettings().getValue(Setting.DELETION_VECTORS).equals("auto")
                && buffer.getCommittedSnapshot()
                        .findRole(session.getRoleId())
                        .filter(role -> role.name().equals(session.getSettings().getRoleName()))
                        .isPresent();
    }

    /** Returns null, and counts the caller as running, if no commit to target is running. */
    private synchronized @Nullable AppendBatch joinBatch(Target target, Session session, InsertBuffer buffer) {
        CommitQueue queue = queues.computeIfAbsent(target, _ -> new CommitQueue());
        if (queue.runningCount == 0) {
            queue.runningCount++;
            return null;
        }
        AppendBatch batch = queue.nextBatch == null
                ? new AppendBatch(session.getServices(), target.role, target.resourceGroup, buffer)
                : queue.nextBatch;
        if (queue.nextBatch == null) {
            queue.nextBatch = batch;
            START_TIMER.execute(() -> startBatch(target, queue, batch));
        }
        if (batch.addMember(session, buffer) >= MAX_BATCH_BYTES) {
            startBatch(target, queue, batch);
        }
        return batch;
    }

    /** Has no effect if batch has started. */
    private synchronized void startBatch(Target target, CommitQueue queue, AppendBatch batch) {
        if (queue.nextBatch == batch) {
            queue.nextBatch = null;
            queue.runningCount++;
            Thread.ofVirtual().name("append-batch").start(() -> runCommit(target, batch::commitRows));
        }
    }

    private void runCommit(Target target, Runnable commit) {
        try {
            commit.run();
        } finally {
            finishCommit(target);
        }
    }

    private synchronized void finishCommit(Target target) {
        CommitQueue queue = Objects.requireNonNull(queues.get(target));
        queue.runningCount--;
        if (queue.runningCount == 0 && queue.nextBatch != null) {
            startBatch(target, queue, queue.nextBatch);
        } else if (queue.runningCount == 0) {
            queues.remove(target);
        }
    }
}
