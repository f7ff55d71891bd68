package io.nyala.coordinator.system;

import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.file.DataFile;

/** The replicas that a query can read now. */
public final class LiveReplicas {
    private LiveReplicas() {}

    public static long countReplicas(CatalogView catalog, DataFile file) {
        return catalog.getSnapshot().getReplicaSet(file.replicaSetId()).workerNames().stream()
                .filter(name -> isReplicaLive(catalog.getEnvironment(), name, file))
                .count();
    }

    private static boolean isReplicaLive(CatalogView.Environment environment, String workerName, DataFile file) {
        WorkerInfo worker = environment.membership().getView().findWorker(workerName);
        return worker != null
                && worker.state() == WorkerState.ALIVE
                && environment.fileStore().isReplicaConfirmed(worker, file);
    }
}
