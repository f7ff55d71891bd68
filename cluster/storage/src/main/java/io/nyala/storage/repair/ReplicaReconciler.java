package io.nyala.storage.repair;

import io.nyala.common.ErrorKind;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.health.MembershipView;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.storage.proto.TaskStatus;
import io.nyala.storage.references.AnnouncedFiles;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives replica sets the members that they should have, for files of every FileState. New members first copy every file of
 * a set, and only then does the set change. One thread calls moveReplicaSets.
 */
public final class ReplicaReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);
    private static final int CONCURRENT_MOVE_COUNT = 64;

    /** Leaves room for repairs. */
    private static final int CONCURRENT_BALANCING_COUNT = 48;

    private static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

    private record Attempt(Move move, TaskProgress progress) {}

    private record Failure(TaskProgress progress, long timeNanos) {}

    private record Outcome(int setId, boolean hasFailed) {}

    public final LongAdder movedSetCount = new LongAdder();

    private final ClusterServices services;
    private final ReplicaCopier copier;
    private final Supplier<MembershipView> repairView;
    private final ReplicaSetStore store;
    private final MonotonicClock clock;
    private final Map<String, Long> workerFailureNanos = new ConcurrentHashMap<>();
    private final Map<Integer, Attempt> attemptsBySetId = new ConcurrentHashMap<>();
    private final Map<Integer, Failure> failuresBySetId = new ConcurrentHashMap<>();
    private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();

    /** The targets that have failed in the repair of a set. They are tried again only when no other is left. */
    private final Map<Integer, Set<String>> failedTargetsBySetId = new ConcurrentHashMap<>();

    private ReplicaReconciler(
            ClusterServices services,
            ReplicaCopier copier,
            Supplier<MembershipView> repairView,
            ReplicaSetStore store,
            MonotonicClock clock) {
        this.repairView = repairView;
        this.clock = clock;
        this.services = services;
        this.copier = copier;
        this.store = store;
    }

    public static ReplicaReconciler forCommittedFiles(
            ClusterServices services,
            ReplicaCopier copier,
            Supplier<MembershipView> repairView,
            Predicate<String> isCutOff,
            Duration repairDelay,
            MonotonicClock clock) {
        RepairPlanner planner = new RepairPlanner(services.getLocalName(), repairDelay);
        planner.setCutOffTest(isCutOff);
        BalancePlanner balancer =
                new BalancePlanner(services.getLocalName(), services.fileIndex(), repairDelay, clock.getNanos());
        balancer.setCutOffTest(isCutOff);
        return new ReplicaReconciler(
                services, copier, repairView, new CommittedSets(services, copier, planner, balancer), clock);
    }

    public static ReplicaReconciler forTemporaryTables(
            ClusterServices services,
            ReplicaCopier copier,
            AnnouncedFiles files,
            Supplier<MembershipView> repairView,
            Duration repairDelay) {
        return new ReplicaReconciler(
                services,
                copier,
                repairView,
                new TemporarySets(services, copier, files, repairDelay),
                MonotonicClock.SYSTEM);
    }

    /** Returns the running moves, and those that wait for a retry. Thread-safe. */
    public Stream<TaskStatus> streamTasks() {
        return Stream.concat(
                        attemptsBySetId.values().stream().map(Attempt::progress),
                        failuresBySetId.values().stream().map(Failure::progress))
                .distinct()
                .map(TaskProgress::getStatus);
    }

    /** Runs moves concurrently until none is due. It plans again when one ends, and every second, so a long move delays no other. */
    public void moveReplicaSets() {
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            for (startDueMoves(executor); !attemptsBySetId.isEmpty(); startDueMoves(executor)) {
                for (Outcome outcome = outcomes.poll(1, TimeUnit.SECONDS); outcome != null; outcome = outcomes.poll()) {
                    if (outcome.hasFailed) {
                        TaskProgress progress = Objects.requireNonNull(attemptsBySetId.get(outcome.setId)).progress;
                        failuresBySetId.put(outcome.setId, new Failure(progress, clock.getNanos()));
                    }
                    attemptsBySetId.remove(outcome.setId);
                }
            }
        } catch (InterruptedException e) {
            executor.shutdownNow();
            Thread.currentThread().interrupt();
        } finally {
            executor.shutdown();
        }
    }

    private void startDueMoves(Executor executor) {
        long nowNanos = clock.getNanos();
        failuresBySetId.values().removeIf(failure -> nowNanos - failure.timeNanos > RETRY_NANOS);
        workerFailureNanos.values().removeIf(failureNanos -> nowNanos - failureNanos > 3 * RETRY_NANOS);
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        MembershipView view = repairView.get();
        Set<Integer> pendingSetIds = new HashSet<>(attemptsBySetId.keySet());
        pendingSetIds.addAll(failuresBySetId.keySet());
        for (Move move :
                store.planRepairs(snapshot, view, Set.copyOf(pendingSetIds), this::listFailedTargets, nowNanos)) {
            pendingSetIds.add(move.set().id());
            if (attemptsBySetId.size() < CONCURRENT_MOVE_COUNT) {
                startMove(move, true, executor);
            }
        }
        failedTargetsBySetId.keySet().retainAll(pendingSetIds);
        store.excludeFromBalancing(failuresBySetId.keySet(), workerFailureNanos.keySet());
        while (attemptsBySetId.size() < CONCURRENT_BALANCING_COUNT) {
            Optional<Move> move = store.planBalancing(
                    snapshot,
                    view,
                    attemptsBySetId.values().stream().map(Attempt::move).toList(),
                    nowNanos);
            if (move.isEmpty()) {
                return;
            }
            startMove(move.get(), false, executor);
        }
    }

    private void startMove(Move move, boolean isRepair, Executor executor) {
        TaskProgress progress = new TaskProgress(isRepair ? "repair" : "balancing", move.describeChange(), clock);
        attemptsBySetId.put(move.set().id(), new Attempt(move, progress));
        executor.execute(() -> {
            boolean hasFailed = true;
            try {
                SetMover mover = new SetMover(
                        services,
                        copier,
                        repairView,
                        store,
                        move,
                        progress,
                        name -> recordFailedTarget(move.set().id(), name));
                if (!mover.trySplitSet(isRepair) && mover.runMove()) {
                    movedSetCount.increment();
                }
                hasFailed = false;
            } catch (RuntimeException | Error e) {
                NyalaException error = NyalaException.from(e);
                progress.setError(String.valueOf(error.getMessage()));
                LOG.atWarn()
                        .setCause(error.hasKind(ErrorKind.BUG) ? error : null)
                        .log(
                                "Could not move replica set {} to {}; will retry: {}",
                                move.set().workerNames(),
                                move.workerNames(),
                                error.getMessage());
            } finally {
                outcomes.add(new Outcome(move.set().id(), hasFailed));
            }
        });
    }

    private Set<String> listFailedTargets(int setId) {
        Set<String> names = new HashSet<>(workerFailureNanos.keySet());
        names.addAll(failedTargetsBySetId.getOrDefault(setId, Set.of()));
        return names;
    }

    private void recordFailedTarget(int setId, String targetName) {
        workerFailureNanos.put(targetName, clock.getNanos());
        failedTargetsBySetId
                .computeIfAbsent(setId, _ -> ConcurrentHashMap.newKeySet())
                .add(targetName);
    }
}
