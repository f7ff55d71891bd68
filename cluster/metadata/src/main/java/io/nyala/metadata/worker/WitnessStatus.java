package io.nyala.metadata.worker;

import io.nyala.metadata.fence.StablePositions;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.rpc.ControlLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** What this worker's position proves to others. Confined to the control loop, except for markCaughtUp and isCaughtUp. */
final class WitnessStatus {
    /** Below the silence after which the catalog accepts that a witness is powered off, even with one late tick. */
    private static final long PAUSE_NANOS = Duration.ofSeconds(3).toNanos();

    /** Longer than an election, so that a pause which begins during a failover counts as one in a healthy cluster. */
    private static final long MIN_OUTAGE_NANOS = Duration.ofSeconds(2).toNanos();

    /** Too short for the catalog to return, for an operator to replace this worker, and for the catalog to fail again. */
    private static final long MAX_SHORT_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

    /** Exceeds the interval at which a worker reconnects to the catalog, and polls the other workers after a pause. */
    private static final long RECONNECT_NANOS = Duration.ofSeconds(2).toNanos();

    final StablePositions stablePositions = new StablePositions();

    private final MetadataReplica replica;
    private final ControlLoop controlLoop;
    private final Executor applyExecutor;
    private final LongSupplier outageNanos;
    private volatile boolean caughtUp;
    private long recoveryAnswerCount;
    private long lastTickNanos;
    private long pauseCount;
    private long verifiedPauseCount;

    /** The value of pauseCount after the last pause that was long, or began while the catalog was reachable. */
    private long criticalPauseCount;

    private long resumeNanos;
    private boolean wasInOutage;

    /** @param outageNanos returns for how long no catalog replica has served this worker */
    WitnessStatus(MetadataReplica replica, ControlLoop controlLoop, Executor applyExecutor, LongSupplier outageNanos) {
        this.outageNanos = outageNanos;
        this.replica = replica;
        this.controlLoop = controlLoop;
        this.applyExecutor = applyExecutor;
        lastTickNanos = controlLoop.getNanos();
    }

    /** Whether this process has obtained every commit that an earlier process of this worker may have acknowledged. */
    boolean isCaughtUp() {
        return caughtUp;
    }

    void markCaughtUp() {
        if (!caughtUp) {
            caughtUp = true;
            applyExecutor.execute(replica::markComplete);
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
            resumeNanos = nowNanos;
            if (!wasInOutage || nowNanos - lastTickNanos > MAX_SHORT_PAUSE_NANOS) {
                criticalPauseCount = pauseCount;
            }
        }
        wasInOutage = outageNanos.getAsLong() > MIN_OUTAGE_NANOS;
        lastTickNanos = nowNanos;
        return pauseCount;
    }

    /**
     * Whether an operator may have mistaken a pause for a power-off, and no fence round that began after it has succeeded. A short
     * pause within an outage of the catalog counts only until the worker has tried to reach the other nodes: it was
     * already running behind any partition, and the pause adds nothing to that.
     */
    boolean wasPaused() {
        return countPauses() > verifiedPauseCount
                && (criticalPauseCount > verifiedPauseCount
                        || !wasInOutage
                        || lastTickNanos - resumeNanos < RECONNECT_NANOS);
    }

    /** @param countAtStart countPauses at the start of a fence round that has succeeded */
    void markPausesVerified(long countAtStart) {
        verifiedPauseCount = countAtStart;
    }

    /** Reads the flags first, so that the reply's position is at least as recent as its flags. */
    WitnessReply createReply() {
        return WitnessReply.newBuilder()
                .setEmptyDisk(replica.isIncomplete())
                .setCaughtUp(caughtUp)
                .setPaused(wasPaused())
                .setStable(stablePositions.getLatestPosition())
                .setPosition(replica.getState().getPosition())
                .build();
    }

    WorkerReport.Builder createReport() {
        return WorkerReport.newBuilder()
                .setEmptyDisk(replica.isIncomplete())
                .setCaughtUp(caughtUp)
                .setStable(stablePositions.getLatestPosition())
                .setHasArchive(replica.hasArchive())
                .setRecoveryAnswerCount(recoveryAnswerCount);
    }
}
