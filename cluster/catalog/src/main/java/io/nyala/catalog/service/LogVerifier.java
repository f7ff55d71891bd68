package io.nyala.catalog.service;

import io.nyala.catalog.proto.AdoptionStep;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.common.NyalaException;
import io.nyala.metadata.Operation;
import io.nyala.metadata.codec.Blob;
import io.nyala.metadata.codec.BlobId;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.protocol.BlobClient;
import io.nyala.metadata.protocol.LogPositions;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a new leader from serving until its state is known to contain what the witnesses have applied. If it is behind
 * them or forked, it adopts the most advanced worker's state through the log. It then begins an epoch, which tells
 * workers on any other fork to abandon it. One instance verifies once. Confined to the scheduler.
 */
final class LogVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(LogVerifier.class);
    private static final int QUORUM_WAIT_TICK_COUNT = 30;
    private static final int WARNING_TICK_COUNT = 100;
    private static final int ADOPTION_STEP_BYTES = 4 << 20;

    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final long announcementId;
    private final boolean forceRecovery;
    private final CompletableFuture<Void> verified = new CompletableFuture<>();
    private CompletableFuture<?> runningStep = CompletableFuture.completedFuture(null);
    private long lastWarningTick;
    private boolean seeded;

    LogVerifier(CatalogRuntime runtime, WorkerRegistry workers, long announcementId, boolean forceRecovery) {
        this.runtime = runtime;
        this.workers = workers;
        this.announcementId = announcementId;
        this.forceRecovery = forceRecovery;
    }

    /** Whether a worker at position has applied something that the store lacks, in an epoch that is not superseded. */
    static boolean isContradictedBy(CatalogStore store, LogPosition position) {
        MetadataState state = store.getState();
        return LogPositions.isBehind(state, position)
                || (position.getEpoch() == state.getEpoch()
                        && store.findChainHash(position.getVersion()).orElse(position.getChainHash())
                                != position.getChainHash());
    }

    /** Completes on the scheduler. */
    CompletableFuture<Void> getVerified() {
        return verified;
    }

    /** Call after every report and tick. */
    void advance() {
        if (!runningStep.isDone() || verified.isDone()) {
            return;
        }
        MetadataState state = runtime.store().getState();
        WitnessSurvey survey = WitnessSurvey.evaluateReports(state, workers, announcementId);
        WorkerRegistry.Worker highest = survey.highestWorker();
        boolean waitedLong = workers.getTicksSinceReset() >= QUORUM_WAIT_TICK_COUNT;
        if (highest != null
                && isContradictedBy(runtime.store(), highest.report().getApplied())) {
            LOG.warn(
                    "The catalog at version {} lacks commits that {} has at version {}; recovering from that worker",
                    state.getVersion(),
                    highest.getName(),
                    highest.report().getApplied().getVersion());
            runStep(new BlobClient(runtime.transport(), highest.getAddress(), runtime.backgroundExecutor())
                    .fetchState(state, _ -> {})
                    .thenCompose(newState -> adoptState(state, newState)));
        } else if (state.getVersion() == 0 && runtime.seed() != null) {
            seeded = true;
            runStep(adoptState(state, runtime.seed()));
        } else if (survey.hasQuorum(waitedLong) || (forceRecovery && waitedLong && state.getVersion() > 0)) {
            runStep(runtime.log()
                    .appendOperations(List.of(new Operation.BeginEpoch()))
                    .thenRunAsync(
                            () -> verified.complete(null), runtime.transport().getScheduler()));
        } else if (state.getVersion() > 0 && survey.witnessNames().isEmpty() && (seeded || waitedLong)) {
            verified.complete(null);
        } else if (state.getVersion() > 0
                && waitedLong
                && (seeded || runtime.log().isTrusted())) {
            LOG.warn(
                    "Serving from the replicas' own logs, since only {} of the witnesses {} have reported",
                    survey.replyCount(),
                    survey.witnessNames());
            verified.complete(null);
        } else if (workers.getTicksSinceReset() - lastWarningTick >= WARNING_TICK_COUNT) {
            lastWarningTick = workers.getTicksSinceReset();
            LOG.warn(
                    "Not serving at version {}: the disk may be outdated or was never bootstrapped, and only {} of the witnesses {} have reported",
                    state.getVersion(),
                    survey.replyCount(),
                    survey.witnessNames());
        }
    }

    private void runStep(CompletableFuture<?> step) {
        runningStep = step;
        step.whenCompleteAsync(
                (_, error) -> {
                    if (error == null) {
                        advance();
                    } else {
                        LOG.warn(
                                "A step of verifying the catalog failed, and will be repeated: {}",
                                NyalaException.from(error).getMessage());
                    }
                },
                runtime.transport().getScheduler());
    }

    private CompletableFuture<?> adoptState(MetadataState base, MetadataState newState) {
        Map<BlobId, Blob> missingBlobs = newState.indexBlobs();
        missingBlobs.keySet().removeAll(base.indexBlobs().keySet());
        List<AdoptionStep.Builder> steps = new ArrayList<>(List.of(AdoptionStep.newBuilder()));
        long stepBytes = 0;
        for (Blob blob : missingBlobs.values()) {
            if (stepBytes >= ADOPTION_STEP_BYTES) {
                steps.add(AdoptionStep.newBuilder());
                stepBytes = 0;
            }
            steps.getLast().addBlobs(blob.getBytes());
            stepBytes += blob.getSizeBytes();
        }
        steps.getLast().setRoot(StateCodec.encodeRoot(newState));
        CompletableFuture<?> appended = CompletableFuture.completedFuture(null);
        for (AdoptionStep.Builder step : steps) {
            appended = appended.thenCompose(_ -> runtime.log()
                    .appendEntry(CatalogEntry.newBuilder()
                            .setFormatVersion(CatalogStore.ENTRY_FORMAT_VERSION)
                            .setAdoption(step.setBaseChainHash(base.getChainHash()))
                            .build()));
        }
        return appended;
    }
}
