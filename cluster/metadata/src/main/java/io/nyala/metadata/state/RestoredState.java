package io.nyala.metadata.state;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.ReplicaSet;
import io.nyala.metadata.WorkerLifecycle;
import java.util.List;
import java.util.random.RandomGenerator;
import org.pcollections.TreePMap;

/** Turns the state in a backup into the first state of a new cluster, whose workers may have any number and names. */
public final class RestoredState {
    /** The only member of each replica set until workers have copied its files from the backup. It counts as removed. */
    public static final String BACKUP_MEMBER_NAME = "(backup)";

    private RestoredState() {}

    /** @param changes are applied in the same version */
    public static MetadataState createState(
            MetadataState backup, List<? extends Change> changes, RandomGenerator random) {
        MetadataState base = new MetadataState(backup);
        base.witnesses = WitnessSet.NONE;
        base.workerLifecycles = TreePMap.empty();
        base.retirements = TreePMap.empty();
        base.replicaSetIdsByWorkers = base.replicaSetIdsByWorkers.minusAll(base.replicaSetIdsByWorkers.keySet());
        for (ReplicaSet set : backup.getReplicaSets()) {
            base.replicaSets = base.replicaSets.plus(
                    set.id(), new ReplicaSet(set.id(), List.of(BACKUP_MEMBER_NAME), set.modifiedVersion()));
        }
        MetadataEditor editor = new MetadataEditor(base);
        editor.applyChange(new Operation.StartEpoch(random.nextLong(1, Long.MAX_VALUE), true));
        editor.applyChange(new Change.SetWorkerLifecycle(BACKUP_MEMBER_NAME, WorkerLifecycle.REMOVED));
        changes.forEach(editor::applyChange);
        return editor.finish().state();
    }
}
