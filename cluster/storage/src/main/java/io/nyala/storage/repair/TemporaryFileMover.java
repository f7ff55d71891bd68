package io.nyala.storage.repair;

import io.nyala.common.Futures;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.health.MembershipView;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.protocol.FileSearch;
import io.nyala.rpc.Lane;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.proto.TemporaryFilesRequest;
import io.nyala.storage.proto.TemporaryFilesResponse;
import io.nyala.storage.references.AnnouncedFiles;
import io.nyala.storage.references.HolderGroup;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import io.nyala.storage.transfer.ReplicaPlacement;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs the files of the temporary tables of this worker's sessions, as ReplicaSetMover does for replica sets. */
public final class TemporaryFileMover {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryFileMover.class);
    private static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

    private final ClusterServices services;
    private final ReplicaCopier copier;
    private final AnnouncedFiles announcedFiles;
    private final Supplier<MembershipView> repairView;
    private final AbsenceTracker absences;
    private final Map<HolderGroup, Long> groupFailureNanos = new HashMap<>();

    /** Varies the choice of new holders, so that a retry can avoid one that has failed. */
    private int placementSeed;

    public TemporaryFileMover(
            ClusterServices services,
            ReplicaCopier copier,
            AnnouncedFiles announcedFiles,
            Supplier<MembershipView> repairView,
            Duration repairDelay) {
        this.services = services;
        this.copier = copier;
        this.announcedFiles = announcedFiles;
        this.repairView = repairView;
        absences = new AbsenceTracker(repairDelay);
    }

    public void registerHandler(Executor executor) {
        services.transport().registerHandler(ClusterServices.TEMPORARY_FILES_MESSAGE, message -> {
            TemporaryFilesRequest request = message.parsePayload(TemporaryFilesRequest.parser());
            message.respondWhenComplete(CompletableFuture.supplyAsync(() -> countFiles(request), executor));
        });
    }

    private TemporaryFilesResponse countFiles(TemporaryFilesRequest request) {
        List<String> leavingNames = request.getWorkerNamesList();
        Set<String> keeperNames = new TreeSet<>();
        long fileCount = 0;
        long repairCostBytes = 0;
        for (Map.Entry<HolderGroup, List<FileIdentity>> entry : HolderGroup.groupFiles(
                        announcedFiles.streamRetainedFiles().toList())
                .entrySet()) {
            HolderGroup group = entry.getKey();
            if (!isInUse(group) || Collections.disjoint(group.names(), leavingNames)) {
                continue;
            }
            Optional<String> keeperName = request.getCountsOnlyLastReplicas()
                    ? findKeeper(group, entry.getValue(), leavingNames)
                    : Optional.empty();
            keeperName.ifPresent(keeperNames::add);
            // A verification also fails if the table is dropped meanwhile.
            if (keeperName.isEmpty() && isInUse(group)) {
                fileCount += entry.getValue().size();
                repairCostBytes += entry.getValue().stream()
                        .mapToLong(ReplicaCopier::getRepairCostBytes)
                        .sum();
            }
        }
        return TemporaryFilesResponse.newBuilder()
                .setFileCount(fileCount)
                .setRepairCostBytes(repairCostBytes)
                .setRepairBytesPerSecond(copier.getRepairBytesPerSecond())
                .addAllKeeperNames(keeperNames)
                .build();
    }

    private boolean isInUse(HolderGroup group) {
        return announcedFiles.isRetained(group.writeId())
                && !services.metadata().getSnapshot().isWriteClosed(group.writeId());
    }

    /** Returns the first holder that is not among leavingNames and verifies files. */
    private Optional<String> findKeeper(HolderGroup group, List<FileIdentity> files, List<String> leavingNames) {
        return group.names().stream()
                .filter(name -> !leavingNames.contains(name)
                        && services.metadata().getSnapshot().getWorkerLifecycle(name) != WorkerLifecycle.REMOVED)
                .filter(name -> tryVerification(name, group, files))
                .findFirst();
    }

    private boolean tryVerification(String holderName, HolderGroup group, List<FileIdentity> files) {
        try {
            Futures.awaitResult(copier.requestVerification(holderName, files, group.names(), true));
            return true;
        } catch (NyalaException e) {
            LOG.info("Worker {} does not verify its temporary files: {}", holderName, e.getMessage());
            return false;
        }
    }

    /** Blocks. For one thread. */
    public void moveFiles() {
        long nowNanos = MonotonicClock.SYSTEM.getNanos();
        groupFailureNanos.values().removeIf(failureNanos -> nowNanos - failureNanos > RETRY_NANOS);
        absences.forgetPresentWorkers(repairView.get());
        HolderGroup.groupFiles(announcedFiles.streamRetainedFiles().toList()).forEach((group, files) -> {
            try {
                if (!groupFailureNanos.containsKey(group)) {
                    moveGroup(group, files, nowNanos);
                }
            } catch (NyalaException e) {
                groupFailureNanos.put(group, MonotonicClock.SYSTEM.getNanos());
                LOG.warn("Could not move temporary files from {}; will retry: {}", group.names(), e.getMessage());
            }
        });
    }

    private void moveGroup(HolderGroup group, List<FileIdentity> files, long nowNanos) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        MembershipView view = repairView.get();
        List<String> keptNames = absences.listKeptWorkers(group.names(), snapshot, view, nowNanos);
        if (keptNames.size()
                        >= Math.max(
                                ReplicaPlacement.REPLICA_COUNT, group.names().size())
                || snapshot.isWriteClosed(group.writeId())) {
            return;
        }
        ReplicaSet set = new ReplicaSet(placementSeed++, group.names(), 0);
        List<String> names = RepairPlanner.chooseMembers(
                snapshot, view, new ReplicaPlacement(view, snapshot), set, keptNames, Set.of());
        List<String> targetNames = new RepairPlanner.Move(set, names).listTargetNames(view);
        if (Set.copyOf(names).equals(Set.copyOf(group.names())) || targetNames.isEmpty()) {
            return;
        }
        List<String> sourceNames = listSources(snapshot, group, files);
        targetNames.forEach(name -> Futures.awaitResult(copier.requestVerification(name, files, sourceNames, true)));
        files.forEach(file -> announcedFiles.setHolders(file.fileId(), names));
    }

    /** A holder that was removed while this worker did not answer has given its copies to others; see OpenWriteHandover. */
    private List<String> listSources(MetadataSnapshot snapshot, HolderGroup group, List<FileIdentity> files) {
        if (group.names().stream().noneMatch(name -> snapshot.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED)) {
            return group.names();
        }
        List<Long> fileIds = files.stream().map(FileIdentity::fileId).toList();
        List<CompletableFuture<Stream<String>>> searches =
                services.membership().getView().getAvailableWorkers().stream()
                        .filter(worker -> !group.names().contains(worker.name()))
                        .map(worker -> FileSearch.findMissingFiles(
                                        worker.getConnection(services.transport(), Lane.BULK), fileIds)
                                .handle((missingIds, error) -> error == null && missingIds.size() < fileIds.size()
                                        ? Stream.of(worker.name())
                                        : Stream.<String>empty()))
                        .toList();
        return Stream.concat(group.names().stream(), searches.stream().flatMap(Futures::awaitResult))
                .toList();
    }
}
