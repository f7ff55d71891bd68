package io.nyala.catalog.recovery;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.RecoveryMessages;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether a leader may serve a state without witnesses, which satisfies the RecoveryRule without any worker. Its disk
 * may be a copy from before the first start of a cluster that has run since, so the leader needs the FirstStartPermit. Since an
 * operator may have left the setting bootstrap on, it also waits for every worker that the health service lists,
 * and for as many as the permit names. No I/O.
 */
final class FirstStart {
    static final String PERMIT_DESCRIPTION =
            "the setting bootstrap and its bootstrap-workers, as a flag or in a configuration file that was modified since the machine booted,"
                    + " and with an admin-password-file that was written since the last first start";
    static final RecoveryStatus NO_PERMIT_STATUS = RecoveryStatus.newBuilder()
            .setReason(
                    "its metadata is from before the cluster's first start: start the workers that have later metadata, or,"
                            + " only if the cluster has never served, restart the replicas with " + PERMIT_DESCRIPTION)
            .build();

    private FirstStart() {}

    static boolean lacksPermit(MetadataState state, CatalogRuntime runtime) {
        return state.getWitnessNames().isEmpty() && !runtime.firstStartPermit().isGranted();
    }

    /** Returns why the leader must wait, given at least one report. */
    static Optional<RecoveryStatus> findWait(
            Map<String, WorkerReport> reports, Set<String> abandonedNames, int minWorkerCount) {
        List<String> awaitedNames = ListedWorkers.findSilentWorkers(reports, abandonedNames);
        if (!awaitedNames.isEmpty()) {
            return Optional.of(RecoveryMessages.createStatus(awaitedNames, List.of()));
        }
        if (reports.size() < minWorkerCount) {
            return Optional.of(RecoveryStatus.newBuilder()
                    .setReason(
                            "a new cluster waits for %d workers, by the setting bootstrap-workers, and only %d have reported"
                                    .formatted(minWorkerCount, reports.size()))
                    .build());
        }
        return reports.values().stream().allMatch(WorkerReport::getUnregistered)
                ? Optional.of(RecoveryStatus.newBuilder()
                        .setReason("a new cluster waits until the health service has listed its workers")
                        .build())
                : Optional.empty();
    }
}
