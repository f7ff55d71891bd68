package io.nyala.catalog.witness;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.RecoveryMessages;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.metadata.fence.OverrideQuorum;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.fence.Standbys;
import io.nyala.metadata.state.MetadataState;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Decides whether an OverrideQuorum can hold, or does hold, a change of the witnesses. Confined to the control loop. */
final class OverrideTracker {
    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private CompletableFuture<?> runningReplication = CompletableFuture.completedFuture(null);
    private long fullyReplicatedVersion;

    OverrideTracker(CatalogRuntime runtime, WorkerRegistry workers) {
        this.runtime = runtime;
        this.workers = workers;
    }

    /** Returns why the running nodes cannot hold an override of the witnesses that state waits for. */
    Optional<String> findObstacle(MetadataState state) {
        Standbys standbys = Standbys.readFrom(state);
        List<String> holderNames = state.getWitnesses().previousNames().isEmpty()
                ? standbys.listHolders(state.getWitnesses())
                : standbys.listPreviousHolders(state.getWitnesses());
        Collection<RecoveryState> replicaStates =
                runtime.log().getReplicaStates().values();
        int runningReplicaCount = replicaStates.size() - Collections.frequency(replicaStates, RecoveryState.SILENT);
        long runningWorkerCount =
                holderNames.stream().filter(workers::isResponsive).count();
        OverrideQuorum quorum = OverrideQuorum.computeQuorum(replicaStates.size(), holderNames.size());
        return quorum.isReachedBy(runningReplicaCount, runningWorkerCount)
                ? Optional.empty()
                : Optional.of(RecoveryMessages.describeRefusedOverride(
                        holderNames, quorum, runningReplicaCount, runningWorkerCount));
    }

    /**
     * Whether a quorum holds the unconfirmed change of the witnesses in state. Call repeatedly.
     *
     * @param holdsChange whether a worker has fsynced that change
     */
    boolean isHeldByQuorum(MetadataState state, Predicate<String> holdsChange) {
        long sinceVersion = state.getWitnesses().sinceVersion();
        if (fullyReplicatedVersion < sinceVersion && runningReplication.isDone()) {
            runningReplication = runtime.log()
                    .awaitFullReplication()
                    .thenRunAsync(
                            () -> fullyReplicatedVersion = sinceVersion,
                            runtime.transport().getControlLoop());
        }
        List<String> holderNames = Standbys.readFrom(state).listPreviousHolders(state.getWitnesses());
        int totalReplicaCount = runtime.log().getReplicaStates().size();
        int replicaCount = fullyReplicatedVersion >= sinceVersion ? totalReplicaCount : totalReplicaCount / 2 + 1;
        long workerCount = holderNames.stream().filter(holdsChange).count();
        return OverrideQuorum.computeQuorum(totalReplicaCount, holderNames.size())
                .isReachedBy(replicaCount, workerCount);
    }
}
