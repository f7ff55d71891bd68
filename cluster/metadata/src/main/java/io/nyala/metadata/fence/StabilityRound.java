package io.nyala.metadata.fence;

import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to show that a fenced state has only stable commits, so that a query sees nothing that can disappear. Usually
 * that is known already. Otherwise a majority of the witnesses must fsync the state. A witness can lose it again before
 * the last one has it, so the same processes are then asked a second time. If the witnesses are late, the catalog decides.
 * Confined to the control loop.
 */
final class StabilityRound {
    private static final Duration CATALOG_READ_INTERVAL = Duration.ofMillis(300);

    private final CompletableFuture<MetadataState> result = new CompletableFuture<>();
    private final FenceEnvironment environment;
    private final ControlLoop controlLoop;
    private final MetadataState state;
    private final Map<String, Long> incarnationsByHolder = new LinkedHashMap<>();
    private final Set<String> failedNames = new HashSet<>();
    private boolean repeating;
    private boolean witnessesFailed;
    private boolean readingCatalog;

    /** @param state has every commit that was acknowledged before the query arrived */
    StabilityRound(FenceEnvironment environment, ControlLoop controlLoop, MetadataState state) {
        this.environment = environment;
        this.controlLoop = controlLoop;
        this.state = state;
    }

    /** Completes on the control loop with state, or with an earlier one that also has every acknowledged commit. */
    CompletableFuture<MetadataState> start() {
        if (!completeIfStable()) {
            Registration timer = controlLoop.scheduleRepeating(CATALOG_READ_INTERVAL, this::readCatalog);
            result.whenComplete((_, _) -> timer.close());
            listWitnesses()
                    .forEach(name -> environment
                            .confirmPosition(name, state.getPosition())
                            .whenCompleteAsync((incarnation, _) -> handleConfirmation(name, incarnation), controlLoop));
            checkWitnessesRemain();
        }
        return result;
    }

    /** Returns the witnesses that have not confirmed the state. */
    List<String> listAwaitedNodes() {
        return listWitnesses().stream()
                .filter(name -> !incarnationsByHolder.containsKey(name))
                .toList();
    }

    private boolean completeIfStable() {
        controlLoop.checkInLoop();
        if (!result.isDone() && environment.getStablePositions().isStable(state)) {
            result.complete(state);
        }
        return result.isDone();
    }

    private List<String> listWitnesses() {
        WitnessSet witnesses = state.getWitnesses();
        return Stream.concat(witnesses.names().stream(), witnesses.previousNames().stream())
                .distinct()
                .toList();
    }

    private void handleConfirmation(String name, @Nullable Long incarnation) {
        if (completeIfStable() || repeating) {
            return;
        }
        if (incarnation == null) {
            failedNames.add(name);
            checkWitnessesRemain();
        } else {
            incarnationsByHolder.put(name, incarnation);
            if (hasMajorities(incarnationsByHolder::containsKey)) {
                repeatConfirmations();
            }
        }
    }

    private void repeatConfirmations() {
        repeating = true;
        List<CompletableFuture<Boolean>> confirmations = incarnationsByHolder.entrySet().stream()
                .map(holder -> environment
                        .confirmPosition(holder.getKey(), state.getPosition())
                        .handle((incarnation, _) -> holder.getValue().equals(incarnation)))
                .toList();
        CompletableFuture.allOf(confirmations.toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(
                        () -> {
                            if (confirmations.stream().allMatch(CompletableFuture::join)) {
                                environment.getStablePositions().recordPosition(state.getPosition());
                                result.complete(state);
                            } else {
                                witnessesFailed = true;
                                readCatalog();
                            }
                        },
                        controlLoop);
    }

    private boolean hasMajorities(Predicate<String> isHolder) {
        WitnessSet witnesses = state.getWitnesses();
        Predicate<List<String>> hasMajority =
                names -> names.stream().filter(isHolder).count() >= WitnessSet.getMajority(names);
        return hasMajority.test(witnesses.names())
                && (witnesses.previousNames().isEmpty() || hasMajority.test(witnesses.previousNames()));
    }

    private void checkWitnessesRemain() {
        if (!hasMajorities(name -> !failedNames.contains(name))) {
            witnessesFailed = true;
            readCatalog();
        }
    }

    private void readCatalog() {
        if (completeIfStable() || readingCatalog) {
            return;
        }
        readingCatalog = true;
        environment
                .readStableState(state)
                .whenCompleteAsync(
                        (stableState, error) -> {
                            readingCatalog = false;
                            if (error == null) {
                                result.complete(stableState);
                            } else if (!completeIfStable() && witnessesFailed) {
                                result.completeExceptionally(error);
                            }
                        },
                        controlLoop);
    }
}
