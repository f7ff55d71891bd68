package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.coordinator.label.SourceQuery;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.execution.write.WriteResult;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.Statement;
import java.util.List;

/** CREATE TABLE AS and SELECT INTO. The table and its files are one commit. */
public record CreateTableAsCommand(Statement.CreateTableAs create) implements Command {
    @Override
    public void analyzeParameters(StatementContext context) {
        context.planFenced(scope -> scope.analyzer().analyzeTableSource(create.query()));
    }

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CREATE TABLE AS");
        if (Definitions.skipExisting(context, create.name(), create.ifNotExists())) {
            return CommandResult.ofTag("CREATE TABLE AS");
        }
        if (!create.hasData()) {
            context.getScopes().getVolatileValues().skipExecution();
        }
        SnapshotScope sourceScope = context.getScope();
        AnalyzedQuery source = ComputedNumerics.removeTypeModifiers(
                create.query(),
                sourceScope.analyzer().analyzeTableSource(create.query()),
                sourceScope.columnAllocator());
        List<Column> columns = Definitions.deriveColumns(source, create.columnNames());
        columns.forEach(column -> Definitions.checkStorable(column.name(), column.type()));
        TableMetadata table = Definitions.createTable(
                context, create.name(), columns, create.partitionColumns(), create.sortColumns());
        if (!create.hasData()) {
            return CommandResult.ofTag("CREATE TABLE AS");
        }
        // The write needs the new table, and the source's column ids and catalog functions from before it existed.
        SnapshotScope scope = new SnapshotScope(
                sourceScope.committedSnapshot(),
                context.getScope().catalog(),
                sourceScope.evaluationContext(),
                sourceScope.columnAllocator(),
                sourceScope.analyzer());
        TableWriteRunner writer = new TableWriteRunner(context, table);
        WriteResult result = writer.runWrite(
                        writer.planWrite(scope, source.root(), source.getResultColumns()),
                        context.getRunner().getRunOptions(true, false))
                .files();
        writer.appendFiles(result);
        context.getTransaction().getLabels().recordSource(SourceQuery.of(scope, source));
        return CommandResult.ofTag("SELECT " + result.getRowCount());
    }
}
