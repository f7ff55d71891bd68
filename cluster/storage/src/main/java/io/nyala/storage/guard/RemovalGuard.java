package io.nyala.storage.guard;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.ReplicaVerifier;
import io.nyala.rpc.NodeIdentity;
import io.nyala.storage.proto.TemporaryFilesRequest;
import io.nyala.storage.proto.TemporaryFilesResponse;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.references.FileState;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.repair.OpenWriteHandover;
import io.nyala.storage.repair.RetainedFiles;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Refuses the removal of workers that may have the last intact replica of a file. Its methods block. */
record RemovalGuard(ClusterServices services, ReplicaCopier copier) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    /**
     * Throws unless, for each replica set of removedNames, a remaining member verifies the checksums of its files. That
     * includes the files that an undo needs, except those of which no member has an intact replica any more. Draining
     * workers can wait for repair, and so need as many such members as a write does.
     *
     * @return the changes that make the commit fail unless this verification still holds
     */
    List<Change> checkRemoval(List<String> removedNames, Runnable cancellationCheck) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        boolean isDraining = isDraining(snapshot, removedNames);
        TemporaryReports reports = isDraining
                ? checkTemporaryFiles(removedNames, cancellationCheck)
                : checkLastTemporaryReplicas(snapshot, removedNames, cancellationCheck);
        List<Long> unreportedWriteIds = listUnreportedWrites(reports, removedNames);
        IntSet setIds = new IntOpenHashSet();
        removedNames.forEach(name -> setIds.addAll(FileReferences.findSetIds(snapshot, name)));
        Removal removal = new Removal(snapshot, removedNames, isDraining, cancellationCheck);
        Set<String> keeperNames = new TreeSet<>(reports.keeperNames);
        List<StoredFile> files = services.fileIndex().getFiles(snapshot).findFiles(setIds, _ -> true);
        for (FileState state : List.of(FileState.LIVE, FileState.RETIRED)) {
            keeperNames.addAll(verifySets(
                    removal,
                    files.stream().filter(file -> file.state() == state).toList(),
                    state == FileState.RETIRED));
        }
        for (String name : unreportedWriteIds.isEmpty() ? List.<String>of() : removedNames) {
            Optional<List<String>> handover =
                    isDraining || services.membership().getView().isAlive(name)
                            ? OpenWriteHandover.requestHandover(
                                    services, name, unreportedWriteIds, isDraining, cancellationCheck)
                            : Optional.empty();
            handover.ifPresentOrElse(keeperNames::addAll, () -> checkNoWriteIsTemporary(name, unreportedWriteIds));
        }
        Change.VerifyReplicas condition =
                new Change.VerifyReplicas(removedNames, snapshot.getVersion(), List.copyOf(keeperNames));
        return ReplicaVerifier.requireCondition(services.metadata().getSnapshot(), condition);
    }

    /** Only stoppedName and the coordinators of unreportedWriteIds know whether it holds their files, and none of them answers. */
    private void checkNoWriteIsTemporary(String stoppedName, List<Long> unreportedWriteIds) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        snapshot.getOpenWrites().forEach((writeId, coordinator) -> {
            if (snapshot.isTemporaryWrite(writeId) && unreportedWriteIds.contains(writeId)) {
                throw ReplicaVerifier.createTemporaryTableRefusal(List.of(stoppedName), coordinator.name());
            }
        });
    }

    /** @param isDraining whether all of names run and hand over their files */
    private record Removal(
            MetadataSnapshot snapshot, List<String> names, boolean isDraining, Runnable cancellationCheck) {}

    /**
     * @param coordinatorNames the coordinators that have reported the files of their temporary tables
     * @param keeperNames the remaining holders that have verified those files
     */
    private record TemporaryReports(Collection<String> coordinatorNames, Collection<String> keeperNames) {}

    /** Returns the members that have verified the files. */
    private List<String> verifySets(Removal removal, List<StoredFile> files, boolean areRetired) {
        int requiredCount = removal.isDraining ? services.createPlacement().getMinimumCount() : 1;
        Map<ReplicaSet, CompletableFuture<List<String>>> verifications = new LinkedHashMap<>();
        StoredFile.groupBySetId(files).forEach((setId, setFiles) -> {
            ReplicaSet set = removal.snapshot.getReplicaSet(setId);
            verifications.put(
                    set,
                    collectKeepers(
                            listKeepers(removal, set),
                            requiredCount,
                            name -> RetainedFiles.requestBatches(
                                    services,
                                    setFiles.stream().map(StoredFile::identity).toList(),
                                    batch -> copier.requestVerification(name, batch, set.workerNames(), areRetired))));
        });
        List<String> keeperNames = new ArrayList<>();
        verifications.forEach((set, verification) -> {
            Futures.awaitResult(verification.handle((_, _) -> true), removal.cancellationCheck);
            try {
                keeperNames.addAll(Futures.awaitResult(verification));
            } catch (NyalaException e) {
                throw removal.isDraining
                                && (areRetired || listKeepers(removal, set).size() < requiredCount)
                        ? createHandoverError(
                                removal.names,
                                files.size(),
                                areRetired ? "earlier versions and dropped tables" : "tables")
                        : createRefusal(removal.names, set, areRetired, e);
            }
        });
        return keeperNames;
    }

    /** Asks candidateNames in turn. Completes with the first requiredCount that succeed, or fails with the last error. */
    private static CompletableFuture<List<String>> collectKeepers(
            List<String> candidateNames, int requiredCount, Function<String, CompletableFuture<?>> verifier) {
        if (requiredCount == 0) {
            return CompletableFuture.completedFuture(List.of());
        } else if (candidateNames.size() < requiredCount) {
            return CompletableFuture.failedFuture(
                    new NyalaException(SqlState.CONNECTION_FAILURE, "no other member is running"));
        }
        String name = candidateNames.getFirst();
        List<String> otherNames = candidateNames.subList(1, candidateNames.size());
        return verifier.apply(name)
                .handle((_, error) -> {
                    if (error == null) {
                        return collectKeepers(otherNames, requiredCount - 1, verifier)
                                .thenApply(names -> Stream.concat(Stream.of(name), names.stream())
                                        .toList());
                    }
                    return otherNames.size() < requiredCount
                            ? CompletableFuture.<List<String>>failedFuture(error)
                            : collectKeepers(otherNames, requiredCount, verifier);
                })
                .thenCompose(Function.identity());
    }

    /** Draining workers do not count for each other, since repair is about to give their files to a worker that stays. */
    private List<String> listKeepers(Removal removal, ReplicaSet set) {
        return set.workerNames().stream()
                .filter(name -> !removal.names.contains(name)
                        && services.membership().getView().isAlive(name))
                .filter(name -> switch (removal.snapshot.getWorkerLifecycle(name)) {
                    case ACTIVE -> true;
                    case DRAINING -> !removal.isDraining;
                    case REMOVED -> false;
                })
                .toList();
    }

    /** Only its coordinator knows the files of a temporary table. A dead one is not awaited, and a starting one has none. */
    private TemporaryReports checkTemporaryFiles(List<String> removedNames, Runnable cancellationCheck) {
        List<String> runningNames = listRunningWorkers();
        TemporaryFilesRequest request = TemporaryFilesRequest.newBuilder()
                .addAllWorkerNames(removedNames)
                .build();
        List<CompletableFuture<Long>> counts = runningNames.stream()
                .filter(name -> !removedNames.contains(name))
                .map(name -> services.sendRequest(
                                name,
                                ClusterServices.TEMPORARY_FILES_MESSAGE,
                                request,
                                TemporaryFilesResponse.parser(),
                                REQUEST_TIMEOUT)
                        .thenApply(TemporaryFilesResponse::getFileCount)
                        .exceptionally(error -> countUnknownFiles(name, NyalaException.from(error))))
                .toList();
        long fileCount = counts.stream()
                .mapToLong(count -> Futures.awaitResult(count, cancellationCheck))
                .sum();
        if (fileCount > 0) {
            throw createHandoverError(removedNames, fileCount, "temporary tables");
        }
        return new TemporaryReports(runningNames, List.of());
    }

    private List<String> listRunningWorkers() {
        return services.membership().getView().getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.DEAD)
                .map(WorkerInfo::name)
                .toList();
    }

    /** Returns the open writes of the remaining coordinators that reports lacks, whose sessions may be only paused. */
    private List<Long> listUnreportedWrites(TemporaryReports reports, List<String> removedNames) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        return snapshot.getOpenWrites().entrySet().stream()
                .filter(write -> {
                    String name = write.getValue().name();
                    return !reports.coordinatorNames.contains(name)
                            && !removedNames.contains(name)
                            && snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED;
                })
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Without a drain, another holder must verify the temporary files. A coordinator that does not answer is not awaited,
     * since it may be lost too, and the removal may be what restores writes.
     */
    private TemporaryReports checkLastTemporaryReplicas(
            MetadataSnapshot snapshot, List<String> removedNames, Runnable cancellationCheck) {
        TemporaryFilesRequest request = TemporaryFilesRequest.newBuilder()
                .addAllWorkerNames(removedNames)
                .setCountsOnlyLastReplicas(true)
                .build();
        List<String> runningNames = listRunningWorkers();
        Map<String, CompletableFuture<Optional<TemporaryFilesResponse>>> responsesByName = new TreeMap<>();
        snapshot.getOpenWrites().values().stream()
                .map(NodeIdentity::name)
                .filter(name -> !removedNames.contains(name) && runningNames.contains(name))
                .forEach(name -> responsesByName.computeIfAbsent(
                        name,
                        _ -> services.sendRequest(
                                        name,
                                        ClusterServices.TEMPORARY_FILES_MESSAGE,
                                        request,
                                        TemporaryFilesResponse.parser(),
                                        OpenWriteHandover.HANDOVER_TIMEOUT)
                                .handle((response, _) -> Optional.ofNullable(response))));
        Set<String> coordinatorNames = new TreeSet<>(runningNames);
        Set<String> keeperNames = new TreeSet<>();
        responsesByName.forEach((name, future) -> {
            TemporaryFilesResponse response =
                    Futures.awaitResult(future, cancellationCheck).orElse(null);
            if (response == null) {
                coordinatorNames.remove(name);
            } else if (response.getFileCount() == 0) {
                keeperNames.addAll(response.getKeeperNamesList());
            } else {
                throw new NyalaException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "cannot remove %s, which may have the only replica of %d files of temporary tables on %s"
                                        .formatted(String.join(", ", removedNames), response.getFileCount(), name))
                        .withHint("Start a worker that has the files, or drop those tables or end their sessions.");
            }
        });
        return new TemporaryReports(coordinatorNames, keeperNames);
    }

    private static long countUnknownFiles(String coordinatorName, NyalaException error) {
        if (!error.hasKind(ErrorKind.NOT_SERVING)) {
            throw new NyalaException(
                    SqlState.OBJECT_IN_USE,
                    "%s has not reported the files of its temporary tables: %s"
                            .formatted(coordinatorName, error.getMessage()));
        }
        return 0;
    }

    private boolean isDraining(MetadataSnapshot snapshot, List<String> names) {
        return names.stream()
                .allMatch(name -> snapshot.getWorkerLifecycle(name) == WorkerLifecycle.DRAINING
                        && services.membership().getView().isAlive(name));
    }

    private static NyalaException createHandoverError(List<String> removedNames, long fileCount, String owners) {
        return new NyalaException(
                SqlState.OBJECT_IN_USE,
                "%s has yet to hand over %d files of %s".formatted(String.join(", ", removedNames), fileCount, owners));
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
