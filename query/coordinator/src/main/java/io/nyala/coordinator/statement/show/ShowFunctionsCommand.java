package io.nyala.coordinator.statement.show;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogRoutine;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** SHOW FUNCTIONS: the statement that creates each SQL function. Definitions are public, as those of views are. */
public record ShowFunctionsCommand() implements Command {
    private static final List<ResultColumn> COLUMNS = ResultColumn.ofText("schema", "name", "owner", "statement");

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(COLUMNS);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        List<List<Object>> rows = new ArrayList<>();
        for (CatalogObject object :
                catalog.getSnapshot().getObjects().getObjectsById().values()) {
            if (object.kind() == ObjectKind.FUNCTION) {
                String schemaName = catalog.getSnapshot()
                        .findSchema(object.parentId())
                        .orElseThrow()
                        .name();
                rows.add(List.of(
                        schemaName,
                        object.name(),
                        catalog.getRoleName(object.ownerId()),
                        CatalogRoutine.of(object).formatStatement(catalog)));
            }
        }
        return CommandResult.ofRows("SHOW", COLUMNS, rows);
    }
}
