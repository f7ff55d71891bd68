package io.nyala.catalog.recovery;

import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.catalog.witness.WitnessPlanner;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.fence.Standbys;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.rpc.ClusterIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a leader does in addition when all replicas were restored from a backup of their own cluster. If the witnesses
 * prove that chosen has every commit, only planFileVerification applies. No I/O.
 *
 * @param chosen the backup's state, or a later one from a worker
 * @param workers those that have reported to this leader, without the abandoned ones
 */
record RestoreRecovery(
        MetadataState backup, MetadataState chosen, List<WorkerRegistry.Worker> workers, Set<String> abandonedNames) {
    /** The seed of a new cluster names no witness, whether or not it comes from a backup. */
    static boolean isRestoring(MetadataState seed, Map<String, RecoveryState> replicaStates) {
        return !seed.getWitnessNames().isEmpty()
                && replicaStates.values().stream()
                        .allMatch(state -> state == RecoveryState.EMPTY || state == RecoveryState.SILENT);
    }

    /** Returns the witnesses and the members of replica sets that have not been removed. */
    static Stream<String> streamNamedWorkers(MetadataState state) {
        return Stream.concat(
                        state.getWitnessNames().stream(),
                        state.getReplicaSets().stream().flatMap(set -> set.workerNames().stream()))
                .distinct()
                .filter(name -> state.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED);
    }

    /** Every worker has a copy of the metadata, so any silent one may have the last copy of later commits. */
    List<String> findAwaitedWorkers() {
        Set<String> reportedNames =
                workers.stream().map(WorkerRegistry.Worker::getName).collect(Collectors.toSet());
        return streamNamedWorkers(chosen)
                .filter(name -> !reportedNames.contains(name) && !abandonedNames.contains(name))
                .toList();
    }

    /**
     * Returns the changes that precede the new epoch in its version. A backup from before cluster ids takes the id that the
     * workers' disks have kept. That epoch has no version, so it contains no position of the lost history.
     */
    List<Change> planClusterId() {
        List<Long> clusterIds = workers.stream()
                .filter(worker -> worker.report().getApplied().getVersion() == 0)
                .map(worker -> worker.connection().getPeerClusterId())
                .filter(id -> id != ClusterIdentity.UNKNOWN)
                .toList();
        return clusterIds.stream()
                .distinct()
                .max(Comparator.comparingInt(id -> Collections.frequency(clusterIds, id)))
                .filter(_ -> chosen.getLineage().getClusterId() == ClusterIdentity.UNKNOWN)
                .<Change>map(id -> new Operation.StartEpoch(id, true))
                .stream()
                .toList();
    }

    /**
     * Replaces the witnesses at once if one of them is abandoned. They may all have been retired since the backup, and their
     * standbys too, so that no later change of the set could be confirmed.
     */
    List<Change> planWitnesses() {
        WitnessSet witnesses = chosen.getWitnesses();
        List<String> names =
                listActiveWorkers().stream().limit(WitnessPlanner.TARGET_COUNT).toList();
        if (names.isEmpty() || abandonedNames.stream().noneMatch(witnesses::includesWorker)) {
            return List.of();
        }
        List<Change> changes = new ArrayList<>(List.of(new Operation.ConfirmWitnesses(witnesses.sinceVersion())));
        changes.addAll(Standbys.createChanges(chosen, names, List.of()));
        changes.add(new Operation.ConfirmWitnesses(chosen.getVersion() + 1));
        return changes;
    }

    /**
     * Adds the backup to every replica set, so that repair fetches or verifies all files before the restore is complete.
     * Current metadata, even on all workers, does not show that they have their files.
     */
    List<Change> planFileVerification() {
        return addBackupMember(ReplicaSet::workerNames);
    }

    /**
     * As planFileVerification, without the abandoned members. A set without a running member gets one at once, because
     * repair cannot commit while the witnesses are lost. Ends the undo history unless a worker has kept it, since a backup
     * lacks the files of earlier versions.
     */
    List<Change> planFileRecovery() {
        List<String> activeNames = listActiveWorkers();
        List<Change> changes = addBackupMember(set -> {
            List<String> names = new ArrayList<>(set.workerNames());
            names.removeAll(abandonedNames);
            if (!activeNames.isEmpty() && Collections.disjoint(names, activeNames)) {
                names.add(activeNames.get(set.id() % activeNames.size()));
            }
            return names;
        });
        if (chosen.getPosition().equals(backup.getPosition())
                && workers.stream()
                        .allMatch(worker -> worker.report().getApplied().getVersion() < backup.getVersion())) {
            changes.add(new Operation.PurgeRetired(backup.getVersion()));
        }
        return changes;
    }

    private List<Change> addBackupMember(Function<ReplicaSet, List<String>> memberChooser) {
        List<Change> changes = new ArrayList<>();
        if (!RestoredState.isCopyWithSourceId(chosen)) {
            changes.addAll(RestoredState.registerBackupMember());
        }
        for (ReplicaSet set : chosen.getReplicaSets()) {
            List<String> names = new ArrayList<>(memberChooser.apply(set));
            names.add(RestoredState.BACKUP_MEMBER_NAME);
            changes.add(new Change.UpdateReplicaSet(set.id(), set.modifiedVersion(), names));
        }
        return changes;
    }

    private List<String> listActiveWorkers() {
        return workers.stream()
                .map(WorkerRegistry.Worker::getName)
                .filter(name -> chosen.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE)
                .toList();
    }
}
