package io.nyala.catalog.service;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Decides how far the cluster's feature level may rise. No I/O. */
final class FeatureLevelPlanner {
    private FeatureLevelPlanner() {}

    /**
     * Returns the highest level that all nodes support. A worker that holds files or is a witness, and has neither
     * reported nor been removed, may return with an earlier release, and so counts as level 0.
     *
     * @param replicaLevel the highest level that all catalog replicas support
     * @param levelsByWorkerName the last report of each worker, or 0 if it has disconnected since
     */
    static int findCommonLevel(MetadataSnapshot state, int replicaLevel, Map<String, Integer> levelsByWorkerName) {
        return Stream.of(
                        levelsByWorkerName.keySet().stream(),
                        state.getWitnessNames().stream(),
                        state.getReplicaSets().stream().flatMap(set -> set.workerNames().stream()))
                .flatMap(Function.identity())
                .filter(name -> state.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED)
                .mapToInt(name -> levelsByWorkerName.getOrDefault(name, 0))
                .reduce(replicaLevel, Math::min);
    }
}
