package io.nyala.coordinator.statement.write;

import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.parser.ast.Statement;

/** ANALYZE and VACUUM. They only check their names: writes gather statistics, and files are merged in the background. */
public record MaintenanceCommand(Statement.Maintenance maintenance) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        maintenance.tables().forEach(name -> context.getScope().catalog().getRelation(name));
        return CommandResult.ofTag(maintenance.command());
    }
}
