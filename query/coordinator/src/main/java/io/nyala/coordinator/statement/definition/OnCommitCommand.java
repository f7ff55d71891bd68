package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;

/** CREATE TEMPORARY TABLE with an ON COMMIT clause. */
public record OnCommitCommand(Statement.OnCommit statement, Command creation) implements Command {
    @Override
    public void analyzeParameters(StatementContext context) {
        creation.analyzeParameters(context);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        if (!catalog.isTemporaryTarget(statement.table())) {
            throw new NyalaException(
                    SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
        }
        QualifiedName name = statement.table().toTemporary();
        CommandResult result = creation.execute(context);
        if (catalog.findRelation(name).isEmpty()) {
            context.getSession()
                    .getTemporarySchema()
                    .setCommitAction(context.getScope().catalog().getTable(name).getId(), statement.action());
        }
        return result;
    }
}
