package io.nyala.metadata.editing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.FileLocks;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.epoch.Lineage;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.index.KeyLog;
import io.nyala.metadata.index.LabelIndex;
import io.nyala.metadata.undo.UndoLog;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.Values;
import java.util.List;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The content of a metadata version while it is built. Its maps are persistent, so a copy shares all that a change leaves
 * alone. Confined to one thread until a MetadataState publishes it, and never changed afterwards.
 */
public final class MutableState {
    public final Definitions definitions;
    public long version;
    public long chainHash;
    public long epoch;
    public Lineage lineage = Lineage.EMPTY;
    public int featureLevel = FeatureLevel.UNRECORDED;
    public Extensions clusterExtensions = Extensions.EMPTY;
    public long nextWriteId = 1;
    public WitnessSet witnesses = WitnessSet.NONE;
    public TreePMap<Integer, ReplicaSet> replicaSets = TreePMap.empty();
    public TreePMap<List<String>, Integer> replicaSetIdsByWorkers =
            TreePMap.<List<String>, Integer>empty(Values::compareLists);
    public TreePMap<String, WorkerLifecycle> workerLifecycles = TreePMap.empty();
    public TreePMap<Long, NodeIdentity> openWrites = TreePMap.empty();
    /** A subset of the keys of openWrites. */
    public TreePSet<Long> temporaryWriteIds = TreePSet.empty();

    public TreePMap<Long, Retirement> retirements = TreePMap.empty();
    public TreePMap<Integer, ImportedFiles> importedFiles = TreePMap.empty();
    public TreePMap<Long, List<Operation.RecordMerge>> merges = TreePMap.empty();
    public FileLocks fileLocks = FileLocks.EMPTY;
    public UndoLog undoLog = UndoLog.startAt(0);
    public KeyLog commitIds = new KeyLog(List.of(), 128, 256);
    public LabelIndex labelIndex = LabelIndex.EMPTY;
    /** See ProducerSequences. */
    public TreePMap<String, Long> producerSequences = TreePMap.empty();

    /** The last million load labels that were recorded without Feature.PERMANENT_LABELS. */
    public KeyLog labels = new KeyLog(List.of(), 1024, 1024);

    /** What one version has taken out of use, and what running queries may still read. */
    public record Retirement(List<Blob> manifests, List<FileDeletion.ReleasedReplicas> replicas) {
        static final Retirement NONE = new Retirement(List.of(), List.of());
    }

    public MutableState() {
        definitions = new Definitions();
    }

    public MutableState(MutableState base) {
        definitions = new Definitions(base.definitions);
        version = base.version;
        chainHash = base.chainHash;
        epoch = base.epoch;
        lineage = base.lineage;
        featureLevel = base.featureLevel;
        clusterExtensions = base.clusterExtensions;
        nextWriteId = base.nextWriteId;
        witnesses = base.witnesses;
        replicaSets = base.replicaSets;
        replicaSetIdsByWorkers = base.replicaSetIdsByWorkers;
        workerLifecycles = base.workerLifecycles;
        openWrites = base.openWrites;
        temporaryWriteIds = base.temporaryWriteIds;
        retirements = base.retirements;
        importedFiles = base.importedFiles;
        merges = base.merges;
        undoLog = base.undoLog;
        fileLocks = base.fileLocks;
        commitIds = base.commitIds;
        labels = base.labels;
        labelIndex = base.labelIndex;
        producerSequences = base.producerSequences;
    }

    public ImportedFiles getImportedFiles(int tableId) {
        return importedFiles.getOrDefault(tableId, ImportedFiles.EMPTY);
    }

    public boolean hasFeature(Feature feature) {
        return feature.isEnabledAt(featureLevel);
    }

    public ReplicaSet getReplicaSet(int replicaSetId) {
        ReplicaSet replicaSet = replicaSetId == ReplicaSet.NONE.id() ? ReplicaSet.NONE : replicaSets.get(replicaSetId);
        if (replicaSet == null) {
            throw new NyalaException(SqlState.UNDEFINED_OBJECT, "replica set " + replicaSetId + " does not exist");
        }
        return replicaSet;
    }

    public WorkerLifecycle getWorkerLifecycle(String workerName) {
        return workerLifecycles.getOrDefault(workerName, WorkerLifecycle.ACTIVE);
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
