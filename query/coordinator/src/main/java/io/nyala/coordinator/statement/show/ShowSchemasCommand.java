package io.nyala.coordinator.statement.show;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.relation.Schema;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** SHOW SCHEMAS. */
public record ShowSchemasCommand() implements Command {
    private static final List<ResultColumn> COLUMNS = ResultColumn.ofText("name", "owner");

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(COLUMNS);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        return CommandResult.ofRows(
                "SHOW",
                COLUMNS,
                catalog.getSnapshot().getSchemas().stream()
                        .filter(schema -> schema.id() != Schema.LOGS.id())
                        .sorted(Comparator.comparing(Schema::name))
                        .map(schema -> List.of(schema.name(), catalog.getRoleName(schema.ownerId())))
                        .toList());
    }
}
