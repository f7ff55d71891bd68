package io.nyala.catalog.witness;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.LeaderAnnouncer;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.history.ProvisionalCommits;
import io.nyala.metadata.proto.StablePositionResponse;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A serving leader's part in keeping queries from commits that can disappear. It tells the witnesses which commits are
 * stable. Queries also make a commit stable without a leader, possibly one that this leader's recovery has not found. So the
 * leader's epoch is provisional until a majority of the witnesses has it, which excludes that. Confined to the control loop.
 */
public final class StabilityMonitor {
    /** Longer than a witness takes to leave a branch without commits. */
    private static final int MAX_CONTRADICTION_TICK_COUNT = 30;

    /** Witnesses that still report may not confirm commits either, for example because their disks block. */
    private static final int MAX_STALLED_TICK_COUNT = 30;

    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final LeaderAnnouncer announcer;
    private final SyncTracker syncTracker;
    private final StableStates states = new StableStates();
    private final CompletableFuture<Void> epochConfirmation;
    private final long epochVersion;
    private ProvisionalCommits provisionalCommits;
    private long announcedCommitVersion;
    private int contradictionTickCount;
    private int stalledTickCount;

    public StabilityMonitor(
            CatalogRuntime runtime, WorkerRegistry workers, LeaderAnnouncer announcer, SyncTracker syncTracker) {
        this.runtime = runtime;
        this.workers = workers;
        this.announcer = announcer;
        this.syncTracker = syncTracker;
        MetadataState state = runtime.store().getState();
        states.recordState(state);
        epochVersion = state.getVersion();
        provisionalCommits = ProvisionalCommits.readFrom(state);
        epochConfirmation = runtime.rules().contains(FenceRule.NEW_EPOCH_IS_PROVISIONAL)
                ? syncTracker
                        .waitUntilVisible(epochVersion)
                        .thenCompose(_ -> runtime.firstStartPermit().revokePermit())
                : CompletableFuture.completedFuture(null);
    }

    /** Call after the leader has announced that it serves. */
    public void start() {
        epochConfirmation.thenRun(announcer::announceConfirmedEpoch);
    }

    /** Completes once a majority of the witnesses has the leader's epoch and the FirstStartPermit is revoked. Fails if the leader stops before. */
    public CompletableFuture<Void> waitUntilEpochIsConfirmed() {
        return epochConfirmation;
    }

    /**
     * Completes on the control loop once the commit commitId may enter the log: a majority of the witnesses has the epoch, or is lost
     * and the log names the commit as one of the ProvisionalCommits. The commit must change nothing but the lifecycle of workers.
     *
     * @param isServing tested atomically with the append
     */
    public CompletableFuture<?> prepareLifecycleCommit(long commitId, BooleanSupplier isServing) {
        return syncTracker.waitUntilVisibleOrBlocked(epochVersion).thenCompose(_ -> {
            if (syncTracker.getVisibleVersion() >= epochVersion) {
                return CompletableFuture.completedFuture(null);
            }
            provisionalCommits = provisionalCommits.withCommit(commitId);
            return runtime.log()
                    .appendEntry(CatalogStore.createEntry(List.of(provisionalCommits.createChange())), isServing)
                    .thenRunAsync(() -> {}, runtime.transport().getControlLoop());
        });
    }

    public void handleVersion(MetadataState state) {
        states.recordState(state);
        updateStableState();
    }

    /** Call before a commit is acknowledged because of report. */
    public void handleReport(WorkerReport report) {
        states.recordStablePosition(report.getStable());
        updateStableState();
    }

    public void handleTick() {
        updateStableState();
        stalledTickCount = states.hasPendingCommit() ? stalledTickCount + 1 : 0;
        contradictionTickCount =
                !epochConfirmation.isDone() && hasContradictingWitness() ? contradictionTickCount + 1 : 0;
    }

    /** Whether a witness has gained a commit that the provisional epoch lacks, which a new verification would adopt. */
    public boolean isEpochContradicted() {
        return contradictionTickCount >= MAX_CONTRADICTION_TICK_COUNT;
    }

    /** Call if an operator has given up witnesses for this leader's state, whose commits no majority may ever confirm. */
    public void acceptRecoveredState() {
        states.recordStablePosition(runtime.store().getState().getPosition());
    }

    /** Call for a commit that is acknowledged without the witnesses. */
    public void exemptCommit(long version) {
        states.exemptCommit(version);
        updateStableState();
    }

    public StablePositionResponse createResponse() {
        updateStableState();
        MetadataState state = states.findStableState();
        return state == null
                ? StablePositionResponse.getDefaultInstance()
                : StablePositionResponse.newBuilder()
                        .setPosition(state.getPosition())
                        .setBlocked(stalledTickCount >= MAX_STALLED_TICK_COUNT
                                || !syncTracker
                                        .findBlockingWitnesses(runtime.store().getState())
                                        .isEmpty())
                        .build();
    }

    /** Thread-safe. */
    public @Nullable MetadataState findStableState() {
        return states.findStableState();
    }

    private void updateStableState() {
        runtime.transport().getControlLoop().checkInLoop();
        states.advance(syncTracker.getVisibleVersion());
        MetadataState state = states.findStableState();
        if (state != null && Histories.getLastCommitVersion(state) > announcedCommitVersion) {
            announcedCommitVersion = Histories.getLastCommitVersion(state);
            stalledTickCount = 0;
            announcer.announceStablePosition(state.getPosition(), state.getWitnessNames());
        }
    }

    private boolean hasContradictingWitness() {
        MetadataState state = runtime.store().getState();
        return workers.getConnectedWorkers()
                .filter(worker -> state.getWitnesses().includesWorker(worker.getName()))
                .map(worker -> worker.report().getApplied())
                .anyMatch(position -> !Histories.containsPosition(state, position));
    }
}
