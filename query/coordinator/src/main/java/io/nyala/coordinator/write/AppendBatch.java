package io.nyala.coordinator.write;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.session.ProtocolSession;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.transaction.CatalogCalls;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.access.Role;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.runtime.setting.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The rows of several sessions, which an internal session writes and commits as one transaction. AppendBatcher's monitor guards
 * addMember, which precedes commitRows. awaitCommit is thread-safe.
 */
final class AppendBatch {
    private enum State {
        PREPARING,
        SENDING,
        CANCELLED
    }

    /** After this wait the members commit by themselves, so that one locked partition does not block the others. */
    private static final String LOCK_TIMEOUT = "5s";

    private final SessionServices services;
    private final long creationNanos = System.nanoTime();
    private final Role role;
    private final ResourceGroup resourceGroup;
    private final InsertBuffer rows;
    private final List<ClientChannel> channels = new ArrayList<>();
    private final List<Change.RecordSequence> sequenceRecords = new ArrayList<>();
    private final AtomicReference<State> state = new AtomicReference<>(State.PREPARING);

    private final CompletableFuture<NyalaException> cancellation = new CompletableFuture<>();

    /** Empty if nothing was committed, for a cause that may concern only one member. */
    private final CompletableFuture<OptionalLong> commitVersion = new CompletableFuture<>();

    private long byteCount;

    /** The longest that a member had waited for the catalog when it joined. */
    private long memberWaitNanos;

    /** What the batch has added to memberWaitNanos, once it has ended. */
    private volatile long batchWaitNanos;

    /** @param template supplies the table, and none of its rows */
    AppendBatch(SessionServices services, Role role, ResourceGroup resourceGroup, InsertBuffer template) {
        this.role = role;
        this.resourceGroup = resourceGroup;
        this.services = services;
        rows = new InsertBuffer(template.getTable(), template.getCommittedSnapshot(), template.getConflictAction());
    }

    /** Returns the size of the batch in bytes. */
    long addMember(Session session, InsertBuffer buffer) {
        rows.addRows(buffer);
        channels.add(session.getChannel());
        sequenceRecords.addAll(session.getTransaction().getSequenceRecords());
        memberWaitNanos = Math.max(memberWaitNanos, session.getCatalogCalls().getWaitedNanos());
        byteCount += buffer.getByteCount();
        return byteCount;
    }

    /** Returns false if the batch has failed without effect, so that the member of context must commit by itself. */
    boolean awaitCommit(StatementContext context) {
        Session session = context.getSession();
        Runnable markReversal = session.markCommitUnreported();
        try {
            context.awaitResult(commitVersion.handle((_, _) -> true));
        } catch (NyalaException reason) {
            if (state.compareAndExchange(State.PREPARING, State.CANCELLED) != State.SENDING) {
                cancellation.complete(createCancellationError());
                commitVersion.complete(OptionalLong.empty());
                throw reason;
            }
        }
        OptionalLong version = Futures.awaitResult(commitVersion);
        session.getCatalogCalls().recordWait(batchWaitNanos);
        version.ifPresentOrElse(session::recordVersion, markReversal);
        return version.isPresent();
    }

    void commitRows() {
        commitVersion.completeAsync(this::tryCommit, Runnable::run);
    }

    private OptionalLong tryCommit() {
        try (ProtocolSession client =
                MaintenanceTransaction.openSession(services, role, new MemberChannels(channels, this::beginSending))) {
            Session session = client.getSession();
            session.setResourceGroup(resourceGroup);
            session.getSettings().setValue(Setting.LOCK_TIMEOUT, LOCK_TIMEOUT, false);
            session.getCatalogCalls().recordWait(memberWaitNanos + System.nanoTime() - creationNanos);
            cancellation.thenAccept(client::cancelSession);
            session.getTransaction()
                    .getPendingChanges()
                    .getInsertBuffers()
                    .put(rows.getTable().getId(), rows);
            session.getTransaction().getSequenceRecords().addAll(sequenceRecords);
            StatementContext context = new StatementContext(session, "", Parameters.NONE);
            try {
                CommitResult result = SoleCommit.commitTransaction(context).orElseThrow();
                return result.duplicateLabel() ? OptionalLong.empty() : OptionalLong.of(result.version());
            } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
                NyalaException error = state.get() == State.SENDING
                        ? CatalogCalls.qualifyLocalFailure(NyalaException.from(e))
                        : NyalaException.from(e);
                if (error.hasKind(ErrorKind.UNKNOWN_OUTCOME) || error.hasKind(ErrorKind.NOT_SERVING)) {
                    throw error;
                }
                return OptionalLong.empty();
            } finally {
                batchWaitNanos = Math.max(0, session.getCatalogCalls().getWaitedNanos() - memberWaitNanos);
                context.finishStatement(null);
            }
        }
    }

    private void beginSending() {
        if (!state.compareAndSet(State.PREPARING, State.SENDING)) {
            throw createCancellationError();
        }
    }

    private static NyalaException createCancellationError() {
        return new NyalaException(SqlState.QUERY_CANCELED, "a statement of the batch was cancelled");
    }
}
