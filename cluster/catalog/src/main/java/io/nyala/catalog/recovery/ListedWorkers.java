package io.nyala.catalog.recovery;

import io.nyala.catalog.context.RecoveryMessages;
import io.nyala.catalog.context.ReplicatedLog;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.fence.RecoveryRule;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The workers of the membership views. A leader waits for them where the nodes that its state names are too few to show
 * that the cluster has gone on since. No I/O.
 */
final class ListedWorkers {
    /** Stands for the workers that may have joined since a copy was made, whose names no node knows. */
    static final String LATER_WORKERS_NAME = "later-workers";

    private ListedWorkers() {}

    /** Returns a wait if the only replica and the only witness both start from copies, whose age no node can tell. */
    static Optional<RecoveryStatus> findCopyWait(
            MetadataState state, ReplicatedLog log, Map<String, WorkerReport> reports, Set<String> abandonedNames) {
        List<String> witnessNames = state.getWitnessNames();
        boolean isCopy = log.isCopy()
                && log.getReplicaStates().size() == 1
                && witnessNames.size() == 1
                && reports.getOrDefault(witnessNames.getFirst(), WorkerReport.getDefaultInstance())
                        .getCopiedDisk();
        return isCopy && abandonedNames.isEmpty()
                ? Optional.of(RecoveryStatus.newBuilder()
                        .addAwaitedNames(LATER_WORKERS_NAME)
                        .setReason(
                                "its only replica and its only witness start from copies of their data directories, so it waits for workers that have joined since."
                                        + " If the copies are current, run \"nyala recover --without "
                                        + LATER_WORKERS_NAME + "\"")
                        .build())
                : Optional.empty();
    }

    /** Returns the workers that one of reports lists, and that have neither reported nor been abandoned. */
    static List<String> findSilentWorkers(Map<String, WorkerReport> reports, Set<String> abandonedNames) {
        return reports.values().stream()
                .flatMap(report -> report.getKnownWorkerNamesList().stream())
                .distinct()
                .filter(name -> !reports.containsKey(name) && !abandonedNames.contains(name))
                .toList();
    }

    /**
     * Returns why the leader must wait before it serves state. If the replicas and the one or two witnesses have no more disks
     * than may be old, they can all have lost the change by which other workers became witnesses.
     */
    static Optional<RecoveryStatus> findSmallClusterWait(
            MetadataState state,
            Map<String, RecoveryState> replicaStates,
            Map<String, WorkerReport> reports,
            Set<String> abandonedNames) {
        List<String> witnessNames = state.getWitnessNames();
        List<RecoveryState> holderStates = Stream.concat(
                        replicaStates.values().stream(),
                        witnessNames.stream()
                                .filter(reports::containsKey)
                                .map(reports::get)
                                .map(report -> RecoveryState.fromAnswer(report.getCaughtUp(), report.getEmptyDisk())))
                .toList();
        // An operator who has abandoned one of the holders has accepted the loss of what it knows.
        if (witnessNames.size() > RecoveryRule.TOLERATED_OLD_DISK_COUNT
                || holderStates.contains(RecoveryState.CONTINUOUS)
                || Collections.frequency(holderStates, RecoveryState.RESTARTED) > RecoveryRule.TOLERATED_OLD_DISK_COUNT
                || abandonedNames.stream()
                        .anyMatch(name -> witnessNames.contains(name) || replicaStates.containsKey(name))) {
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
