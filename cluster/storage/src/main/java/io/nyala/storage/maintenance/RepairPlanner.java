package io.nyala.storage.maintenance;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.RestoredState;
import io.nyala.storage.transfer.ReplicaPlacement;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which replica sets should change their workers. It does no I/O, and its caller supplies the time. */
final class RepairPlanner {
    /** A worker with less than this share of the mean volume takes over replica sets. */
    private static final double BALANCE_THRESHOLD = 0.7;

    /** Sets without a member are placed once no worker has appeared for this long, so that the first ones do not get them all. */
    private static final long SETTLE_NANOS = Duration.ofSeconds(3).toNanos();

    /**
     * @param workerNames the set's workers after the move
     * @param split is present if the set is too large to move. It replaces the move, and the next plan moves the new set.
     */
    record Move(ReplicaSet set, List<String> workerNames, Optional<Change.SplitReplicaSet> split) {
        Move(ReplicaSet set, List<String> workerNames) {
            this(set, workerNames, Optional.empty());
        }

        List<String> getAddedNames() {
            return workerNames.stream()
                    .filter(name -> !set.workerNames().contains(name))
                    .toList();
        }

        /** Returns the workers that must verify the files: the new members, or without any the remaining ones that run. */
        List<String> listTargetNames(MembershipView view) {
            return getAddedNames().isEmpty()
                    ? workerNames.stream().filter(view::isAlive).toList()
                    : getAddedNames();
        }
    }

    private final String localName;
    private final long repairDelayNanos;
    private final AbsenceTracker absences;
    private long nextBalanceNanos;
    private int availableCount;
    private long availableCountNanos;
    private @Nullable MetadataSnapshot searchedSnapshot;
    private List<ReplicaSet> localSets = List.of();

    RepairPlanner(String localName, Duration repairDelay, long nowNanos) {
        this.localName = localName;
        absences = new AbsenceTracker(repairDelay);
        repairDelayNanos = repairDelay.toNanos();
        nextBalanceNanos = nowNanos + repairDelayNanos;
    }

    /**
     * Returns the moves that this worker has to carry out: those of the sets whose first live member it is, and
     * its share of the sets that have only removed members, or a backup and no live member.
     *
     * @param failedNames workers that could not take copies recently
     */
    List<Move> planRepairs(MetadataSnapshot snapshot, MembershipView view, Set<String> failedNames, long nowNanos) {
        List<Move> moves = new ArrayList<>();
        ReplicaPlacement placement = null;
        absences.forgetPresentWorkers(view);
        if (view.getAvailableWorkers().size() != availableCount) {
            availableCount = view.getAvailableWorkers().size();
            availableCountNanos = nowNanos;
        }
        for (ReplicaSet set : findLocalSets(snapshot)) {
            List<String> keptNames = absences.listKeptWorkers(set.workerNames(), snapshot, view, nowNanos);
            if (keptNames.size()
                            < Math.max(
                                    ReplicaPlacement.REPLICA_COUNT,
                                    set.workerNames().size())
                    && isLeader(snapshot, view, set, nowNanos)) {
                placement = placement == null ? new ReplicaPlacement(view, snapshot) : placement;
                List<String> workerNames = chooseMembers(snapshot, view, placement, set, keptNames, failedNames);
                if (!workerNames.equals(set.workerNames())) {
                    moves.add(new Move(set, workerNames));
                }
            }
        }
        return moves;
    }

    /**
     * Returns at most one move into a further rack, or toward an underfilled worker. Only the first worker plans these,
     * once per repair delay, and only while every worker is running.
     */
    Optional<Move> planBalancing(
            MetadataSnapshot snapshot, MembershipView view, Supplier<Int2LongMap> setSizes, long nowNanos) {
        if (nowNanos - nextBalanceNanos < 0) {
            return Optional.empty();
        }
        List<WorkerInfo> workers = view.getWorkers().stream()
                .filter(worker -> snapshot.getWorkerLifecycle(worker.name()) == WorkerLifecycle.ACTIVE)
                .toList();
        boolean mayBalance = !workers.isEmpty()
                && workers.getFirst().name().equals(localName)
                && workers.stream().allMatch(WorkerInfo::isAvailable);
        Optional<Move> move = Optional.empty();
        if (mayBalance) {
            Int2LongMap bytesBySetId = setSizes.get();
            move = findRackMove(snapshot, view, bytesBySetId)
                    .or(() -> findBalancingMove(snapshot, view, workers, bytesBySetId));
        }
        nextBalanceNanos = move.isPresent() ? nowNanos : nowNanos + repairDelayNanos;
        return move;
    }

    /** An idle worker plans every second, so it searches the sets only when the snapshot has changed. */
    private List<ReplicaSet> findLocalSets(MetadataSnapshot snapshot) {
        if (snapshot != searchedSnapshot) {
            searchedSnapshot = snapshot;
            localSets = snapshot.getReplicaSets().stream()
                    .filter(set -> set.workerNames().contains(localName)
                            || hasNoMember(snapshot, set)
                            || RestoredState.needsBackup(set))
                    .toList();
        }
        return localSets;
    }

    /** A lost or draining member stays for as long as it has no replacement: a lost one may yet return. */
    static List<String> chooseMembers(
            MetadataSnapshot snapshot,
            MembershipView view,
            ReplicaPlacement placement,
            ReplicaSet set,
            List<String> keptNames,
            Set<String> failedNames) {
        List<String> workerNames = new ArrayList<>(keptNames);
        // Sets that lose the same worker choose different replacements, which then copy in parallel.
        long startIndex = HashCommon.murmurHash3(set.id());
        placement.chooseWorkers(startIndex, keptNames, failedNames).stream()
                .filter(view::isAlive)
                .forEach(workerNames::add);
        for (String name : set.workerNames()) {
            if (workerNames.size() < placement.getTargetCount()
                    && !workerNames.contains(name)
                    && snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED) {
                workerNames.add(name);
            }
        }
        return workerNames.stream().sorted().toList();
    }

    /** A set that was formed while a rack was down has several members in one rack. */
    private static Optional<Move> findRackMove(
            MetadataSnapshot snapshot, MembershipView view, Int2LongMap bytesBySetId) {
        ReplicaPlacement placement = new ReplicaPlacement(view, snapshot);
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            long rackCount = countRacks(view, set.workerNames());
            if (bytesBySetId.get(set.id()) == 0
                    || rackCount >= set.workerNames().size()
                    || set.workerNames().size() > ReplicaPlacement.REPLICA_COUNT) {
                continue;
            }
            for (String sourceName : set.workerNames()) {
                List<String> names = new ArrayList<>(set.workerNames());
                names.remove(sourceName);
                names.addAll(placement.chooseWorkers(HashCommon.murmurHash3(set.id()), names, Set.of()));
                if (countRacks(view, names) > rackCount) {
                    return Optional.of(new Move(set, names.stream().sorted().toList()));
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<Move> findBalancingMove(
            MetadataSnapshot snapshot, MembershipView view, List<WorkerInfo> workers, Int2LongMap bytesBySetId) {
        Map<String, Long> bytesByWorker = new TreeMap<>();
        workers.forEach(worker -> bytesByWorker.put(worker.name(), 0L));
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            set.workerNames()
                    .forEach(
                            name -> bytesByWorker.computeIfPresent(name, (_, sum) -> sum + bytesBySetId.get(set.id())));
        }
        double meanBytes = bytesByWorker.values().stream()
                .mapToLong(Long::longValue)
                .average()
                .orElseThrow();
        Map.Entry<String, Long> target = bytesByWorker.entrySet().stream()
                .min(Map.Entry.comparingByValue())
                .orElseThrow();
        Move bestMove = null;
        double bestGain = 0;
        Move oversizedMove = null;
        long splitBytes = 0;
        for (ReplicaSet set :
                target.getValue() < BALANCE_THRESHOLD * meanBytes ? snapshot.getReplicaSets() : List.<ReplicaSet>of()) {
            if (set.workerNames().contains(target.getKey())
                    || !bytesByWorker.keySet().containsAll(set.workerNames())) {
                continue;
            }
            for (String sourceName : set.workerNames()) {
                long setBytes = bytesBySetId.get(set.id());
                // Positive only if the two volumes end up clearly closer, so that no set moves back and forth.
                long excessBytes = bytesByWorker.getOrDefault(sourceName, 0L) - target.getValue();
                double gain = setBytes * (excessBytes - 1.5 * setBytes);
                List<String> workerNames = set.workerNames().stream()
                        .map(name -> name.equals(sourceName) ? target.getKey() : name)
                        .sorted()
                        .toList();
                boolean isBetterMove = gain > bestGain;
                // A third of the excess has the highest gain.
                boolean isBetterSplit = gain <= 0 && setBytes > 0 && excessBytes / 3 > splitBytes;
                if ((!isBetterMove && !isBetterSplit)
                        || countRacks(view, workerNames) < countRacks(view, set.workerNames())) {
                    continue;
                }
                if (isBetterMove) {
                    bestGain = gain;
                    bestMove = new Move(set, workerNames);
                } else {
                    splitBytes = excessBytes / 3;
                    oversizedMove = new Move(set, workerNames);
                }
            }
        }
        if (bestMove != null || oversizedMove == null) {
            return Optional.ofNullable(bestMove);
        }
        ReplicaSet set = oversizedMove.set;
        Optional<Change.SplitReplicaSet> split =
                SplitPlanner.planSplit(snapshot, set.id(), (double) splitBytes / bytesBySetId.get(set.id()));
        return split.isEmpty() ? Optional.empty() : Optional.of(new Move(set, oversizedMove.workerNames, split));
    }

    private static long countRacks(MembershipView view, List<String> workerNames) {
        return view.getWorkers().stream()
                .filter(worker -> workerNames.contains(worker.name()))
                .map(WorkerInfo::rack)
                .distinct()
                .count();
    }

    private static boolean hasNoMember(MetadataSnapshot snapshot, ReplicaSet set) {
        return set.workerNames().stream()
                .allMatch(name -> snapshot.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED);
    }

    private boolean isLeader(MetadataSnapshot snapshot, MembershipView view, ReplicaSet set, long nowNanos) {
        if (hasNoMember(snapshot, set)
                || (RestoredState.needsBackup(set) && set.workerNames().stream().noneMatch(view::isAlive))) {
            return availableCount > 0
                    && nowNanos - availableCountNanos >= SETTLE_NANOS
                    && view.getAvailableWorkers()
                            .get(set.id() % availableCount)
                            .name()
                            .equals(localName);
        }
        return set.workerNames().stream()
                .filter(name -> view.isAlive(name) && snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED)
                .findFirst()
                .equals(Optional.of(localName));
    }
}
