package io.nyala.metadata.codec;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.Operation;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.vector.codec.ValueCodec;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Encodes a change as its tag and its fields in declaration order. ChangeReader is the inverse. */
public final class ChangeWriter {
    private ChangeWriter() {}

    public static ByteString encodeChanges(List<? extends Change> changes) {
        BinaryWriter writer = new BinaryWriter();
        writeChanges(writer, changes, true);
        return writer.toBytes();
    }

    static void writeChanges(BinaryWriter writer, List<? extends Change> changes, boolean inlinesManifests) {
        writer.writeFields(changes.size());
        for (Change change : changes) {
            List<Object> fields = switch (change) {
                case Operation operation -> listOperationFields(operation, inlinesManifests);
                case Change.Request request -> listRequestFields(request);
                case Change.FingerprintedRequest _ ->
                    throw new IllegalArgumentException("only earlier releases encode " + change.getClass());
            };
            writer.writeFields(fields.toArray());
        }
    }

    private static List<Object> listRequestFields(Change.Request change) {
        return switch (change) {
            case Change.CreateSchema c -> List.of(ChangeTag.CREATE_SCHEMA, c.schemaId(), c.name(), c.ownerId());
            case Change.RenameSchema c -> List.of(ChangeTag.RENAME_SCHEMA, c.schemaId(), c.newName());
            case Change.DropSchema c -> List.of(ChangeTag.DROP_SCHEMA, c.schemaId(), c.cascade());
            case Change.CreateTable c ->
                List.of(
                        ChangeTag.CREATE_TABLE,
                        c.tableId(),
                        c.schemaId(),
                        c.name(),
                        c.ownerId(),
                        c.columns(),
                        c.partitionColumnIds());
            case Change.CreateView c
            when !c.definition().extensions().isEmpty() ->
                List.of(
                        ChangeTag.CREATE_EXTENDED_VIEW,
                        c.viewId(),
                        c.schemaId(),
                        c.name(),
                        c.ownerId(),
                        c.definition(),
                        c.definition().extensions());
            case Change.CreateView c ->
                List.of(ChangeTag.CREATE_VIEW, c.viewId(), c.schemaId(), c.name(), c.ownerId(), c.definition());
            case Change.DropRelation c -> List.of(ChangeTag.DROP_RELATION, c.relationId(), c.cascade());
            case Change.RenameRelation c ->
                List.of(ChangeTag.RENAME_RELATION, c.relationId(), c.newSchemaId(), c.newName());
            case Change.SetOwner c -> List.of(ChangeTag.SET_OWNER, c.objectId(), c.ownerId());
            case Change.AddColumn c ->
                List.of(ChangeTag.ADD_COLUMN, c.tableId(), c.columnId(), c.name(), c.type(), c.notNull());
            case Change.DropColumn c -> List.of(ChangeTag.DROP_COLUMN, c.tableId(), c.columnId(), c.cascade());
            case Change.RenameColumn c -> List.of(ChangeTag.RENAME_COLUMN, c.tableId(), c.columnId(), c.newName());
            case Change.AlterColumnType c ->
                List.of(ChangeTag.ALTER_COLUMN_TYPE, c.tableId(), c.columnId(), c.newType());
            case Change.DropNotNull c -> List.of(ChangeTag.DROP_NOT_NULL, c.tableId(), c.columnId());
            case Change.SetExtension c ->
                List.of(
                        ChangeTag.SET_EXTENSION,
                        c.objectId(),
                        c.tag(),
                        c.value(),
                        ValueCodec.encodeValue(c.baseValue()));
            case Change.CreateRole c
            when !c.role().extensions().isEmpty() ->
                List.of(ChangeTag.CREATE_EXTENDED_ROLE, c.role(), c.role().extensions());
            case Change.AlterRole c
            when !c.role().extensions().isEmpty() || !c.baseRole().extensions().isEmpty() ->
                List.of(
                        ChangeTag.ALTER_EXTENDED_ROLE,
                        c.role(),
                        c.role().extensions(),
                        c.baseRole(),
                        c.baseRole().extensions());
            case Change.CreateRole c -> List.of(ChangeTag.CREATE_ROLE, c.role());
            case Change.AlterRole c -> List.of(ChangeTag.ALTER_ROLE, c.role(), c.baseRole());
            case Change.CreateObject c -> List.of(ChangeTag.CREATE_OBJECT, c.object());
            case Change.ReplaceObject c -> List.of(ChangeTag.REPLACE_OBJECT, c.object());
            case Change.DropObject c -> List.of(ChangeTag.DROP_OBJECT, c.objectId());
            case Change.DropRole c -> List.of(ChangeTag.DROP_ROLE, c.roleId());
            case Change.SetMembership c -> List.of(ChangeTag.SET_MEMBERSHIP, c.groupId(), c.memberId(), c.granted());
            case Change.SetPrivileges c ->
                List.of(
                        ChangeTag.SET_PRIVILEGES,
                        c.objectId(),
                        c.granteeId(),
                        new TreeSet<>(c.privileges()),
                        c.granted());
            case Change.AddFiles c ->
                List.of(
                        ChangeTag.ADD_FILES,
                        c.tableId(),
                        FileCodec.encodeFiles(c.files()),
                        FileCodec.encodeStatistics(c.statistics()));
            case Change.OverwritePartitions c ->
                List.of(
                        ChangeTag.OVERWRITE_PARTITIONS,
                        c.tableId(),
                        FileCodec.encodeFiles(c.files()),
                        FileCodec.encodeStatistics(c.statistics()));
            case Change.DropPartitions c
            when areEqualities(c.conditions()) ->
                List.of(ChangeTag.DROP_PARTITIONS, c.tableId(), encodeValues(c.conditions()));
            case Change.DropPartitions c -> List.of(ChangeTag.DROP_PARTITION_RANGE, c.tableId(), c.conditions());
            case Change.Verify c -> listVerificationFields(c);
            case Change.UndropTable c -> List.of(ChangeTag.UNDROP_TABLE, c.tableId(), c.schemaId(), c.ownerId());
            case Change.RecordTime c -> List.of(ChangeTag.RECORD_TIME, c.timeMicros());
            case Change.DeleteFiles c -> List.of(ChangeTag.DELETE_FILES, c.tableId(), c.fileIds());
            case Change.DeleteRows c ->
                List.of(ChangeTag.DELETE_ROWS, c.tableId(), FileCodec.encodeFiles(c.vectorFiles()), c.entries());
            case Change.SetPrimaryKey c -> List.of(ChangeTag.SET_PRIMARY_KEY, c.tableId(), c.name(), c.columnIds());
            case Change.RecordSequence c ->
                List.of(ChangeTag.RECORD_SEQUENCE, c.roleId(), c.producerId(), c.sequence());
            case Change.LockFiles c -> List.of(ChangeTag.LOCK_FILES, c.writeId(), c.tableId(), c.fileIds());
            case Change.QueueLock(Change.LockFiles c) ->
                List.of(ChangeTag.QUEUE_LOCK, c.writeId(), c.tableId(), c.fileIds());
            case Change.AwaitLock c -> List.of(ChangeTag.AWAIT_LOCK, c.writeId(), c.holderWriteId());
            case Change.SetFileAttributes c ->
                List.of(
                        ChangeTag.SET_FILE_ATTRIBUTES,
                        c.tableId(),
                        c.fileIds(),
                        FileCodec.encodeAttributes(c.attributes()));
            case Change.VerifyReplicas c ->
                List.of(ChangeTag.VERIFY_REPLICAS, c.leavingNames(), c.baseVersion(), c.keeperNames());
            case Change.SplitReplicaSet c ->
                List.of(ChangeTag.SPLIT_REPLICA_SET, c.replicaSetId(), c.fileIdsByTableId());
            case Change.RecordLabel c
            when c.contentDigest() != 0 ->
                List.of(ChangeTag.RECORD_DIGESTED_LABEL, c.tableId(), c.label(), c.contentDigest());
            case Change.ReplaceFiles c ->
                List.of(
                        ChangeTag.REPLACE_FILES,
                        c.tableId(),
                        c.removedFileIds(),
                        FileCodec.encodeFiles(c.addedFiles()));
            case Change.RecordLabel c -> List.of(ChangeTag.RECORD_LABEL, c.tableId(), c.label());
            case Change.UpdateReplicaSet c ->
                List.of(ChangeTag.UPDATE_REPLICA_SET, c.replicaSetId(), c.baseModifiedVersion(), c.workerNames());
            case Change.RecordImport c -> List.of(ChangeTag.RECORD_IMPORT, c.tableId(), c.entries(), c.requiresNew());
            case Change.SetWorkerLifecycle c -> List.of(ChangeTag.SET_WORKER_LIFECYCLE, c.workerName(), c.lifecycle());
        };
    }

    private static List<Object> listVerificationFields(Change.Verify change) {
        long value = change.expectedValue();
        return switch (change.key()) {
            case DefinitionKey k ->
                List.of(ChangeTag.VERIFY_DEFINITION, k.aspect(), k.objectId(), k.secondaryId(), k.name(), value);
            case ReadKey.Rows k ->
                List.of(ChangeTag.VERIFY_ROWS, k.tableId(), k.selection(), k.baseVersion(), k.baseHorizon(), value);
            case ReadKey.OtherTables k -> List.of(ChangeTag.VERIFY_TABLES, k.schemaId(), k.tableIds());
            case ReadKey.AppendTarget k ->
                List.of(
                        ChangeTag.VERIFY_APPEND,
                        k.tableId(),
                        k.schemaName(),
                        k.tableName(),
                        k.columnNamesById(),
                        value);
        };
    }

    private static List<Object> listOperationFields(Operation operation, boolean inlinesManifests) {
        return switch (operation) {
            case Operation.RegisterReplicaSet o -> List.of(ChangeTag.REGISTER_REPLICA_SET, o.workerNames());
            case Operation.RegisterColumnMapping o ->
                List.of(ChangeTag.REGISTER_COLUMN_MAPPING, o.tableId(), o.encodedMapping());
            case Operation.AppendManifests o ->
                List.of(
                        ChangeTag.APPEND_MANIFESTS,
                        o.tableId(),
                        o.replacesPartitions(),
                        inlinesManifests
                                ? o.manifests().stream().map(Blob::getBytes).toList()
                                : o.manifests().size());
            case Operation.RemoveFiles o -> List.of(ChangeTag.REMOVE_FILES, o.tableId(), o.fileIds());
            case Operation.SetStatistics o -> List.of(ChangeTag.SET_STATISTICS, o.tableId(), o.statisticsByColumnId());
            case Operation.RecordCommitId o -> List.of(ChangeTag.RECORD_COMMIT_ID, o.commitId());
            case Operation.AllocateObjectIds o -> List.of(ChangeTag.ALLOCATE_OBJECT_IDS, o.count());
            case Operation.BeginWrite o ->
                List.of(o.isTemporary() ? ChangeTag.BEGIN_TEMPORARY_WRITE : ChangeTag.BEGIN_WRITE, o.coordinator());
            case Operation.CloseWrite o -> List.of(ChangeTag.CLOSE_WRITE, o.writeId());
            case Operation.PurgeRetired o -> List.of(ChangeTag.PURGE_RETIRED, o.maxVersion());
            case Operation.SetWitnesses o -> List.of(ChangeTag.SET_WITNESSES, o.workerNames());
            case Operation.ConfirmWitnesses o -> List.of(ChangeTag.CONFIRM_WITNESSES, o.sinceVersion());
            case Operation.BeginEpoch _ -> List.of(ChangeTag.BEGIN_EPOCH);
            case Operation.StartEpoch o -> List.of(ChangeTag.START_EPOCH, o.epochId(), o.forced());
            case Operation.RecordMerge o -> List.of(ChangeTag.RECORD_MERGE, o);
            case Operation.RaiseFeatureLevel o -> List.of(ChangeTag.RAISE_FEATURE_LEVEL, o.level());
        };
    }

    /** Whether conditions are equalities of distinct columns. */
    private static boolean areEqualities(List<KeyCondition> conditions) {
        return conditions.size()
                == conditions.stream()
                        .filter(condition -> condition.comparison() == KeyCondition.Comparison.EQUAL)
                        .map(KeyCondition::columnId)
                        .distinct()
                        .count();
    }

    private static Map<Integer, ByteString> encodeValues(List<KeyCondition> equalities) {
        return equalities.stream()
                .collect(
                        Collectors.toMap(KeyCondition::columnId, equality -> ValueCodec.encodeValue(equality.value())));
    }
}
