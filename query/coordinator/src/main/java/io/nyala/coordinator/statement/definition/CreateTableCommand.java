package io.nyala.coordinator.statement.definition;

import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.Statement;
import java.util.List;
import java.util.stream.IntStream;

/** CREATE TABLE with a column list. */
public record CreateTableCommand(Statement.CreateTable create) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CREATE TABLE");
        if (!Definitions.skipExisting(context, create.name(), create.ifNotExists())) {
            List<Column> columns = IntStream.range(0, create.columns().size())
                    .mapToObj(index ->
                            Definitions.createColumn(index + 1, create.columns().get(index)))
                    .toList();
            TableMetadata table = Definitions.createTable(
                    context, create.name(), columns, create.partitionColumns(), create.sortColumns());
            AlterRelationCommand.applyActions(context, table.getId(), create.actions());
        }
        return CommandResult.ofTag("CREATE TABLE");
    }
}
