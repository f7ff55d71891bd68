package io.nyala.storage.repair;

import io.nyala.common.Futures;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.storage.HandoverEstimate;
import io.nyala.storage.proto.TemporaryFilesRequest;
import io.nyala.storage.proto.TemporaryFilesResponse;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Computes a HandoverEstimate from the metadata and from the workers that answer. */
public record HandoverEstimator(ClusterServices services, ReplicaCopier copier) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

    /** Blocks. */
    public HandoverEstimate estimateHandover(String workerName, Runnable cancellationCheck) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        IntSet setIds = FileReferences.findSetIds(snapshot, workerName);
        long sizeBytes = services.fileIndex().getFiles(snapshot).findFiles(setIds, _ -> true).stream()
                .map(StoredFile::identity)
                .mapToLong(ReplicaCopier::getRepairCostBytes)
                .sum();
        long bytesPerSecond = copier.getRepairBytesPerSecond();
        for (CompletableFuture<TemporaryFilesResponse> future : requestTemporaryFiles(workerName)) {
            TemporaryFilesResponse response = Futures.awaitResult(future, cancellationCheck);
            sizeBytes += response.getRepairCostBytes();
            if (response.getRepairBytesPerSecond() > 0) {
                bytesPerSecond = Math.min(bytesPerSecond, response.getRepairBytesPerSecond());
            }
        }
        return new HandoverEstimate(sizeBytes, bytesPerSecond);
    }

    private List<CompletableFuture<TemporaryFilesResponse>> requestTemporaryFiles(String holderName) {
        TemporaryFilesRequest request =
                TemporaryFilesRequest.newBuilder().addWorkerNames(holderName).build();
        return services.membership().getView().getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.DEAD)
                .map(worker -> services.sendRequest(
                                worker.name(),
                                ClusterServices.TEMPORARY_FILES_MESSAGE,
                                request,
                                TemporaryFilesResponse.parser(),
                                REQUEST_TIMEOUT)
                        .exceptionally(_ -> TemporaryFilesResponse.getDefaultInstance()))
                .toList();
    }
}
