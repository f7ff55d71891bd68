package io.nyala.catalog.recovery;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.RecoveryMessages;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.catalog.state.Adoption;
import io.nyala.common.NyalaException;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.protocol.BlobClient;
import io.nyala.metadata.state.EmptyDiskRecoveries;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a new leader from serving until the RecoveryRule shows that its state has every acknowledged commit. It fetches
 * the states of the workers that its own does not contain, adopts the chosen one through the log, and starts an epoch.
 * One instance verifies once. Confined to the control loop.
 */
public final class LogVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(LogVerifier.class);

    /** Exceeds the interval at which workers reconnect. */
    private static final int LATE_REPORT_TICK_COUNT = 12;

    private static final int FETCH_RETRY_TICK_COUNT = 10;

    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final long announcementId;
    private final CompletableFuture<Void> verified = new CompletableFuture<>();
    private final List<MetadataState> fetchedStates = new ArrayList<>();
    private final Map<String, Long> fetchTicksByWorker = new HashMap<>();
    private CompletableFuture<?> runningStep = CompletableFuture.completedFuture(null);
    private RecoveryStatus status = RecoveryStatus.getDefaultInstance();
    private @Nullable LaterStateCheck laterStateCheck;
    private boolean awaitingFirstWorker;
    private volatile boolean stopped;

    public LogVerifier(CatalogRuntime runtime, WorkerRegistry workers, long announcementId) {
        this.runtime = runtime;
        this.workers = workers;
        this.announcementId = announcementId;
    }

    /** Completes on the control loop. */
    public CompletableFuture<Void> getVerified() {
        return verified;
    }

    public RecoveryStatus getStatus() {
        return status;
    }

    /** Whether the state names no witness, as in a new cluster, and no worker has reported yet. */
    public boolean isAwaitingFirstWorker() {
        return awaitingFirstWorker;
    }

    public void stop() {
        stopped = true;
    }

    /** Call after every report and tick. */
    public void advanceVerification() {
        runtime.transport().getControlLoop().checkInLoop();
        if (!runningStep.isDone() || verified.isDone() || stopped) {
            return;
        }
        MetadataState state = runtime.store().getState();
        MetadataState seed = state.getVersion() == 0 ? runtime.seed() : null;
        if (seed != null && !FirstStart.lacksPermit(seed, runtime)) {
            runStep(adoptState(state, seed));
            return;
        }
        Map<String, WorkerReport> reports = workers.collectReports(announcementId);
        fetchedStates.removeIf(fetched -> laterStateCheck != null && laterStateCheck.isWithdrawn(fetched, reports));
        List<MetadataState> knownStates =
                Stream.concat(Stream.of(state), fetchedStates.stream()).toList();
        if (fetchUnknownState(reports, knownStates)) {
            return;
        }
        HistoryChoice choice = new HistoryChoice(
                knownStates,
                runtime.transport().getClusterIdentity().getId(),
                runtime.log().getReplicaStates(),
                reports,
                workers.getAbandonedNames(),
                runtime.rules());
        MetadataState chosen = choice.chooseState().orElse(null);
        status = chosen == null ? choice.describeWait() : RecoveryStatus.getDefaultInstance();
        Optional<RestoreRecovery> anyRestore = findRestore(chosen == null ? state : chosen, reports);
        Optional<RestoreRecovery> restore = anyRestore.filter(
                recovery -> chosen == null || choice.mayLackCommits(chosen) || hasOlderDisks(recovery));
        List<String> awaitedNames =
                restore.map(RestoreRecovery::findAwaitedWorkers).orElse(List.of());
        if (!awaitedNames.isEmpty()
                && !status.getCatalogForked()
                && runtime.rules().contains(FenceRule.LEADER_WAITS_FOR_EVIDENCE)) {
            status = RecoveryMessages.createStatus(
                    Stream.concat(status.getAwaitedNamesList().stream(), awaitedNames.stream())
                            .distinct()
                            .toList(),
                    status.getForkedNamesList());
            return;
        }
        if (chosen == null ? seed != null && fetchedStates.isEmpty() : FirstStart.lacksPermit(chosen, runtime)) {
            status = FirstStart.NO_PERMIT_STATUS;
            return;
        }
        // Without witnesses the rule cannot tell a new cluster from one whose catalog disks were all replaced.
        awaitingFirstWorker = chosen != null && chosen.getWitnessNames().isEmpty() && reports.isEmpty();
        if (chosen == null || awaitingFirstWorker || expectsLateReports(chosen, reports)) {
            return;
        }
        Optional<RecoveryStatus> listedWorkerWait = chosen.getWitnessNames().isEmpty()
                ? FirstStart.findWait(
                        reports,
                        workers.getAbandonedNames(),
                        runtime.firstStartPermit().getMinWorkerCount())
                : ListedWorkers.findSmallClusterWait(
                                chosen, runtime.log().getReplicaStates(), reports, workers.getAbandonedNames())
                        .or(() ->
                                ListedWorkers.findCopyWait(chosen, runtime.log(), reports, workers.getAbandonedNames()))
                        // A restore waits for the workers that its backup names. Listed ones may have been retired
                        // since.
                        .filter(_ -> restore.isEmpty());
        Optional<RecoveryStatus> wait = FeatureLevelPlanner.findUpgradeWait(
                        chosen, runtime.log().getCommonFeatureLevel(), reports)
                .or(() -> listedWorkerWait);
        if (wait.isPresent()) {
            status = wait.get();
        } else if (chosen == state) {
            startEpoch(
                    state,
                    restore.isPresent() || choice.mayLackCommits(chosen),
                    restore,
                    restore.map(RestoreRecovery::planFileRecovery)
                            .or(() -> anyRestore.map(RestoreRecovery::planFileVerification))
                            .orElse(List.of()));
        } else if (restore.isPresent() && !checkLaterFiles(state, restore.get(), reports)) {
            return;
        } else if (!Histories.containsCommits(chosen, state)) {
            LOG.error(
                    "Version {} of the catalog has commits of another cluster, or that an earlier recovery superseded; archiving it, and recovering version {} from a worker",
                    state.getVersion(),
                    chosen.getVersion());
            runStep(runtime.log().archiveState(state).thenCompose(_ -> adoptState(state, chosen)));
        } else {
            LOG.warn(
                    "The catalog at version {} lacks commits that a worker has at version {}; recovering from that worker",
                    state.getVersion(),
                    chosen.getVersion());
            runStep(adoptState(state, chosen));
        }
    }

    /** Returns whether the chosen state may replace the restored one. Otherwise it searches, or waits for the operator. */
    private boolean checkLaterFiles(MetadataState state, RestoreRecovery restore, Map<String, WorkerReport> reports) {
        if (workers.getAbandonedNames().contains(RestoredState.BACKUP_MEMBER_NAME)) {
            return true;
        }
        if (laterStateCheck == null || !laterStateCheck.isCurrent(restore.chosen(), restore.workers())) {
            runStep(LaterStateCheck.searchFiles(
                            state, restore.chosen(), restore.workers(), runtime.backgroundExecutor())
                    .thenAcceptAsync(
                            check -> laterStateCheck = check,
                            runtime.transport().getControlLoop()));
            return false;
        }
        if (laterStateCheck.missingCount() > 0) {
            status = laterStateCheck.describeWait(state, reports);
        }
        return laterStateCheck.missingCount() == 0;
    }

    private Optional<RestoreRecovery> findRestore(MetadataState chosen, Map<String, WorkerReport> reports) {
        return Optional.ofNullable(runtime.seed())
                .filter(seed -> RestoreRecovery.isRestoring(seed, runtime.log().getReplicaStates()))
                .map(seed -> new RestoreRecovery(
                        seed,
                        chosen,
                        workers.getConnectedWorkers()
                                .filter(worker -> reports.containsKey(worker.getName()))
                                .toList(),
                        workers.getAbandonedNames()));
    }

    /**
     * Whether a read quorum of workers lacks a commit of the backup. Old disks can satisfy the RecoveryRule among themselves,
     * but a majority of the witnesses had that commit, and its files may now be only in the backup.
     */
    private static boolean hasOlderDisks(RestoreRecovery restore) {
        long commitVersion = Histories.getLastCommitVersion(restore.backup());
        return restore.workers().stream()
                        .filter(worker -> worker.report().getApplied().getVersion() < commitVersion)
                        .count()
                >= WitnessSet.getReadQuorum(restore.chosen().getWitnessNames());
    }

    /** Returns whether it has started to fetch the most advanced state that none of knownStates contains. */
    private boolean fetchUnknownState(Map<String, WorkerReport> reports, List<MetadataState> knownStates) {
        long tick = workers.getTicksSinceReset();
        WorkerRegistry.Worker source = workers.getConnectedWorkers()
                .filter(worker -> reports.containsKey(worker.getName())
                        && !HistoryChoice.isContained(worker.report(), knownStates)
                        && tick >= fetchTicksByWorker.getOrDefault(worker.getName(), 0L))
                .max(Comparator.comparing(worker -> worker.report().getApplied(), Histories.ORDER))
                .orElse(null);
        if (source != null) {
            List<Blob> fetchedBlobs = new ArrayList<>();
            runStep(new BlobClient(runtime.transport(), source.getAddress(), runtime.backgroundExecutor())
                    .fetchState(knownStates.getLast(), batch -> {
                        fetchedBlobs.addAll(batch);
                        runtime.log().limitHeap(fetchedBlobs);
                    })
                    .thenAcceptAsync(fetchedStates::add, runtime.transport().getControlLoop())
                    .whenCompleteAsync(
                            (_, _) -> fetchTicksByWorker.put(
                                    source.getName(), workers.getTicksSinceReset() + FETCH_RETRY_TICK_COUNT),
                            runtime.transport().getControlLoop()));
        }
        return source != null;
    }

    /**
     * A worker may have a commit that was never acknowledged and that an old catalog disk lacks. The rule allows losing
     * it, but the worker would then halt as a fork, so a restarted leader briefly waits for its report. With one witness or none it
     * always waits, since one old machine is then a complete cluster, and only other workers can show that it has grown since.
     */
    private boolean expectsLateReports(MetadataState chosen, Map<String, WorkerReport> reports) {
        return !runtime.log().isCaughtUp()
                && workers.getTicksSinceReset() < LATE_REPORT_TICK_COUNT
                && !(chosen.getWitnessNames().size() > 1
                        && reports.keySet().containsAll(chosen.getWitnessNames())
                        && reports.size() == workers.getConnectedWorkers().count());
    }

    /** @param forced whether files that the state does not know may be of lost commits, and must be kept */
    private void startEpoch(
            MetadataState state, boolean forced, Optional<RestoreRecovery> restore, List<Change> fileChanges) {
        if (!workers.getAbandonedNames().isEmpty()) {
            LOG.warn("Going on without {}, by an operator's command", workers.getAbandonedNames());
        }
        List<Change> changes =
                new ArrayList<>(restore.map(RestoreRecovery::planClusterId).orElse(List.of()));
        LongStream usedWriteIds = LongStream.concat(
                workers.listWorkers().stream()
                        .mapToLong(worker -> worker.report().getMaxStoredWriteId()),
                Stream.concat(Stream.of(state), fetchedStates.stream()).mapToLong(known -> known.getNextWriteId() - 1));
        changes.addAll(EpochPlanner.planEpoch(state.getNextWriteId(), forced, usedWriteIds, runtime.random()));
        if (forced
                && restore.isEmpty()
                && workers.getAbandonedNames().isEmpty()
                && state.getLineage().getEpochId() != 0) {
            changes.add(EmptyDiskRecoveries.createChange(state));
        }
        ForkHoldPlanner.planForRecovery(state, workers.getAbandonedNames()).ifPresent(changes::add);
        restore.map(RestoreRecovery::planWitnesses).ifPresent(changes::addAll);
        changes.addAll(fileChanges);
        if (state.getFeatureLevel() < FeatureLevel.MINIMUM) {
            LOG.info("Raising the feature level from {} to {}", state.getFeatureLevel(), FeatureLevel.MINIMUM);
            changes.add(new Operation.RaiseFeatureLevel(FeatureLevel.MINIMUM));
        }
        runStep(runtime.log()
                .appendOperations(changes)
                .thenRunAsync(() -> verified.complete(null), runtime.transport().getControlLoop()));
    }

    private void runStep(CompletableFuture<?> step) {
        runningStep = step;
        step.whenCompleteAsync(
                (_, error) -> {
                    if (error == null) {
                        advanceVerification();
                    } else {
                        LOG.warn(
                                "A step of verifying the catalog failed, and will be repeated: {}",
                                NyalaException.from(error).getMessage());
                    }
                },
                runtime.transport().getControlLoop());
    }

    private CompletableFuture<?> adoptState(MetadataState base, MetadataState newState) {
        int featureLevel = runtime.log().getCommonFeatureLevel();
        return CompletableFuture.supplyAsync(
                        () -> new Adoption(base, newState, featureLevel), runtime.backgroundExecutor())
                .thenCompose(this::appendEntries);
    }

    private CompletableFuture<Void> appendEntries(Adoption adoption) {
        return adoption.hasNextEntry()
                ? runtime.log()
                        .appendEntry(adoption.takeNextEntry(), () -> !stopped)
                        .thenComposeAsync(_ -> appendEntries(adoption), runtime.backgroundExecutor())
                : CompletableFuture.completedFuture(null);
    }
}
