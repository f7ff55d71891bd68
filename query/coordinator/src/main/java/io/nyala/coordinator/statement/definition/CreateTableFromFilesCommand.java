package io.nyala.coordinator.statement.definition;

import io.nyala.coordinator.inference.TableInference;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.parser.ast.Statement;
import java.util.List;

/** CREATE TABLE ... FROM FILES: infers the table as nyala load --create does, and imports the tree. */
public record CreateTableFromFilesCommand(Statement.CreateTableFromFiles create) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CREATE TABLE");
        if (!Definitions.skipExisting(context, create.name(), create.ifNotExists())) {
            FileImport fileImport = new FileImport(context, create.source());
            TableInference inference = fileImport.inferTable();
            List<String> partitionKey =
                    create.partitionColumns().isEmpty() ? inference.getPartitionKey() : create.partitionColumns();
            fileImport.importFiles(Definitions.createTable(
                    context, create.name(), inference.getColumns(), partitionKey, create.sortColumns()));
        }
        return CommandResult.ofTag("CREATE TABLE");
    }
}
