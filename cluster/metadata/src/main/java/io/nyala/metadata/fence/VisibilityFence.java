package io.nyala.metadata.fence;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Gives each query a snapshot with every sync commit that was acknowledged before the query arrived. A sync commit is
 * applied by a majority of the witnesses, and a query hears from enough witnesses to intersect every majority.
 * The snapshot has no commit that a recovery could lose. Queries share a round only if they arrived before it began. State is confined to the control loop.
 */
public final class VisibilityFence {
    private static final Duration STALE_READ_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration DELEGATE_TIMEOUT = Duration.ofMillis(150);
    private static final int MAX_FAILED_ROUND_COUNT = 15;
    private static final int MAX_CONCURRENT_ROUND_COUNT = 8;

    private final FenceEnvironment environment;
    private final ControlLoop controlLoop;
    private final Set<FenceRule> rules;
    /** Any thread adds to it. */
    private final Queue<Request> arrivals = new ConcurrentLinkedQueue<>();

    private List<Request> queuedRequests = new ArrayList<>();
    private int runningRoundCount;
    private volatile List<String> awaitedNames = List.of();

    private static final class Request {
        final long minVersion;
        final boolean allowStale;
        final CompletableFuture<MetadataSnapshot> result = new CompletableFuture<>();
        int failedRoundCount;

        Supplier<List<String>> awaitedNames;

        Request(long minVersion, boolean allowStale, Supplier<List<String>> awaitedNames) {
            this.awaitedNames = awaitedNames;
            this.minVersion = minVersion;
            this.allowStale = allowStale;
        }
    }

    public VisibilityFence(FenceEnvironment environment, ControlLoop controlLoop, Set<FenceRule> rules) {
        this.environment = environment;
        this.controlLoop = controlLoop;
        this.rules = rules;
    }

    /** Thread-safe; has the contract of MetadataService.getFencedSnapshot. */
    public CompletableFuture<MetadataSnapshot> getFencedSnapshot(long minVersion, boolean allowStale) {
        Request request = new Request(minVersion, allowStale, this::getAwaitedNames);
        arrivals.add(request);
        controlLoop.execute(this::startArrivals);
        return request.result;
    }

    /** All requests that have arrived share a round, so the control loop's work per query falls as their rate rises. */
    private void startArrivals() {
        for (Request request = arrivals.poll(); request != null; request = arrivals.poll()) {
            startRequest(request);
        }
        startRound();
    }

    /** As getFencedSnapshot, but never through another delegate. Call on the control loop. */
    public CompletableFuture<MetadataSnapshot> passAsDelegate() {
        Request request = new Request(0, false, this::getAwaitedNames);
        enqueueRequest(request);
        scheduleWhilePending(request, MetadataService.TIMEOUT, () -> finishUnfenced(request));
        return request.result;
    }

    /**
     * Runs one round for this worker itself, and completes on the control loop. Call on the control loop.
     *
     * @param recovering whether the worker will count as caught up if the round succeeds
     */
    public CompletableFuture<Void> verifyState(boolean recovering) {
        return runRound(new FenceRound(environment, controlLoop, rules, recovering));
    }

    /** Returns the nodes whose answers the last round lacked, or an empty list if it succeeded. Thread-safe. */
    public List<String> getAwaitedNames() {
        return awaitedNames;
    }

    /** Returns why reads fail, given the nodes whose answers are missing. */
    public String describeWait(List<String> names) {
        return "cannot verify that this worker's metadata is current: it waits for an answer from %s; %s"
                .formatted(String.join(", ", names), environment.describeCatalogOutage());
    }

    private CompletableFuture<Void> runRound(FenceRound round) {
        controlLoop.checkInLoop();
        return round.start().whenComplete((_, error) -> {
            awaitedNames = error == null ? List.of() : round.listAwaitedNodes();
            if (error != null) {
                environment.catchUpFromAnyPeer();
            }
        });
    }

    private void scheduleWhilePending(Request request, Duration delay, Runnable task) {
        Registration timer = controlLoop.schedule(delay, task);
        request.result.whenComplete((_, _) -> timer.close());
    }

    /** A request whose delegate fails or is late gets a round of this worker. */
    private void startRequest(Request request) {
        scheduleWhilePending(request, MetadataService.TIMEOUT, () -> finishUnfenced(request));
        if (request.allowStale) {
            scheduleWhilePending(request, STALE_READ_TIMEOUT, () -> completeIfStaleAllowed(request));
        }
        CompletableFuture<LogPosition> delegated = environment.catchUpFromDelegate();
        if (delegated == null) {
            queuedRequests.add(request);
            return;
        }
        scheduleWhilePending(request, DELEGATE_TIMEOUT, () -> delegated.cancel(false));
        delegated.whenCompleteAsync(
                (position, error) -> {
                    if (error == null && Histories.containsPosition(environment.getState(), position)) {
                        finishFenced(List.of(request), state -> Histories.containsPosition(state, position));
                    } else {
                        enqueueRequest(request);
                    }
                },
                controlLoop);
    }

    private void enqueueRequest(Request request) {
        controlLoop.checkInLoop();
        queuedRequests.add(request);
        startRound();
    }

    private void startRound() {
        queuedRequests.removeIf(request -> request.result.isDone());
        if (queuedRequests.isEmpty() || runningRoundCount >= MAX_CONCURRENT_ROUND_COUNT) {
            return;
        }
        List<Request> requests = queuedRequests;
        queuedRequests = new ArrayList<>();
        runningRoundCount++;
        FenceRound round = new FenceRound(environment, controlLoop, rules, false);
        requests.forEach(request -> request.awaitedNames = round::listAwaitedNodes);
        runRound(round).whenComplete((_, error) -> {
            runningRoundCount--;
            try {
                if (error == null) {
                    finishFenced(requests, round::isSatisfiedBy);
                } else {
                    requests.forEach(this::retryRequest);
                }
            } catch (CorruptBlobException _) {
                requests.forEach(this::retryRequest);
            }
            startRound();
        });
    }

    /** @param isFenced whether a state has every commit that was acknowledged before requests */
    private void finishFenced(List<Request> requests, Predicate<MetadataState> isFenced) {
        MetadataState state = environment.getState();
        findStablePredecessor(state)
                .filter(isFenced)
                .ifPresent(predecessor -> requests.stream()
                        .filter(request -> predecessor.getVersion() >= request.minVersion)
                        .forEach(request -> request.result.complete(predecessor)));
        Map<Boolean, List<Request>> requestsByReadiness = requests.stream()
                .filter(request -> !request.result.isDone())
                .collect(Collectors.partitioningBy(request -> state.getVersion() >= request.minVersion));
        finishWhenStable(requestsByReadiness.getOrDefault(true, List.of()), state);
        requestsByReadiness.getOrDefault(false, List.of()).forEach(this::catchUpWithSession);
    }

    /** Beside frequent commits the latest state is rarely stable. Returns nothing if it is. */
    private Optional<MetadataState> findStablePredecessor(MetadataState state) {
        StablePositions positions = environment.getStablePositions();
        return positions.isStable(state)
                ? Optional.empty()
                : environment
                        .findEarlierState(positions::isStable)
                        .filter(predecessor -> predecessor.getWitnesses().equals(state.getWitnesses())
                                && Histories.containsPosition(state, predecessor.getPosition()));
    }

    private void finishWhenStable(List<Request> requests, MetadataState state) {
        if (requests.isEmpty() || !rules.contains(FenceRule.READ_WAITS_FOR_STABLE_COMMITS)) {
            requests.forEach(request -> request.result.complete(state));
            return;
        }
        StabilityRound round = new StabilityRound(environment, controlLoop, state);
        requests.forEach(request -> request.awaitedNames = round::listAwaitedNodes);
        round.start()
                .whenComplete((stableState, error) -> requests.forEach(request -> {
                    if (error == null && stableState.getVersion() >= request.minVersion) {
                        request.result.complete(stableState);
                    } else {
                        retryRequest(request);
                    }
                }));
    }

    /** A session may have seen a version that no witness has applied yet, if that holds only bookkeeping. */
    private void catchUpWithSession(Request request) {
        environment
                .catchUpFromCatalog()
                .whenCompleteAsync(
                        (_, error) -> {
                            MetadataState latestState = environment.getState();
                            if (latestState.getVersion() >= request.minVersion) {
                                finishWhenStable(List.of(request), latestState);
                            } else if (error == null) {
                                request.result.completeExceptionally(new NyalaException(
                                        SqlState.INVALID_PARAMETER_VALUE,
                                        "metadata version %d does not exist: the catalog is at version %d"
                                                .formatted(request.minVersion, latestState.getVersion())));
                            } else {
                                retryRequest(request);
                            }
                        },
                        controlLoop);
    }

    private void retryRequest(Request request) {
        completeIfStaleAllowed(request);
        if (++request.failedRoundCount >= MAX_FAILED_ROUND_COUNT) {
            finishUnfenced(request);
        } else if (!request.result.isDone()) {
            controlLoop.schedule(RETRY_DELAY, () -> enqueueRequest(request));
        }
    }

    private List<String> listAwaitedNames(Request request) {
        try {
            return request.awaitedNames.get();
        } catch (CorruptBlobException _) {
            return List.of("the nodes that can replace its corrupt metadata file");
        }
    }

    private void completeIfStaleAllowed(Request request) {
        MetadataState state = environment.getState();
        if (request.allowStale && state.getVersion() >= Math.max(1, request.minVersion)) {
            request.result.complete(state);
        }
    }

    private void finishUnfenced(Request request) {
        completeIfStaleAllowed(request);
        if (environment.isStorageBlocked()) {
            request.result.completeExceptionally(new NyalaException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "this worker cannot apply the current metadata, because the disk of its data directory does not answer")
                    .withHint("Connect to another worker."));
            return;
        }
        MetadataState state = environment.getState();
        request.result.completeExceptionally(
                state.getVersion() < request.minVersion
                        ? new NyalaException(
                                SqlState.CANNOT_CONNECT_NOW,
                                "this worker is at metadata version %d and cannot reach the catalog service to obtain version %d"
                                        .formatted(state.getVersion(), request.minVersion))
                        : new NyalaException(SqlState.CANNOT_CONNECT_NOW, describeWait(listAwaitedNames(request)))
                                .withHint(
                                        "Start those nodes; catalog replicas are named by address. With SET allow_stale_reads = on, a superuser reads the last known metadata."));
    }
}
