package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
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
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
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
import org.pcollections.TreePMap;

/**
 * The replicated state of the catalog and of every worker. Its maps are persistent, so a successor shares all that a
 * change leaves alone. Only MetadataEditor and StateCodec assign the fields, and only before they publish the instance.
 */
public final class MetadataState implements MetadataSnapshot {
    /** Version 0, before the bootstrap. */
    public static final MetadataState INITIAL = new MetadataState();

    long version;
    long chainHash;
    long epoch;
    Lineage lineage = Lineage.EMPTY;
    int featureLevel = FeatureLevel.UNRECORDED;
    Extensions clusterExtensions = Extensions.EMPTY;
    int nextObjectId = FIRST_OBJECT_ID;
    long nextWriteId = 1;
    WitnessSet witnesses = WitnessSet.NONE;
    TreePMap<Integer, Schema> schemas = TreePMap.empty();
    TreePMap<String, Integer> schemaIdsByName = TreePMap.empty();
    TreePMap<Integer, Relation> relations = TreePMap.empty();
    TreePMap<RelationName, Relation> relationsByName = TreePMap.empty();
    TreePMap<Integer, ViewMetadata> views = TreePMap.empty();
    TreePMap<Integer, Role> roles = TreePMap.empty();
    TreePMap<Integer, List<Grant>> grants = TreePMap.empty();
    TreePMap<Integer, ReplicaSet> replicaSets = TreePMap.empty();
    TreePMap<List<String>, Integer> replicaSetIdsByWorkers =
            TreePMap.<List<String>, Integer>empty(Values::compareLists);
    TreePMap<String, WorkerLifecycle> workerLifecycles = TreePMap.empty();
    TreePMap<Long, NodeIdentity> openWrites = TreePMap.empty();
    TreePMap<Long, Retirement> retirements = TreePMap.empty();
    TreePMap<Integer, ImportedFiles> importedFiles = TreePMap.empty();
    TreePMap<Long, List<Operation.RecordMerge>> merges = TreePMap.empty();
    FileLocks fileLocks = FileLocks.EMPTY;
    UndoLog undoLog = UndoLog.startAt(0);
    KeyLog commitIds = new KeyLog(List.of(), 128, 256);
    LabelIndex labelIndex = LabelIndex.EMPTY;

    /** The last million load labels that were recorded without Feature.PERMANENT_LABELS. */
    KeyLog labels = new KeyLog(List.of(), 1024, 1024);

    record RelationName(int schemaId, String name) implements Comparable<RelationName> {
        @Override
        public int compareTo(RelationName other) {
            return schemaId != other.schemaId ? Integer.compare(schemaId, other.schemaId) : name.compareTo(other.name);
        }
    }

    /** What one version has taken out of use, and what running queries may still read. */
    record Retirement(List<Blob> manifests, List<FileDeletion.ReleasedReplicas> replicas) {
        static final Retirement NONE = new Retirement(List.of(), List.of());
    }

    MetadataState() {}

    MetadataState(MetadataState base) {
        version = base.version;
        chainHash = base.chainHash;
        epoch = base.epoch;
        lineage = base.lineage;
        featureLevel = base.featureLevel;
        clusterExtensions = base.clusterExtensions;
        nextObjectId = base.nextObjectId;
        nextWriteId = base.nextWriteId;
        witnesses = base.witnesses;
        schemas = base.schemas;
        schemaIdsByName = base.schemaIdsByName;
        relations = base.relations;
        relationsByName = base.relationsByName;
        views = base.views;
        roles = base.roles;
        grants = base.grants;
        replicaSets = base.replicaSets;
        replicaSetIdsByWorkers = base.replicaSetIdsByWorkers;
        workerLifecycles = base.workerLifecycles;
        openWrites = base.openWrites;
        retirements = base.retirements;
        importedFiles = base.importedFiles;
        merges = base.merges;
        undoLog = base.undoLog;
        fileLocks = base.fileLocks;
        commitIds = base.commitIds;
        labels = base.labels;
        labelIndex = base.labelIndex;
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
        return version;
    }

    @Override
    public int getFeatureLevel() {
        return featureLevel;
    }

    @Override
    public Extensions getClusterExtensions() {
        return clusterExtensions;
    }

    /** Returns the hash of the delta that led to this version, which covers all earlier deltas. */
    public long getChainHash() {
        return chainHash;
    }

    public long getEpoch() {
        return epoch;
    }

    public Lineage getLineage() {
        return lineage;
    }

    public LogPosition getPosition() {
        return LogPosition.newBuilder()
                .setVersion(version)
                .setChainHash(chainHash)
                .setEpoch(epoch)
                .setEpochId(lineage.getEpochId())
                .build();
    }

    public int getNextObjectId() {
        return nextObjectId;
    }

    public long getNextWriteId() {
        return nextWriteId;
    }

    public WitnessSet getWitnesses() {
        return witnesses;
    }

    @Override
    public TableHistory getHistory() {
        return new UndoReader(this);
    }

    @Override
    public FileLocks getFileLocks() {
        return fileLocks;
    }

    @Override
    public NavigableMap<Long, NodeIdentity> getOpenWrites() {
        return openWrites;
    }

    /** Returns the first and the last version that has retirements or undo entries, which a PurgeRetired removes. */
    public NavigableSet<Long> getExpiringVersions() {
        return Stream.of(retirements, undoLog.entriesByVersion())
                .filter(byVersion -> !byVersion.isEmpty())
                .flatMap(byVersion -> Stream.of(byVersion.firstKey(), byVersion.lastKey()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the version that a PurgeRetired must reach for the undo log to name at most maxBlobCount blobs. */
    public OptionalLong findUndoOverflow(long maxBlobCount) {
        return undoLog.findOverflowVersion(maxBlobCount);
    }

    /** Returns the version above minVersion that applied commitId, or empty if there is none. */
    public OptionalLong findCommitVersion(long commitId, long minVersion) {
        return commitIds.findVersion(commitId, minVersion);
    }

    /** Whether findCommitVersion knows every commit above version. It knows at least the last 32,000. */
    public boolean remembersCommitsAfter(long version) {
        return commitIds.coversVersion(version);
    }

    /** @param workerNames sorted */
    public boolean hasReplicaSet(List<String> workerNames) {
        return replicaSetIdsByWorkers.containsKey(workerNames);
    }

    /** Returns the distinct blobs of this state in a new, mutable map. */
    public Map<BlobId, Blob> indexBlobs() {
        List<Blob> blobs = new ArrayList<>();
        forEachBlob(blobs::add);
        return Blob.indexBlobs(blobs);
    }

    /** Passes each blob that this state refers to; a blob may be passed more than once. */
    public void forEachBlob(Consumer<Blob> action) {
        for (Relation relation : relations.values()) {
            if (relation instanceof TableState table) {
                action.accept(table.definitionBlob);
                table.mappingBlobs.forEach(action);
                table.manifestList.blobs().forEach(action);
            }
        }
        retirements.values().forEach(retirement -> retirement.manifests().forEach(action));
        commitIds.chunks().forEach(action);
        labels.chunks().forEach(action);
        labelIndex.bucketsByMinKey().values().forEach(action);
        undoLog.forEachBlob(action);
        importedFiles.values().forEach(files -> files.chunks().forEach(action));
    }

    @Override
    public MetadataState withUncommitted(List<? extends Change> changes) {
        return changes.isEmpty() ? this : MetadataEditor.applyUncommitted(this, changes);
    }

    @Override
    public Collection<Schema> getSchemas() {
        return schemas.values();
    }

    @Override
    public Optional<Schema> findSchema(String name) {
        return Optional.ofNullable(schemaIdsByName.get(name)).map(schemas::get);
    }

    @Override
    public Optional<Schema> findSchema(int schemaId) {
        return Optional.ofNullable(schemas.get(schemaId));
    }

    @Override
    public Collection<Relation> getRelations() {
        return relations.values();
    }

    @Override
    public Optional<Relation> findRelation(int relationId) {
        return Optional.ofNullable(relations.get(relationId));
    }

    @Override
    public Optional<Relation> findRelation(int schemaId, String name) {
        return Optional.ofNullable(relationsByName.get(new RelationName(schemaId, name)));
    }

    @Override
    public Collection<Role> getRoles() {
        return roles.values();
    }

    @Override
    public Optional<Role> findRole(String name) {
        return roles.values().stream().filter(role -> role.name().equals(name)).findFirst();
    }

    @Override
    public Optional<Role> findRole(int roleId) {
        return Optional.ofNullable(roles.get(roleId));
    }

    @Override
    public List<Grant> getGrants(int objectId) {
        return grants.getOrDefault(objectId, List.of());
    }

    @Override
    public boolean hasRole(int roleId, int groupId) {
        Role role = roles.get(roleId);
        return role != null
                && (role.superuser() || collectInheritedRoleIds(roleId).contains(groupId));
    }

    @Override
    public boolean hasPrivilege(int roleId, int objectId, Privilege privilege) {
        Optional<Integer> ownerId = findOwnerId(objectId);
        if (ownerId.isEmpty() || !roles.containsKey(roleId)) {
            return false;
        }
        return hasRole(roleId, ownerId.get())
                || getGrants(objectId).stream()
                        .anyMatch(grant -> grant.privilege() == privilege
                                && (grant.granteeId() == Role.PUBLIC_ID || hasRole(roleId, grant.granteeId())));
    }

    @Override
    public ReplicaSet getReplicaSet(int replicaSetId) {
        ReplicaSet replicaSet = replicaSets.get(replicaSetId);
        if (replicaSet == null) {
            throw new NyalaException(SqlState.UNDEFINED_OBJECT, "replica set " + replicaSetId + " does not exist");
        }
        return replicaSet;
    }

    @Override
    public Collection<ReplicaSet> getReplicaSets() {
        return replicaSets.values();
    }

    @Override
    public List<Manifest> getRetiredManifests() {
        return retirements.values().stream()
                .flatMap(retirement -> retirement.manifests().stream())
                .<Manifest>map(PackedManifest::new)
                .toList();
    }

    @Override
    public List<String> listReleasedWorkers(int replicaSetId) {
        return retirements.values().stream()
                .flatMap(retirement -> retirement.replicas().stream())
                .filter(released -> released.replicaSetId() == replicaSetId)
                .map(FileDeletion.ReleasedReplicas::workerName)
                .toList();
    }

    @Override
    public ImportedFiles getImportedFiles(int tableId) {
        return importedFiles.getOrDefault(tableId, ImportedFiles.EMPTY);
    }

    @Override
    public boolean isInitialLevelFile(long fileId) {
        return lineage.epochs().isEmpty()
                || FileIds.getWriteId(fileId) < lineage.epochs().getFirst().firstWriteId();
    }

    @Override
    public WorkerLifecycle getWorkerLifecycle(String workerName) {
        return workerLifecycles.getOrDefault(workerName, WorkerLifecycle.ACTIVE);
    }

    @Override
    public List<String> getWitnessNames() {
        return witnesses.names();
    }

    @Override
    public boolean hasLabel(int tableId, String label) {
        return LoadLabels.findValue(this, tableId, label).isPresent();
    }

    @Override
    public boolean isWriteClosed(long writeId) {
        return writeId < nextWriteId && !openWrites.containsKey(writeId) && !lineage.isWriteUnknown(writeId);
    }

    @Override
    public Set<Long> getOpenWriteIds() {
        return openWrites.keySet();
    }

    @Override
    public WriteHorizon getWriteHorizon() {
        return new WriteHorizon(nextWriteId, openWrites.keySet());
    }

    @Override
    public Set<Integer> collectInheritedRoleIds(int roleId) {
        Set<Integer> roleIds = new HashSet<>();
        Deque<Integer> pendingIds = new ArrayDeque<>(List.of(roleId));
        while (!pendingIds.isEmpty()) {
            int nextId = pendingIds.pop();
            if (roleIds.add(nextId)) {
                findRole(nextId).ifPresent(role -> pendingIds.addAll(role.memberOfIds()));
            }
        }
        return roleIds;
    }

    Schema requireSchema(int schemaId) {
        return findSchema(schemaId)
                .orElseThrow(() -> new NyalaException(
                        SqlState.INVALID_SCHEMA_NAME, "schema with OID " + schemaId + " does not exist"));
    }

    Role requireRole(int roleId) {
        return findRole(roleId)
                .orElseThrow(() ->
                        new NyalaException(SqlState.UNDEFINED_OBJECT, "role with OID " + roleId + " does not exist"));
    }

    Relation requireRelation(int relationId) {
        return findRelation(relationId)
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_TABLE,
                        "relation with OID " + relationId + " does not exist: it was dropped concurrently"));
    }

    TableState requireTable(int tableId) {
        Relation relation = requireRelation(tableId);
        if (relation instanceof TableState table) {
            return table;
        }
        throw new NyalaException(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.getName() + "\" is not a table");
    }

    void claimObjectId(int objectId) {
        if (relations.containsKey(objectId) || schemas.containsKey(objectId) || roles.containsKey(objectId)) {
            throw new NyalaException(SqlState.SERIALIZATION_FAILURE, "OID " + objectId + " is already in use");
        }
        nextObjectId = Math.max(nextObjectId, objectId + 1);
    }

    /** Adds relation, or replaces the one with the same id and name. */
    void putRelation(Relation relation) {
        relations = relations.plus(relation.getId(), relation);
        relationsByName = relationsByName.plus(new RelationName(relation.getSchemaId(), relation.getName()), relation);
        if (relation instanceof ViewMetadata view) {
            views = views.plus(view.getId(), view);
        }
    }

    void removeRelation(Relation relation) {
        relations = relations.minus(relation.getId());
        relationsByName = relationsByName.minus(new RelationName(relation.getSchemaId(), relation.getName()));
        views = views.minus(relation.getId());
    }

    void putSchema(Schema schema) {
        schemas = schemas.plus(schema.id(), schema);
        schemaIdsByName = schemaIdsByName.plus(schema.name(), schema.id());
    }

    void retireManifests(List<Blob> manifests, List<FileDeletion.ReleasedReplicas> replicas) {
        if (!manifests.isEmpty() || !replicas.isEmpty()) {
            Retirement earlier = retirements.getOrDefault(version, Retirement.NONE);
            retirements = retirements.plus(
                    version,
                    new Retirement(
                            concatenate(earlier.manifests(), manifests), concatenate(earlier.replicas(), replicas)));
        }
    }

    static <T> List<T> concatenate(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
