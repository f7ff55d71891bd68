package io.nyala.catalog.service;

import io.nyala.catalog.commit.CommitHandler;
import io.nyala.catalog.commit.ReplicaClock;
import io.nyala.catalog.context.CatalogConfig;
import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.LeaderAnnouncer;
import io.nyala.catalog.context.RecoveryMessages;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.catalog.recovery.FeatureLevelPlanner;
import io.nyala.catalog.recovery.ForkHoldPlanner;
import io.nyala.catalog.witness.ReportValidator;
import io.nyala.catalog.witness.StabilityMonitor;
import io.nyala.catalog.witness.SyncTracker;
import io.nyala.catalog.witness.WitnessChanger;
import io.nyala.metadata.Operation;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.CommitRequest;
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
 * A verified leader during one term. It drives the CommitHandler and the WitnessChanger, and logs expiries and feature levels.
 * Confined to the control loop.
 */
final class ServingLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ServingLeader.class);
    private static final int EXPIRY_TICK_COUNT = 10;

    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final ControlLoop controlLoop;
    private final ReportValidator validator;
    private final SyncTracker syncTracker;
    private final StabilityMonitor stability;
    private final ExpiryTracker expiryTracker;
    private final CommitHandler commits;
    private final WitnessChanger witnessChanger;
    private CompletableFuture<?> runningExpiry = CompletableFuture.completedFuture(null);

    ServingLeader(
            CatalogConfig config,
            CatalogRuntime runtime,
            WorkerRegistry workers,
            LeaderAnnouncer announcer,
            BlobServer blobServer,
            ReplicaClock clock) {
        this.runtime = runtime;
        this.workers = workers;
        this.controlLoop = runtime.transport().getControlLoop();
        this.validator = new ReportValidator(runtime, workers, announcer);
        this.syncTracker = new SyncTracker(runtime, workers, validator);
        this.stability = new StabilityMonitor(runtime, workers, announcer, syncTracker);
        this.expiryTracker = new ExpiryTracker(config, controlLoop);
        this.commits = new CommitHandler(runtime, workers, syncTracker, stability, blobServer, clock);
        this.witnessChanger = new WitnessChanger(runtime, workers, syncTracker);
    }

    void handleReport(WorkerRegistry.Worker worker, WorkerRegistry.@Nullable Worker previous) {
        controlLoop.checkInLoop();
        validator.handleReport(worker, previous);
        stability.handleReport(worker.report());
        syncTracker.releaseWaiters();
        if (previous == null
                || previous.report().getCaughtUp() != worker.report().getCaughtUp()
                || !runtime.store().getState().getWitnesses().previousNames().isEmpty()) {
            witnessChanger.updateWitnesses();
        }
    }

    CommitHandler getCommitHandler() {
        return commits;
    }

    StabilityMonitor getStabilityMonitor() {
        return stability;
    }

    void start() {
        stability.start();
        validator.confirmLeadership();
    }

    void handleTick() {
        commits.handleTick();
        syncTracker.checkForOutage();
        validator.confirmLeadership();
        stability.handleTick();
        syncTracker.releaseWaiters();
        witnessChanger.updateWitnesses();
        if (workers.getTicksSinceReset() % EXPIRY_TICK_COUNT == 0 && runningExpiry.isDone()) {
            MetadataState state = runtime.store().getState();
            raiseFeatureLevel(state);
            ForkHoldPlanner.planForReports(state, workers.listWorkers())
                    .ifPresent(change -> runningExpiry = runtime.log().appendOperations(List.of(change)));
            OptionalLong purgeVersion =
                    expiryTracker.findPurgeVersion(state, getPurgeLimit(state), commits.findMinHeapBytes());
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
        commits.stop();
        witnessChanger.stop();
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
}
