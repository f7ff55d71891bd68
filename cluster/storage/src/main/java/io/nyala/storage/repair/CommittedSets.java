package io.nyala.storage.repair;

import io.nyala.storage.references.SetSizes;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.ReplicaVerifier;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.repair.RepairPlanner.Move;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** The replica sets of live and retired files, which the catalog records. */
record CommittedSets(ClusterServices services, ReplicaCopier copier, RepairPlanner planner, SetSizes sizes) implements ReplicaSetStore {
    @Override
    public List<Move> planRepairs(
            MetadataSnapshot snapshot, MembershipView view, IntFunction<Set<String>> failedNames, long nowNanos) {
        planner.setFailedDisks(services.membership().getView().getAvailableWorkers().stream()
                .map(WorkerInfo::name)
                .filter(name -> !view.isAlive(name))
                .collect(Collectors.toSet()));
        return planner.planRepairs(snapshot, view, failedNames, nowNanos);
    }

    @Override
    public void excludeFromBalancing(Set<Integer> setIds, Set<String> targetNames) {
        planner.excludeFromBalancing(setIds, targetNames);
    }

    @Override
    public Optional<Move> planBalancing(MetadataSnapshot snapshot, MembershipView view, long nowNanos) {
        return planner.planBalancing(
                snapshot, view, () -> sizes.sumBytesBySetId(services.fileIndex().getFiles(snapshot)), nowNanos);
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
        return RetainedFiles.requestBatch(services,
                files,
                retainedFiles -> copier.requestSetCopies(targetName, retainedFiles, set, mode));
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
