package io.nyala.storage.maintenance;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Refuses the removal of workers that may have the last intact replica of a file. Its methods block. */
record RemovalGuard(ClusterServices services, ReplicaCopier copier) {
    /**
     * Throws unless, for each replica set of removedNames, a remaining member verifies the checksums of its files. That
     * includes the files that an undo needs, except those of which no member has an intact replica any more.
     */
    void checkRemoval(List<String> removedNames, Runnable cancellationCheck) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        IntSet setIds = new IntOpenHashSet();
        removedNames.forEach(name -> setIds.addAll(FileLists.findSetIds(snapshot, name)));
        verifySets(snapshot, removedNames, FileLists.findFiles(snapshot, setIds, _ -> true), false, cancellationCheck);
        verifySets(
                snapshot,
                removedNames,
                FileLists.findRetiredFiles(snapshot, setIds, _ -> true),
                true,
                cancellationCheck);
    }

    private void verifySets(
            MetadataSnapshot snapshot,
            List<String> removedNames,
            List<DataFile> files,
            boolean areRetired,
            Runnable cancellationCheck) {
        Map<ReplicaSet, CompletableFuture<?>> verifications = new LinkedHashMap<>();
        FileLists.groupBySetId(files).forEach((setId, setFiles) -> {
            ReplicaSet set = snapshot.getReplicaSet(setId);
            CompletableFuture<@Nullable Void> verification = CompletableFuture.failedFuture(
                    new NyalaException(SqlState.CONNECTION_FAILURE, "no other member is running"));
            for (String name : set.workerNames()) {
                if (!removedNames.contains(name)
                        && snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED
                        && services.membership().getView().isAlive(name)) {
                    verification = verification.exceptionallyCompose(
                            _ -> copier.requestVerification(name, setFiles, set.workerNames(), areRetired)
                                    .thenRun(() -> {}));
                }
            }
            verifications.put(set, verification);
        });
        verifications.forEach((set, verification) -> {
            Futures.awaitResult(verification.handle((_, _) -> true), cancellationCheck);
            try {
                Futures.awaitResult(verification);
            } catch (NyalaException e) {
                throw areRetired && isDraining(snapshot, removedNames)
                        ? new NyalaException(
                                SqlState.OBJECT_IN_USE,
                                "%s has yet to hand over %d files of earlier versions and dropped tables"
                                        .formatted(String.join(", ", removedNames), files.size()))
                        : createRefusal(removedNames, set, areRetired, e);
            }
        });
    }

    private boolean isDraining(MetadataSnapshot snapshot, List<String> names) {
        return names.stream()
                .allMatch(name -> snapshot.getWorkerLifecycle(name) == WorkerLifecycle.DRAINING
                        && services.membership().getView().isAlive(name));
    }

    private static NyalaException createRefusal(
            List<String> removedNames, ReplicaSet set, boolean isRetired, NyalaException cause) {
        return new NyalaException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot remove %s, which may have the only replica of a file of replica set %s%s: %s"
                                .formatted(
                                        String.join(", ", removedNames),
                                        set.workerNames(),
                                        isRetired ? " that an undo needs until deletion-grace-period has passed" : "",
                                        cause.getMessage()))
                .withHint(
                        isRetired
                                ? "Start a worker that has the file, or repeat the command after that period."
                                : "Start a worker that has the files, or drop their partitions; system.files lists them with live_replica_count = 0.");
    }
}
