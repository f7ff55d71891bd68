package io.nyala.metadata.worker;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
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
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(30);

    /** A request is delegated if the time since this worker's last one corresponds to a higher rate of the whole cluster. */
    private static final long MIN_REQUESTS_PER_SECOND = 400;

    private final ControlLoop controlLoop;
    private long lastRequestNanos;
    private int nextDelegateIndex;
    private long lastRoundNanos;
    private @Nullable CompletableFuture<MetadataSnapshot> nextRoundResult;

    FenceDelegates(ControlLoop controlLoop, String localName) {
        this.controlLoop = controlLoop;
        lastRequestNanos = controlLoop.getNanos();
        lastRoundNanos = lastRequestNanos;
        nextDelegateIndex = localName.hashCode();
    }

    /** Counts a request of this worker, and returns its delegate, or nothing if it should poll the witnesses. */
    Optional<String> chooseDelegate(MembershipView view, List<String> witnessNames) {
        long intervalNanos = controlLoop.getNanos() - lastRequestNanos;
        lastRequestNanos += intervalNanos;
        List<WorkerInfo> workers = view.getWorkers();
        if (workers.size() < MIN_WORKER_COUNT
                || intervalNanos > workers.size() * (1_000_000_000 / MIN_REQUESTS_PER_SECOND)) {
            return Optional.empty();
        }
        int rangeSize = workers.size() / DELEGATE_COUNT;
        int firstIndex = Math.floorMod(nextDelegateIndex++, DELEGATE_COUNT) * rangeSize;
        return workers.subList(firstIndex, firstIndex + rangeSize).stream()
                .filter(worker -> worker.isAvailable() && !worker.slow() && !witnessNames.contains(worker.name()))
                .map(WorkerInfo::name)
                .findFirst();
    }

    /** Returns the result of a call of roundStarter that begins after this call. Calls are ROUND_INTERVAL apart. */
    CompletableFuture<MetadataSnapshot> joinNextRound(Supplier<CompletableFuture<MetadataSnapshot>> roundStarter) {
        controlLoop.checkInLoop();
        if (nextRoundResult == null) {
            CompletableFuture<Void> start = new CompletableFuture<>();
            nextRoundResult = start.thenCompose(_ -> roundStarter.get());
            long delayNanos = Math.max(0, lastRoundNanos + ROUND_INTERVAL.toNanos() - controlLoop.getNanos());
            controlLoop.schedule(Duration.ofNanos(delayNanos), () -> {
                nextRoundResult = null;
                lastRoundNanos = controlLoop.getNanos();
                start.complete(null);
            });
        }
        return nextRoundResult;
    }
}
