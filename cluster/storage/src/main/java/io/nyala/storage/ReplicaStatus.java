package io.nyala.storage;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.file.DataFile;
import io.nyala.storage.proto.DiskStatus;
import io.nyala.storage.proto.TaskStatus;
import java.util.List;
import java.util.function.LongPredicate;

/** The state of the replicas on all workers. Thread-safe. */
public interface ReplicaStatus {
    /**
     * Whether this incarnation of worker, a member of the file's replica set, has confirmed that it holds the file. It has
     * not while it is starting or restoring, or if its replica is damaged. Takes no lock, and costs two hash lookups.
     */
    default boolean isReplicaConfirmed(WorkerInfo worker, DataFile file) {
        return file.isExternal() || getConfirmations(worker).test(file.getContentId());
    }

    /** Returns isReplicaConfirmed for the content ids of many replicated files of worker. It may ignore later reports. */
    LongPredicate getConfirmations(WorkerInfo worker);

    /** Whether worker has checked its disks, and lacks the confirmation of some replica. Takes no lock. */
    default boolean hasDamagedReplicas(WorkerInfo worker) {
        return false;
    }

    /** Whether the release of workerName does not support the cluster's feature level, so that its metadata cannot advance. Does not block. */
    default boolean isOutdated(String workerName) {
        return false;
    }

    /**
     * Returns the view from which the owners of background work are chosen. Workers whose disks have failed or are blocked, or that
     * are cut off from the catalog or outdated, are dead in it, unless no other is available. Does not block.
     */
    default MembershipView getMaintenanceView(MembershipView view) {
        return view;
    }

    /** Blocks. Whether every holder of file has answered that it has no intact replica, and no restored backup supplies one. Throws if that backup is not accessible. */
    default boolean isFileLost(DataFile file) {
        return false;
    }

    /** Blocks while it asks the other workers. */
    HandoverEstimate estimateHandover(String workerName, Runnable cancellationCheck);

    /** Blocks. Returns the disks of the workers that answer. */
    default List<DiskStatus> listDisks() {
        return List.of();
    }

    /** Blocks. Returns the running tasks of the workers that answer. */
    default List<TaskStatus> listMaintenanceTasks() {
        return List.of();
    }
}
