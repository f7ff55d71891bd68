package io.nyala.catalog.recovery;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Decides how far the cluster's feature level may rise. No I/O. */
public final class FeatureLevelPlanner {
    private FeatureLevelPlanner() {}

    /**
     * Returns why a leader may not raise the level of state to FeatureLevel.MINIMUM, and so may not serve. The rise would end the
     * running nodes that lack the level, and rule out a rollback. Nodes that are stopped are not awaited.
     *
     * @param replicaLevel the highest level that all catalog replicas support, or 0 if one is silent
     */
    static Optional<RecoveryStatus> findUpgradeWait(
            MetadataSnapshot state, int replicaLevel, Map<String, WorkerReport> reports) {
        if (state.getFeatureLevel() >= FeatureLevel.MINIMUM) {
            return Optional.empty();
        }
        return reports.entrySet().stream()
                .filter(report -> report.getValue().getSupportedFeatureLevel() < FeatureLevel.MINIMUM
                        && state.getWorkerLifecycle(report.getKey()) != WorkerLifecycle.REMOVED)
                .map(report -> "the worker " + report.getKey())
                .findFirst()
                .or(() -> Optional.of("a catalog replica")
                        .filter(_ -> replicaLevel > 0 && replicaLevel < FeatureLevel.MINIMUM))
                .map(node -> RecoveryStatus.newBuilder()
                        .setReason(node + " runs an earlier release, and " + FeatureLevel.FULL_STOP_HINT)
                        .build());
    }

    /**
     * Returns the highest level that all nodes support. A worker that holds files or is a witness, and has neither
     * reported nor been removed, may return with an earlier release, and so counts as level 0.
     *
     * @param replicaLevel the highest level that all catalog replicas support
     * @param levelsByWorkerName the last report of each worker, or 0 if it has disconnected since
     */
    public static int findCommonLevel(
            MetadataSnapshot state, int replicaLevel, Map<String, Integer> levelsByWorkerName) {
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
