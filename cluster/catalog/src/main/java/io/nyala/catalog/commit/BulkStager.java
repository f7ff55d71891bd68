package io.nyala.catalog.commit;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.proto.BlobRequest;
import io.nyala.metadata.proto.BlobResponse;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.protocol.BlobClient;
import io.nyala.metadata.protocol.BlobServer;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Distributes the manifests of a bulk change ahead of its commit, so that no replica has to stop and fetch them when the
 * delta arrives. It only warms caches: if the commit turns out to build other manifests, workers fetch those on demand.
 * Every worker that has the manifests becomes a source for others, so the rounds grow with the logarithm of the cluster.
 */
final class BulkStager {
    private static final Duration DISTRIBUTION_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration MIN_STRAGGLER_WAIT = Duration.ofMillis(100);
    private static final int REPLICA_SETS_PER_COMMIT = 1024;
    private static final int TRANSFERS_PER_SOURCE = 3;

    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final BlobServer blobServer;
    private final ControlLoop controlLoop;

    BulkStager(CatalogRuntime runtime, WorkerRegistry workers, BlobServer blobServer) {
        this.runtime = runtime;
        this.workers = workers;
        this.blobServer = blobServer;
        this.controlLoop = runtime.transport().getControlLoop();
    }

    /** Never fails: an invalid request is rejected by its commit. */
    CompletableFuture<?> stageRequest(CommitRequest request, List<Change> changes) {
        if (request.getChanges().size() <= Delta.MAX_INLINE_MANIFEST_BYTES) {
            return CompletableFuture.completedFuture(null);
        }
        return registerReplicaSets(changes)
                .thenApplyAsync(_ -> buildManifests(changes), runtime.backgroundExecutor())
                .thenComposeAsync(blobIds -> new Distribution(blobIds).start(), controlLoop)
                .exceptionally(_ -> null);
    }

    /** Fixes the ids that the manifests contain, which another commit could otherwise take meanwhile. */
    private CompletableFuture<?> registerReplicaSets(List<Change> changes) {
        MetadataState state = runtime.store().getState();
        List<Operation.RegisterReplicaSet> operations = changes.stream()
                .flatMap(change -> change.listNewFiles().stream())
                .filter(file -> !file.isExternal())
                .map(NewFile::workerNames)
                .distinct()
                .map(names -> List.copyOf(new TreeSet<>(names)))
                .distinct()
                .filter(names -> !state.hasReplicaSet(names))
                .map(Operation.RegisterReplicaSet::new)
                .toList();
        CompletableFuture<?> appended = CompletableFuture.completedFuture(null);
        for (int start = 0; start < operations.size(); start += REPLICA_SETS_PER_COMMIT) {
            List<Operation.RegisterReplicaSet> batch =
                    operations.subList(start, Math.min(operations.size(), start + REPLICA_SETS_PER_COMMIT));
            appended = appended.thenCompose(_ -> runtime.log().appendOperations(batch));
        }
        return appended;
    }

    private List<BlobId> buildManifests(List<Change> changes) {
        MetadataEditor editor = new MetadataEditor(runtime.store().getState());
        changes.forEach(editor::applyChange);
        List<Blob> manifests = editor.finish().delta().externalBlobs();
        manifests.forEach(blobServer::offerBlob);
        return manifests.stream().map(Blob::getId).toList();
    }

    /** Confined to the control loop. */
    private final class Distribution {
        private final List<BlobId> blobIds;
        private final Queue<WorkerRegistry.Worker> pendingWorkers = new ArrayDeque<>();
        private final CompletableFuture<Void> finished = new CompletableFuture<>();
        private final long startNanos = controlLoop.getNanos();
        private int runningCount;
        private int holderCount;

        Distribution(List<BlobId> blobIds) {
            this.blobIds = blobIds;
            if (!blobIds.isEmpty()) {
                workers.getConnectedWorkers()
                        .filter(worker -> workers.isResponsive(worker.getName()))
                        .forEach(pendingWorkers::add);
            }
        }

        CompletableFuture<Void> start() {
            controlLoop.schedule(DISTRIBUTION_TIMEOUT, () -> finished.complete(null));
            addSource(runtime.transport().getLocalAddress());
            return finished;
        }

        private void addSource(NodeAddress source) {
            for (int transferIndex = 0; transferIndex < TRANSFERS_PER_SOURCE; transferIndex++) {
                startTransfer(source);
            }
        }

        /** Once most workers have the manifests, the others get as long again, and then fetch them on demand. */
        private void limitWait() {
            if (pendingWorkers.isEmpty() && holderCount >= runningCount) {
                long delayNanos = Math.max(MIN_STRAGGLER_WAIT.toNanos(), controlLoop.getNanos() - startNanos);
                controlLoop.schedule(Duration.ofNanos(delayNanos), () -> finished.complete(null));
            }
        }

        private void startTransfer(NodeAddress source) {
            controlLoop.checkInLoop();
            WorkerRegistry.Worker worker = pendingWorkers.poll();
            if (worker == null) {
                if (runningCount == 0) {
                    finished.complete(null);
                }
                return;
            }
            runningCount++;
            BlobRequest request = BlobClient.encodeIds(blobIds)
                    .setSourceAddress(source.toString())
                    .build();
            worker.connection()
                    .request(MetadataMessages.PREFETCH_BLOBS, request, BlobResponse.parser(), DISTRIBUTION_TIMEOUT)
                    .whenCompleteAsync(
                            (_, error) -> {
                                runningCount--;
                                if (error == null) {
                                    holderCount++;
                                    addSource(worker.getAddress());
                                    limitWait();
                                }
                                startTransfer(
                                        error == null
                                                ? source
                                                : runtime.transport().getLocalAddress());
                            },
                            controlLoop);
        }
    }
}
