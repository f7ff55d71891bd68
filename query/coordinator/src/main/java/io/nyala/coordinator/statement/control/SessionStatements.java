package io.nyala.coordinator.statement.control;

import io.nyala.analyzer.Analyzer;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.PreparedStatement;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.function.cast.CommonTypes;
import io.nyala.metadata.Change;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.Statement;

/** CLOSE, PREPARE, DEALLOCATE and DISCARD, which only add or remove objects of the session. */
public final class SessionStatements {
    private SessionStatements() {}

    public static CommandResult closeCursor(Statement.CloseCursor close, Session session) {
        if (close.name() == null) {
            session.getPortals().closeAll();
            return CommandResult.ofTag("CLOSE CURSOR ALL");
        }
        session.getPortals().getPortal(close.name());
        session.getPortals().closePortal(close.name());
        return CommandResult.ofTag("CLOSE CURSOR");
    }

    public static CommandResult prepareStatement(Statement.Prepare prepare, Session session) {

        PreparedStatement statement = new PreparedStatement(
                prepare.statement(),
                prepare.parameterTypes().stream()
                        .map(Analyzer::resolveType)
                        .map(CommonTypes::removeAllModifiers)
                        .toList());
        statement.getDescription(session);
        session.addStatement(prepare.name(), statement);
        return CommandResult.ofTag("PREPARE");
    }

    public static CommandResult deallocateStatement(Statement.Deallocate deallocate, Session session) {
        if (deallocate.name() == null) {
            session.getStatements().removeNamedStatements();
            return CommandResult.ofTag("DEALLOCATE ALL");
        }
        session.getStatements().getStatement(deallocate.name());
        session.getStatements().removeStatement(deallocate.name());
        return CommandResult.ofTag("DEALLOCATE");
    }

    public static CommandResult discardState(Statement.Discard discard, StatementContext context) {
        Session session = context.getSession();
        if (discard.target().equals("ALL")) {
            if (session.getTransaction().isBlock()) {
                throw new NyalaException(
                        SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
            }
            session.getPortals().closeAll();
            session.getStatements().removeNamedStatements();
            session.getSettings().resetAll();
        }
        if (session.getTemporarySchema().isCreated()
                && (discard.target().equals("ALL") || discard.target().startsWith("TEMP"))) {
            for (Relation relation : context.getScope().catalog().getRelations(Schema.TEMPORARY)) {
                if (context.getScope()
                        .getSnapshot()
                        .findRelation(relation.getId())
                        .isPresent()) {
                    context.addChange(new Change.DropRelation(relation.getId(), true));
                }
            }
        }
        return CommandResult.ofTag("DISCARD " + discard.target());
    }
}
