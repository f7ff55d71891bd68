package io.nyala.metadata;

import com.google.protobuf.ByteString;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One operation on the metadata. A commit applies a list of them in order, all or none. Changes name objects by id and
 * are validated against the state at commit time, with PostgreSQL's SQLSTATEs; an object that has been dropped
 * meanwhile is an error. Privileges are the caller's to check, and names and privileges its to verify. New ids come from MetadataService.allocateObjectId.
 */
public sealed interface Change permits Change.Request, Change.FingerprintedRequest, Operation {
    /** Returns the files that this change adds. */
    default List<NewFile> listNewFiles() {
        return switch (this) {
            case AddFiles add -> add.files();
            case OverwritePartitions overwrite -> overwrite.files();
            case FingerprintedRequest.Overwrite request -> request.overwrite().files();
            case ReplaceFiles replace -> replace.addedFiles();
            case DeleteRows delete -> delete.vectorFiles();
            case DeleteFiles _,
                    DropPartitions _,
                    SetFileAttributes _,
                    RecordImport _,
                    DefinitionChange _,
                    Bookkeeping _,
                    FingerprintedRequest.Verify _,
                    Operation _ -> List.of();
        };
    }

    /** The changes that a worker may send to the catalog. Each belongs to one group, which an exhaustive switch can name as a whole. */
    sealed interface Request extends Change permits FileChange, DefinitionChange, Bookkeeping {}

    /** Changes the files of one table, or its record of imported files, and no definition. */
    sealed interface FileChange extends Request {}

    /** Changes a name, a definition or a privilege, and adds no file. */
    sealed interface DefinitionChange extends Request {}

    /** Changes one column of a table or view. */
    sealed interface ColumnChange extends DefinitionChange {
        int columnId();
    }

    /** Changes a role, a membership, a grant or an owner. */
    sealed interface AccessChange extends DefinitionChange {}

    /** A condition, a lock, or a record of the commit, the replicas or the workers. It changes no row and no definition. */
    sealed interface Bookkeeping extends Request {}

    /** The changes with which DELETE, UPDATE and MERGE remove the rows that they have found. */
    sealed interface Deletion extends FileChange {
        int tableId();
    }

    /** Requests that occur only in catalog log entries of FeatureLevel.INITIAL. */
    sealed interface FingerprintedRequest extends Change {
        record Overwrite(OverwritePartitions overwrite, long baseFingerprint) implements FingerprintedRequest {}

        record Verify(int tableId, List<KeyCondition> conditions, long baseFingerprint)
                implements FingerprintedRequest {}
    }

    record CreateSchema(int schemaId, String name, int ownerId) implements DefinitionChange {}

    record RenameSchema(int schemaId, String newName) implements DefinitionChange {}

    record DropSchema(int schemaId, boolean cascade) implements DefinitionChange {}

    /** @param columns with ids 1, 2, and so on */
    record CreateTable(
            int tableId, int schemaId, String name, int ownerId, List<Column> columns, List<Integer> partitionColumnIds)
            implements DefinitionChange {}

    /** Replaces the definition if a view with viewId exists. */
    record CreateView(int viewId, int schemaId, String name, int ownerId, ViewDefinition definition)
            implements DefinitionChange {}

    /** Drops a table or view, and with cascade the views that depend on it. */
    record DropRelation(int relationId, boolean cascade) implements DefinitionChange {}

    /** Restores one of TableHistory.listDroppedTables under its name, with its grants to the roles that still exist. */
    record UndropTable(int tableId, int schemaId, int ownerId) implements DefinitionChange {}

    /** Gives the commit its time for TableHistory.findVersion. */
    record RecordTime(long timeMicros) implements Bookkeeping {}

    /** Renames a table or view, moves it to another schema, or both. */
    record RenameRelation(int relationId, int newSchemaId, String newName) implements DefinitionChange {}

    /** @param objectId a schema or relation */
    record SetOwner(int objectId, int ownerId) implements AccessChange {}

    /**
     * notNull is accepted only while the table is empty.
     *
     * @param columnId from TableMetadata.getNextColumnId if later changes of the same commit name the column, in which case a
     *     concurrent ADD COLUMN is a serialization failure; otherwise 0, which takes the next id at commit time
     */
    record AddColumn(int tableId, int columnId, String name, DataType type, boolean notNull) implements ColumnChange {}

    record DropColumn(int tableId, int columnId, boolean cascade) implements ColumnChange {}

    record RenameColumn(int tableId, int columnId, String newName) implements ColumnChange {}

    /** Accepts only the conversions of TypeWidening. Existing files keep the narrower type. */
    record AlterColumnType(int tableId, int columnId, DataType newType) implements ColumnChange {}

    record DropNotNull(int tableId, int columnId) implements ColumnChange {}

    /**
     * Defines the table's primary key and makes its columns NOT NULL, or without columnIds removes it. The caller checks the
     * existing rows, and verifies that they stay the same.
     */
    record SetPrimaryKey(int tableId, String name, List<Integer> columnIds) implements DefinitionChange {}

    /** Conflicts with no other append and no ALTER, except the addition of a NOT NULL column. */
    record AddFiles(int tableId, List<NewFile> files, WriteStatistics statistics) implements FileChange {}

    /** Replaces the partitions that files belong to, or all of an unpartitioned table. It detects no conflict. */
    record OverwritePartitions(int tableId, List<NewFile> files, WriteStatistics statistics) implements FileChange {
        public PartitionSelection getSelection(TableMetadata table) {
            return table.getPartitionKey().isEmpty()
                    ? PartitionSelection.ALL
                    : new PartitionSelection.Listed(files.stream()
                            .map(NewFile::partitionValues)
                            .distinct()
                            .toList());
        }
    }

    /** Drops every partition that satisfies all conditions, and so truncates the table if there is none. */
    record DropPartitions(int tableId, List<KeyCondition> conditions) implements FileChange {
        public DropPartitions(int tableId, Map<Integer, Object> valuesByColumnId) {
            this(tableId, KeyCondition.ofEqualities(valuesByColumnId));
        }
    }

    /** A serialization failure unless key has expectedValue. It must precede the changes of its commit that affect key. */
    record Verify(ReadKey key, long expectedValue) implements Bookkeeping {}

    /** The condition on the replica sets under which the workers leavingNames may be removed. */
    record VerifyReplicas(List<String> leavingNames, long baseVersion, List<String> keeperNames)
            implements Bookkeeping {}

    /**
     * Creates the replica set with the next id and the same workers, and assigns it those of the files that are still in
     * replicaSetId.
     */
    record SplitReplicaSet(int replicaSetId, Map<Integer, List<Long>> fileIdsByTableId) implements Bookkeeping {}

    /** Replaces the attributes of those of fileIds that are still in the table. */
    record SetFileAttributes(int tableId, List<Long> fileIds, List<FileAttributes> attributes) implements FileChange {}

    /** A serialization failure unless every one of fileIds, which must not be empty, is still in the table. */
    record DeleteFiles(int tableId, List<Long> fileIds) implements Deletion {}

    /**
     * Replaces entries with new ones that have the same content and another DeletionVector. A serialization failure unless
     * each is still in the table.
     *
     * @param vectorFiles only their ids, sizes, checksums and workers are used
     */
    record DeleteRows(int tableId, List<NewFile> vectorFiles, List<Entry> entries) implements Deletion {
        /**
         * @param newFileId belongs to the write of one of vectorFiles
         * @param deletedRowCount includes the rows that were deleted earlier
         */
        public record Entry(long fileId, long newFileId, long deletedRowCount, int vectorFileIndex, int offset) {}

        public List<Long> listFileIds() {
            return entries.stream().map(Entry::fileId).toList();
        }
    }

    /**
     * Adds to the FileLocks until writeId is closed. A serialization failure if one of the files has left the table, or
     * another write has locked it or is ahead in the queue.
     *
     * @param fileIds empty for all present and future files of the table. May include results of FileLocks.getKeyLockId
     */
    record LockFiles(long writeId, int tableId, List<Long> fileIds) implements Bookkeeping {}

    /** Keeps later requests from overtaking request, until its write's next LockFiles. */
    record QueueLock(LockFiles request) implements Bookkeeping {}

    /**
     * States, for the detection of deadlocks, that writeId waits for holderWriteId until its next LockFiles. With
     * NO_HOLDER it has stopped waiting, and leaves the queue.
     */
    record AwaitLock(long writeId, long holderWriteId) implements Bookkeeping {
        public static final long NO_HOLDER = 0;
    }

    /** Compaction: a serialization failure unless every removed file is still in the table, and no other write has locked it. Row totals must be equal. */
    record ReplaceFiles(int tableId, List<Long> removedFileIds, List<NewFile> addedFiles) implements FileChange {}

    /**
     * If the table already has the label, the whole commit is a no-op, or an error if contentDigest differs.
     *
     * @param contentDigest a hash of what the commit writes; 0, which matches any other, if it is unknown
     */
    record RecordLabel(int tableId, String label, long contentDigest) implements Bookkeeping {
        public RecordLabel(int tableId, String label) {
            this(tableId, label, 0);
        }
    }

    /**
     * If the producer has reached sequence, the whole commit is a no-op. Otherwise sequence must be its first or its next one.
     * Needs Feature.STREAMING_APPENDS.
     */
    record RecordSequence(int roleId, String producerId, long sequence) implements Bookkeeping {}

    /**
     * Repair or draining: states that workerNames hold every file of the set. A serialization failure if the set's
     * modifiedVersion is no longer baseModifiedVersion. Workers that leave the set delete their copies after the grace period.
     */
    record UpdateReplicaSet(int replicaSetId, long baseModifiedVersion, List<String> workerNames)
            implements Bookkeeping {}

    /**
     * Adds to the table's ImportedFiles.
     *
     * @param entries from ImportedFiles.encodeEntries
     * @param requiresNew whether it is a serialization failure if the table already has one of entries
     */
    record RecordImport(int tableId, ByteString entries, boolean requiresNew) implements FileChange {}

    record SetWorkerLifecycle(String workerName, WorkerLifecycle lifecycle) implements Bookkeeping {}

    /**
     * Sets an optional field of a table, view or role, or with CLUSTER_ID of the cluster. An empty value removes it.
     *
     * @param baseValue if not null, a serialization failure unless the field still has this value
     */
    record SetExtension(
            int objectId,
            int tag,
            ByteString value,
            @Nullable ByteString baseValue) implements DefinitionChange {
        public static final int CLUSTER_ID = 0;

        public SetExtension(int objectId, Extension extension, ByteString value) {
            this(objectId, extension.getTag(), value, null);
        }
    }

    record CreateObject(CatalogObject object) implements DefinitionChange {}

    /** Alters, renames or transfers the object with the same id, and keeps its grants. */
    record ReplaceObject(CatalogObject object) implements DefinitionChange {}

    record DropObject(int objectId) implements DefinitionChange {}

    record CreateRole(Role role) implements AccessChange {}

    /** Replaces the name, attributes, extensions and password of the role with the same id, and keeps its memberships. A serialization failure unless the role still equals baseRole, so that a pending change cannot undo a demotion. */
    record AlterRole(Role role, Role baseRole) implements AccessChange {}

    /** Refused while the role owns an object or holds a privilege. */
    record DropRole(int roleId) implements AccessChange {}

    /** GRANT or REVOKE of the role groupId for the role memberId. */
    record SetMembership(int groupId, int memberId, boolean granted) implements AccessChange {}

    /** GRANT or REVOKE on a schema, a relation, or a CatalogObject that belongs to no table. */
    record SetPrivileges(int objectId, int granteeId, Set<Privilege> privileges, boolean granted)
            implements AccessChange {}
}
