package io.nyala.metadata;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.object.CatalogObjects;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.rpc.NodeIdentity;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The complete metadata at one version. Immutable; holding it pins that version. */
public interface MetadataSnapshot {
    /** Ids below this value are reserved for built-in objects. */
    int FIRST_OBJECT_ID = 16384;

    long getVersion();

    /** Returns the FeatureLevel that every node of the cluster supports. */
    int getFeatureLevel();

    default boolean hasFeature(Feature feature) {
        return feature.isEnabledAt(getFeatureLevel());
    }

    /** Throws unless the cluster has feature, which description names in the message. */
    default void checkFeature(Feature feature, String description) {
        if (!hasFeature(feature)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "%s needs feature level %d, and the cluster has level %d"
                                    .formatted(description, feature.getLevel(), getFeatureLevel()))
                    .withHint("Finish the upgrade of all nodes.");
        }
    }

    Extensions getClusterExtensions();

    /**
     * Returns this snapshot with changes applied and the same version, as a transaction sees it. Throws the
     * NyalaException that a commit would return.
     */
    MetadataSnapshot withUncommitted(List<? extends Change> changes);

    Collection<Schema> getSchemas();

    Optional<Schema> findSchema(String name);

    Optional<Schema> findSchema(int schemaId);

    /** Returns all tables and views in id order. */
    Collection<Relation> getRelations();

    Optional<Relation> findRelation(int relationId);

    Optional<Relation> findRelation(int schemaId, String name);

    default Optional<Relation> findRelation(String schemaName, String name) {
        return findSchema(schemaName).flatMap(schema -> findRelation(schema.id(), name));
    }

    default Optional<TableMetadata> findTable(int tableId) {
        return findRelation(tableId).filter(TableMetadata.class::isInstance).map(TableMetadata.class::cast);
    }

    default Stream<TableMetadata> getTables() {
        return getRelations().stream().filter(TableMetadata.class::isInstance).map(TableMetadata.class::cast);
    }

    /** Returns the tables that previous lacks or holds as another instance, in id order. */
    List<TableMetadata> listChangedTables(MetadataSnapshot previous);

    default String getSchemaName(Relation relation) {
        return findSchema(relation.getSchemaId()).orElseThrow().name();
    }

    CatalogObjects getObjects();

    /** @param objectId a schema, relation or CatalogObject */
    default Optional<Integer> findOwnerId(int objectId) {
        return findRelation(objectId)
                .map(Relation::getOwnerId)
                .or(() -> findSchema(objectId).map(Schema::ownerId))
                .or(() -> getObjects()
                        .findObject(objectId)
                        .flatMap(object -> object.kind().getParent() == ObjectKind.Parent.TABLE
                                ? findOwnerId(object.parentId())
                                : Optional.of(object.ownerId())));
    }

    Collection<Role> getRoles();

    Optional<Role> findRole(String name);

    Optional<Role> findRole(int roleId);

    /** Returns the explicit grants on a schema or relation. */
    List<Grant> getGrants(int objectId);

    /** Returns roleId and every role that it is a direct or indirect member of. */
    Set<Integer> collectInheritedRoleIds(int roleId);

    /** Whether roleId is a superuser, is groupId, or inherits from it. With an owner as groupId this checks ownership. */
    boolean hasRole(int roleId, int groupId);

    /** Whether roleId has privilege on a schema or relation, as superuser, as owner, or by a direct, inherited or public grant. */
    boolean hasPrivilege(int roleId, int objectId, Privilege privilege);

    ImportedFiles getImportedFiles(int tableId);

    /**
     * Whether a release of FeatureLevel.INITIAL added the file. Its imports verified no Bloom filter, and could link every
     * replica to the source.
     */
    boolean isInitialLevelFile(long fileId);

    ReplicaSet getReplicaSet(int replicaSetId);

    Collection<ReplicaSet> getReplicaSets();

    /** Returns the files that have left their tables and have no deletion record yet. */
    List<Manifest> getRetiredManifests();

    /** Returns the workers that have left the replica set, and for whose copies the deletion record is still to come. */
    List<String> listReleasedWorkers(int replicaSetId);

    /** Returns ACTIVE for an unknown name. */
    WorkerLifecycle getWorkerLifecycle(String workerName);

    List<String> getWitnessNames();

    /** Whether a commit with this Change.RecordLabel is among the last million labelled commits. */
    boolean hasLabel(int tableId, String label);

    /** Whether the write has been committed or aborted, so that no further file of it can be committed. */
    boolean isWriteClosed(long writeId);

    WriteHorizon getWriteHorizon();

    /** Returns the writes that have begun and are not closed. */
    Set<Long> getOpenWriteIds();

    /** Returns the coordinator of each open write. */
    NavigableMap<Long, NodeIdentity> getOpenWrites();

    /** Whether writeId is open, and has begun for a temporary table under Feature.TEMPORARY_WRITES. */
    boolean isTemporaryWrite(long writeId);

    FileLocks getFileLocks();

    TableHistory getHistory();
}
