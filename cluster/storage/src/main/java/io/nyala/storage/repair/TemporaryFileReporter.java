package io.nyala.storage.repair;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.proto.TemporaryFilesRequest;
import io.nyala.storage.proto.TemporaryFilesResponse;
import io.nyala.storage.references.AnnouncedFiles;
import io.nyala.storage.references.HolderGroup;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a worker that checks a removal which files of this worker's temporary tables depend on the leaving workers. */
public record TemporaryFileReporter(ClusterServices services, ReplicaCopier copier, AnnouncedFiles announcedFiles) {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryFileReporter.class);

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
}
