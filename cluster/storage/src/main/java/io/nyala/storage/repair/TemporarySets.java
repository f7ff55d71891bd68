package io.nyala.storage.repair;

import io.nyala.common.Futures;
import io.nyala.health.MembershipView;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.protocol.FileSearch;
import io.nyala.rpc.Lane;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.AnnouncedFiles;
import io.nyala.storage.references.FileState;
import io.nyala.storage.references.HolderGroup;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import io.nyala.storage.transfer.ReplicaPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Presents each holder group of this worker's temporary tables as a replica set. The ids are local to this instance. */
final class TemporarySets implements ReplicaSetStore {
    private final ClusterServices services;
    private final ReplicaCopier copier;
    private final AnnouncedFiles announcedFiles;
    private final AbsenceTracker absences;
    private final Map<HolderGroup, Integer> setIdsByGroup = new HashMap<>();
    private final Map<Integer, SetContent> plannedSetsById = new ConcurrentHashMap<>();
    private int nextSetId;

    TemporarySets(ClusterServices services, ReplicaCopier copier, AnnouncedFiles announcedFiles, Duration repairDelay) {
        this.services = services;
        this.copier = copier;
        this.announcedFiles = announcedFiles;
        absences = new AbsenceTracker(repairDelay);
    }

    @Override
    public synchronized List<Move> planRepairs(
            MetadataSnapshot snapshot,
            MembershipView view,
            Set<Integer> skippedSetIds,
            IntFunction<Set<String>> failedNames,
            long nowNanos) {
        Map<HolderGroup, List<FileIdentity>> filesByGroup =
                HolderGroup.groupFiles(announcedFiles.streamRetainedFiles().toList());
        setIdsByGroup.keySet().retainAll(filesByGroup.keySet());
        plannedSetsById.keySet().retainAll(skippedSetIds);
        absences.forgetPresentWorkers(view);
        List<Move> moves = new ArrayList<>();
        filesByGroup.forEach((group, files) -> {
            List<String> keptNames = absences.listKeptWorkers(group.names(), snapshot, view, nowNanos);
            if (!RepairPlanner.needsRepair(group.names(), keptNames) || snapshot.isWriteClosed(group.writeId())) {
                return;
            }
            ReplicaSet set = new ReplicaSet(setIdsByGroup.computeIfAbsent(group, _ -> nextSetId++), group.names(), 0);
            Move move = new Move(
                    set,
                    RepairPlanner.chooseMembers(
                            snapshot,
                            view,
                            new ReplicaPlacement(view, snapshot),
                            set,
                            keptNames,
                            failedNames.apply(set.id())));
            if (!skippedSetIds.contains(set.id())
                    && !Set.copyOf(move.workerNames()).equals(Set.copyOf(group.names()))
                    && !move.listTargetNames(view).isEmpty()) {
                moves.add(move);
                plannedSetsById.put(
                        set.id(),
                        new SetContent(
                                set,
                                files.stream()
                                        .map(file -> new StoredFile(file, set.id(), FileState.UNCOMMITTED))
                                        .toList()));
            }
        });
        return moves;
    }

    /** The write of a temporary table gets no further files, so the planned content is current. */
    @Override
    public SetContent readSet(int setId) {
        return Objects.requireNonNull(plannedSetsById.get(setId));
    }

    @Override
    public CompletableFuture<?> requestCopies(
            String targetName, List<FileIdentity> files, ReplicaSet set, CopyMode mode) {
        return copier.requestCopies(targetName, files, listSources(set.workerNames(), files), mode);
    }

    /** Synchronized, so that no plan sees a part of the group with its new holders. */
    @Override
    public synchronized void replaceMembers(ReplicaSet set, List<String> memberNames, List<String> verifiedNames) {
        readSet(set.id()).files().forEach(file -> announcedFiles.setHolders(file.getFileId(), memberNames));
    }

    /** A holder that was removed while this worker did not answer has given its copies to others; see OpenWriteHandover. */
    private List<String> listSources(List<String> holderNames, List<FileIdentity> files) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        if (holderNames.stream().noneMatch(name -> snapshot.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED)) {
            return holderNames;
        }
        List<Long> fileIds = files.stream().map(FileIdentity::fileId).toList();
        List<CompletableFuture<Stream<String>>> searches =
                services.membership().getView().getAvailableWorkers().stream()
                        .filter(worker -> !holderNames.contains(worker.name()))
                        .map(worker -> FileSearch.findMissingFiles(
                                        worker.getConnection(services.transport(), Lane.BULK), fileIds)
                                .handle((missingIds, error) -> error == null && missingIds.size() < fileIds.size()
                                        ? Stream.of(worker.name())
                                        : Stream.<String>empty()))
                        .toList();
        return Stream.concat(holderNames.stream(), searches.stream().flatMap(Futures::awaitResult))
                .toList();
    }
}
