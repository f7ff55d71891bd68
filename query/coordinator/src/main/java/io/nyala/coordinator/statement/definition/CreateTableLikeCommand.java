package io.nyala.coordinator.statement.definition;

import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.Comments;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.Statement;
import java.util.ArrayList;
import java.util.List;

/** CREATE TABLE (LIKE source), which copies the names, types and NOT NULL constraints of the columns. */
public record CreateTableLikeCommand(Statement.CreateTableLike create) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CREATE TABLE");
        if (!Definitions.skipExisting(context, create.name(), create.ifNotExists())) {
            CatalogView catalog = context.getScope().catalog();
            Relation source = catalog.getRelation(create.source());
            catalog.checkColumnPrivilege(source, Privilege.SELECT, source.getColumns());
            context.recordRead(source, false);
            context.getTransaction()
                    .getTemplateReads()
                    .recordTemplate(context.getScope().committedSnapshot(), source.getId());
            List<Column> columns = new ArrayList<>();
            for (Column column : source.getColumns()) {
                columns.add(new Column(
                        columns.size() + 1,
                        column.name(),
                        Definitions.checkStorable(column.name(), column.type()),
                        column.notNull()));
            }
            TableMetadata table = Definitions.createTable(
                    context, create.name(), columns, create.partitionColumns(), create.sortColumns());
            List<String> keyNames = PrimaryKey.of(source).listColumns(source).stream()
                    .map(Column::name)
                    .toList();
            if (create.includesIndexes() && !keyNames.isEmpty()) {
                PrimaryKeys.addPrimaryKey(context, table, new AlterAction.AddPrimaryKey(null, keyNames));
            }
            for (int index = 0; create.includesComments() && index < columns.size(); index++) {
                String text = Comments.findRelationComment(
                        catalog.getSnapshot(),
                        source.getId(),
                        source.getColumns().get(index).id());
                if (text != null) {
                    context.addChange(Comments.createRelationChange(table.getId(), index + 1, text));
                }
            }
        }
        return CommandResult.ofTag("CREATE TABLE");
    }
}
