package io.nyala.metadata.codec;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.Operation;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.codec.ValueCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Decodes what ChangeWriter encoded. */
public final class ChangeReader {
    private final BinaryReader in;
    private final Supplier<Blob> manifestReader;

    private ChangeReader(BinaryReader in, Supplier<Blob> manifestReader) {
        this.in = in;
        this.manifestReader = manifestReader;
    }

    public static List<Change> decodeChanges(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        return readChanges(reader, () -> new Blob(reader.readBytes()));
    }

    static List<Change> readChanges(BinaryReader reader, Supplier<Blob> manifestReader) {
        ChangeReader changeReader = new ChangeReader(reader, manifestReader);
        return reader.readList(() -> changeReader.readChange(reader.readEnum(ChangeTag.class)));
    }

    private Change readChange(ChangeTag tag) {
        return switch (tag) {
            case CREATE_SCHEMA -> new Change.CreateSchema(in.readInt(), in.readString(), in.readInt());
            case RENAME_SCHEMA -> new Change.RenameSchema(in.readInt(), in.readString());
            case DROP_SCHEMA -> new Change.DropSchema(in.readInt(), in.readBoolean());
            case CREATE_TABLE ->
                new Change.CreateTable(
                        in.readInt(), in.readInt(), in.readString(), in.readInt(), in.readColumns(), in.readInts());
            case CREATE_VIEW ->
                new Change.CreateView(
                        in.readInt(), in.readInt(), in.readString(), in.readInt(), in.readViewDefinition());
            case DROP_RELATION -> new Change.DropRelation(in.readInt(), in.readBoolean());
            case RENAME_RELATION -> new Change.RenameRelation(in.readInt(), in.readInt(), in.readString());
            case SET_OWNER -> new Change.SetOwner(in.readInt(), in.readInt());
            case ADD_COLUMN ->
                new Change.AddColumn(in.readInt(), in.readInt(), in.readString(), in.readType(), in.readBoolean());
            case DROP_COLUMN -> new Change.DropColumn(in.readInt(), in.readInt(), in.readBoolean());
            case RENAME_COLUMN -> new Change.RenameColumn(in.readInt(), in.readInt(), in.readString());
            case ALTER_COLUMN_TYPE -> new Change.AlterColumnType(in.readInt(), in.readInt(), in.readType());
            case DROP_NOT_NULL -> new Change.DropNotNull(in.readInt(), in.readInt());
            case CREATE_ROLE -> new Change.CreateRole(in.readRole());
            case ALTER_ROLE -> new Change.AlterRole(in.readRole(), in.readRole());
            case CREATE_OBJECT -> new Change.CreateObject(in.readCatalogObject());
            case REPLACE_OBJECT -> new Change.ReplaceObject(in.readCatalogObject());
            case DROP_OBJECT -> new Change.DropObject(in.readInt());
            case DROP_ROLE -> new Change.DropRole(in.readInt());
            case SET_MEMBERSHIP -> new Change.SetMembership(in.readInt(), in.readInt(), in.readBoolean());
            case SET_PRIVILEGES ->
                new Change.SetPrivileges(
                        in.readInt(),
                        in.readInt(),
                        Set.copyOf(in.readList(() -> in.readEnum(Privilege.class))),
                        in.readBoolean());
            case ADD_FILES -> new Change.AddFiles(in.readInt(), readFiles(), readStatistics());
            case OVERWRITE_PARTITIONS -> readOverwrite();
            case FINGERPRINTED_OVERWRITE -> new Change.FingerprintedRequest.Overwrite(readOverwrite(), in.readLong());
            case FINGERPRINTED_VERIFY ->
                new Change.FingerprintedRequest.Verify(
                        in.readInt(), KeyCondition.ofEqualities(readKeyValues()), in.readLong());
            case DROP_PARTITIONS -> new Change.DropPartitions(in.readInt(), readKeyValues());
            case DROP_PARTITION_RANGE -> new Change.DropPartitions(in.readInt(), in.readKeyConditions());
            case VERIFY_ROWS ->
                readVerification(new ReadKey.Rows(
                        in.readInt(), in.readPartitionSelection(), in.readLong(), in.readWriteHorizon()));
            case VERIFY_TABLES -> new Change.Verify(new ReadKey.OtherTables(in.readInt(), in.readInts()), 0);
            case VERIFY_REPLICAS -> new Change.VerifyReplicas(in.readStrings(), in.readLong(), in.readStrings());
            case SPLIT_REPLICA_SET ->
                new Change.SplitReplicaSet(in.readInt(), in.readMap(in::readInt, () -> in.readList(in::readLong)));
            case VERIFY_DEFINITION ->
                readVerification(new DefinitionKey(
                        in.readEnum(DefinitionKey.Aspect.class), in.readInt(), in.readInt(), in.readString()));
            case VERIFY_APPEND ->
                new Change.Verify(
                        new ReadKey.AppendTarget(
                                in.readInt(),
                                in.readString(),
                                in.readString(),
                                in.readMap(in::readInt, in::readString)),
                        in.readLong());
            case RECORD_DIGESTED_LABEL -> new Change.RecordLabel(in.readInt(), in.readString(), in.readLong());
            case RECORD_IMPORT -> new Change.RecordImport(in.readInt(), in.readBytes(), in.readBoolean());
            case SET_FILE_ATTRIBUTES ->
                new Change.SetFileAttributes(
                        in.readInt(), in.readList(in::readLong), FileCodec.decodeAttributes(in.readBytes()));
            case DELETE_FILES -> new Change.DeleteFiles(in.readInt(), in.readList(in::readLong));
            case DELETE_ROWS ->
                new Change.DeleteRows(
                        in.readInt(),
                        readFiles(),
                        in.readList(() -> new Change.DeleteRows.Entry(
                                in.readLong(), in.readLong(), in.readLong(), in.readInt(), in.readInt())));
            case SET_PRIMARY_KEY -> new Change.SetPrimaryKey(in.readInt(), in.readString(), in.readInts());
            case RECORD_SEQUENCE -> new Change.RecordSequence(in.readInt(), in.readString(), in.readLong());
            case LOCK_FILES -> readLock();
            case QUEUE_LOCK -> new Change.QueueLock(readLock());
            case AWAIT_LOCK -> new Change.AwaitLock(in.readLong(), in.readLong());
            case UNDROP_TABLE -> new Change.UndropTable(in.readInt(), in.readInt(), in.readInt());
            case RECORD_TIME -> new Change.RecordTime(in.readLong());
            case RECORD_MERGE -> in.readMerge();
            case REPLACE_FILES -> new Change.ReplaceFiles(in.readInt(), in.readList(in::readLong), readFiles());
            case RECORD_LABEL -> new Change.RecordLabel(in.readInt(), in.readString());
            case UPDATE_REPLICA_SET -> new Change.UpdateReplicaSet(in.readInt(), in.readLong(), in.readStrings());
            case SET_WORKER_LIFECYCLE ->
                new Change.SetWorkerLifecycle(in.readString(), in.readEnum(WorkerLifecycle.class));
            case REGISTER_REPLICA_SET -> new Operation.RegisterReplicaSet(in.readStrings());
            case REGISTER_COLUMN_MAPPING -> new Operation.RegisterColumnMapping(in.readInt(), in.readBytes());
            case APPEND_MANIFESTS ->
                new Operation.AppendManifests(in.readInt(), in.readBoolean(), in.readList(manifestReader));
            case REMOVE_FILES -> new Operation.RemoveFiles(in.readInt(), in.readList(in::readLong));
            case SET_STATISTICS ->
                new Operation.SetStatistics(in.readInt(), in.readMap(in::readInt, in::readColumnStatistics));
            case RECORD_COMMIT_ID -> new Operation.RecordCommitId(in.readLong());
            case ALLOCATE_OBJECT_IDS -> new Operation.AllocateObjectIds(in.readInt());
            case BEGIN_WRITE -> new Operation.BeginWrite(in.readNodeIdentity());
            case BEGIN_TEMPORARY_WRITE -> new Operation.BeginWrite(in.readNodeIdentity(), true);
            case CLOSE_WRITE -> new Operation.CloseWrite(in.readLong());
            case PURGE_RETIRED -> new Operation.PurgeRetired(in.readLong());
            case SET_WITNESSES -> new Operation.SetWitnesses(in.readStrings());
            case CONFIRM_WITNESSES -> new Operation.ConfirmWitnesses(in.readLong());
            case BEGIN_EPOCH -> new Operation.BeginEpoch();
            case CREATE_EXTENDED_VIEW ->
                new Change.CreateView(
                        in.readInt(),
                        in.readInt(),
                        in.readString(),
                        in.readInt(),
                        in.readViewDefinition().withExtensions(in.readExtensions()));
            case CREATE_EXTENDED_ROLE -> new Change.CreateRole(readExtendedRole());
            case ALTER_EXTENDED_ROLE -> new Change.AlterRole(readExtendedRole(), readExtendedRole());
            case SET_EXTENSION ->
                new Change.SetExtension(in.readInt(), in.readInt(), in.readBytes(), (ByteString)
                        ValueCodec.decodeValue(in.readBytes()));
            case START_EPOCH -> new Operation.StartEpoch(in.readLong(), in.readBoolean());
            case RAISE_FEATURE_LEVEL -> new Operation.RaiseFeatureLevel(in.readInt());
        };
    }

    private Change.OverwritePartitions readOverwrite() {
        return new Change.OverwritePartitions(in.readInt(), readFiles(), readStatistics());
    }

    private Change.Verify readVerification(ReadKey key) {
        return new Change.Verify(key, in.readLong());
    }

    private Change.LockFiles readLock() {
        return new Change.LockFiles(in.readLong(), in.readInt(), in.readList(in::readLong));
    }

    private Role readExtendedRole() {
        return in.readRole().withExtensions(in.readExtensions());
    }

    private List<NewFile> readFiles() {
        return FileCodec.decodeFiles(in.readBytes());
    }

    private WriteStatistics readStatistics() {
        return FileCodec.decodeStatistics(in.readBytes());
    }

    private Map<Integer, Object> readKeyValues() {
        Map<Integer, Object> values = new HashMap<>();
        in.readMap(in::readInt, in::readBytes)
                .forEach((columnId, bytes) -> values.put(columnId, ValueCodec.decodeValue(bytes)));
        return values;
    }
}
