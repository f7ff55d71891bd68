package io.nyala.catalog.witness;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.common.NyalaException;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.state.MetadataState;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The catalog's half of the visibility fence: decides when enough witnesses have a commit. That is a majority of the
 * set, and of the previous set for a change of the set. A removed witness counts like any other, because it may run
 * behind a partition and answer polls. Confined to the control loop.
 */
public final class SyncTracker {
    private final CatalogStore store;
    private final WorkerRegistry workers;
    private final ReportValidator validator;
    private final Set<FenceRule> rules;
    private final OverrideTracker overrides;
    private final NavigableMap<Long, CompletableFuture<Void>> waitersByVersion = new TreeMap<>();
    private CompletableFuture<Void> nextOutage = new CompletableFuture<>();
    private long visibleVersion;

    public SyncTracker(CatalogRuntime runtime, WorkerRegistry workers, ReportValidator validator) {
        this.store = runtime.store();
        this.overrides = new OverrideTracker(runtime, workers);
        this.workers = workers;
        this.validator = validator;
        this.rules = runtime.rules();
    }

    /** Completes once every later query on every coordinator sees version. */
    public CompletableFuture<Void> waitUntilVisible(long version) {
        CompletableFuture<Void> waiter = waitersByVersion.computeIfAbsent(version, _ -> new CompletableFuture<>());
        releaseWaiters();
        return waiter;
    }

    /** Completes as waitUntilVisible does, or once findBlockingWitnesses is not empty. */
    public CompletableFuture<Void> waitUntilVisibleOrBlocked(long version) {
        CompletableFuture<Void> waiter = nextOutage.acceptEither(waitUntilVisible(version), _ -> {});
        checkForOutage();
        return waiter;
    }

    /** Call at every tick. */
    public void checkForOutage() {
        if (!findBlockingWitnesses(store.getState()).isEmpty()) {
            CompletableFuture<Void> outage = nextOutage;
            nextOutage = new CompletableFuture<>();
            outage.complete(null);
        }
    }

    /** Returns the unresponsive witnesses if they keep a sync commit from being acknowledged, and else an empty list. */
    public List<String> findBlockingWitnesses(MetadataState state) {
        WitnessSet witnesses = state.getWitnesses();
        return Stream.of(witnesses.names(), witnesses.previousNames())
                .flatMap(names -> {
                    List<String> silentNames = names.stream()
                            .filter(name -> !workers.isResponsive(name) && !isAssumedToApply(state, name))
                            .toList();
                    return names.size() - silentNames.size() < WitnessSet.getMajority(names)
                            ? silentNames.stream()
                            : Stream.empty();
                })
                .distinct()
                .toList();
    }

    /** Whether the responsive witnesses suffice for {@link #isChangeApplied}. */
    boolean canApplyChange(MetadataState state) {
        List<String> blockingNames = findBlockingWitnesses(state);
        return blockingNames.isEmpty()
                || (blockingNames.stream().allMatch(name -> isPoweredOff(state, name))
                        && findOverrideObstacle().isEmpty());
    }

    /** Returns why the witnesses cannot be replaced without their majority, even if they are powered off. */
    public Optional<String> findOverrideObstacle() {
        return overrides.findObstacle(store.getState());
    }

    /** Whether a majority of the previous witnesses, or all that are not powered off and an OverrideQuorum, have applied the change of the set. */
    boolean isChangeApplied(MetadataState state) {
        WitnessSet witnesses = state.getWitnesses();
        Predicate<String> holdsChange = name -> getDurableVersion(state, name) >= witnesses.sinceVersion();
        return witnesses.previousNames().isEmpty()
                || getQuorumVersion(state, witnesses.previousNames()) >= witnesses.sinceVersion()
                || (witnesses.previousNames().stream().allMatch(holdsChange.or(name -> isPoweredOff(state, name)))
                        && overrides.isHeldByQuorum(state, holdsChange))
                || !rules.contains(FenceRule.OLD_SET_CONFIRMS_CHANGE);
    }

    /** Call after every report, tick and version. */
    public void releaseWaiters() {
        while (!waitersByVersion.isEmpty() && waitersByVersion.firstKey() <= getVisibleVersion()) {
            waitersByVersion.pollFirstEntry().getValue().complete(null);
        }
    }

    /** Returns the highest version that enough witnesses have, and that a recovery therefore keeps. */
    public long getVisibleVersion() {
        MetadataState state = store.getState();
        WitnessSet witnesses = state.getWitnesses();
        long versionBeforeChange =
                Math.min(witnesses.sinceVersion() - 1, getQuorumVersion(state, witnesses.previousNames()));
        visibleVersion = Math.max(visibleVersion, versionBeforeChange);
        if (!rules.contains(FenceRule.MAJORITY_APPLIES_COMMIT)) {
            visibleVersion = state.getVersion();
        } else if (isChangeApplied(state)) {
            long version = getQuorumVersion(state, witnesses.names());
            // A witness that has applied its appointment reveals it; one that has not may follow another history.
            visibleVersion = Math.max(visibleVersion, version >= witnesses.sinceVersion() ? version : 0);
        }
        return visibleVersion;
    }

    public void failWaiters(NyalaException error) {
        waitersByVersion.values().forEach(waiter -> waiter.completeExceptionally(error));
        waitersByVersion.clear();
    }

    private boolean isPoweredOff(MetadataState state, String name) {
        return workers.isPoweredOff(name)
                || (!rules.contains(FenceRule.REMOVED_WITNESS_MAY_RUN)
                        && isRemoved(state, name)
                        && workers.isLost(name));
    }

    private long getQuorumVersion(MetadataState state, List<String> names) {
        long[] versions = names.stream()
                .mapToLong(name -> getDurableVersion(state, name))
                .sorted()
                .toArray();
        return names.isEmpty() ? 0 : versions[names.size() - WitnessSet.getMajority(names)];
    }

    private long getDurableVersion(MetadataState state, String name) {
        if (isAssumedToApply(state, name)) {
            return state.getVersion();
        }
        WorkerRegistry.Worker worker = workers.findWorker(name);
        return worker != null
                        && validator.isValid(worker.report())
                        && Histories.containsPosition(state, worker.report().getDurable())
                ? worker.report().getDurable().getVersion()
                : 0;
    }

    private boolean isAssumedToApply(MetadataState state, String name) {
        return !rules.contains(FenceRule.REMOVED_WITNESS_APPLIES_NOTHING) && isRemoved(state, name);
    }

    private static boolean isRemoved(MetadataState state, String name) {
        return state.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED;
    }
}
