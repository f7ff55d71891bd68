package io.nyala.coordinator.session;

import io.nyala.common.NyalaException;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the first write of a transaction read the outcome of every commit that ended with 40003 before. The fence omits such
 * a commit until it is stable, and the write would then follow it in the log without having seen it.
 */
final class WriteBarrier {
    private WriteBarrier() {}

    /** Call before the statement requests its snapshot. */
    static void passIfNeeded(Session session, @Nullable PreparedStatement prepared) {
        ParsedStatement parsed = prepared == null ? null : prepared.getParsedStatement();
        Transaction transaction = session.getTransaction();
        if (parsed == null
                || session.getFence().hasPassedBarrier(transaction)
                || transaction.getPinnedSnapshot() != null
                || !isPermanentWrite(parsed.statement(), session)) {
            return;
        }
        CatalogCalls calls = session.getCatalogCalls();
        long startNanos = System.nanoTime();
        long version = session.getCancellation()
                .awaitResult(calls.limitFence(session.getServices().metadata().waitForOverdueCommits()));
        calls.recordWait(System.nanoTime() - startNanos);
        session.getFence().recordBarrier(transaction, version);
    }

    /** COPY reads nothing, and CALL must work while witnesses are lost. */
    private static boolean isPermanentWrite(Statement statement, Session session) {
        return switch (statement) {
            case Statement.Explain explain -> explain.isAnalyze() && isPermanentWrite(explain.statement(), session);
            case Statement.Insert insert -> hasPermanentRelation(List.of(insert.table()), session);
            case Statement.ModifyRows modify ->
                hasPermanentRelation(List.of(modify.target().name()), session);
            case Statement.Truncate truncate -> hasPermanentRelation(truncate.tables(), session);
            case Statement.Drop drop -> !isRelationKind(drop.kind()) || hasPermanentRelation(drop.names(), session);
            case Statement.Alter alter ->
                !isRelationKind(alter.kind()) || hasPermanentRelation(List.of(alter.name()), session);
            case Statement.CreateTable create -> isPermanentTarget(create.name(), session);
            case Statement.CreateTableAs create -> isPermanentTarget(create.name(), session);
            case Statement.CreateTableLike create -> isPermanentTarget(create.name(), session);
            case Statement.CreateTableFromFiles create -> isPermanentTarget(create.name(), session);
            case Statement.CreateView create -> isPermanentTarget(create.name(), session);
            case Statement.Comment _,
                    Statement.CreateSchema _,
                    Statement.UndropTable _,
                    Statement.CreateRole _,
                    Statement.AlterRole _,
                    Statement.AlterRoleSetting _,
                    Statement.GrantRoles _,
                    Statement.GrantPrivileges _,
                    Statement.AlterDefaultPrivileges _ -> true;
            default -> false;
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
