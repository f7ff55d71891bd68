package io.nyala.metadata.worker;

import io.nyala.metadata.fence.StablePositions;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** What this worker's position proves to others. Confined to the control loop, except for markCaughtUp and isCaughtUp. */
final class WitnessStatus {
    /** Below the silence after which the catalog accepts that a witness is powered off, even with one late tick. */
    private static final long PAUSE_NANOS = Duration.ofSeconds(3).toNanos();

    final StablePositions stablePositions = new StablePositions();

    final PollResponder pollResponder;
    private final LocalMetadata metadata;
    private final ControlLoop controlLoop;
    private final Executor applyExecutor;
    private volatile boolean caughtUp;
    /** The local version at the last change of a flag of the replies. */
    private final AtomicLong verifiedVersion = new AtomicLong();

    private long recoveryAnswerCount;
    private long lastTickNanos;
    private long pauseCount;
    private long verifiedPauseCount;

    WitnessStatus(LocalMetadata metadata, ControlLoop controlLoop, Executor applyExecutor) {
        this.metadata = metadata;
        this.controlLoop = controlLoop;
        this.applyExecutor = applyExecutor;
        pollResponder = new PollResponder(this, controlLoop);
        lastTickNanos = controlLoop.getNanos();
    }

    /** Whether this process has obtained every commit that an earlier process of this worker may have acknowledged. */
    boolean isCaughtUp() {
        return caughtUp;
    }

    void markCaughtUp() {
        if (!caughtUp) {
            recordVerification();
            caughtUp = true;
            applyExecutor.execute(metadata::markComplete);
        }
    }

    /** Call before this worker's position is given to a node that recovers from it. */
    void recordRecoveryAnswer() {
        recoveryAnswerCount++;
    }

    /** Returns the number of long pauses of this process so far. Call at least once a second. */
    long countPauses() {
        controlLoop.checkInLoop();
        long nowNanos = controlLoop.getNanos();
        if (nowNanos - lastTickNanos > PAUSE_NANOS) {
            pauseCount++;
        }
        lastTickNanos = nowNanos;
        return pauseCount;
    }

    /** Whether no fence round that began after the last pause has succeeded. */
    boolean wasPaused() {
        return countPauses() > verifiedPauseCount;
    }

    /** @param countAtStart countPauses at the start of a fence round that has succeeded */
    void markPausesVerified(long countAtStart) {
        recordVerification();
        verifiedPauseCount = countAtStart;
    }

    /** Reads the flags first, so that the reply's position is at least as recent as its flags. */
    WitnessReply createReply() {
        return WitnessReply.newBuilder()
                .setEmptyDisk(metadata.isIncomplete())
                .setCaughtUp(caughtUp)
                .setPaused(wasPaused())
                .setStable(stablePositions.getLatestPosition())
                .setPosition(metadata.getState().getPosition())
                .build();
    }

    /**
     * Returns the state to report to a query. It omits the versions whose fsync is running, as if they had not arrived, unless a
     * flag of the reply rests on them. Call after createReply.
     */
    MetadataState getPolledState() {
        MetadataState state = metadata.getState();
        MetadataState syncedState = metadata.findStateBeforeSync();
        return syncedState != null && syncedState.getVersion() >= verifiedVersion.get() ? syncedState : state;
    }

    private void recordVerification() {
        verifiedVersion.accumulateAndGet(metadata.getState().getVersion(), Math::max);
    }

    WorkerReport.Builder createReport() {
        return WorkerReport.newBuilder()
                .setEmptyDisk(metadata.isIncomplete())
                .setCaughtUp(caughtUp)
                .setStable(stablePositions.getLatestPosition())
                .setCopiedDisk(metadata.isCopy())
                .setHasArchive(metadata.hasArchive())
                .setRecoveryAnswerCount(recoveryAnswerCount);
    }
}
