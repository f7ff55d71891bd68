package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.transaction.CatalogCalls;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the writes of a transaction read the outcome of every commit that ended with 40003, or whose client disconnected, before. The fence omits such
 * a commit until it is stable, and the write would then follow it in the log without having seen it.
 * A REPEATABLE READ transaction that begins with a read must not wait for the catalog. It asks in the background, and its first
 * write fails if the snapshot lacks such a commit. Confined to the session's thread.
 */
final class WriteBarrier {
    /** Limits the retries that reads cause during an outage. After it, the first write asks again. */
    private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(1);

    /** Under READ COMMITTED, a write passes the barrier again if its transaction last did so this long ago. */
    static final Duration VALIDITY = Duration.ofSeconds(1);

    private WeakReference<Transaction> lastTransaction = new WeakReference<>(null);
    private @Nullable CompletableFuture<Long> overdueVersion;
    private boolean isPassed;
    private long passedNanos;

    /** Call before the statement requests its snapshot. */
    void passIfNeeded(Session session, @Nullable PreparedStatement prepared, boolean isDescribing) {
        Transaction transaction = session.getTransaction();
        if (!lastTransaction.refersTo(transaction)) {
            lastTransaction = new WeakReference<>(transaction);
            overdueVersion = null;
            isPassed = false;
        }
        SessionSettings settings = session.getSettings();
        ParsedStatement parsed = prepared == null ? null : prepared.getParsedStatement();
        if ((isPassed && !isExpired(transaction)) || settings.isEnabled(Setting.TRANSACTION_READ_ONLY)) {
            return;
        }
        boolean pinsSnapshot = transaction.getPinnedSnapshot() == null
                && settings.getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read");
        if (parsed != null && (pinsSnapshot || !isDescribing) && isPermanentWrite(parsed.statement(), session)) {
            passBarrier(session);
        } else if (pinsSnapshot) {
            overdueVersion = session.getServices().metadata().waitForOverdueCommits(BACKGROUND_TIMEOUT);
        }
    }

    private void passBarrier(Session session) {
        CompletableFuture<Long> answer = overdueVersion != null && overdueVersion.state() == Future.State.SUCCESS
                ? overdueVersion
                : session.getServices().metadata().waitForOverdueCommits(MetadataService.TIMEOUT);
        CatalogCalls calls = session.getCatalogCalls();
        long startNanos = System.nanoTime();
        long version = session.getCancellation().awaitResult(calls.limitFence(answer));
        calls.recordWait(System.nanoTime() - startNanos);
        MetadataSnapshot pinnedSnapshot = session.getTransaction().getPinnedSnapshot();
        if (pinnedSnapshot != null && pinnedSnapshot.getVersion() < version) {
            throw new NyalaException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access, because the transaction's snapshot lacks a commit that an outage had delayed")
                    .withHint("The transaction might succeed if retried.");
        }
        session.getFence().recordVersion(version);
        session.getFence().discardPoll();
        isPassed = true;
        passedNanos = System.nanoTime();
    }

    /** A pinned snapshot cannot advance. */
    private boolean isExpired(Transaction transaction) {
        return System.nanoTime() - passedNanos >= VALIDITY.toNanos() && transaction.getPinnedSnapshot() == null;
    }

    /** CALL must work while witnesses are lost, and the statement that EXECUTE names passes the barrier itself. */
    private static boolean isPermanentWrite(Statement statement, Session session) {
        return switch (statement) {
            case Statement.Explain explain -> explain.isAnalyze() && isPermanentWrite(explain.statement(), session);
            case Statement.Insert insert -> hasPermanentRelation(List.of(insert.table()), session);
            case Statement.CopyFrom copy -> hasPermanentRelation(List.of(copy.table()), session);
            case Statement.ModifyRows modify ->
                hasPermanentRelation(List.of(modify.target().name()), session);
            case Statement.CreateIndex create -> hasPermanentRelation(List.of(create.table()), session);
            case Statement.Truncate truncate -> hasPermanentRelation(truncate.tables(), session);
            case Statement.Drop drop -> !isRelationKind(drop.kind()) || hasPermanentRelation(drop.names(), session);
            case Statement.Alter alter ->
                !isRelationKind(alter.kind()) || hasPermanentRelation(List.of(alter.name()), session);
            case Statement.CreateTable create -> isPermanentTarget(create.name(), session);
            case Statement.CreateTableAs create -> isPermanentTarget(create.name(), session);
            case Statement.CreateTableLike create -> isPermanentTarget(create.name(), session);
            case Statement.CreateTableFromFiles create -> isPermanentTarget(create.name(), session);
            case Statement.CreateView create -> isPermanentTarget(create.name(), session);
            case Statement.OnCommit onCommit -> isPermanentWrite(onCommit.creation(), session);
            case Statement.Maintenance maintenance ->
                maintenance.isFull()
                        && (maintenance.tables().isEmpty() || hasPermanentRelation(maintenance.tables(), session));
            case Statement.Comment _,
                    Statement.Routine _,
                    Statement.External _,
                    Statement.CreatePolicy _,
                    Statement.AlterPolicy _,
                    Statement.DropPolicy _,
                    Statement.CreateSchema _,
                    Statement.UndropTable _,
                    Statement.CreateMaterializedView _,
                    Statement.RefreshMaterializedView _,
                    Statement.CreateRollup _,
                    Statement.CreateRole _,
                    Statement.AlterRole _,
                    Statement.AlterRoleSetting _,
                    Statement.ResourceGroupStatement _,
                    Statement.GrantRoles _,
                    Statement.GrantPrivileges _,
                    Statement.AlterDefaultPrivileges _ -> true;
            case Statement.CallProcedure _,
                    Statement.Execute _,
                    Statement.Select _,
                    Statement.CopyTo _,
                    Statement.LockTables _,
                    Statement.SetVariable _,
                    Statement.ResetVariable _,
                    Statement.ShowVariable _,
                    Statement.ShowTables _,
                    Statement.ShowSchemas _,
                    Statement.ShowFunctions _,
                    Statement.ShowPartitions _,
                    Statement.ShowCreate _,
                    Statement.Describe _,
                    Statement.Begin _,
                    Statement.Commit _,
                    Statement.Rollback _,
                    Statement.SetTransaction _,
                    Statement.Savepoint _,
                    Statement.ReleaseSavepoint _,
                    Statement.RollbackToSavepoint _,
                    Statement.DeclareCursor _,
                    Statement.Fetch _,
                    Statement.CloseCursor _,
                    Statement.Prepare _,
                    Statement.Deallocate _,
                    Statement.Discard _,
                    Statement.Unlisten _ -> false;
        };
    }

    private static boolean isRelationKind(Statement.ObjectKind kind) {
        return kind == Statement.ObjectKind.TABLE || kind == Statement.ObjectKind.VIEW;
    }

    private static boolean isPermanentTarget(QualifiedName name, Session session) {
        return !Schema.isTemporaryName(name.getQualifier())
                && !testTemporaryNames(session, catalog -> catalog.isTemporaryTarget(name));
    }

    private static boolean hasPermanentRelation(List<QualifiedName> names, Session session) {
        return !testTemporaryNames(
                session,
                catalog -> names.stream()
                        .allMatch(name -> catalog.findRelation(name)
                                .filter(Relation::isTemporary)
                                .isPresent()));
    }

    /** Returns false if the session has no temporary schema, or after an error, which the statement reports on its own snapshot. */
    private static boolean testTemporaryNames(Session session, Predicate<CatalogView> condition) {
        try {
            return session.getTemporarySchema().isCreated()
                    && condition.test(session.createCatalogView(
                            session.getServices().metadata().getSnapshot()));
        } catch (NyalaException _) {
            return false;
        }
    }
}
