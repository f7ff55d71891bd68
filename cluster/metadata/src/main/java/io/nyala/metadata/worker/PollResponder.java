package io.nyala.metadata.worker;

import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the polls of the visibility fence. It delays a reply until the leader has announced that its position is stable, which
 * saves the poller the two round trips of a StabilityRound. Confined to the control loop. See journal/reads-beside-commits.md.
 */
final class PollResponder {
    static final Duration MAX_DELAY = Duration.ofMillis(50);

    private record DelayedReply(MetadataState state, CompletableFuture<Void> release) {}

    private final WitnessStatus status;
    private final ControlLoop controlLoop;
    private final Queue<DelayedReply> delayedReplies = new ArrayDeque<>();
    /** False from an expired delay until the next announcement, so that an outage of the catalog delays no further poll. */
    private boolean expectsAnnouncement;

    PollResponder(WitnessStatus status, ControlLoop controlLoop) {
        this.status = status;
        this.controlLoop = controlLoop;
    }

    CompletableFuture<WitnessReply> answerPoll() {
        controlLoop.checkInLoop();
        WitnessReply.Builder reply = status.createReply().toBuilder();
        MetadataState state = status.getPolledState();
        DelayedReply delayed = new DelayedReply(state, new CompletableFuture<>());
        if (!expectsAnnouncement || status.stablePositions.isStable(state)) {
            delayed.release.complete(null);
        } else {
            delayedReplies.add(delayed);
            Registration timer = controlLoop.schedule(MAX_DELAY, () -> releaseReplies(false));
            delayed.release.thenRun(timer::close);
        }
        return delayed.release.thenApply(_ -> reply.setPosition(state.getPosition())
                .setStable(status.stablePositions.getLatestPosition())
                .build());
    }

    /** Call after the leader has announced a stable position. */
    void handleAnnouncement() {
        releaseReplies(true);
    }

    private void releaseReplies(boolean isAnnounced) {
        controlLoop.checkInLoop();
        expectsAnnouncement = isAnnounced;
        while (!delayedReplies.isEmpty()
                && (!isAnnounced || status.stablePositions.isStable(delayedReplies.element().state))) {
            delayedReplies.remove().release.complete(null);
        }
    }
}
