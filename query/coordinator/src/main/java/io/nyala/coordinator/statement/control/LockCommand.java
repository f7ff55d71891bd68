package io.nyala.coordinator.statement.control;

import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.access.Privilege;
import io.nyala.parser.ast.Statement;

/** LOCK TABLE ... IN ACCESS SHARE MODE, which pg_dump sends. A snapshot outlives ALTER and DROP, so it blocks neither. */
public record LockCommand(Statement.LockTables lock) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        TransactionStatements.checkBlockOrScript(context, "LOCK TABLE");
        CatalogView catalog = context.getScope().catalog();
        lock.tables().stream()
                .map(catalog::getRelation)
                .forEach(relation -> catalog.checkColumnPrivilege(relation, Privilege.SELECT, relation.getColumns()));
        return CommandResult.ofTag("LOCK TABLE");
    }
}
