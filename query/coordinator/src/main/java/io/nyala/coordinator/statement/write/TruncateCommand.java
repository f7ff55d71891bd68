package io.nyala.coordinator.statement.write;

import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.SystemLog;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.List;

/** TRUNCATE. */
public record TruncateCommand(Statement.Truncate truncate) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("TRUNCATE TABLE");
        for (QualifiedName name : truncate.tables()) {
            CatalogView catalog = context.getScope().catalog();
            if (catalog.findAnyRelation(name)
                    .filter(relation ->
                            relation.stored() == null && relation.name().equals(SystemLog.QUERY_HISTORY.name()))
                    .isPresent()) {
                catalog.checkSuperuser("truncate system.query_history");
                catalog.getSnapshot()
                        .findTable(SystemLog.QUERY_HISTORY.tableId())
                        .ifPresent(log -> context.addChange(new Change.DropPartitions(log.getId(), List.of())));
                continue;
            }
            TableMetadata table = catalog.getTable(name);
            catalog.checkPrivilege(table, Privilege.TRUNCATE);
            context.addChange(new Change.DropPartitions(table.getId(), List.of()));
        }
        return CommandResult.ofTag("TRUNCATE TABLE");
    }
}
