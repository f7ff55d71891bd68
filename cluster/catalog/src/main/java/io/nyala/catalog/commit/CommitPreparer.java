package io.nyala.catalog.commit;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.common.ErrorKind;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.metadata.Change;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.codec.ChangeReader;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.protocol.BlobServer;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Does the work that precedes the append of a commit, away from the control loop: the size checks, and the staging. */
final class CommitPreparer {
    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final MetadataBudget budget;
    private final BulkStager stager;

    CommitPreparer(CatalogRuntime runtime, WorkerRegistry workers, BlobServer blobServer) {
        this.runtime = runtime;
        this.workers = workers;
        this.budget = new MetadataBudget(runtime.store()::getState);
        this.stager = new BulkStager(runtime, workers, blobServer);
    }

    /** A commit that can never fit is rejected permanently, unless another leader may have applied an earlier copy. */
    static CommitResponse createLimitResponse(CommitRequest request, NyalaException error) {
        return CommitResponse.newBuilder()
                .setOutcome(
                        request.getRetry()
                                ? CommitResponse.Outcome.OUTCOME_REFUSED
                                : CommitResponse.Outcome.OUTCOME_REJECTED)
                .setSqlState(error.getSqlState().getCode())
                .setMessage(error.getMessage())
                .setHint(Objects.requireNonNullElse(error.getHint(), ""))
                .build();
    }

    /** Call on the control loop. It decodes only a small request without files, and only while some worker is silent. */
    Optional<NyalaException> findRemovalRefusal(CommitRequest request) {
        if (request.getWriteIdsCount() > 0
                || request.getChanges().size() > Delta.MAX_INLINE_MANIFEST_BYTES
                || workers.listWorkers().stream()
                        .allMatch(worker -> worker.report().getRetainedWriteIdsCount() == 0
                                || workers.isReporting(worker.getName()))) {
            return Optional.empty();
        }
        return TemporaryFileCheck.findRefusal(
                ChangeReader.decodeChanges(request.getChanges()),
                runtime.store().getState(),
                workers);
    }

    /** Call on the control loop. Calls appender unless request exceeds a limit. */
    CompletableFuture<CommitResponse> prepareAndAppend(
            CommitRequest request, Supplier<CompletableFuture<CommitResponse>> appender) {
        long minHeapBytes = findMinHeapBytes();
        return CompletableFuture.supplyAsync(
                        () -> checkAndAppend(request, minHeapBytes, appender), runtime.backgroundExecutor())
                .thenCompose(Function.identity());
    }

    private CompletableFuture<CommitResponse> checkAndAppend(
            CommitRequest request, long minHeapBytes, Supplier<CompletableFuture<CommitResponse>> appender) {
        List<Change> changes;
        Runnable reservation;
        try {
            changes = ChangeReader.decodeChanges(request.getChanges());
            reservation = budget.reserveBytes(request, changes, minHeapBytes);
        } catch (NyalaException e) {
            // Any other cause is that of an invalid request, which its commit rejects, or of this replica's disk.
            return e.hasKind(ErrorKind.SIZE_LIMIT)
                    ? CompletableFuture.completedFuture(createLimitResponse(request, e))
                    : appender.get();
        }
        return stager.stageRequest(request, changes)
                .thenCompose(_ -> appender.get())
                .whenComplete((_, _) -> reservation.run());
    }

    /** Call on the control loop. */
    long findMinHeapBytes() {
        MetadataState state = runtime.store().getState();
        return workers.listWorkers().stream()
                .filter(worker -> state.getWorkerLifecycle(worker.getName()) != WorkerLifecycle.REMOVED)
                .mapToLong(worker -> worker.report().getMaxHeapBytes())
                .filter(heapBytes -> heapBytes > 0)
                .reduce(HeapBudget.getHeapBytes(), Math::min);
    }
}
