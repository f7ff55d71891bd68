package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.Statement;

/** CREATE INDEX, which pandas sends by default. An index that is not unique changes no result, so none is built. */
public record CreateIndexCommand(Statement.CreateIndex create) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CREATE INDEX");
        if (create.isUnique()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "unique indexes are not supported");
        }
        CatalogView catalog = context.getScope().catalog();
        TableMetadata table = catalog.getTable(create.table());
        catalog.checkOwner(table);
        create.columnNames().forEach(name -> Definitions.getColumn(table, name));
        context.getSession()
                .sendNotice(Notice.ofInformation("no index was created: scans use partitions and file statistics"));
        return CommandResult.ofTag("CREATE INDEX");
    }
}
