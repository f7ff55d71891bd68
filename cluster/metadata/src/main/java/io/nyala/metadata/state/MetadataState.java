package io.nyala.metadata.state;

import io.nyala.metadata.Change;
import io.nyala.metadata.FileLocks;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.epoch.Lineage;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.index.KeyLog;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.object.CatalogObjects;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.TableState;
import io.nyala.rpc.NodeIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of the catalog and of every worker at one version: a read-only view of a MutableState. */
public final class MetadataState implements MetadataSnapshot {
    /** Version 0, before the bootstrap. */
    public static final MetadataState INITIAL = new MetadataState(new MutableState());

    /** Never changed once this instance is published. */
    final MutableState content;

    MetadataState(MutableState content) {
        this.content = content;
    }

    /** Returns the first commit of a cluster. As in PostgreSQL 15, every role may use the schema public but not create in it. */
    public static List<Change> createBootstrapChanges(String administratorName, @Nullable String scramVerifier) {
        return createBootstrapChanges(administratorName, scramVerifier, FeatureLevel.SUPPORTED);
    }

    public static List<Change> createBootstrapChanges(
            String administratorName, @Nullable String scramVerifier, int featureLevel) {
        return List.of(
                new Operation.RaiseFeatureLevel(featureLevel),
                new Change.CreateRole(
                        new Role(Role.ADMINISTRATOR_ID, administratorName, true, true, scramVerifier, List.of())),
                new Change.CreateSchema(Schema.PUBLIC_ID, "public", Role.ADMINISTRATOR_ID),
                new Change.SetPrivileges(Schema.PUBLIC_ID, Role.PUBLIC_ID, Set.of(Privilege.USAGE), true));
    }

    @Override
    public long getVersion() {
        return content.version;
    }

    @Override
    public int getFeatureLevel() {
        return content.featureLevel;
    }

    @Override
    public Extensions getClusterExtensions() {
        return content.clusterExtensions;
    }

    /** Returns the hash of the delta that led to this version, which covers all earlier deltas. */
    public long getChainHash() {
        return content.chainHash;
    }

    public long getEpoch() {
        return content.epoch;
    }

    public Lineage getLineage() {
        return content.lineage;
    }

    public LogPosition getPosition() {
        return LogPosition.newBuilder()
                .setVersion(content.version)
                .setChainHash(content.chainHash)
                .setEpoch(content.epoch)
                .setEpochId(content.lineage.getEpochId())
                .build();
    }

    public int getNextObjectId() {
        return content.definitions.nextObjectId;
    }

    public long getNextWriteId() {
        return content.nextWriteId;
    }

    public WitnessSet getWitnesses() {
        return content.witnesses;
    }

    @Override
    public TableHistory getHistory() {
        return new UndoReader(this);
    }

    @Override
    public FileLocks getFileLocks() {
        return content.fileLocks;
    }

    @Override
    public NavigableMap<Long, NodeIdentity> getOpenWrites() {
        return content.openWrites;
    }

    @Override
    public boolean isTemporaryWrite(long writeId) {
        return content.temporaryWriteIds.contains(writeId);
    }

    /** Returns the first and the last version that has retirements or undo entries, which a PurgeRetired removes. */
    public NavigableSet<Long> getExpiringVersions() {
        return Stream.of(content.retirements, content.undoLog.entriesByVersion())
                .filter(byVersion -> !byVersion.isEmpty())
                .flatMap(byVersion -> Stream.of(byVersion.firstKey(), byVersion.lastKey()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the version that a PurgeRetired must reach for the undo log to name at most maxBlobCount blobs. */
    public OptionalLong findUndoOverflow(long maxBlobCount) {
        return content.undoLog.findOverflowVersion(maxBlobCount);
    }

    /** Returns the version above minVersion that applied commitId, or empty if there is none. */
    public OptionalLong findCommitVersion(long commitId, long minVersion) {
        return content.commitIds.findVersion(commitId, minVersion);
    }

    public KeyLog getCommitIds() {
        return content.commitIds;
    }

    /** Whether findCommitVersion knows every commit above version. It knows at least the last 32,000. */
    public boolean remembersCommitsAfter(long version) {
        return content.commitIds.coversVersion(version);
    }

    /** @param workerNames sorted */
    public boolean hasReplicaSet(List<String> workerNames) {
        return content.replicaSetIdsByWorkers.containsKey(workerNames);
    }

    /** Returns the distinct blobs of this state in a new, mutable map. */
    public Map<BlobId, Blob> indexBlobs() {
        List<Blob> blobs = new ArrayList<>();
        forEachBlob(blobs::add);
        return Blob.indexBlobs(blobs);
    }

    /** Passes each blob that this state refers to; a blob may be passed more than once. */
    public void forEachBlob(Consumer<Blob> action) {
        for (Relation relation : content.definitions.relations.values()) {
            if (relation instanceof TableState table) {
                action.accept(table.definitionBlob);
                table.mappingBlobs.forEach(action);
                table.manifestList.blobs().forEach(action);
            }
        }
        content.retirements
                .values()
                .forEach(retirement -> retirement.manifests().forEach(action));
        content.commitIds.chunks().forEach(action);
        content.labels.chunks().forEach(action);
        content.labelIndex.bucketsByMinKey().values().forEach(action);
        content.undoLog.forEachBlob(action);
        content.importedFiles.values().forEach(files -> files.chunks().forEach(action));
    }

    @Override
    public MetadataState withUncommitted(List<? extends Change> changes) {
        return changes.isEmpty() ? this : MetadataEditor.applyUncommitted(this, changes);
    }

    @Override
    public Collection<Schema> getSchemas() {
        return content.definitions.schemas.values();
    }

    @Override
    public List<TableMetadata> listChangedTables(MetadataSnapshot previous) {
        return content.definitions.listChangedTables(((MetadataState) previous).content.definitions);
    }

    @Override
    public Collection<Relation> getRelations() {
        return content.definitions.relations.values();
    }

    @Override
    public CatalogObjects getObjects() {
        return content.definitions.objects;
    }

    @Override
    public Collection<Role> getRoles() {
        return content.definitions.roles.values();
    }

    @Override
    public Optional<Schema> findSchema(String name) {
        return content.definitions.findSchema(name);
    }

    @Override
    public Optional<Schema> findSchema(int schemaId) {
        return content.definitions.findSchema(schemaId);
    }

    @Override
    public Optional<Relation> findRelation(int relationId) {
        return content.definitions.findRelation(relationId);
    }

    @Override
    public Optional<Relation> findRelation(int schemaId, String name) {
        return content.definitions.findRelation(schemaId, name);
    }

    @Override
    public Optional<Role> findRole(String name) {
        return content.definitions.findRole(name);
    }

    @Override
    public Optional<Role> findRole(int roleId) {
        return content.definitions.findRole(roleId);
    }

    @Override
    public List<Grant> getGrants(int objectId) {
        return content.definitions.getGrants(objectId);
    }

    @Override
    public boolean hasRole(int roleId, int groupId) {
        return content.definitions.hasRole(roleId, groupId);
    }

    @Override
    public Set<Integer> collectInheritedRoleIds(int roleId) {
        return content.definitions.collectInheritedRoleIds(roleId);
    }

    @Override
    public ReplicaSet getReplicaSet(int replicaSetId) {
        return content.getReplicaSet(replicaSetId);
    }

    @Override
    public WorkerLifecycle getWorkerLifecycle(String workerName) {
        return content.getWorkerLifecycle(workerName);
    }

    @Override
    public boolean hasPrivilege(int roleId, int objectId, Privilege privilege) {
        Optional<Integer> ownerId = findOwnerId(objectId);
        if (ownerId.isEmpty() || !content.definitions.roles.containsKey(roleId)) {
            return false;
        }
        return hasRole(roleId, ownerId.get())
                || getGrants(objectId).stream()
                        .anyMatch(grant -> grant.privilege() == privilege
                                && (grant.granteeId() == Role.PUBLIC_ID || hasRole(roleId, grant.granteeId())));
    }

    @Override
    public Collection<ReplicaSet> getReplicaSets() {
        return content.replicaSets.values();
    }

    @Override
    public List<Manifest> getRetiredManifests() {
        return content.retirements.values().stream()
                .flatMap(retirement -> retirement.manifests().stream())
                .<Manifest>map(PackedManifest::new)
                .toList();
    }

    @Override
    public List<String> listReleasedWorkers(int replicaSetId) {
        return content.retirements.values().stream()
                .flatMap(retirement -> retirement.replicas().stream())
                .filter(released -> released.replicaSetId() == replicaSetId)
                .map(FileDeletion.ReleasedReplicas::workerName)
                .toList();
    }

    @Override
    public ImportedFiles getImportedFiles(int tableId) {
        return content.getImportedFiles(tableId);
    }

    @Override
    public boolean isInitialLevelFile(long fileId) {
        return content.lineage.epochs().isEmpty()
                || FileIds.getWriteId(fileId)
                        < content.lineage.epochs().getFirst().firstWriteId();
    }

    @Override
    public List<String> getWitnessNames() {
        return content.witnesses.names();
    }

    @Override
    public boolean hasLabel(int tableId, String label) {
        return LoadLabels.findValue(this, tableId, label).isPresent();
    }

    @Override
    public boolean isWriteClosed(long writeId) {
        return writeId < content.nextWriteId
                && !content.openWrites.containsKey(writeId)
                && !content.lineage.isWriteUnknown(writeId);
    }

    @Override
    public Set<Long> getOpenWriteIds() {
        return content.openWrites.keySet();
    }

    @Override
    public WriteHorizon getWriteHorizon() {
        return new WriteHorizon(content.nextWriteId, content.openWrites.keySet());
    }
}
