package io.nyala.coordinator.session;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.Statement;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Commits an implicit transaction. If it is one statement, and a concurrent change of definitions makes its commit fail,
 * the statement is analyzed and executed again.
 */
final class StatementRetry {
    private static final int MIN_ATTEMPT_COUNT = 8;

    /** Short statements get further attempts, since of those that change one object only one commits per round. */
    private static final long RETRY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

    private StatementRetry() {}

    /** COPY has consumed its input, and an import may have moved its files. */
    static boolean isRepeatable(Statement statement) {
        return switch (statement) {
            case Statement.CopyFrom _, Statement.CreateTableFromFiles _ -> false;
            case Statement.OnCommit onCommit -> isRepeatable(onCommit.creation());
            case Statement.Alter alter -> alter.actions().stream().noneMatch(AlterAction.ImportFiles.class::isInstance);
            case Statement.Explain _,
                    Statement.Insert _,
                    Statement.ModifyRows _,
                    Statement.CreateIndex _,
                    Statement.Truncate _,
                    Statement.Drop _,
                    Statement.CreateTable _,
                    Statement.CreateTableAs _,
                    Statement.CreateTableLike _,
                    Statement.CreateView _,
                    Statement.Maintenance _,
                    Statement.Comment _,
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
                    Statement.AlterDefaultPrivileges _,
                    Statement.CallProcedure _,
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
                    Statement.Unlisten _ -> true;
        };
    }

    static void commitWithRetries(Session session) {
        long startNanos = System.nanoTime();
        for (int attemptCount = 1; ; attemptCount++) {
            BooleanSupplier repeater = session.getTransaction().findStatementRepeater();
            try {
                session.commitImplicitly();
                return;
            } catch (NyalaException e) {
                if (repeater == null
                        || (attemptCount >= MIN_ATTEMPT_COUNT && System.nanoTime() - startNanos > RETRY_WINDOW_NANOS)
                        || !(Conflicts.isDefinitionConflict(e) || e.hasKind(ErrorKind.OBJECT_EXISTENCE))) {
                    throw e;
                }
                awaitCatalogVersion(session, e);
                session.getTransaction().addStatements(1);
                // The client may already have the command tag of the first execution.
                if (!repeater.getAsBoolean()) {
                    throw e;
                }
            }
        }
    }

    /** Makes the next snapshot include the commit that caused conflict. */
    private static void awaitCatalogVersion(Session session, NyalaException conflict) {
        try {
            session.getFence()
                    .recordVersion(session.getCatalogCalls()
                            .commitChanges(List.of(), List.of(), false)
                            .version());
        } catch (NyalaException e) {
            conflict.addSuppressed(e);
            throw conflict;
        }
    }
}
