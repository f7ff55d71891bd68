package io.nyala.storage.repair;

import io.nyala.health.MembershipView;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.CopyMode;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Records the members of replica sets, for a ReplicaReconciler. One thread plans, while others run moves. */
interface ReplicaSetStore {
    record SetContent(ReplicaSet set, List<StoredFile> files) {}

    /** As RepairPlanner.planRepairs. */
    List<Move> planRepairs(
            MetadataSnapshot snapshot,
            MembershipView view,
            Set<Integer> skippedSetIds,
            IntFunction<Set<String>> failedNames,
            long nowNanos);

    /** As BalancePlanner.excludeFailures. */
    default void excludeFromBalancing(Set<Integer> setIds, Set<String> targetNames) {}

    /** As BalancePlanner.planMove. */
    default Optional<Move> planBalancing(
            MetadataSnapshot snapshot, MembershipView view, Collection<Move> runningMoves, long nowNanos) {
        return Optional.empty();
    }

    /** Blocks. Returns the current members and files of a set of the last plan. */
    SetContent readSet(int setId);

    CompletableFuture<?> requestCopies(String targetName, List<FileIdentity> files, ReplicaSet set, CopyMode mode);

    /**
     * Blocks. Throws SERIALIZATION_FAILURE if set has changed since readSet.
     *
     * @param verifiedNames those of memberNames that have just confirmed all files
     */
    void replaceMembers(ReplicaSet set, List<String> memberNames, List<String> verifiedNames);
}
