package io.nyala.catalog.service;

import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The workers of the membership views. A leader waits for them where the nodes that its state names are too few to show
 * that the cluster has gone on since. No I/O.
 */
final class ListedWorkers {
    private ListedWorkers() {}

    /** Returns the workers that one of reports lists, and that have neither reported nor been abandoned. */
    static List<String> findSilentWorkers(Map<String, WorkerReport> reports, Set<String> abandonedNames) {
        return reports.values().stream()
                .flatMap(report -> report.getKnownWorkerNamesList().stream())
                .distinct()
                .filter(name -> !reports.containsKey(name) && !abandonedNames.contains(name))
                .toList();
    }

    /**
     * Returns why the leader must wait before it serves state. One replica and one witness are the only holders of the next change
     * of the witnesses. If both have restarted, two old disks may hide that any other worker has become a witness.
     */
    static Optional<RecoveryStatus> findSingleWitnessWait(
            MetadataState state,
            Map<String, RecoveryState> replicaStates,
            Map<String, WorkerReport> reports,
            Set<String> abandonedNames) {
        if (replicaStates.size() != 1
                || state.getWitnessNames().size() != 1
                || replicaStates.containsValue(RecoveryState.CONTINUOUS)
                || reports.getOrDefault(state.getWitnessNames().getFirst(), WorkerReport.getDefaultInstance())
                        .getCaughtUp()) {
            return Optional.empty();
        }
        List<String> awaitedNames = findSilentWorkers(reports, abandonedNames).stream()
                .filter(name -> state.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED)
                .toList();
        return awaitedNames.isEmpty()
                ? Optional.empty()
                : Optional.of(RecoveryMessages.createStatus(awaitedNames, List.of()));
    }
}
