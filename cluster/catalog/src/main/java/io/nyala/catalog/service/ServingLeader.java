package io.nyala.catalog.service;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.codec.ChangeReader;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.fence.Standbys;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.AdmissionRequest;
import io.nyala.metadata.proto.AdmissionResponse;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.protocol.BlobServer;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A verified leader during one term: it takes commits and reads, replaces witnesses, and writes deletion records.
 * Confined to the control loop.
 */
final class ServingLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ServingLeader.class);
    private static final int EXPIRY_TICK_COUNT = 10;
    private static final CommitResponse OVERTAKEN_REFUSAL =
            createRefusal("other sessions keep changing the same objects").toBuilder()
                    .setIsOvertaken(true)
                    .build();
    /** A decoded file list takes about 15 times its encoded size. An entry that exhausts the heap would do so at every replay. */
    private static final long MAX_PENDING_COMMIT_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final ControlLoop controlLoop;
    private final ReportValidator validator;
    private final SyncTracker syncTracker;
    private final StabilityMonitor stability;
    private final ExpiryTracker expiryTracker;
    private final CommitPreparer preparer;
    private final ReplicaClock clock;
    private final BulkCommitQueue bulkQueue = new BulkCommitQueue(MAX_PENDING_COMMIT_BYTES);
    private final DurablePrefix prefix;
    private final RecentWrites recentWrites;
    private final PendingCommits pendingCommits;
    private CompletableFuture<?> runningWitnessChange = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> runningExpiry = CompletableFuture.completedFuture(null);
    private long pendingCommitBytes;
    private volatile boolean stopped;

    ServingLeader(
            CatalogConfig config,
            CatalogRuntime runtime,
            WorkerRegistry workers,
            LeaderAnnouncer announcer,
            BlobServer blobServer,
            ReplicaClock clock) {
        this.clock = clock;
        this.runtime = runtime;
        this.workers = workers;
        this.controlLoop = runtime.transport().getControlLoop();
        this.validator = new ReportValidator(runtime, workers, announcer);
        this.syncTracker = new SyncTracker(runtime, workers, validator);
        this.stability = new StabilityMonitor(runtime, workers, announcer, syncTracker);
        this.expiryTracker = new ExpiryTracker(config, controlLoop);
        this.preparer = new CommitPreparer(runtime, workers, blobServer);
        this.pendingCommits = new PendingCommits(
                clock,
                controlLoop,
                Histories.getLastCommitVersion(runtime.store().getState()));
        this.recentWrites = new RecentWrites(controlLoop);
        this.prefix = new DurablePrefix(this::appendEmptyCommit, controlLoop);
    }

    static CommitResponse createRefusal(String reason) {
        return CommitResponse.newBuilder()
                .setOutcome(CommitResponse.Outcome.OUTCOME_REFUSED)
                .setMessage(reason)
                .build();
    }

    CompletableFuture<CommitResponse> commit(CommitRequest request) {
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

    CompletableFuture<AdmissionResponse> admitCommit(AdmissionRequest request) {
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
        CompletableFuture<Void> decisions =
                CompletableFuture.allOf(stability.waitUntilEpochIsConfirmed(), pendingCommits.waitForOverdueCommits());
        List<String> blockingNames = listAwaitedWitnesses();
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
                findOverrideObstacle().isEmpty()));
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

    void handleReport(WorkerRegistry.Worker worker, WorkerRegistry.@Nullable Worker previous) {
        controlLoop.checkInLoop();
        validator.handleReport(worker, previous);
        stability.handleReport(worker.report());
        syncTracker.releaseWaiters();
        if (previous == null
                || previous.report().getCaughtUp() != worker.report().getCaughtUp()
                || !runtime.store().getState().getWitnesses().previousNames().isEmpty()) {
            updateWitnesses();
        }
    }

    StabilityMonitor getStabilityMonitor() {
        return stability;
    }

    void start() {
        stability.start();
        validator.confirmLeadership();
    }

    void handleTick() {
        bulkQueue.handleTick();
        syncTracker.checkForOutage();
        validator.confirmLeadership();
        stability.handleTick();
        syncTracker.releaseWaiters();
        updateWitnesses();
        if (workers.getTicksSinceReset() % EXPIRY_TICK_COUNT == 0 && runningExpiry.isDone()) {
            MetadataState state = runtime.store().getState();
            raiseFeatureLevel(state);
            ForkHoldPlanner.planForReports(state, workers.listWorkers())
                    .ifPresent(change -> runningExpiry = runtime.log().appendOperations(List.of(change)));
            OptionalLong purgeVersion =
                    expiryTracker.findPurgeVersion(state, getPurgeLimit(state), preparer.findMinHeapBytes());
            List<Long> writeIds = expiryTracker.findAbandonedWrites(state, workers);
            if (purgeVersion.isPresent()) {
                runningExpiry =
                        runtime.log().appendOperations(List.of(new Operation.PurgeRetired(purgeVersion.getAsLong())));
            }
            if (!writeIds.isEmpty()) {
                runningExpiry = runtime.log()
                        .appendCommit(CommitRequest.newBuilder()
                                .setChanges(ChangeWriter.encodeChanges(List.of()))
                                .addAllWriteIds(writeIds)
                                .build());
            }
        }
    }

    void stop() {
        stopped = true;
        syncTracker.failWaiters(createStoppedError());
    }

    /** Returns the unresponsive witnesses if sync commits are refused because of them, and else an empty list. */
    List<String> listAwaitedWitnesses() {
        return syncTracker.findBlockingWitnesses(runtime.store().getState());
    }

    RecoveryStatus describeWait() {
        List<String> awaitedNames = listAwaitedWitnesses();
        return awaitedNames.isEmpty()
                ? RecoveryStatus.getDefaultInstance()
                : RecoveryMessages.createWitnessStatus(
                        awaitedNames, findOverrideObstacle().isEmpty());
    }

    Optional<String> findOverrideObstacle() {
        return syncTracker.findOverrideObstacle();
    }

    /** Returns the witnesses whose unresponsiveness would block the acknowledgement of request. */
    private List<String> findBlockingWitnesses(CommitRequest request) {
        return isDurabilityRequired(request) ? listAwaitedWitnesses() : List.of();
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

    private void raiseFeatureLevel(MetadataState state) {
        int replicaLevel = runtime.log().getCommonFeatureLevel();
        if (replicaLevel > state.getFeatureLevel()) {
            Map<String, Integer> workerLevels = workers.listWorkers().stream()
                    .collect(Collectors.toMap(
                            WorkerRegistry.Worker::getName,
                            worker -> worker.connection().isOpen()
                                    ? worker.report().getSupportedFeatureLevel()
                                    : 0));
            int level = FeatureLevelPlanner.findCommonLevel(state, replicaLevel, workerLevels);
            if (level > state.getFeatureLevel()) {
                LOG.info("Raising the feature level from {} to {}", state.getFeatureLevel(), level);
                runningExpiry = runtime.log().appendOperations(List.of(new Operation.RaiseFeatureLevel(level)));
            }
        }
    }

    /** A recovery may undo a removal that the witnesses lack, so the files of such a removal must stay. */
    private long getPurgeLimit(MetadataState state) {
        return runtime.rules().contains(FenceRule.PURGE_WAITS_FOR_WITNESSES)
                ? syncTracker.getVisibleVersion()
                : state.getVersion();
    }

    private void updateWitnesses() {
        controlLoop.checkInLoop();
        if (stopped || !runningWitnessChange.isDone()) {
            return;
        }
        MetadataState state = runtime.store().getState();
        WitnessSet witnesses = state.getWitnesses();
        if (!witnesses.previousNames().isEmpty()) {
            if (syncTracker.isChangeApplied(state)) {
                changeWitnesses(List.of(new Operation.ConfirmWitnesses(witnesses.sinceVersion())));
            }
            return;
        }
        List<String> names = WitnessPlanner.chooseWitnesses(state, workers);
        List<String> standbyNames = WitnessPlanner.chooseStandbys(state, workers, names);
        if (!(names.equals(witnesses.names())
                        && standbyNames.equals(Standbys.readFrom(state).names()))
                && (syncTracker.canApplyChange(state)
                        || !runtime.rules().contains(FenceRule.OLD_SET_CONFIRMS_CHANGE))) {
            LOG.info(
                    "Changing the witnesses from {} to {}, with the standbys {}",
                    witnesses.names(),
                    names,
                    standbyNames);
            changeWitnesses(Standbys.createChanges(state, names, standbyNames));
        }
    }

    private void changeWitnesses(List<Change> changes) {
        runningWitnessChange = runtime.log().appendOperations(changes);
        runningWitnessChange.thenRunAsync(this::updateWitnesses, controlLoop);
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
                                || change instanceof Change.VerifyDefinition);
    }

    private static NyalaException createStoppedError() {
        return new NyalaException(
                SqlState.CONNECTION_FAILURE,
                "the catalog replica stopped serving before the witnesses had applied the commit");
    }
}
