package io.nyala.metadata.editing;

import io.nyala.metadata.Change;
import io.nyala.metadata.FileLocks;
import io.nyala.metadata.Operation;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.legacy.FileFingerprints;
import io.nyala.metadata.manifest.FileSelector;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.table.TableState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Set;

/** Decides whether the rows that a commit removes are still those that its transaction saw. */
public record ConflictDetector(MutableState state) {
    /** If every present row existed at the base version and their number is unchanged, no row has been removed either. */
    public void verifyRows(ReadKey.Rows key, long expectedRowCount) {
        TableState table = state.definitions.requireTable(key.tableId());
        FileSelector selector = table.createSelector(key.selection(), state.featureLevel);
        LongSet mergedFileIds = findMergesOfBaseRows(key);
        long rowCount = 0;
        for (Blob blob : table.manifestList.blobs()) {
            PackedManifest manifest = new PackedManifest(blob);
            for (int index : selector.selectFiles(manifest)) {
                long fileId = manifest.getFileId(index);
                if (!key.baseHorizon().includesFile(fileId) && !mergedFileIds.contains(fileId)) {
                    throw Conflicts.createRowConflict(table);
                }
                rowCount += manifest.getLiveRowCount(index);
            }
        }
        if (rowCount != expectedRowCount) {
            throw Conflicts.createRowConflict(table);
        }
    }

    public void verifyFiles(int tableId, List<Long> fileIds) {
        TableState table = state.definitions.requireTable(tableId);
        if (table.findFilesById(fileIds).size() != fileIds.size()) {
            throw Conflicts.createConflict("a concurrent change of the same rows of table \"" + table.getName() + "\"");
        }
    }

    public void verifyLock(Change.LockFiles lock) {
        verifyFiles(lock.tableId(), FileLocks.selectFileIds(lock.fileIds()));
        if (state.fileLocks.findBlocker(lock).isPresent()) {
            throw Conflicts.createConflict("a lock of another transaction");
        }
    }

    public void verifyTables(ReadKey.OtherTables key) {
        Set<Integer> tableIds = Set.copyOf(key.tableIds());
        state.definitions.relations.values().stream()
                .filter(TableState.class::isInstance)
                .filter(table -> table.getSchemaId() == key.schemaId() && !tableIds.contains(table.getId()))
                .findFirst()
                .ifPresent(table -> {
                    throw Conflicts.createConflict(
                            "the concurrent addition of table \"%s\" to a schema that is being dropped"
                                    .formatted(table.getName()));
                });
    }

    public void verifyFingerprint(int tableId, PartitionSelection selection, long baseFingerprint) {
        TableState table = state.definitions.requireTable(tableId);
        if (!FileFingerprints.matchesFingerprint(
                table.selectFiles(table.createSelector(selection, state.featureLevel)), baseFingerprint)) {
            throw Conflicts.createRowConflict(table);
        }
    }

    /** Returns the files that compaction has written since the base version, from rows of that version only. */
    private LongSet findMergesOfBaseRows(ReadKey.Rows key) {
        LongSet mergedFileIds = new LongOpenHashSet();
        for (List<Operation.RecordMerge> merges :
                state.merges.tailMap(key.baseVersion(), false).values()) {
            for (Operation.RecordMerge merge : merges) {
                if (merge.sourceFileIds().stream()
                        .mapToLong(Long::longValue)
                        .allMatch(fileId -> key.baseHorizon().includesFile(fileId) || mergedFileIds.contains(fileId))) {
                    mergedFileIds.addAll(merge.mergedFileIds());
                }
            }
        }
        return mergedFileIds;
    }
}
