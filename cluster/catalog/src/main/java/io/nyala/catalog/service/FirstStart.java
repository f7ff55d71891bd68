package io.nyala.catalog.service;

import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether a leader may serve a state without witnesses, which satisfies the RecoveryRule without any worker. Its disk
 * may be a copy from before the first start of a cluster that has run since. The health service then still lists that cluster's
 * workers, so the leader waits for every worker that it lists. No I/O.
 */
final class FirstStart {
    private FirstStart() {}

    /** Returns why the leader must wait, given at least one report. */
    static Optional<RecoveryStatus> findWait(Map<String, WorkerReport> reports, Set<String> abandonedNames) {
        List<String> awaitedNames = reports.values().stream()
                .flatMap(report -> report.getKnownWorkerNamesList().stream())
                .distinct()
                .filter(name -> !reports.containsKey(name) && !abandonedNames.contains(name))
                .toList();
        if (!awaitedNames.isEmpty()) {
            return Optional.of(RecoveryMessages.createStatus(awaitedNames, List.of()));
        }
        return reports.values().stream().allMatch(WorkerReport::getUnregistered)
                ? Optional.of(RecoveryStatus.newBuilder()
                        .setReason("a new cluster waits until the health service has listed its workers")
                        .build())
                : Optional.empty();
    }
}
