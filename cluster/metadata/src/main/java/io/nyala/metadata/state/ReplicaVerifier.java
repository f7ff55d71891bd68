package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import java.util.List;

/**
 * Decides Change.VerifyReplicas: whether the replicas that were verified before a commit still count. No keeper may have been
 * removed, and a set of a leaving worker that has changed since baseVersion must keep two other members.
 */
public final class ReplicaVerifier {
    /** Two of a new file's three holders have confirmed it, so any two include one that has it. */
    private static final int MIN_UNVERIFIED_HOLDER_COUNT = 2;

    private ReplicaVerifier() {}

    /** Throws unless condition holds in snapshot. Returns the changes that make a commit fail unless it still holds. */
    public static List<Change> requireCondition(MetadataSnapshot snapshot, Change.VerifyReplicas condition) {
        verifyReplicas(snapshot, condition);
        return List.of(condition);
    }

    static void verifyReplicas(MetadataSnapshot snapshot, Change.VerifyReplicas condition) {
        for (String name : condition.keeperNames()) {
            if (isRemoved(snapshot, name)) {
                throw createConflict("worker " + name + " was removed after it had verified its replicas");
            }
        }
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            if (set.modifiedVersion() > condition.baseVersion()
                    && set.workerNames().stream().anyMatch(condition.leavingNames()::contains)
                    && set.workerNames().stream()
                                    .filter(name ->
                                            !condition.leavingNames().contains(name) && !isRemoved(snapshot, name))
                                    .count()
                            < MIN_UNVERIFIED_HOLDER_COUNT) {
                throw createConflict("replica set " + set.workerNames() + " has changed during its verification");
            }
        }
    }

    private static boolean isRemoved(MetadataSnapshot snapshot, String name) {
        return snapshot.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED;
    }

    private static NyalaException createConflict(String cause) {
        return new NyalaException(SqlState.SERIALIZATION_FAILURE, "could not serialize access: " + cause)
                .withHint("The statement might succeed if retried.");
    }

    /** Returns the refusal to remove stoppedNames while coordinatorName, which has temporary tables, does not answer. */
    public static NyalaException createTemporaryTableRefusal(List<String> stoppedNames, String coordinatorName) {
        return new NyalaException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot remove %s, which may have the only replica of a temporary table on %s, which does not answer"
                                .formatted(String.join(", ", stoppedNames), coordinatorName))
                .withHint(
                        "Start one of them, or remove %s first. To remove both, call system.set_worker_lifecycle for each in one transaction."
                                .formatted(coordinatorName));
    }
}
