package io.nyala.catalog.commit;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.RecoveryMessages;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.catalog.witness.StabilityMonitor;
import io.nyala.catalog.witness.SyncTracker;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.Operation;
import io.nyala.metadata.codec.ChangeReader;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.AdmissionRequest;
import io.nyala.metadata.proto.AdmissionResponse;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.protocol.BlobServer;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes the commits of one serving leader, from their admission to their acknowledgement. Confined to the control loop. */
public final class CommitHandler {
    /** A decoded file list takes about 15 times its encoded size. An entry that exhausts the heap would do so at every replay. */
    private static final long MAX_PENDING_COMMIT_BYTES = HeapBudget.getHeapBytes() / 32;

    private static final CommitResponse OVERTAKEN_REFUSAL =
            createRefusal("other sessions keep writing while the commit is delayed").toBuilder()
                    .setIsOvertaken(true)
                    .build();

    private final CatalogRuntime runtime;
    private final ControlLoop controlLoop;
    private final SyncTracker syncTracker;
    private final StabilityMonitor stability;
    private final CommitPreparer preparer;
    private final ReplicaClock clock;
    private final BulkCommitQueue bulkQueue = new BulkCommitQueue(MAX_PENDING_COMMIT_BYTES);
    private final DurablePrefix prefix;
    private final PendingCommits pendingCommits;
    private final RecentWrites recentWrites;
    private long pendingCommitBytes;
    private volatile boolean stopped;

    public CommitHandler(
            CatalogRuntime runtime,
            WorkerRegistry workers,
            SyncTracker syncTracker,
            StabilityMonitor stability,
            BlobServer blobServer,
            ReplicaClock clock) {
        this.runtime = runtime;
        this.controlLoop = runtime.transport().getControlLoop();
        this.syncTracker = syncTracker;
        this.stability = stability;
        this.clock = clock;
        this.preparer = new CommitPreparer(runtime, workers, blobServer);
        this.pendingCommits = new PendingCommits(
                clock,
                controlLoop,
                Histories.getLastCommitVersion(runtime.store().getState()));
        this.recentWrites = new RecentWrites(controlLoop);
        this.prefix = new DurablePrefix(this::appendEmptyCommit, controlLoop);
    }

    /** Returns the smallest heap of this replica and the workers. */
    public long findMinHeapBytes() {
        return preparer.findMinHeapBytes();
    }

    public void handleTick() {
        bulkQueue.handleTick();
    }

    public void stop() {
        stopped = true;
        syncTracker.failWaiters(createStoppedError());
    }

    public static CommitResponse createRefusal(String reason) {
        return CommitResponse.newBuilder()
                .setOutcome(CommitResponse.Outcome.OUTCOME_REFUSED)
                .setMessage(reason)
                .build();
    }

    public CompletableFuture<CommitResponse> handleCommit(CommitRequest request) {
        if (request.getIsBarrier()) {
            return runtime.log().awaitLinearizableRead().thenComposeAsync(_ -> passBarrier(), controlLoop);
        } else if (request.hasDurablePosition()) {
            return makeDurable(request.getDurablePosition());
        } else if (hasOperation(request, Operation.BeginWrite.class)
                && runtime.rules().contains(FenceRule.WRITE_ID_WAITS_FOR_DURABLE_EPOCH)) {
            return beginWrite(request);
        } else if (hasOperation(request, Operation.AllocateObjectIds.class)
                && runtime.rules().contains(FenceRule.OBJECT_ID_WAITS_FOR_DURABLE_ALLOCATION)) {
            return allocateObjectIds(request);
        }
        CompletableFuture<CommitResponse> response = appendCommit(request);
        pendingCommits.addCommit(request, response);
        if (response.isDone()) {
            bulkQueue.finishCommit(request.getCommitId());
        }
        return response;
    }

    public CompletableFuture<AdmissionResponse> admitCommit(AdmissionRequest request) {
        return bulkQueue
                .requestAdmission(request.getCommitId(), request.getSizeBytes())
                .thenApply(admitted ->
                        AdmissionResponse.newBuilder().setQueued(!admitted).build());
    }

    /** The commits of earlier leaders are stable once the epoch is confirmed. */
    private CompletableFuture<CommitResponse> passBarrier() {
        if (stopped) {
            return CompletableFuture.failedFuture(createStoppedError());
        }
        recentWrites.recordBarrier();
        CompletableFuture<Void> decisions =
                CompletableFuture.allOf(stability.waitUntilEpochIsConfirmed(), pendingCommits.waitForOverdueCommits());
        List<String> blockingNames =
                syncTracker.findBlockingWitnesses(runtime.store().getState());
        if (!decisions.isDone() && !blockingNames.isEmpty()) {
            return CompletableFuture.completedFuture(createWitnessRefusal(blockingNames));
        }
        return decisions.thenApplyAsync(
                _ -> CommitResponse.newBuilder()
                        .setOutcome(CommitResponse.Outcome.OUTCOME_APPLIED)
                        .setOverdueVersion(pendingCommits.getOverdueVersion())
                        .build(),
                controlLoop);
    }

    private CommitResponse createWitnessRefusal(List<String> blockingNames) {
        return createRefusal(RecoveryMessages.describeBlockedCommit(
                runtime.store().getState().getWitnessNames(),
                blockingNames,
                syncTracker.findOverrideObstacle().isEmpty()));
    }

    private CompletableFuture<CommitResponse> makeDurable(LogPosition position) {
        CompletableFuture<CommitResponse> applied = CompletableFuture.completedFuture(CommitResponse.newBuilder()
                .setOutcome(CommitResponse.Outcome.OUTCOME_APPLIED)
                .build());
        if (!runtime.rules().contains(FenceRule.DELETION_WAITS_FOR_DURABLE_ABORT)) {
            return applied;
        }
        return Histories.containsPosition(runtime.store().getState(), position)
                ? prefix.runWhenVersionIsDurable(position.getVersion(), () -> applied)
                : CompletableFuture.completedFuture(
                        createRefusal("the catalog's history lacks the worker's version " + position.getVersion()));
    }

    /** The first check keeps a refused request from opening a write, and the second covers concurrent requests. */
    private CompletableFuture<CommitResponse> beginWrite(CommitRequest request) {

        return prefix.runWhenWriteIdIsUnique(
                runtime.store().getState().getNextWriteId(),
                () -> appendCommit(request)
                        .thenCompose(response -> prefix.runWhenWriteIdIsUnique(
                                response.getFirstWriteId(), () -> CompletableFuture.completedFuture(response))));
    }

    /** A temporary table uses its id without any commit, and a recovery that lost the allocation would issue the id again. */
    private CompletableFuture<CommitResponse> allocateObjectIds(CommitRequest request) {
        return appendCommit(request.toBuilder().setSync(true).build())
                .thenCompose(response -> response.getOutcome() == CommitResponse.Outcome.OUTCOME_APPLIED
                        ? prefix.runWhenVersionIsDurable(
                                response.getVersion(), () -> CompletableFuture.completedFuture(response))
                        : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<CommitResponse> appendEmptyCommit() {
        return appendCommit(CommitRequest.newBuilder()
                .setCommitId(runtime.random().nextLong(1, Long.MAX_VALUE))
                .setSenderVersion(runtime.store().getState().getVersion())
                .setSync(true)
                .setChanges(ChangeWriter.encodeChanges(List.of(new Operation.AllocateObjectIds(0))))
                .build());
    }

    private CompletableFuture<CommitResponse> appendCommit(CommitRequest request) {
        if (stopped) {
            return CompletableFuture.failedFuture(createStoppedError());
        }
        List<String> blockingNames = findBlockingWitnesses(request);
        if (!blockingNames.isEmpty() && !isUnsynchronizedLifecycleChange(request)) {
            return CompletableFuture.completedFuture(createWitnessRefusal(blockingNames));
        }
        int sizeBytes = request.getChanges().size();
        Optional<NyalaException> refusal = preparer.findRemovalRefusal(request);
        if (refusal.isPresent()) {
            return CompletableFuture.completedFuture(CommitPreparer.createLimitResponse(request, refusal.get()));
        }
        if (sizeBytes > Delta.MAX_INLINE_MANIFEST_BYTES && pendingCommitBytes + sizeBytes > MAX_PENDING_COMMIT_BYTES) {
            return CompletableFuture.completedFuture(createSizeRefusal(request));
        }
        pendingCommitBytes += sizeBytes;
        bulkQueue.startCommit(request.getCommitId());
        MetadataState base = runtime.store().getState();
        return waitUntilAppendable(request)
                .thenCompose(_ -> preparer.prepareAndAppend(request, () -> appendBeforeDeadline(request)))
                .whenCompleteAsync(
                        (_, _) -> {
                            pendingCommitBytes -= sizeBytes;
                            bulkQueue.finishCommit(request.getCommitId());
                        },
                        controlLoop)
                .thenComposeAsync(
                        response -> waitUntilFinal(request, base, response).thenApply(_ -> response), controlLoop);
    }

    private CompletableFuture<?> waitUntilAppendable(CommitRequest request) {
        if (request.getCommitId() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return isUnsynchronizedLifecycleChange(request)
                ? stability.prepareLifecycleCommit(request.getCommitId(), () -> !stopped)
                : stability.waitUntilEpochIsConfirmed();
    }

    /** The replica may lead a later term by the time of the append, whose log is not verified yet. */
    private CompletableFuture<CommitResponse> appendBeforeDeadline(CommitRequest request) {
        CompletableFuture<CommitResponse> refusal = new CompletableFuture<>();
        return runtime.log()
                .appendCommit(request.toBuilder().clearClientOrder().build(), () -> {
                    pendingCommits.recordAppend(request);
                    if (stopped || clock.isExpired(request)) {
                        refusal.complete(createRefusal("the commit did not reach the catalog's log in time"));
                    } else if (!recentWrites.tryRecordWrite(request.getClientOrder())) {
                        refusal.complete(OVERTAKEN_REFUSAL);
                    }
                    return !refusal.isDone();
                })
                .exceptionallyCompose(error -> refusal.isDone() ? refusal : CompletableFuture.failedFuture(error));
    }

    /** The rejection of a retry also decides the earlier copies, one of which a recovery could otherwise bring back. */
    private CompletableFuture<Void> waitUntilFinal(CommitRequest request, MetadataState base, CommitResponse response) {
        return switch (response.getOutcome()) {
            case OUTCOME_APPLIED, OUTCOME_DUPLICATE_LABEL ->
                waitUntilAcknowledgeable(request, base, response.getVersion());
            case OUTCOME_REJECTED ->
                request.getRetry()
                        ? waitUntilAcknowledgeable(
                                request, base, runtime.store().getState().getVersion())
                        : CompletableFuture.completedFuture(null);
            case OUTCOME_REFUSED, UNRECOGNIZED -> CompletableFuture.completedFuture(null);
        };
    }

    /** Returns the witnesses whose unresponsiveness would block the acknowledgement of request. */
    private List<String> findBlockingWitnesses(CommitRequest request) {
        return isDurabilityRequired(request)
                ? syncTracker.findBlockingWitnesses(runtime.store().getState())
                : List.of();
    }

    /** A request without a commit id only allocates ids or aborts writes. */
    private boolean isDurabilityRequired(CommitRequest request) {
        return request.getSync()
                || (request.getCommitId() != 0 && runtime.rules().contains(FenceRule.UNSYNCHRONIZED_COMMIT_IS_DURABLE));
    }

    /**
     * A commit without sync needs the witnesses too. If they lack it, they may be cut off, and pass the fence of their
     * readers for any length of time.
     */
    private CompletableFuture<Void> waitUntilAcknowledgeable(CommitRequest request, MetadataState base, long version) {
        if (stopped) {
            return CompletableFuture.failedFuture(createStoppedError());
        }
        if (!isDurabilityRequired(request)) {
            return CompletableFuture.completedFuture(null);
        }
        // "nyala node remove" starts the repair of a lost worker's files, so it does not wait for lost witnesses.
        if (isUnsynchronizedLifecycleChange(request)) {
            return syncTracker
                    .waitUntilVisibleOrBlocked(version)
                    .thenRun(() -> runtime.store()
                            .getState()
                            .findCommitVersion(request.getCommitId(), request.getSenderVersion())
                            .ifPresent(stability::exemptCommit));
        }
        return syncTracker
                .waitUntilVisible(version)
                .thenRunAsync(
                        () -> {
                            // A repeated request, or one that repeats a label, adds no commit after base.
                            if (runtime.store()
                                    .getState()
                                    .findCommitVersion(request.getCommitId(), base.getVersion())
                                    .isPresent()) {
                                prefix.recordCommit(base.getVersion(), base.getNextWriteId());
                            }
                        },
                        controlLoop);
    }

    private static CommitResponse createSizeRefusal(CommitRequest request) {
        String message = "the commit has %d bytes of metadata, and the heap of the catalog allows %d bytes at a time"
                .formatted(request.getChanges().size(), MAX_PENDING_COMMIT_BYTES);
        return request.getChanges().size() <= MAX_PENDING_COMMIT_BYTES
                ? createRefusal(message)
                : CommitPreparer.createLimitResponse(
                        request,
                        new NyalaException(SqlState.PROGRAM_LIMIT_EXCEEDED, message)
                                .withHint("Commit fewer files at a time, or give the catalog a larger heap."));
    }

    private static boolean hasOperation(CommitRequest request, Class<? extends Operation> type) {
        return request.getCommitId() == 0
                && ChangeReader.decodeChanges(request.getChanges()).stream().anyMatch(type::isInstance);
    }

    private static boolean isUnsynchronizedLifecycleChange(CommitRequest request) {
        if (request.getSync()
                || request.getChanges().size() > Delta.MAX_INLINE_MANIFEST_BYTES
                || request.getWriteIdsCount() > 0) {
            return false;
        }
        List<Change> changes = ChangeReader.decodeChanges(request.getChanges());
        return changes.stream().anyMatch(Change.SetWorkerLifecycle.class::isInstance)
                && changes.stream()
                        .allMatch(change -> change instanceof Change.SetWorkerLifecycle
                                || change instanceof Change.RecordTime
                                || change instanceof Change.VerifyReplicas
                                || change instanceof Change.Verify(DefinitionKey _, long _));
    }

    private static NyalaException createStoppedError() {
        return new NyalaException(
                SqlState.CONNECTION_FAILURE,
                "the catalog replica stopped serving before the witnesses had applied the commit");
    }
}
