package io.nyala.coordinator.statement.write;

import io.nyala.analyzer.query.TableScans;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.KeySource;
import io.nyala.coordinator.write.FileLocker;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.execution.write.TableWrites;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * ANALYZE and VACUUM. VACUUM FULL rewrites the files that have deleted rows. The other forms only check their names: writes
 * gather statistics, and files are merged in the background.
 */
public record MaintenanceCommand(Statement.Maintenance maintenance) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        List<Relation> relations =
                maintenance.tables().stream().map(catalog::getRelation).toList();
        if (maintenance.isFull()) {
            (relations.isEmpty()
                            ? catalog.getSnapshot().getTables().filter(table -> catalog.hasRole(table.getOwnerId()))
                            : relations.stream())
                    .filter(relation -> relation instanceof TableMetadata table
                            && !table.isExternal()
                            && table.getManifests().stream().anyMatch(Manifest::hasDeletionVectors))
                    .forEach(table -> {
                        catalog.checkOwner(table);
                        removeDeletedRows(context, table.getId());
                    });
        }
        return CommandResult.ofTag(maintenance.command());
    }

    private static void removeDeletedRows(StatementContext context, int tableId) {
        context.checkWritable("VACUUM");
        new FileLocker(context).lockTable(tableId);
        MetadataSnapshot pinned = context.getTransaction().getPinnedSnapshot();
        // REPEATABLE READ has no new snapshot, and fails here only if a file to rewrite has changed.
        if (pinned == null
                || !findFileIdsWithDeletedRows(pinned, tableId)
                        .equals(findFileIdsWithDeletedRows(
                                context.getSession().getServices().metadata().getSnapshot(), tableId))) {
            context.getScopes().discardScope();
        }
        SnapshotScope scope = context.getScope();
        TableMetadata table = scope.getSnapshot().findTable(tableId).orElse(null);
        List<DataFile> files = table == null
                ? List.of()
                : table.streamFiles()
                        .filter(file -> file.deletionVector() != null)
                        .toList();
        if (table == null || files.isEmpty()) {
            return;
        }
        List<Long> fileIds = files.stream().map(DataFile::fileId).toList();
        PlanNode.TableScan scan = TableScans.createScanWithRowIds(table, scope.columnAllocator());
        int columnCount = table.getColumns().size();
        Expression.Column fileId = scan.outputs().get(columnCount);
        TableWriteRunner writer = new TableWriteRunner(context, table);
        PlanNode write = TableWrites.addFileKey(
                writer.createWrite(
                        scope,
                        TableScans.selectFiles(scan, fileId, fileIds),
                        scan.outputs().subList(0, columnCount)),
                fileId);
        WriteResult result = writer.writeExactRowCount(
                context.getRunner().createPlan(scope, write, write.getOutputColumns()),
                files.stream().mapToLong(DataFile::getLiveRowCount).sum());
        context.addChanges(
                List.of(
                        new Change.DeleteFiles(tableId, fileIds),
                        new Change.AddFiles(
                                tableId,
                                result.files().stream()
                                        .map(TableWrites::removeFileKey)
                                        .toList(),
                                result.statistics())),
                KeySource.MOVED);
    }

    private static Set<Long> findFileIdsWithDeletedRows(MetadataSnapshot snapshot, int tableId) {
        return snapshot.findTable(tableId).stream()
                .flatMap(TableMetadata::streamFiles)
                .filter(file -> file.deletionVector() != null)
                .map(DataFile::fileId)
                .collect(Collectors.toSet());
    }
}
