package io.nyala.metadata.fence;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to bring the local state up to every sync commit that was acknowledged before the attempt began. It ends
 * when the replies that the local state contains satisfy the RecoveryRule. It also reads the catalog if the witnesses
 * are late or cannot suffice. Confined to the control loop.
 */
final class FenceRound {
    private static final Duration CATALOG_READ_DELAY = Duration.ofMillis(300);

    final CompletableFuture<Void> result = new CompletableFuture<>();
    private final FenceEnvironment environment;
    private final ControlLoop controlLoop;
    private final Set<FenceRule> rules;
    private final boolean recovering;
    private final MetadataState firstState;
    private final Set<String> polledNames = new HashSet<>();
    private final Set<String> pendingNames = new HashSet<>();
    private final Map<String, WitnessReply> replies = new HashMap<>();
    private boolean catchingUp;
    private boolean catalogReadStarted;
    private boolean catalogReadFailed;

    FenceRound(FenceEnvironment environment, ControlLoop controlLoop, Set<FenceRule> rules, boolean recovering) {
        this.environment = environment;
        this.controlLoop = controlLoop;
        this.rules = rules;
        this.recovering = recovering;
        this.firstState = environment.getState();
    }

    /** The result completes on the control loop. */
    CompletableFuture<Void> start() {
        Registration timer = controlLoop.schedule(CATALOG_READ_DELAY, this::readCatalog);
        result.whenComplete((_, _) -> timer.close());
        evaluateReplies();
        return result;
    }

    /** Returns the nodes whose answers this round lacks. */
    List<String> listAwaitedNodes() {
        MetadataState state = environment.getState();
        return findAwaitedNodes(state, position -> Histories.containsPosition(state, position), Set.of());
    }

    /** Whether the replies prove that state has every sync commit that was acknowledged before this round. */
    boolean isSatisfiedBy(MetadataState state) {
        return !replies.isEmpty()
                && findAwaitedNodes(state, position -> Histories.containsPosition(state, position), Set.of())
                        .isEmpty();
    }

    /** A round that never ended would count as running for good. A later one finds the copy of a corrupt file. */
    private void evaluateReplies() {
        try {
            advanceRound();
        } catch (CorruptBlobException e) {
            result.completeExceptionally(e);
        }
    }

    private void advanceRound() {
        controlLoop.checkInLoop();
        if (result.isDone()) {
            return;
        }
        MetadataState state = environment.getState();
        getWitnesses(state).names().forEach(this::pollWitness);
        getWitnesses(state).previousNames().forEach(this::pollWitness);
        if (replies.values().stream().anyMatch(reply -> !reply.getCaughtUp() || reply.getPaused())) {
            getStandbys(state).listHolders(getWitnesses(state)).forEach(this::pollWitness);
            getStandbys(state).listPreviousHolders(getWitnesses(state)).forEach(this::pollWitness);
        }
        if (!pendingNames.isEmpty()
                && polledNames.size() - pendingNames.size()
                        < WitnessSet.getReadQuorum(getWitnesses(state).names())) {
            return;
        }
        if (isSatisfiedBy(state)) {
            result.complete(null);
            return;
        }
        if (catchingUp) {
            return;
        }
        Predicate<LogPosition> isContained = position -> Histories.containsPosition(state, position);
        Predicate<LogPosition> isReachable =
                isContained.or(position -> Histories.ORDER.compare(position, state.getPosition()) > 0);
        String highestName = replies.keySet().stream()
                .filter(name -> isReachable.and(isContained.negate()).test(getPosition(name)))
                .max(Comparator.comparing(this::getPosition, Histories.ORDER))
                .orElse(null);
        boolean maySucceed = findAwaitedNodes(state, isReachable, pendingNames).isEmpty();
        // If this set cannot suffice, the state of a witness that is ahead may name another one.
        if (highestName != null
                && (!maySucceed
                        || findAwaitedNodes(state, isReachable, Set.of()).isEmpty())) {
            catchUp(highestName);
        } else if (!maySucceed) {
            readCatalog();
            if (catalogReadFailed && pendingNames.isEmpty()) {
                result.completeExceptionally(
                        new NyalaException(SqlState.CANNOT_CONNECT_NOW, "the fence has no evidence"));
            }
        }
    }

    private WitnessSet getWitnesses(MetadataState state) {
        return selectPolledState(state).getWitnesses();
    }

    private Standbys getStandbys(MetadataState state) {
        return Standbys.readFrom(selectPolledState(state));
    }

    private MetadataState selectPolledState(MetadataState state) {
        return rules.contains(FenceRule.REPEAT_POLL_ON_NEW_SET) ? state : firstState;
    }

    private LogPosition getPosition(String name) {
        return replies.getOrDefault(name, WitnessReply.getDefaultInstance()).getPosition();
    }

    /**
     * @param isAccepted selects the replies that count
     * @param assumedNames the witnesses that are assumed to answer as CONTINUOUS
     */
    private List<String> findAwaitedNodes(
            MetadataState state, Predicate<LogPosition> isAccepted, Set<String> assumedNames) {
        Function<String, RecoveryState> witnessStates = name -> {
            WitnessReply reply = replies.get(name);
            if (state.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED) {
                return RecoveryState.SILENT;
            } else if (reply == null || !isAccepted.test(reply.getPosition())) {
                return assumedNames.contains(name) ? RecoveryState.CONTINUOUS : RecoveryState.SILENT;
            }
            return RecoveryState.fromAnswer(
                    reply.getCaughtUp() || !rules.contains(FenceRule.CATCH_UP_AFTER_RESTART), reply.getEmptyDisk());
        };
        WitnessSet witnesses = getWitnesses(state);
        List<String> silentNames = witnesses.names().stream()
                .filter(name -> witnessStates.apply(name) == RecoveryState.SILENT)
                .toList();
        if (silentNames.isEmpty() && !replies.isEmpty() && !rules.contains(FenceRule.FENCE_COUNTS_SILENT_REPLICAS)) {
            return List.of();
        }
        List<String> awaitedNames = RecoveryRule.findAwaitedNodes(
                environment.getReplicaStates(), witnesses, getStandbys(state), witnessStates, rules);
        // Witnesses that were all paused may have been replaced as powered off meanwhile, and then hold no later
        // commit.
        boolean allWerePaused = witnesses.names().stream()
                .allMatch(name -> silentNames.contains(name)
                        || replies.getOrDefault(name, WitnessReply.getDefaultInstance())
                                .getPaused());
        if (!awaitedNames.isEmpty() || !allWerePaused || silentNames.isEmpty()) {
            return awaitedNames;
        }
        List<String> holderNames = getStandbys(state).listHolders(witnesses);
        List<String> silentHolderNames = holderNames.stream()
                .filter(name -> witnessStates.apply(name) == RecoveryState.SILENT)
                .toList();
        int replicaCount = environment.getReplicaStates().size();
        return OverrideQuorum.computeQuorum(replicaCount, holderNames.size())
                        .isReachedBy(replicaCount, silentHolderNames.size())
                ? silentHolderNames
                : List.of();
    }

    private void pollWitness(String name) {
        if (polledNames.add(name)) {
            pendingNames.add(name);
            environment
                    .pollWitness(name, recovering)
                    .whenCompleteAsync((reply, _) -> handleReply(name, reply), controlLoop);
        }
    }

    private void handleReply(String name, @Nullable WitnessReply reply) {
        pendingNames.remove(name);
        if (reply != null) {
            replies.put(name, reply);
        }
        evaluateReplies();
    }

    private void catchUp(String name) {
        catchingUp = true;
        environment
                .catchUpFromWitness(name, getPosition(name))
                .whenCompleteAsync(
                        (_, _) -> {
                            catchingUp = false;
                            if (!Histories.containsPosition(environment.getState(), getPosition(name))) {
                                replies.remove(name);
                            }
                            evaluateReplies();
                        },
                        controlLoop);
    }

    private void readCatalog() {
        if (catalogReadStarted) {
            return;
        }
        catalogReadStarted = true;
        environment
                .catchUpFromCatalog()
                .whenCompleteAsync(
                        (_, error) -> {
                            if (error == null) {
                                result.complete(null);
                            }
                            catalogReadFailed = true;
                            evaluateReplies();
                        },
                        controlLoop);
    }
}
