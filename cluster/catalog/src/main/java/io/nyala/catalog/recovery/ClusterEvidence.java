package io.nyala.catalog.recovery;

import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.rpc.ClusterIdentity;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the workers that are connected to a catalog replica show about the identity of its cluster.
 *
 * @param confirmedId the id of a worker that has caught up, or that a majority of its witnesses does not contradict, or
 *     else UNKNOWN. Of several such ids it is the one of the most workers.
 * @param emptyWorkerNames the workers without an id, and the abandoned ones
 */
public record ClusterEvidence(long confirmedId, Set<String> emptyWorkerNames) {
    public static final ClusterEvidence NONE = new ClusterEvidence(ClusterIdentity.UNKNOWN, Set.of());

    public static ClusterEvidence collect(WorkerRegistry workers) {
        Map<String, Long> idsByName = new HashMap<>();
        workers.getConnectedWorkers()
                .forEach(worker ->
                        idsByName.put(worker.getName(), worker.connection().getPeerClusterId()));
        workers.getAbandonedNames().forEach(name -> idsByName.put(name, ClusterIdentity.UNKNOWN));
        long confirmedId = workers.getConnectedWorkers()
                .filter(worker -> worker.report().getCaughtUp() || hasWitnessMajority(worker, idsByName))
                .map(worker -> worker.connection().getPeerClusterId())
                .filter(id -> id != ClusterIdentity.UNKNOWN)
                .distinct()
                .max(Comparator.comparingInt(id -> Collections.frequency(idsByName.values(), id)))
                .orElse(ClusterIdentity.UNKNOWN);
        idsByName.values().removeIf(id -> id != ClusterIdentity.UNKNOWN);
        return new ClusterEvidence(confirmedId, idsByName.keySet());
    }

    private static boolean hasWitnessMajority(WorkerRegistry.Worker worker, Map<String, Long> idsByName) {
        List<String> names = worker.report().getWitnessNamesList();
        return names.stream()
                        .map(idsByName::get)
                        .filter(id -> id != null
                                && (id == ClusterIdentity.UNKNOWN
                                        || id == worker.connection().getPeerClusterId()))
                        .count()
                >= WitnessSet.getMajority(names);
    }
}
