package io.nyala.metadata.worker;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.rpc.ControlLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the polls that reach the witnesses. In a large, busy cluster a coordinator asks one of a few delegates, which passes
 * the fence once for all requests of an interval. Any worker is a correct delegate, so the views need not agree. Confined to
 * the control loop. See journal/fence-delegates.md.
 */
final class FenceDelegates {
    private static final int MIN_WORKER_COUNT = 32;
    private static final int DELEGATE_COUNT = 6;

    /** Per processor of a witness. On a tunnelled network, these take about an eighth of it. */
    private static final double MAX_POLLS_PER_SECOND = 400;

    /** The rounds of all delegates together stay below this share of MAX_POLLS_PER_SECOND. */
    private static final double ROUND_RATE_SHARE = 0.5;

    /** Delegation ends only below this share of MAX_POLLS_PER_SECOND, so that coordinators do not alternate. */
    private static final double END_RATE_SHARE = 0.5;

    private static final double RATE_WINDOW_SECONDS = 0.5;

    private final ControlLoop controlLoop;
    private final double maxPollsPerSecond;
    private final long roundIntervalNanos;
    private double pollsPerSecond;
    private long lastPollNanos;
    private boolean isDelegating;
    private int nextDelegateIndex;
    private long lastRoundNanos;
    private @Nullable CompletableFuture<MetadataSnapshot> nextRoundResult;

    FenceDelegates(ControlLoop controlLoop, String localName, int processorCount) {
        this.controlLoop = controlLoop;
        maxPollsPerSecond = MAX_POLLS_PER_SECOND * processorCount;
        roundIntervalNanos = (long) (1e9 * DELEGATE_COUNT / (ROUND_RATE_SHARE * maxPollsPerSecond));
        lastPollNanos = controlLoop.getNanos();
        lastRoundNanos = lastPollNanos;
        nextDelegateIndex = localName.hashCode();
    }

    /** Counts a poll that this worker has received, and returns whether its sender should use a delegate next. */
    boolean recordPoll(boolean isDelegated) {
        controlLoop.checkInLoop();
        long intervalNanos = controlLoop.getNanos() - lastPollNanos;
        lastPollNanos += intervalNanos;
        pollsPerSecond = pollsPerSecond * Math.exp((double) -intervalNanos / 1e9 / RATE_WINDOW_SECONDS)
                + 1 / RATE_WINDOW_SECONDS;
        return pollsPerSecond > maxPollsPerSecond * (isDelegated ? END_RATE_SHARE / DELEGATE_COUNT : 1);
    }

    /** Only a delegate's reply ends the delegation, since that is what keeps the witnesses from being busy. */
    void recordReply(WitnessReply reply, boolean isDelegated) {
        isDelegating = reply.getRequestsDelegation() || (isDelegating && !isDelegated);
    }

    /** Returns the delegate for a request of this worker, or nothing if it should poll the witnesses. */
    Optional<String> chooseDelegate(MembershipView view, List<String> witnessNames) {
        List<WorkerInfo> workers = view.getWorkers();
        if (!isDelegating || workers.size() < MIN_WORKER_COUNT) {
            return Optional.empty();
        }
        int rangeSize = workers.size() / DELEGATE_COUNT;
        int firstIndex = Math.floorMod(nextDelegateIndex++, DELEGATE_COUNT) * rangeSize;
        return workers.subList(firstIndex, firstIndex + rangeSize).stream()
                .filter(worker -> worker.isAvailable() && !worker.slow() && !witnessNames.contains(worker.name()))
                .map(WorkerInfo::name)
                .findFirst();
    }

    /** Returns the result of a call of roundStarter that begins after this call. Calls are roundIntervalNanos apart. */
    CompletableFuture<MetadataSnapshot> joinNextRound(Supplier<CompletableFuture<MetadataSnapshot>> roundStarter) {
        controlLoop.checkInLoop();
        if (nextRoundResult == null) {
            CompletableFuture<Void> start = new CompletableFuture<>();
            nextRoundResult = start.thenCompose(_ -> roundStarter.get());
            long delayNanos = Math.max(0, lastRoundNanos + roundIntervalNanos - controlLoop.getNanos());
            controlLoop.schedule(Duration.ofNanos(delayNanos), () -> {
                nextRoundResult = null;
                lastRoundNanos = controlLoop.getNanos();
                start.complete(null);
            });
        }
        return nextRoundResult;
    }
}
