package io.nyala.coordinator.modification;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.analyzer.query.TableScans;
import io.nyala.coordinator.driver.PlanRunner;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.setting.Setting;
import io.nyala.runtime.spool.ResultSpool;
import io.nyala.storage.FileStore;
import io.nyala.storage.write.DeletionVectorWriter;
import io.nyala.storage.write.FileIdRange;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Marks the old versions of a statement's changed rows in deletion vectors. See journal/deletion-vectors.md. */
record RowDeleter(StatementContext context, SnapshotScope scope, TableMetadata table, FileChanges changes) {
    /** Replicating a file takes about as long as writing this many more bytes. */
    private static final long FILE_COST_BYTES = 64 << 10;

    /** A rewrite of this size takes no longer than a vector file and a file of new rows, and leaves nothing to compact. */
    private static final long MAX_CHEAP_REWRITE_BYTES = 1 << 20;

    /** A file is rewritten if the statement changes this many of its rows, and at least one in DENSE_CHANGE_DIVISOR. */
    private static final long MIN_DENSE_ROW_COUNT = 10_000;

    private static final int DENSE_CHANGE_DIVISOR = 4;
    /** Bounds the spool and the bitmaps of one query for row indexes. */
    private static final long MAX_QUERY_ROW_COUNT = 8_000_000;

    /** Returns those of the locked files that get a vector instead of a rewrite. */
    List<DataFile> chooseFiles(List<DataFile> files) {
        String mode = context.getSession().getSettings().getValue(Setting.DELETION_VECTORS);
        if (mode.equals("never") || table.isTemporary()) {
            return List.of();
        }
        boolean isForced = mode.equals("always");
        Set<Long> compactedIds = findCompactedIds(Plans.mapList(files, DataFile::fileId));
        List<DataFile> chosenFiles = files.stream()
                .filter(file -> changes.countChangedRows(file) < file.getLiveRowCount()
                        && file.rowCount() <= DeletionVectorWriter.MAX_ROW_COUNT
                        && !compactedIds.contains(file.fileId())
                        && (isForced
                                || changes.countChangedRows(file)
                                        < Math.max(MIN_DENSE_ROW_COUNT, file.getLiveRowCount() / DENSE_CHANGE_DIVISOR)))
                .toList();
        long rewriteBytes = chosenFiles.stream()
                .mapToLong(file -> file.sizeBytes() + FILE_COST_BYTES)
                .sum();
        return isForced || rewriteBytes > MAX_CHEAP_REWRITE_BYTES ? chosenFiles : List.of();
    }

    /** @param spool the rows of ChangedRows.listColumns, or null if they must be computed again */
    CompletableFuture<Change.DeleteRows> writeVectors(
            List<DataFile> files, ChangedRows rows, @Nullable ResultSpool spool) {
        long writeId = context.getSession().getCatalogCalls().beginWrite();
        context.getTransaction().getOpenWrites().addWrite(writeId);
        DeletionVectorWriter writer = new DeletionVectorWriter(getStore(), new FileIdRange(writeId));
        if (spool != null) {
            addVectors(writer, files, spool, rows.returnedColumns().size());
            return writer.finishWrite(table.getId());
        }
        PlanRunner runner = context.getRunner();
        for (List<DataFile> group : groupFiles(files)) {
            PlanNode root = TableScans.selectFiles(rows.root(), rows.fileId(), Plans.mapList(group, DataFile::fileId));
            try (QueryResult result = runner.runPlan(
                    runner.createPlan(scope, root, List.of(rows.fileId(), rows.rowIndex())),
                    runner.getRunOptions(true, false))) {
                addVectors(writer, group, result.rows(), 0);
            }
        }
        return writer.finishWrite(table.getId());
    }

    /** Under REPEATABLE READ, compaction may have retired a file of the snapshot. CompactionReversal needs its rewrite. */
    private Set<Long> findCompactedIds(List<Long> fileIds) {
        Set<Long> compactedIds = new HashSet<>();
        if (context.getTransaction().getPinnedSnapshot() != null) {
            compactedIds.addAll(findPresentIds(scope.committedSnapshot(), table.getId(), fileIds));
            compactedIds.removeAll(findPresentIds(
                    context.getSession().getServices().metadata().getSnapshot(), table.getId(), fileIds));
        }
        return compactedIds;
    }

    static Set<Long> findPresentIds(MetadataSnapshot snapshot, int tableId, List<Long> fileIds) {
        return snapshot.findTable(tableId).stream()
                .flatMap(table -> table.findFilesById(fileIds).stream())
                .map(DataFile::fileId)
                .collect(Collectors.toSet());
    }

    private List<List<DataFile>> groupFiles(List<DataFile> files) {
        List<List<DataFile>> groups = new ArrayList<>();
        long rowCount = MAX_QUERY_ROW_COUNT;
        for (DataFile file : files) {
            if (rowCount >= MAX_QUERY_ROW_COUNT) {
                groups.add(new ArrayList<>());
                rowCount = 0;
            }
            groups.getLast().add(file);
            rowCount += changes.countChangedRows(file);
        }
        return groups;
    }

    /** @param fileIdIndex the column of spool with the file ids. The next one has the row indexes */
    private void addVectors(DeletionVectorWriter writer, List<DataFile> files, ResultSpool spool, int fileIdIndex) {
        Long2ObjectMap<RoaringBitmap> rowsByFileId = new Long2ObjectOpenHashMap<>();
        files.forEach(file -> rowsByFileId.put(file.fileId(), new RoaringBitmap()));
        spool.readBatches().forEachRemaining(batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                if (batch.getColumn(fileIdIndex).getValue(DataType.BIGINT, row) instanceof Long fileId
                        && rowsByFileId.containsKey(fileId.longValue())
                        && batch.getColumn(fileIdIndex + 1).getValue(DataType.BIGINT, row) instanceof Long rowIndex) {
                    rowsByFileId.get(fileId.longValue()).add(Math.toIntExact(rowIndex));
                }
            }
        });
        for (DataFile file : files) {
            RoaringBitmap deletedRows = rowsByFileId.remove(file.fileId());
            DeletionVector vector = file.deletionVector();
            if (vector != null) {
                deletedRows.or(context.awaitResult(getStore()
                        .readDeletedRows(
                                vector,
                                scope.getSnapshot()
                                        .getReplicaSet(vector.file().replicaSetId())
                                        .workerNames())));
            }
            long expectedCount = file.rowCount() - file.getLiveRowCount() + changes.countChangedRows(file);
            if (deletedRows.getLongCardinality() != expectedCount) {
                throw new IllegalStateException("the deletion vector of file %d has %d rows instead of %d"
                        .formatted(file.fileId(), deletedRows.getLongCardinality(), expectedCount));
            }
            writer.addVector(file.fileId(), deletedRows);
        }
    }

    private FileStore getStore() {
        return context.getSession().getServices().fileStore();
    }
}
