package io.nyala.metadata.state;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.editing.Definitions;
import io.nyala.metadata.editing.MutableState;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.manifest.ManifestList;
import io.nyala.metadata.manifest.ManifestWriter;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.table.TableState;
import io.nyala.metadata.undo.UndoLog;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.pcollections.TreePMap;

/** Turns the state in a backup into the first state of a cluster with a new id, whose workers may have any number and names. */
public final class RestoredState {
    /** A member of each restored replica set until workers have copied or verified its files. It counts as removed. */
    public static final String BACKUP_MEMBER_NAME = "(backup)";

    /** Workers take whole replica sets, so the few sets of a small cluster would not spread over a larger one. */
    private static final int MIN_SET_COUNT = 256;

    private RestoredState() {}

    /** Whether the members of set have yet to copy or verify its files after a restore. */
    public static boolean needsBackup(ReplicaSet set) {
        return set.workerNames().contains(BACKUP_MEMBER_NAME);
    }

    /** Whether release 6b86ebf restored state as a new cluster, which kept the id of its source. */
    public static boolean isCopyWithSourceId(MetadataState state) {
        return state.getWorkerLifecycle(BACKUP_MEMBER_NAME) == WorkerLifecycle.REMOVED
                && state.content
                        .clusterExtensions
                        .getValue(Extension.CLUSTER_RESTORED_WITH_OWN_ID)
                        .isEmpty();
    }

    /** Returns the changes that let the replica sets of a cluster with an id of its own name the backup. */
    public static List<Change> registerBackupMember() {
        return List.of(
                new Change.SetWorkerLifecycle(BACKUP_MEMBER_NAME, WorkerLifecycle.REMOVED),
                new Change.SetExtension(
                        Change.SetExtension.CLUSTER_ID,
                        Extension.CLUSTER_RESTORED_WITH_OWN_ID,
                        ByteString.copyFrom(new byte[] {1})));
    }

    /** @param changes are applied in the same version */
    public static MetadataState createState(
            MetadataState backup, List<? extends Change> changes, RandomGenerator random) {
        MutableState base = new MutableState(backup.content);
        base.lineage = backup.content.lineage.startCluster(random.nextLong(1, Long.MAX_VALUE));
        base.clusterExtensions =
                backup.content.clusterExtensions.withValue(Extension.CLUSTER_FORK_HOLDS, ByteString.EMPTY);
        base.witnesses = WitnessSet.NONE;
        base.workerLifecycles = TreePMap.empty();
        base.retirements = TreePMap.empty();
        base.undoLog = UndoLog.startAt(backup.getVersion());
        base.replicaSetIdsByWorkers = base.replicaSetIdsByWorkers.minusAll(base.replicaSetIdsByWorkers.keySet());
        int setCount = backup.getReplicaSets().size();
        long fileCount = backup.getTables()
                .mapToLong(table -> table.getStatistics().fileCount())
                .sum();
        if (setCount < Math.min(MIN_SET_COUNT, fileCount)) {
            setCount = (int) Math.min(MIN_SET_COUNT, fileCount);
            distributeFiles(backup, base.definitions, setCount);
        }
        for (int setId = 0; setId < setCount; setId++) {
            base.replicaSets = base.replicaSets.plus(
                    setId, new ReplicaSet(setId, List.of(BACKUP_MEMBER_NAME), backup.getVersion()));
        }
        MetadataEditor editor = new MetadataEditor(new MetadataState(base));
        editor.applyChange(new Operation.StartEpoch(random.nextLong(1, Long.MAX_VALUE), true));
        registerBackupMember().forEach(editor::applyChange);
        changes.forEach(editor::applyChange);
        return editor.finish().state();
    }

    /** Assigns the files to the replica sets in turn. */
    private static void distributeFiles(MetadataState backup, Definitions definitions, int setCount) {
        PrimitiveIterator.OfInt setIds =
                IntStream.iterate(0, setId -> (setId + 1) % setCount).iterator();
        for (TableState table : backup.getTables().map(TableState.class::cast).toList()) {
            List<Blob> manifests = table.manifestList.blobs().stream()
                    .flatMap(blob -> ManifestWriter.writeEntries(new PackedManifest(blob)
                                    .getEntries().stream()
                                            .map(entry -> new ManifestEntry(
                                                    assignVectorSet(
                                                            entry.file().withReplicaSetId(setIds.nextInt()), setCount),
                                                    entry.attributes()))
                                            .toList())
                            .stream())
                    .toList();
            definitions.putRelation(table.withFiles(table.mappingBlobs, ManifestList.EMPTY.appendManifests(manifests)));
        }
    }

    /** All entries that share a vector file must name the same set for it. */
    private static DataFile assignVectorSet(DataFile file, int setCount) {
        DeletionVector vector = file.deletionVector();
        return vector != null
                ? file.withDeletionVector(
                        file.fileId(),
                        vector.withReplicaSetId(
                                Math.floorMod(HashCommon.mix(vector.file().fileId()), setCount)))
                : file;
    }
}
