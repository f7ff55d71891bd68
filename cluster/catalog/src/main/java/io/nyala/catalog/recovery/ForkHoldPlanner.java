package io.nyala.catalog.recovery;

import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.metadata.Change;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.history.ForkHolds;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Decides for which workers the cluster keeps the files of another history. No I/O. */
public final class ForkHoldPlanner {
    private ForkHoldPlanner() {}

    /** Holds a worker that has reported a position outside state, until it has caught up and has no archive, or has been removed. */
    public static Optional<Change> planForReports(MetadataState state, List<WorkerRegistry.Worker> workers) {
        Set<String> names = new TreeSet<>(ForkHolds.readFrom(state).getWorkerNames());
        for (WorkerRegistry.Worker worker : workers) {
            if (!Histories.containsPosition(state, worker.report().getApplied())
                    || worker.report().getHasArchive()) {
                names.add(worker.getName());
            } else if (worker.connection().isOpen() && worker.report().getCaughtUp()) {
                names.remove(worker.getName());
            }
        }
        names.removeIf(name -> state.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED);
        return ForkHolds.createChange(state, names);
    }

    /** Holds the workers that a recovery goes on without, since they may return with commits that state lacks. */
    static Optional<Change> planForRecovery(MetadataState state, Set<String> abandonedNames) {
        Set<String> names = new TreeSet<>(ForkHolds.readFrom(state).getWorkerNames());
        RestoreRecovery.streamNamedWorkers(state)
                .filter(abandonedNames::contains)
                .forEach(names::add);
        return ForkHolds.createChange(state, names);
    }
}
