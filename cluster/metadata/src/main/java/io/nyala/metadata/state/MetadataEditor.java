package io.nyala.metadata.state;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.FileLocks;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.editing.ColumnEditor;
import io.nyala.metadata.editing.ConflictDetector;
import io.nyala.metadata.editing.ExtensionEditor;
import io.nyala.metadata.editing.FileEditor;
import io.nyala.metadata.editing.FileResolver;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.editing.ObjectEditor;
import io.nyala.metadata.editing.RelationEditor;
import io.nyala.metadata.editing.RoleEditor;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.legacy.FormerFunctions;
import io.nyala.metadata.legacy.LegacyUndo;
import io.nyala.metadata.legacy.UnrecordedImports;
import io.nyala.metadata.manifest.FileSelector;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.metadata.undo.UndoLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * Builds the successor of a state, deterministically and without I/O. The catalog gives it a commit's changes and
 * publishes the resulting delta; a worker gives it that delta and reaches the same state. After an exception the editor
 * must be discarded, which leaves the base state untouched.
 */
public final class MetadataEditor {
    /** Ids that a lost suffix of the log may have handed out are skipped when an epoch begins. */
    private static final int EPOCH_ID_GAP = 1024;

    private final MutableState state;

    /** The read-only view of state. */
    private final MetadataState snapshot;

    private final int featureLevel;
    private final List<Change> operations = new ArrayList<>();
    private final List<FileDeletion> deletions = new ArrayList<>();
    private final AddedFileIds addedFileIds = new AddedFileIds();

    /** A new version, the delta that leads to it, and the deletion records in that delta. */
    public record Result(MetadataState state, Delta delta, List<FileDeletion> deletions) {}

    /** Starts the version after base. */
    public MetadataEditor(MetadataState base) {
        this(base, base.content.featureLevel);
    }

    /** @param featureLevel the semantics by which changes are decided */
    public MetadataEditor(MetadataState base, int featureLevel) {
        this.featureLevel = featureLevel;
        state = new MutableState(base.content);
        snapshot = new MetadataState(state);
        state.version++;
    }

    /** @param blobs has each blob of Delta.readBlobIds */
    public static Result applyDelta(MetadataState base, ByteString encodedDelta, Map<BlobId, Blob> blobs) {
        if (Delta.readPreviousHash(encodedDelta) != base.content.chainHash) {
            throw new NyalaException(
                    SqlState.DATA_CORRUPTED,
                    "the metadata log has forked at or before version " + base.content.version);
        }
        MetadataEditor editor = new MetadataEditor(base);
        Delta.readOperations(encodedDelta, blobs).forEach(editor::applyOperation);
        return editor.finish(new Delta(
                encodedDelta,
                Delta.readBlobIds(encodedDelta).stream()
                        .map(blobId -> Blob.requireBlob(blobs, blobId))
                        .toList()));
    }

    static MetadataState applyUncommitted(MetadataState base, List<? extends Change> changes) {
        MetadataEditor editor = new MetadataEditor(base);
        changes.forEach(editor::applyChange);
        editor.state.version = base.content.version;
        return editor.snapshot;
    }

    /** Returns the state so far. It is valid until the next change. */
    public MetadataState getState() {
        return snapshot;
    }

    public void applyChange(Change change) {
        FileResolver resolver = new FileResolver(state, featureLevel, this::applyOperation);
        ConflictDetector detector = new ConflictDetector(state);
        switch (change) {
            case Change.AddFiles add -> resolver.addFiles(add.tableId(), add.files(), false);
            case Change.OverwritePartitions overwrite -> resolver.overwritePartitions(overwrite);
            case Change.Verify verify -> ReadVerifier.verifyRead(snapshot, verify);
            case Change.VerifyReplicas verify -> ReplicaVerifier.verifyReplicas(snapshot, verify);
            case Change.FingerprintedRequest.Verify verify ->
                detector.verifyFingerprint(
                        verify.tableId(),
                        new PartitionSelection.Matching(verify.conditions()),
                        verify.baseFingerprint());
            case Change.FingerprintedRequest.Overwrite(Change.OverwritePartitions overwrite, long baseFingerprint) -> {
                detector.verifyFingerprint(
                        overwrite.tableId(),
                        overwrite.getSelection(state.definitions.requireTable(overwrite.tableId())),
                        baseFingerprint);
                resolver.overwritePartitions(overwrite);
            }
            case Change.RecordImport record -> applyOperation(removeKnownImports(record));
            case Change.ReplaceFiles replace -> resolver.replaceFiles(replace);
            case Change.DeleteFiles delete -> {
                detector.verifyFiles(delete.tableId(), delete.fileIds());
                applyOperation(new Operation.RemoveFiles(delete.tableId(), delete.fileIds()));
            }
            case Change.DeleteRows delete -> {
                detector.verifyFiles(delete.tableId(), delete.listFileIds());
                resolver.deleteRows(delete);
            }
            case Change.LockFiles lock -> {
                checkWriteIsOpen(lock.writeId());
                detector.verifyLock(lock);
                applyOperation(lock);
            }
            case Change.QueueLock queue -> {
                checkWriteIsOpen(queue.request().writeId());
                applyOperation(queue);
            }
            case Change.AwaitLock wait -> {
                checkWriteIsOpen(wait.writeId());
                applyOperation(wait);
            }
            default -> applyOperation(change);
        }
    }

    public List<Change> getOperations() {
        return operations;
    }

    public Result finish() {
        return finish(Delta.encode(state.chainHash, operations));
    }

    private Result finish(Delta delta) {
        state.chainHash = Delta.computeHash(delta.bytes());
        return new Result(snapshot, delta, deletions);
    }

    private void applyOperation(Change change) {
        operations.add(change);
        RelationEditor relations = new RelationEditor(state);
        RoleEditor roles = new RoleEditor(state.definitions);
        switch (change) {
            case Operation operation -> applyCatalogOperation(operation);
            case Change.AddColumn add -> new ColumnEditor(state, add.tableId()).addColumn(add);
            case Change.DropColumn drop -> new ColumnEditor(state, drop.tableId()).dropColumn(drop);
            case Change.RenameColumn rename
            when state.definitions.views.containsKey(rename.tableId()) ->
                new RelationEditor(state).renameViewColumn(rename);
            case Change.RenameColumn rename -> new ColumnEditor(state, rename.tableId()).renameColumn(rename);
            case Change.AlterColumnType alter -> new ColumnEditor(state, alter.tableId()).alterColumnType(alter);
            case Change.SetPrimaryKey set ->
                new ColumnEditor(state, set.tableId()).setPrimaryKey(new PrimaryKey(set.name(), set.columnIds()));
            case Change.DropNotNull drop -> new ColumnEditor(state, drop.tableId()).dropNotNull(drop);
            case Change.DropPartitions drop -> new FileEditor(state).dropPartitions(drop);
            case Change.SetFileAttributes set -> new FileEditor(state).setFileAttributes(set);
            case Change.SplitReplicaSet split -> new FileEditor(state).splitReplicaSet(split);
            case Change.UpdateReplicaSet update -> new FileEditor(state).updateReplicaSet(update);
            case Change.CreateSchema create -> relations.createSchema(create);
            case Change.RenameSchema rename -> relations.renameSchema(rename);
            case Change.DropSchema drop -> relations.dropSchema(drop);
            case Change.CreateTable create -> relations.createTable(create);
            case Change.CreateView create -> relations.createView(create);
            case Change.DropRelation drop -> relations.dropRelation(drop);
            case Change.RenameRelation rename -> relations.renameRelation(rename);
            case Change.UndropTable undrop -> relations.undropTable(undrop);
            case Change.RecordTime time ->
                state.undoLog = state.undoLog.addCommitTime(
                        state.version,
                        LegacyUndo.adjustCommitTime(state.undoLog, time.timeMicros(), state.featureLevel),
                        state.featureLevel);
            case Change.SetOwner setOwner -> relations.setOwner(setOwner);
            case Change.CreateObject create -> new ObjectEditor(state.definitions).createObject(create.object());
            case Change.ReplaceObject replace -> new ObjectEditor(state.definitions).replaceObject(replace.object());
            case Change.DropObject drop -> new ObjectEditor(state.definitions).dropObject(drop.objectId());
            case Change.CreateRole create -> roles.createRole(create.role());
            case Change.AlterRole alter -> roles.alterRole(alter.role(), alter.baseRole());
            case Change.DropRole drop -> {
                roles.dropRole(drop.roleId());
                ProducerSequences.removeRole(state, drop.roleId());
            }
            case Change.SetMembership membership -> roles.setMembership(membership);
            case Change.SetPrivileges privileges -> roles.setPrivileges(privileges);
            case Change.RecordLabel label -> LoadLabels.recordLabel(state, label);
            case Change.RecordSequence record -> ProducerSequences.recordSequence(state, record);
            case Change.SetWorkerLifecycle lifecycle -> setWorkerLifecycle(lifecycle);
            case Change.RecordImport record ->
                state.importedFiles = state.importedFiles.plus(
                        record.tableId(),
                        snapshot.getImportedFiles(record.tableId()).appendEntries(record.entries()));
            case Change.SetExtension set -> new ExtensionEditor(state).setExtension(set);
            case Change.LockFiles lock -> state.fileLocks = state.fileLocks.addLock(lock);
            case Change.QueueLock queue ->
                state.fileLocks =
                        state.fileLocks.addToQueue(queue.request(), snapshot.hasFeature(Feature.STABLE_LOCK_QUEUE));
            case Change.AwaitLock wait -> state.fileLocks = state.fileLocks.addWait(wait);
            case Change.AddFiles _,
                    Change.DeleteFiles _,
                    Change.DeleteRows _,
                    Change.OverwritePartitions _,
                    Change.Verify _,
                    Change.VerifyReplicas _,
                    Change.FingerprintedRequest _,
                    Change.ReplaceFiles _ ->
                throw new IllegalArgumentException("a delta has the unresolved change " + change.getClass());
        }
    }

    private void applyCatalogOperation(Operation operation) {
        FileEditor files = new FileEditor(state);
        switch (operation) {
            case Operation.AppendManifests append -> {
                files.appendManifests(append);
                addedFileIds.addManifests(append.manifests());
            }
            case Operation.RegisterReplicaSet register -> files.registerReplicaSet(register.workerNames());
            case Operation.RegisterColumnMapping register -> files.registerColumnMapping(register);
            case Operation.RemoveFiles remove ->
                files.removeFiles(remove.tableId(), FileSelector.ofFileIds(remove.fileIds()));
            case Operation.SetStatistics set -> new ColumnEditor(state, set.tableId()).setStatistics(set);
            case Operation.RecordCommitId commit ->
                state.commitIds = state.commitIds.appendKey(commit.commitId(), state.version);
            case Operation.AllocateObjectIds allocate ->
                state.definitions.nextObjectId = Math.addExact(state.definitions.nextObjectId, allocate.count());
            case Operation.BeginWrite begin -> beginWrite(begin);
            case Operation.CloseWrite close -> closeWrite(close.writeId());
            case Operation.PurgeRetired purge -> deletions.addAll(files.purgeRetired(purge.maxVersion()));
            case Operation.SetWitnesses set -> setWitnesses(set.workerNames());
            case Operation.ConfirmWitnesses confirm -> confirmWitnesses(confirm.sinceVersion());
            case Operation.RaiseFeatureLevel raise -> raiseFeatureLevel(raise.level());
            case Operation.StartEpoch start -> startEpoch(start);
            case Operation.RecordMerge merge -> files.recordMerge(merge);
            case Operation.BeginEpoch _ -> {
                state.epoch++;
                state.nextWriteId += EPOCH_ID_GAP;
            }
        }
    }

    private void raiseFeatureLevel(int level) {
        boolean hadBoundFunctions = snapshot.hasFeature(Feature.BOUND_FUNCTION_BODIES);
        new ExtensionEditor(state).raiseFeatureLevel(level);
        if (!hadBoundFunctions && snapshot.hasFeature(Feature.BOUND_FUNCTION_BODIES)) {
            FormerFunctions.listBoundFunctions(snapshot).forEach(new ObjectEditor(state.definitions)::replaceObject);
        }
    }

    private void startEpoch(Operation.StartEpoch start) {
        if (state.lineage.epochs().isEmpty()) {
            // Nodes have replayed different parts of an earlier release's log.
            state.undoLog = UndoLog.startAt(state.version);
            UnrecordedImports.listMarks(snapshot).forEach(new ExtensionEditor(state)::setExtension);
        }
        long firstOpenWriteId = state.openWrites.isEmpty() ? state.nextWriteId : state.openWrites.firstKey();
        state.lineage = state.lineage.appendEpoch(
                start.epochId(), start.forced(), state.version, firstOpenWriteId, state.nextWriteId);
        state.epoch++;
        state.nextWriteId = state.lineage.epochs().getLast().firstWriteId();
        if (start.forced()) {
            state.openWrites = TreePMap.empty();
            state.temporaryWriteIds = TreePSet.empty();
            state.fileLocks = FileLocks.EMPTY;
        }
    }

    private Change.RecordImport removeKnownImports(Change.RecordImport change) {
        if (change.tableId() == ImportedFiles.MOVED_WRITES_ID) {
            return change;
        }
        String tableName = state.definitions.requireTable(change.tableId()).getName();
        ByteString newEntries = snapshot.getImportedFiles(change.tableId()).findNewEntries(change.entries());
        if (change.requiresNew() && newEntries.size() < change.entries().size()) {
            throw new NyalaException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: one of the files was imported into table \"" + tableName
                                    + "\" concurrently")
                    .withHint("The transaction might succeed if retried.");
        }
        return new Change.RecordImport(change.tableId(), newEntries, false);
    }

    private void checkWriteIsOpen(long writeId) {
        if (!state.openWrites.containsKey(writeId)) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE, "write " + writeId + " has been aborted, and its files deleted");
        }
    }

    private void beginWrite(Operation.BeginWrite begin) {
        if (begin.isTemporary()) {
            snapshot.checkFeature(Feature.TEMPORARY_WRITES, "the mark of a temporary write");
            state.temporaryWriteIds = state.temporaryWriteIds.plus(state.nextWriteId);
        }
        state.openWrites = state.openWrites.plus(state.nextWriteId++, begin.coordinator());
    }

    private void closeWrite(long writeId) {
        checkWriteIsOpen(writeId);
        state.fileLocks = state.fileLocks.releaseLocks(writeId);
        state.openWrites = state.openWrites.minus(writeId);
        state.temporaryWriteIds = state.temporaryWriteIds.minus(writeId);
        state.undoLog = state.undoLog.addClosedWrite(state.version, writeId, state.featureLevel);
        deletions.add(new FileDeletion.ClosedWrite(writeId, addedFileIds));
    }

    private void setWitnesses(List<String> workerNames) {
        if (!state.witnesses.previousNames().isEmpty()) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE, "the previous change of the witness set is not confirmed yet");
        }
        state.witnesses = new WitnessSet(workerNames, state.version, state.witnesses.names());
    }

    private void confirmWitnesses(long sinceVersion) {
        if (sinceVersion == state.witnesses.sinceVersion()) {
            state.witnesses = new WitnessSet(state.witnesses.names(), sinceVersion, List.of());
        }
    }

    private void setWorkerLifecycle(Change.SetWorkerLifecycle change) {
        if (state.getWorkerLifecycle(change.workerName()) == WorkerLifecycle.REMOVED
                && change.lifecycle() != WorkerLifecycle.REMOVED) {
            throw new NyalaException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "worker \"" + change.workerName() + "\" has been removed permanently");
        }
        state.workerLifecycles = state.workerLifecycles.plus(change.workerName(), change.lifecycle());
    }
}
