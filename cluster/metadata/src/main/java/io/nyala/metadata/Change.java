package io.nyala.metadata;

import com.google.protobuf.ByteString;
import io.nyala.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One operation on the metadata. A commit applies a list of them in order, all or none. Changes name objects by id and
 * are validated against the state at commit time, with PostgreSQL's SQLSTATEs; an object that has been dropped
 * meanwhile is an error. Privileges are the caller's to check. New ids come from MetadataService.allocateObjectId.
 */
public sealed interface Change permits Change.Request, Operation {
    /** The changes that a worker may send to the catalog. */
    sealed interface Request extends Change {}

    record CreateSchema(int schemaId, String name, int ownerId) implements Request {}

    record RenameSchema(int schemaId, String newName) implements Request {}

    record DropSchema(int schemaId, boolean cascade) implements Request {}

    /** @param columns with ids 1, 2, and so on */
    record CreateTable(
            int tableId, int schemaId, String name, int ownerId, List<Column> columns, List<Integer> partitionColumnIds)
            implements Request {}

    /** Replaces the definition if a view with viewId exists. */
    record CreateView(int viewId, int schemaId, String name, int ownerId, ViewDefinition definition)
            implements Request {}

    /** Drops a table or view, and with cascade the views that depend on it. */
    record DropRelation(int relationId, boolean cascade) implements Request {}

    /** Renames a table or view, moves it to another schema, or both. */
    record RenameRelation(int relationId, int newSchemaId, String newName) implements Request {}

    /** @param objectId a schema or relation */
    record SetOwner(int objectId, int ownerId) implements Request {}

    /**
     * notNull is accepted only while the table is empty.
     *
     * @param columnId from TableMetadata.getNextColumnId if later changes of the same commit name the column, in which case a
     *     concurrent ADD COLUMN is a serialization failure; otherwise 0, which takes the next id at commit time
     */
    record AddColumn(int tableId, int columnId, String name, DataType type, boolean notNull) implements Request {}

    record DropColumn(int tableId, int columnId, boolean cascade) implements Request {}

    record RenameColumn(int tableId, int columnId, String newName) implements Request {}

    /** Accepts only the conversions of TypeWidening. Existing files keep the narrower type. */
    record AlterColumnType(int tableId, int columnId, DataType newType) implements Request {}

    record DropNotNull(int tableId, int columnId) implements Request {}

    /** Conflicts with no other append and no ALTER, except the addition of a NOT NULL column. */
    record AddFiles(int tableId, List<NewFile> files, WriteStatistics statistics) implements Request {}

    /**
     * Replaces the partitions that files belong to, or all of an unpartitioned table.
     *
     * @param baseFingerprint identifies the files that are replaced; any change of them but compaction is a serialization failure
     */
    record OverwritePartitions(int tableId, List<NewFile> files, WriteStatistics statistics, long baseFingerprint)
            implements Request {
        /** @param baseTable the table in the snapshot that the statement read */
        public static OverwritePartitions of(TableMetadata baseTable, List<NewFile> files, WriteStatistics statistics) {
            return new OverwritePartitions(
                    baseTable.getId(),
                    files,
                    statistics,
                    FileIds.computeFingerprint(findReplacedFiles(baseTable, files)));
        }

        public static List<DataFile> findReplacedFiles(TableMetadata table, List<NewFile> files) {
            return table.getPartitionKey().isEmpty()
                    ? table.findFiles(Map.of())
                    : table.findPartitionFiles(
                            files.stream().map(NewFile::partitionValues).toList());
        }
    }

    /** Drops every partition whose key columns equal the given nullable values. An empty map truncates the table. */
    record DropPartitions(int tableId, Map<Integer, Object> valuesByColumnId) implements Request {}

    /**
     * A serialization failure unless the matching files are still those of the base table. A transaction puts it ahead
     * of DropPartitions, so that COMMIT cannot erase a load that was acknowledged after the statement.
     */
    record VerifyPartitions(int tableId, Map<Integer, Object> valuesByColumnId, long baseFingerprint)
            implements Request {
        public static VerifyPartitions of(TableMetadata baseTable, Map<Integer, Object> valuesByColumnId) {
            return new VerifyPartitions(
                    baseTable.getId(),
                    valuesByColumnId,
                    FileIds.computeFingerprint(baseTable.findFiles(valuesByColumnId)));
        }
    }

    /** Compaction: a serialization failure unless every removed file is still in the table. Row totals must be equal. */
    record ReplaceFiles(int tableId, List<Long> removedFileIds, List<NewFile> addedFiles) implements Request {}

    /** Turns the whole commit into a no-op if this table already has the label. */
    record RecordLabel(int tableId, String label) implements Request {}

    /**
     * Repair or draining: states that workerNames hold every file of the set. A serialization failure if the set's
     * modifiedVersion is no longer baseModifiedVersion. Workers that leave the set delete their copies after the grace period.
     */
    record UpdateReplicaSet(int replicaSetId, long baseModifiedVersion, List<String> workerNames) implements Request {}

    record SetWorkerLifecycle(String workerName, WorkerLifecycle lifecycle) implements Request {}

    /**
     * Sets an optional field of a table, view or role, or with CLUSTER_ID of the cluster. An empty value removes it.
     *
     * @param baseValue if not null, a serialization failure unless the field still has this value
     */
    record SetExtension(
            int objectId,
            int tag,
            ByteString value,
            @Nullable ByteString baseValue) implements Request {
        public static final int CLUSTER_ID = 0;

        public SetExtension(int objectId, Extension extension, ByteString value) {
            this(objectId, extension.getTag(), value, null);
        }
    }

    record CreateRole(Role role) implements Request {}

    /** Replaces the name, attributes, extensions and password of the role with the same id, and keeps its memberships. A serialization failure unless the role still equals baseRole, so that a pending change cannot undo a demotion. */
    record AlterRole(Role role, Role baseRole) implements Request {}

    /** Refused while the role owns an object or holds a privilege. */
    record DropRole(int roleId) implements Request {}

    /** GRANT or REVOKE of the role groupId for the role memberId. */
    record SetMembership(int groupId, int memberId, boolean granted) implements Request {}

    /** GRANT or REVOKE on a schema or relation. */
    record SetPrivileges(int objectId, int granteeId, Set<Privilege> privileges, boolean granted) implements Request {}
}
