package io.nyala.metadata.editing;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.manifest.FileSelector;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.manifest.ManifestList;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.table.TableDefinition;
import io.nyala.metadata.table.TableState;
import io.nyala.metadata.undo.UndoLog;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Applies the operations on manifests and replica sets. */
public record FileEditor(MutableState state) {
    public void registerReplicaSet(List<String> workerNames) {
        int replicaSetId = state.replicaSets.size();
        putReplicaSet(replicaSetId, workerNames);
        state.replicaSetIdsByWorkers = state.replicaSetIdsByWorkers.plus(workerNames, replicaSetId);
    }

    public void updateReplicaSet(Change.UpdateReplicaSet change) {
        ReplicaSet existing = state.getReplicaSet(change.replicaSetId());
        List<String> workerNames = List.copyOf(new TreeSet<>(change.workerNames()));
        if (existing.modifiedVersion() != change.baseModifiedVersion()) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "replica set " + existing.id() + " changed at metadata version " + existing.modifiedVersion());
        }
        if (workerNames.isEmpty()) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "replica set " + existing.id() + " needs at least one worker");
        }
        putReplicaSet(existing.id(), workerNames);
        if (Objects.equals(state.replicaSetIdsByWorkers.get(existing.workerNames()), existing.id())) {
            state.replicaSetIdsByWorkers = state.replicaSetIdsByWorkers.minus(existing.workerNames());
        }
        state.replicaSetIdsByWorkers = state.replicaSetIdsByWorkers.plus(workerNames, existing.id());
        // An earlier release must not delete copies that the worker has held again since.
        state.retirements.forEach((version, retirement) -> {
            List<FileDeletion.ReleasedReplicas> remaining = retirement.replicas().stream()
                    .filter(released ->
                            released.replicaSetId() != existing.id() || !workerNames.contains(released.workerName()))
                    .toList();
            if (remaining.size() < retirement.replicas().size()) {
                state.retirements =
                        state.retirements.plus(version, new MutableState.Retirement(retirement.manifests(), remaining));
            }
        });
        state.retireManifests(
                List.of(),
                existing.workerNames().stream()
                        .filter(name -> !workerNames.contains(name))
                        .map(name -> new FileDeletion.ReleasedReplicas(existing.id(), name))
                        .toList());
    }

    /** New files of the same workers go on to join the original set. */
    public void splitReplicaSet(Change.SplitReplicaSet change) {
        ReplicaSet original = state.getReplicaSet(change.replicaSetId());
        int newSetId = state.replicaSets.size();
        putReplicaSet(newSetId, original.workerNames());
        touchReplicaSet(original.id());
        // Former members keep the files of both sets until their release expires.
        state.retirements.forEach((version, retirement) -> {
            List<FileDeletion.ReleasedReplicas> inherited = retirement.replicas().stream()
                    .filter(released -> released.replicaSetId() == original.id())
                    .map(released -> new FileDeletion.ReleasedReplicas(newSetId, released.workerName()))
                    .toList();
            if (!inherited.isEmpty()) {
                state.retirements = state.retirements.plus(
                        version,
                        new MutableState.Retirement(
                                retirement.manifests(), MutableState.concatenate(retirement.replicas(), inherited)));
            }
        });
        change.fileIdsByTableId().forEach((tableId, fileIds) -> {
            if (state.definitions.relations.get(tableId) instanceof TableState table) {
                ManifestList manifests = table.manifestList.replaceEntries(
                        fileIds,
                        entry -> entry.file().replicaSetId() == original.id()
                                ? new ManifestEntry(entry.file().withReplicaSetId(newSetId), entry.attributes())
                                : entry);
                state.definitions.putRelation(table.withFiles(table.mappingBlobs, manifests));
            }
        });
    }

    public void registerColumnMapping(Operation.RegisterColumnMapping operation) {
        TableState table = state.definitions.requireTable(operation.tableId());
        ByteString encoded = operation.encodedMapping();
        if (encoded.isEmpty()) {
            TableDefinition definition = table.readDefinition();
            encoded = new BinaryWriter()
                    .writeFields(ColumnMapping.of(definition.columns(), definition.getPartitionKey()))
                    .toBytes();
        }
        state.definitions.putRelation(table.withFiles(
                MutableState.concatenate(table.mappingBlobs, List.of(new Blob(encoded))), table.manifestList));
    }

    public void appendManifests(Operation.AppendManifests operation) {
        IntSet replicaSetIds = new IntOpenHashSet();
        List<List<Object>> partitions = new ArrayList<>();
        for (Blob blob : operation.manifests()) {
            PackedManifest manifest = new PackedManifest(blob);
            manifest.listVectorFiles().forEach(file -> replicaSetIds.add(file.replicaSetId()));
            for (int index = 0; index < manifest.getFileCount(); index++) {
                // Content that has passed to an entry with a vector is in its set already. Steady deletions must not
                // fail its moves.
                if (manifest.getContentId(index) == manifest.getFileId(index)) {
                    replicaSetIds.add(manifest.getReplicaSetId(index));
                }
                if (operation.replacesPartitions()) {
                    partitions.add(manifest.getPartitionValues(index));
                }
            }
        }
        replicaSetIds.intStream().forEach(this::touchReplicaSet);
        if (operation.replacesPartitions()) {
            removeFiles(
                    operation.tableId(),
                    state.definitions
                            .requireTable(operation.tableId())
                            .createSelector(new PartitionSelection.Listed(partitions), state.featureLevel));
        }
        TableState table = state.definitions.requireTable(operation.tableId());
        state.definitions.putRelation(
                table.withFiles(table.mappingBlobs, table.manifestList.appendManifests(operation.manifests())));
    }

    public void dropPartitions(Change.DropPartitions change) {
        removeFiles(
                change.tableId(),
                state.definitions
                        .requireTable(change.tableId())
                        .createSelector(new PartitionSelection.Matching(change.conditions()), state.featureLevel));
    }

    public void removeFiles(int tableId, FileSelector selector) {
        TableState table = state.definitions.requireTable(tableId);
        ManifestList.Removal removal = table.manifestList.removeFiles(selector);
        state.retireManifests(removal.removedManifests(), List.of());
        if (!removal.removedManifests().isEmpty()) {
            state.undoLog = state.undoLog.addEntry(
                    state.version, new UndoLog.Entry(UndoLog.Kind.FILES_REMOVED, tableId, removal.removedManifests()));
        }
        state.definitions.putRelation(table.withFiles(table.mappingBlobs, removal.remaining()));
    }

    public void setFileAttributes(Change.SetFileAttributes change) {
        TableState table = state.definitions.requireTable(change.tableId());
        state.definitions.putRelation(table.withFiles(
                table.mappingBlobs, table.manifestList.replaceAttributes(change.fileIds(), change.attributes())));
    }

    public void recordMerge(Operation.RecordMerge merge) {
        state.merges = state.merges.plus(
                state.version,
                MutableState.concatenate(state.merges.getOrDefault(state.version, List.of()), List.of(merge)));
    }

    /** Cancels the deletion of manifests, which retiredVersion has retired. */
    void restoreManifests(long retiredVersion, List<Blob> manifests) {
        MutableState.Retirement retirement = state.retirements.get(retiredVersion);
        if (retirement != null && !manifests.isEmpty()) {
            Set<BlobId> restoredIds = Blob.indexBlobs(manifests).keySet();
            state.retirements = state.retirements.plus(
                    retiredVersion,
                    new MutableState.Retirement(
                            retirement.manifests().stream()
                                    .filter(blob -> !restoredIds.contains(blob.getId()))
                                    .toList(),
                            retirement.replicas()));
        }
        // A repair that is under way must now confirm these files too.
        manifests.stream()
                .map(PackedManifest::new)
                .flatMapToInt(manifest -> IntStream.concat(
                        IntStream.range(0, manifest.getFileCount()).map(manifest::getReplicaSetId),
                        manifest.listVectorFiles().stream().mapToInt(DeletionVector.VectorFile::replicaSetId)))
                .distinct()
                .forEach(this::touchReplicaSet);
    }

    public List<FileDeletion> purgeRetired(long maxVersion) {
        state.undoLog = state.undoLog.expireBefore(maxVersion);
        state.merges =
                state.merges.minusAll(state.merges.headMap(maxVersion, true).keySet());
        List<FileDeletion> deletions = new ArrayList<>();
        state.retirements.headMap(maxVersion, true).forEach((version, retirement) -> {
            state.retirements = state.retirements.minus(version);
            if (!retirement.manifests().isEmpty()) {
                deletions.add(new FileDeletion.RemovedFiles(retirement.manifests().stream()
                        .<Manifest>map(PackedManifest::new)
                        .toList()));
            }
            deletions.addAll(retirement.replicas());
            // A repair that is copying files to the released worker must not count the copies that are deleted now.
            retirement.replicas().forEach(released -> touchReplicaSet(released.replicaSetId()));
        });
        return deletions;
    }

    private void touchReplicaSet(int replicaSetId) {
        if (replicaSetId != ReplicaSet.NONE.id()) {
            putReplicaSet(replicaSetId, state.getReplicaSet(replicaSetId).workerNames());
        }
    }

    private void putReplicaSet(int replicaSetId, List<String> workerNames) {
        state.replicaSets =
                state.replicaSets.plus(replicaSetId, new ReplicaSet(replicaSetId, workerNames, state.version));
    }
}
