package io.nyala.coordinator.statement.show;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogRelation;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Optional;

/** DESCRIBE of a table, a view or a system table. */
public record DescribeCommand(Statement.Describe describe) implements Command {
    private static final List<ResultColumn> COLUMNS = List.of(
            new ResultColumn("name", DataType.TEXT),
            new ResultColumn("type", DataType.TEXT),
            new ResultColumn("nullable", DataType.BOOLEAN),
            new ResultColumn("partition_key", DataType.BOOLEAN));

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(COLUMNS);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        CatalogRelation relation = catalog.findAnyRelation(describe.name())
                .orElseThrow(() -> CatalogView.createUndefinedRelationError(describe.name()));
        return CommandResult.ofRows(
                "DESCRIBE",
                COLUMNS,
                relation.columns().stream()
                        .map(column -> List.of(
                                column.name(),
                                column.type().formatDeclaration(),
                                !column.notNull(),
                                relation.getPartitionKey().contains(column)))
                        .toList());
    }
}
