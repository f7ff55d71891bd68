package io.nyala.metadata.editing;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.manifest.FileSelector;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.manifest.ManifestWriter;
import io.nyala.metadata.table.TableDefinition;
import io.nyala.metadata.table.TableState;
import io.nyala.vector.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Turns the changes that add or remove files into operations on packed
 * manifests. It runs on the catalog and for uncommitted changes; workers receive only the operations.
 *
 * @param operationSink applies an operation to state
 */
public record FileResolver(MutableState state, int featureLevel, Consumer<Change> operationSink) {
    public void addFiles(int tableId, List<NewFile> files, boolean replacesPartitions) {
        TableState table = state.definitions.requireTable(tableId);
        TableDefinition definition = table.readDefinition();
        IdentityHashMap<ColumnMapping, Integer> mappingIds = new IdentityHashMap<>();
        Map<List<String>, Integer> replicaSetIds = new HashMap<>();
        List<ManifestEntry> entries = new ArrayList<>(files.size());
        for (NewFile file : files) {
            if (file.partitionValues().size() != definition.partitionColumnIds().size()
                    || file.workerNames().isEmpty() != file.isExternal()) {
                throw new NyalaException(
                        SqlState.INTERNAL_ERROR,
                        "file %d lacks a replica or the partition values of table \"%s\""
                                .formatted(file.fileId(), table.getName()));
            }
            int replicaSetId = file.isExternal()
                    ? ReplicaSet.NONE.id()
                    : replicaSetIds.computeIfAbsent(file.workerNames(), this::resolveReplicaSet);
            int mappingId = mappingIds.computeIfAbsent(
                    file.columnMapping(), mapping -> resolveMapping(tableId, definition, mapping));
            entries.add(new ManifestEntry(
                    new DataFile(
                            file.fileId(),
                            file.sizeBytes(),
                            file.rowCount(),
                            file.checksum(),
                            replicaSetId,
                            mappingId,
                            file.partitionValues(),
                            file.externalSource()),
                    file.attributes()));
        }
        if (!entries.isEmpty()) {
            operationSink.accept(
                    new Operation.AppendManifests(tableId, replacesPartitions, ManifestWriter.writeEntries(entries)));
        }
    }

    public void overwritePartitions(Change.OverwritePartitions change) {
        boolean partitioned = !state.definitions
                .requireTable(change.tableId())
                .readDefinition()
                .partitionColumnIds()
                .isEmpty();
        if (!partitioned) {
            operationSink.accept(new Change.DropPartitions(change.tableId(), List.of()));
        }
        addFiles(change.tableId(), change.files(), partitioned);
    }

    public void replaceFiles(Change.ReplaceFiles change) {
        TableState table = state.definitions.requireTable(change.tableId());
        List<DataFile> removedFiles = table.findFilesById(change.removedFileIds());
        long writeId = change.addedFiles().isEmpty()
                ? 0
                : FileIds.getWriteId(change.addedFiles().getFirst().fileId());
        if (removedFiles.isEmpty()
                || removedFiles.size() != change.removedFileIds().size()
                || state.fileLocks
                        .findHolder(new Change.LockFiles(writeId, table.getId(), change.removedFileIds()))
                        .isPresent()) {
            throw Conflicts.createRowConflict(table);
        }
        long removedRowCount =
                removedFiles.stream().mapToLong(DataFile::getLiveRowCount).sum();
        long addedRowCount =
                change.addedFiles().stream().mapToLong(NewFile::rowCount).sum();
        if (removedRowCount != addedRowCount) {
            throw new NyalaException(
                    SqlState.INTERNAL_ERROR,
                    "compaction of table \"%s\" would replace %d rows with %d"
                            .formatted(table.getName(), removedRowCount, addedRowCount));
        }
        // A column that was added after the compaction read its files is NULL in all of them, so it needs no check.
        operationSink.accept(new Operation.RemoveFiles(table.getId(), change.removedFileIds()));
        addFiles(table.getId(), change.addedFiles(), false);
        if (Feature.MERGE_RECORDS.isEnabledAt(featureLevel)) {
            recordMerges(removedFiles, change.addedFiles());
        }
    }

    /** The new entries take the replica sets and attributes that their predecessors have now. */
    public void deleteRows(Change.DeleteRows change) {
        List<DeletionVector.VectorFile> vectorFiles = change.vectorFiles().stream()
                .map(file -> new DeletionVector.VectorFile(
                        file.fileId(),
                        Math.toIntExact(file.sizeBytes()),
                        file.checksum(),
                        resolveReplicaSet(file.workerNames())))
                .toList();
        Map<Long, Change.DeleteRows.Entry> deletionsByFileId = new HashMap<>();
        change.entries().forEach(entry -> deletionsByFileId.put(entry.fileId(), entry));
        List<ManifestEntry> successors = new ArrayList<>();
        for (ManifestEntry entry : state.definitions
                .requireTable(change.tableId())
                .manifestList
                .selectEntries(FileSelector.ofFileIds(change.listFileIds()))) {
            DataFile file = entry.file();
            Change.DeleteRows.Entry deletion = Objects.requireNonNull(deletionsByFileId.get(file.fileId()));
            DataFile successor = file.withDeletionVector(
                    deletion.newFileId(),
                    new DeletionVector(
                            file.getContentId(),
                            deletion.deletedRowCount(),
                            vectorFiles.get(deletion.vectorFileIndex()),
                            deletion.offset()));
            if (successor.getLiveRowCount() <= 0) {
                throw new IllegalArgumentException("the deletion vector of file " + file.fileId() + " leaves no row");
            }
            successors.add(new ManifestEntry(successor, entry.attributes()));
        }
        operationSink.accept(new Operation.RemoveFiles(change.tableId(), change.listFileIds()));
        operationSink.accept(
                new Operation.AppendManifests(change.tableId(), false, ManifestWriter.writeEntries(successors)));
    }

    private int resolveReplicaSet(List<String> workerNames) {
        List<String> sortedNames = List.copyOf(new TreeSet<>(workerNames));
        if (state.hasFeature(Feature.OMITTED_REMOVED_HOLDERS)) {
            sortedNames = WorkerLifecycle.omitRemovedHolders(sortedNames, state::getWorkerLifecycle);
        }
        if (sortedNames.stream().anyMatch(name -> state.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED)) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: one of the workers " + sortedNames + " was removed during the write");
        }
        if (!state.replicaSetIdsByWorkers.containsKey(sortedNames)) {
            operationSink.accept(new Operation.RegisterReplicaSet(sortedNames));
        }
        return Objects.requireNonNull(state.replicaSetIdsByWorkers.get(sortedNames));
    }

    private int resolveMapping(int tableId, TableDefinition definition, ColumnMapping mapping) {
        TableState table = state.definitions.requireTable(tableId);
        for (Column column : definition.columns()) {
            if (column.notNull()
                    && mapping.findName(column.id()) == null
                    && !definition.partitionColumnIds().contains(column.id())) {
                throw new NyalaException(
                        SqlState.NOT_NULL_VIOLATION,
                        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                                .formatted(column.name(), table.getName()));
            }
        }
        ByteString encoded = new BinaryWriter().writeFields(mapping).toBytes();
        for (int mappingId = table.mappingBlobs.size() - 1; mappingId >= 0; mappingId--) {
            Blob existing = table.mappingBlobs.get(mappingId);
            if (existing.getSizeBytes() == encoded.size() && existing.getBytes().equals(encoded)) {
                return mappingId;
            }
        }
        boolean isCurrent = mapping.equals(ColumnMapping.of(definition.columns(), definition.getPartitionKey()));
        operationSink.accept(new Operation.RegisterColumnMapping(tableId, isCurrent ? ByteString.EMPTY : encoded));
        return table.mappingBlobs.size();
    }

    /** Records one merge per partition, so that a new row in one partition causes no conflict in another. */
    private void recordMerges(List<DataFile> removedFiles, List<NewFile> addedFiles) {
        Map<List<Object>, List<Long>> sourceIds = new TreeMap<>(Values::compareLists);
        Map<List<Object>, List<Long>> mergedIds = new TreeMap<>(Values::compareLists);
        removedFiles.forEach(file -> sourceIds
                .computeIfAbsent(file.partitionValues(), _ -> new ArrayList<>())
                .add(file.fileId()));
        addedFiles.forEach(file -> mergedIds
                .computeIfAbsent(file.partitionValues(), _ -> new ArrayList<>())
                .add(file.fileId()));
        sourceIds.forEach((partition, fileIds) ->
                operationSink.accept(new Operation.RecordMerge(fileIds, mergedIds.getOrDefault(partition, List.of()))));
    }
}
