package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.editing.Definitions;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.editing.RelationEditor;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.manifest.ManifestList;
import io.nyala.metadata.manifest.ManifestWriter;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.TableState;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The temporary tables and views of one session, detached from the snapshot in which they were changed. Immutable. They
 * are never part of a delta. See journal/temporary-tables.md.
 */
public final class TemporaryRelations {
    public static final TemporaryRelations EMPTY = new TemporaryRelations();

    /** The catalog numbers its replica sets from 0, so a set that only a temporary file uses needs an id above all those. */
    private static final int FIRST_REPLICA_SET_ID = 1 << 30;

    private static final List<Grant> SCHEMA_GRANTS =
            List.of(new Grant(Role.PUBLIC_ID, Privilege.USAGE), new Grant(Role.PUBLIC_ID, Privilege.CREATE));

    /**
     * @param writeIds the open writes of a table's files
     * @param usedTypes the types of the columns that a view uses
     */
    private record Entry(
            Relation relation,
            List<Grant> grants,
            Set<Long> writeIds,
            Optional<List<DataType>> usedTypes,
            ImportedFiles importedFiles) {}

    /** The files of one write with the same holders. Repair moves them together, so any of them shows their holders. */
    private record FileGroup(ReplicaSet set, long fileId) {}

    private record GroupKey(long writeId, List<String> initialHolderNames) {}

    private final Map<Integer, Entry> entries = new HashMap<>();
    private final Map<GroupKey, FileGroup> groups = new HashMap<>();
    private int nextSetId = FIRST_REPLICA_SET_ID;
    private long retainedBytes;

    private TemporaryRelations() {}

    /**
     * Returns snapshot with the temporary schema. It omits each view whose dependency has been dropped or retyped.
     *
     * @param holderSource as MetadataService.findHolders
     */
    public MetadataSnapshot addTo(MetadataSnapshot snapshot, LongFunction<Optional<List<String>>> holderSource) {
        MutableState content = new MutableState(((MetadataState) snapshot).content);
        Definitions definitions = content.definitions;
        MetadataState state = new MetadataState(content);
        definitions.putSchema(Schema.TEMPORARY);
        definitions.schemaIdsByName = definitions.schemaIdsByName.plus(Schema.TEMPORARY_ALIAS, Schema.TEMPORARY.id());
        definitions.grants = definitions.grants.plus(Schema.TEMPORARY.id(), SCHEMA_GRANTS);
        for (FileGroup group : groups.values()) {
            ReplicaSet set = group.set;
            List<String> names = holderSource.apply(group.fileId).orElse(set.workerNames());
            content.replicaSets = content.replicaSets.plus(
                    set.id(), new ReplicaSet(set.id(), names.stream().sorted().toList(), set.modifiedVersion()));
        }
        entries.forEach((relationId, entry) -> {
            definitions.putRelation(entry.relation);
            if (!entry.importedFiles.chunks().isEmpty()) {
                content.importedFiles = content.importedFiles.plus(relationId, entry.importedFiles);
            }
            if (!entry.grants.isEmpty()) {
                definitions.grants = definitions.grants.plus(relationId, entry.grants);
            }
        });
        entries.forEach((relationId, entry) -> {
            if (definitions.views.containsKey(relationId)
                    && !entry.usedTypes.equals(findUsedTypes(state, entry.relation))) {
                new RelationEditor(content).dropRelation(new Change.DropRelation(relationId, true));
            }
        });
        return state;
    }

    /** Returns the temporary relations of snapshot, which is a result of addTo with uncommitted changes. */
    public TemporaryRelations extractFrom(MetadataSnapshot snapshot) {
        MetadataState state = (MetadataState) snapshot;
        TemporaryRelations result = new TemporaryRelations();
        result.groups.putAll(groups);
        result.nextSetId = nextSetId;
        int schemaId = Schema.TEMPORARY.id();
        state.content
                .definitions
                .relationsByName
                .subMap(new Definitions.RelationName(schemaId, ""), new Definitions.RelationName(schemaId + 1, ""))
                .values()
                .forEach(relation -> result.addEntry(state, relation, entries.get(relation.getId())));
        Set<Long> writeIds = result.getWriteIds();
        result.groups.keySet().removeIf(key -> !writeIds.contains(key.writeId));
        return result;
    }

    /** Throws if snapshot has removed all holders of a file whose write is not among committedWriteIds. */
    public void checkNewHolders(MetadataSnapshot snapshot, Set<Long> committedWriteIds) {
        for (GroupKey key : groups.keySet()) {
            if (!committedWriteIds.contains(key.writeId)
                    && key.initialHolderNames.stream()
                            .allMatch(name -> snapshot.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED)) {
                throw new NyalaException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access: the workers " + key.initialHolderNames
                                + " were removed during the write of a temporary table");
            }
        }
    }

    /** Returns the writes that must stay open, since closing one deletes its files. */
    public Set<Long> getWriteIds() {
        return entries.values().stream()
                .flatMap(entry -> entry.writeIds.stream())
                .collect(Collectors.toSet());
    }

    public Set<Long> getWriteIds(int tableId) {
        Entry entry = entries.get(tableId);
        return entry == null ? Set.of() : entry.writeIds;
    }

    public @Nullable Relation findRelation(int relationId) {
        Entry entry = entries.get(relationId);
        return entry == null ? null : entry.relation;
    }

    public long getRetainedBytes() {
        return retainedBytes;
    }

    private void addEntry(MetadataState state, Relation relation, @Nullable Entry previous) {
        Relation detached = relation;
        Set<Long> writeIds = new HashSet<>();
        if (previous != null && previous.relation == relation) {
            writeIds = previous.writeIds;
        } else if (relation instanceof TableState table) {
            detached = detachTable(state, table, writeIds);
        }
        entries.put(
                relation.getId(),
                new Entry(
                        detached,
                        state.getGrants(relation.getId()),
                        writeIds,
                        findUsedTypes(state, relation),
                        state.getImportedFiles(relation.getId())));
        retainedBytes += state.getImportedFiles(relation.getId()).chunks().stream()
                .mapToLong(Blob::getSizeBytes)
                .sum();
        retainedBytes += relation instanceof TableState table
                ? table.definitionBlob.getSizeBytes()
                        + table.manifestList.blobs().stream()
                                .mapToLong(Blob::getSizeBytes)
                                .sum()
                : ((ViewMetadata) relation).getDefinition().sqlText().length();
    }

    /** Gives the files of table private replica sets, and adds their writes to writeIds. */
    private TableState detachTable(MetadataState state, TableState table, Set<Long> writeIds) {
        List<Blob> blobs = new ArrayList<>();
        for (Blob blob : table.manifestList.blobs()) {
            PackedManifest manifest = new PackedManifest(blob);
            boolean isDetached = true;
            for (int index = 0; index < manifest.getFileCount(); index++) {
                writeIds.add(FileIds.getWriteId(manifest.getFileId(index)));
                isDetached &= manifest.getReplicaSetId(index) >= FIRST_REPLICA_SET_ID;
            }
            blobs.addAll(
                    isDetached
                            ? List.of(blob)
                            : ManifestWriter.writeEntries(manifest.getEntries().stream()
                                    .map(entry ->
                                            new ManifestEntry(detachFile(state, entry.file()), entry.attributes()))
                                    .toList()));
        }
        ManifestList list = table.manifestList;
        return table.withFiles(
                table.mappingBlobs,
                new ManifestList(List.copyOf(blobs), list.fileCount(), list.rowCount(), list.sizeBytes()));
    }

    private DataFile detachFile(MetadataState state, DataFile file) {
        if (file.replicaSetId() >= FIRST_REPLICA_SET_ID) {
            return file;
        }
        List<String> names = state.getReplicaSet(file.replicaSetId()).workerNames();
        ReplicaSet set = groups.computeIfAbsent(
                        new GroupKey(FileIds.getWriteId(file.fileId()), names),
                        _ -> new FileGroup(new ReplicaSet(nextSetId++, names, state.content.version), file.fileId()))
                .set();
        return new DataFile(
                file.fileId(),
                file.sizeBytes(),
                file.rowCount(),
                file.checksum(),
                set.id(),
                file.columnMappingId(),
                file.partitionValues());
    }

    /** Returns nothing if state lacks a dependency of relation. A missing column has no type in the result. */
    private static Optional<List<DataType>> findUsedTypes(MetadataState state, Relation relation) {
        List<DataType> types = new ArrayList<>();
        if (relation instanceof ViewMetadata view) {
            for (ViewDefinition.Dependency dependency : view.getDefinition().dependencies()) {
                Relation used = state.content.definitions.relations.get(dependency.relationId());
                if (used == null) {
                    return Optional.empty();
                }
                dependency
                        .columnIds()
                        .forEach(columnId ->
                                used.findColumn(columnId).map(Column::type).ifPresent(types::add));
            }
        }
        return Optional.of(types);
    }
}
