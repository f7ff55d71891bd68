package io.nyala.catalog.commit;

import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.common.NyalaException;
import io.nyala.metadata.Change;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.ReplicaVerifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Refuses the removal of a stopped worker while a silent one has temporary tables. Only those two may know whether the first
 * holds their files. It decides before the log, by the last reports that this leader has received. The removing
 * worker makes the same check from the metadata, but only under Feature.TEMPORARY_WRITES, and its snapshot may lag.
 */
final class TemporaryFileCheck {
    private TemporaryFileCheck() {}

    /** Call on the control loop. */
    static Optional<NyalaException> findRefusal(List<Change> changes, MetadataState state, WorkerRegistry workers) {
        List<String> removedNames = new ArrayList<>();
        for (Change change : changes) {
            if (change instanceof Change.SetWorkerLifecycle(String name, WorkerLifecycle lifecycle)
                    && lifecycle == WorkerLifecycle.REMOVED
                    && state.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED) {
                removedNames.add(name);
            }
        }
        if (removedNames.stream().allMatch(workers::isReporting)) {
            return Optional.empty();
        }
        return workers.listWorkers().stream()
                .filter(worker -> !workers.isReporting(worker.getName())
                        && !removedNames.contains(worker.getName())
                        && state.getWorkerLifecycle(worker.getName()) != WorkerLifecycle.REMOVED
                        && worker.report().getRetainedWriteIdsList().stream()
                                .anyMatch(state.getOpenWrites()::containsKey))
                .findFirst()
                .map(worker -> ReplicaVerifier.createTemporaryTableRefusal(removedNames, worker.getName()));
    }
}
