package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.LiveReplicas;
import io.nyala.metadata.Change;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.Statement;
import java.util.List;

/** DROP PARTITION for the table of a SystemLog. It removes only files that are known to be lost, so it erases no readable record. */
public record DropLogFilesCommand(Statement.Alter alter) implements Command {
    /** Whether alter only drops partitions of a table in Schema.LOGS, which is its name in system.files. */
    public static boolean matchesStatement(Statement.Alter alter) {
        return Schema.LOGS.name().equals(alter.name().getQualifier())
                && alter.kind() == Statement.ObjectKind.TABLE
                && alter.actions().stream().allMatch(AlterAction.DropPartition.class::isInstance);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("ALTER TABLE");
        context.getScope().catalog().checkSuperuser("drop the lost files of a system log");
        alter.actions().forEach(action -> dropLostFiles(context, (AlterAction.DropPartition) action));
        return CommandResult.ofTag("ALTER TABLE");
    }

    private void dropLostFiles(StatementContext context, AlterAction.DropPartition drop) {
        CatalogView catalog = context.getScope().catalog();
        TableMetadata table = catalog.getSnapshot()
                .findRelation(Schema.LOGS.name(), alter.name().getName())
                .map(CatalogView::toTable)
                .orElseThrow(() -> CatalogView.createUndefinedRelationError(alter.name()));
        List<Long> fileIds = table
                .findPartitionFiles(
                        new PartitionSelection.Matching(PartitionDrops.resolveFilters(context, table, drop)))
                .stream()
                .filter(file -> LiveReplicas.countReplicas(catalog, file) == 0
                        && context.getSession().getServices().fileStore().isFileLost(file))
                .map(DataFile::fileId)
                .toList();
        if (fileIds.isEmpty()) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "no file of these partitions of the system log \"%s\" is lost".formatted(table.getName()))
                    .withHint(
                            "Each holder of a file must answer that it has no intact replica. Start a holder whose disk is lost with an empty data directory.");
        }
        context.addChange(new Change.DeleteFiles(table.getId(), fileIds));
    }
}
