package io.nyala.storage.repair;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.ReplicaVerifier;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** The replica sets of live and retired files, which the catalog records. */
record CommittedSets(ClusterServices services, ReplicaCopier copier, RepairPlanner planner, BalancePlanner balancer)
        implements ReplicaSetStore {
    @Override
    public List<Move> planRepairs(
            MetadataSnapshot snapshot,
            MembershipView view,
            Set<Integer> skippedSetIds,
            IntFunction<Set<String>> failedNames,
            long nowNanos) {
        planner.setFailedDisks(services.membership().getView().getAvailableWorkers().stream()
                .map(WorkerInfo::name)
                .filter(name -> !view.isAlive(name))
                .collect(Collectors.toSet()));
        return planner.planRepairs(snapshot, view, skippedSetIds, failedNames, nowNanos);
    }

    @Override
    public void excludeFromBalancing(Set<Integer> setIds, Set<String> targetNames) {
        balancer.excludeFailures(setIds, targetNames);
    }

    @Override
    public Optional<Move> planBalancing(
            MetadataSnapshot snapshot, MembershipView view, Collection<Move> runningMoves, long nowNanos) {
        return balancer.planMove(snapshot, view, runningMoves, nowNanos);
    }

    @Override
    public SetContent readSet(int setId) {
        MetadataSnapshot snapshot = services.awaitCurrentSnapshot();
        return new SetContent(
                snapshot.getReplicaSet(setId),
                services.fileIndex().getFiles(snapshot).findFiles(IntSet.of(setId), _ -> true));
    }

    @Override
    public CompletableFuture<?> requestCopies(
            String targetName, List<FileIdentity> files, ReplicaSet set, CopyMode mode) {
        if (!services.metadata()
                .getSnapshot()
                .getReplicaSet(set.id())
                .workerNames()
                .equals(set.workerNames())) {
            throw new NyalaException(SqlState.SERIALIZATION_FAILURE, "another move has changed the members of the set");
        }
        return RetainedFiles.requestBatch(
                services, files, retainedFiles -> copier.requestSetCopies(targetName, retainedFiles, set, mode));
    }

    @Override
    public void replaceMembers(ReplicaSet set, List<String> memberNames, List<String> verifiedNames) {
        Change update = new Change.UpdateReplicaSet(set.id(), set.modifiedVersion(), memberNames);
        List<Change> changes = new ArrayList<>(ReplicaVerifier.requireCondition(
                services.metadata().getSnapshot(), new Change.VerifyReplicas(List.of(), 0, verifiedNames)));
        changes.add(update);
        services.metadata().commitChanges(changes, List.of(), true);
    }
}
