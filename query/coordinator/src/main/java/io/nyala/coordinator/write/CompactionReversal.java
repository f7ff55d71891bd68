package io.nyala.coordinator.write;

import io.nyala.analyzer.query.TableScans;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.execution.write.WriteResult;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.relation.TableHistory.CompactionTrace;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets a REPEATABLE READ transaction delete files of its snapshot that compaction has merged since. The commit deletes the
 * merged files instead, and adds a copy of the other files that they were merged from. See journal/row-modifications.md.
 */
final class CompactionReversal {
    private final List<Change> leadingChanges = new ArrayList<>();
    private final Set<Long> compactedFileIds = new HashSet<>();

    private CompactionReversal() {}

    /** Writes the copies for the transaction of context, whose statements have locked the merged files. */
    static CompactionReversal writeCopies(StatementContext context) {
        CompactionReversal reversal = new CompactionReversal();
        MetadataSnapshot pinned = context.getTransaction().getPinnedSnapshot();
        if (pinned != null) {
            MetadataSnapshot current =
                    context.getSession().getServices().metadata().getSnapshot();
            groupDeletedFileIds(context.getTransaction()).forEach((tableId, fileIds) -> {
                CompactionTrace trace = current.getHistory().traceCompactions(tableId, pinned.getVersion(), fileIds);
                if (!trace.currentFileIds().equals(fileIds)
                        && current.findTable(tableId).isPresent()) {
                    reversal.addTable(context, current, tableId, fileIds, trace);
                }
            });
        }
        return reversal;
    }

    /** Adapts changes, which apply to the transaction's snapshot, to the current files. */
    void rebaseChanges(List<Change> changes) {
        changes.replaceAll(change -> change instanceof Change.DeleteFiles delete
                ? new Change.DeleteFiles(delete.tableId(), subtractIds(delete.fileIds(), compactedFileIds))
                : change);
        changes.removeIf(change ->
                change instanceof Change.DeleteFiles delete && delete.fileIds().isEmpty());
        changes.addAll(0, leadingChanges);
    }

    /** Returns the files of the Change.DeleteFiles of transaction, by table id. */
    private static Map<Integer, Set<Long>> groupDeletedFileIds(Transaction transaction) {
        Map<Integer, Set<Long>> fileIdsByTableId = new LinkedHashMap<>();
        transaction.getPendingChanges().getChanges().forEach(change -> {
            if (change instanceof Change.DeleteFiles delete) {
                fileIdsByTableId
                        .computeIfAbsent(delete.tableId(), _ -> new HashSet<>())
                        .addAll(delete.fileIds());
            }
        });
        return fileIdsByTableId;
    }

    private void addTable(
            StatementContext context,
            MetadataSnapshot current,
            int tableId,
            Set<Long> deletedIds,
            CompactionTrace trace) {
        List<Long> mergedIds = subtractIds(trace.currentFileIds(), deletedIds);
        List<Long> compactedIds = subtractIds(deletedIds, trace.currentFileIds());
        compactedFileIds.addAll(compactedIds);
        leadingChanges.add(new Change.DeleteFiles(tableId, mergedIds));
        // If another commit has removed a merged file, the catalog rejects that change with a serialization failure.
        if (trace.otherSourceIds().isEmpty()
                || current.findTable(tableId)
                                .orElseThrow()
                                .findFilesById(mergedIds)
                                .size()
                        < mergedIds.size()) {
            return;
        }
        SnapshotScope scope = context.getScopes()
                .createCommittedScope(current.withUncommitted(
                        List.of(new Operation.AppendManifests(tableId, false, trace.sourceManifests()))));
        TableMetadata table = scope.getSnapshot().findTable(tableId).orElseThrow();
        PlanNode.TableScan scan = TableScans.createScanWithRowIds(table, scope.columnAllocator());
        int columnCount = table.getColumns().size();
        PlanNode sources = TableScans.selectFiles(scan, scan.outputs().get(columnCount), trace.otherSourceIds());
        TableWriteRunner writer = new TableWriteRunner(context, table);
        WriteResult copy = writer.writeExactRowCount(
                writer.planWrite(scope, sources, scan.outputs().subList(0, columnCount)),
                countRows(table, mergedIds) - countRows(table, compactedIds));
        leadingChanges.add(new Change.AddFiles(tableId, copy.files(), copy.statistics()));
    }

    private static long countRows(TableMetadata table, List<Long> fileIds) {
        return table.findFilesById(fileIds).stream()
                .mapToLong(DataFile::getLiveRowCount)
                .sum();
    }

    private static List<Long> subtractIds(Collection<Long> fileIds, Set<Long> excludedIds) {
        return fileIds.stream().filter(fileId -> !excludedIds.contains(fileId)).toList();
    }
}
