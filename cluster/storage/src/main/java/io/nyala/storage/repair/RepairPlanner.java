package io.nyala.storage.repair;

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
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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

        /** Returns the workers that must verify the files: the new members, and if the set shrinks or is restored all that run. */
        List<String> listTargetNames(MembershipView view) {
            boolean includesAll = workerNames.size() < set.workerNames().size() || RestoredState.needsBackup(set);
            return workerNames.stream()
                    .filter(name -> !set.workerNames().contains(name) || (includesAll && view.isAlive(name)))
                    .toList();
        }
    }

    private final String localName;
    private final long repairDelayNanos;
    private final AbsenceTracker absences;

    /** The sets and targets of the moves that have failed in the current round of balancing. */
    private final Set<Integer> skippedSetIds = new HashSet<>();

    private final Set<String> skippedTargetNames = new HashSet<>();
    private final Set<Integer> unsplittableSetIds = new HashSet<>();
    private long nextBalanceNanos;
    private int availableCount;
    private long availableCountNanos;
    private @Nullable MetadataSnapshot searchedSnapshot;
    private Set<String> failedDiskNames = Set.of();
    private List<ReplicaSet> localSets = List.of();

    RepairPlanner(String localName, Duration repairDelay, long nowNanos) {
        this.localName = localName;
        absences = new AbsenceTracker(repairDelay);
        repairDelayNanos = repairDelay.toNanos();
        nextBalanceNanos = nowNanos + repairDelayNanos;
    }

    /** @param workerNames the workers that run and supply files, although the view for repair marks them dead */
    void setFailedDisks(Set<String> workerNames) {
        if (!workerNames.equals(failedDiskNames)) {
            failedDiskNames = workerNames;
            searchedSnapshot = null;
        }
    }

    /** Until a round of balancing has ended, it moves none of setIds, and nothing to targetNames. */
    void excludeFromBalancing(Set<Integer> setIds, Set<String> targetNames) {
        skippedSetIds.addAll(setIds);
        skippedTargetNames.addAll(targetNames);
    }

    /**
     * Returns the moves that this worker has to carry out: those of the sets whose first live member it is, and
     * its share of the sets that have only removed members, or no live member and a backup or a failed disk.
     *
     * @param failedNames returns, for the id of a set, the workers that could not take copies
     */
    List<Move> planRepairs(
            MetadataSnapshot snapshot, MembershipView view, IntFunction<Set<String>> failedNames, long nowNanos) {
        List<Move> moves = new ArrayList<>();
        ReplicaPlacement placement = null;
        absences.forgetPresentWorkers(view);
        if (view.getAvailableWorkers().size() != availableCount) {
            availableCount = view.getAvailableWorkers().size();
            availableCountNanos = nowNanos;
        }
        for (ReplicaSet set : findLocalSets(snapshot)) {
            List<String> keptNames = absences.listKeptWorkers(set.workerNames(), snapshot, view, nowNanos);
            if (needsRepair(set.workerNames(), keptNames) && isLeader(snapshot, view, set, nowNanos)) {
                placement = placement == null ? new ReplicaPlacement(view, snapshot) : placement;
                List<String> workerNames =
                        chooseMembers(snapshot, view, placement, set, keptNames, failedNames.apply(set.id()));
                if (!workerNames.equals(set.workerNames())) {
                    moves.add(new Move(set, workerNames));
                }
            } else if (set.workerNames().size() > ReplicaPlacement.REPLICA_COUNT
                    && areAllServing(snapshot, view, set)
                    && isLeader(snapshot, view, set, nowNanos)) {
                moves.add(new Move(set, omitSurplusMember(view, set)));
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
        if (move.isEmpty()) {
            skippedSetIds.clear();
            skippedTargetNames.clear();
            unsplittableSetIds.clear();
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
                            || hasPassiveSource(set))
                    .toList();
        }
        return localSets;
    }

    /**
     * A lost or draining member stays for as long as it has no replacement: a lost one may yet return. A draining one, or a backup,
     * also stays while the set would have fewer running members than a write needs.
     */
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
            boolean isNeededToRun = snapshot.getWorkerLifecycle(name) == WorkerLifecycle.DRAINING
                    && lacksRunningMembers(view, placement, workerNames);
            if ((workerNames.size() < placement.getTargetCount() || isNeededToRun)
                    && !workerNames.contains(name)
                    && snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED) {
                workerNames.add(name);
            }
        }
        if (RestoredState.needsBackup(set) && lacksRunningMembers(view, placement, workerNames)) {
            workerNames.add(RestoredState.BACKUP_MEMBER_NAME);
        }
        return workerNames.stream().sorted().toList();
    }

    static boolean needsRepair(List<String> memberNames, List<String> keptNames) {
        return keptNames.size() < Math.max(ReplicaPlacement.REPLICA_COUNT, memberNames.size());
    }

    /** Whether all members of set are active and running, so that it needs no repair. */
    static boolean areAllServing(MetadataSnapshot snapshot, MembershipView view, ReplicaSet set) {
        return set.workerNames().stream()
                .allMatch(name -> view.isAlive(name) && snapshot.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE);
    }

    /** A cancelled drain can leave a set with a fourth member. Returns all members but one, in as many racks as possible. */
    private static List<String> omitSurplusMember(MembershipView view, ReplicaSet set) {
        return set.workerNames().stream()
                .map(omittedName -> set.workerNames().stream()
                        .filter(name -> !name.equals(omittedName))
                        .toList())
                .max(Comparator.comparingLong(names -> countRacks(view, names)))
                .orElseThrow();
    }

    private static boolean lacksRunningMembers(MembershipView view, ReplicaPlacement placement, List<String> names) {
        return names.stream().filter(view::isAlive).count() < placement.getMinimumCount();
    }

    /** A set that was formed while a rack was down has several members in one rack. */
    private Optional<Move> findRackMove(MetadataSnapshot snapshot, MembershipView view, Int2LongMap bytesBySetId) {
        ReplicaPlacement placement = new ReplicaPlacement(view, snapshot);
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            long rackCount = countRacks(view, set.workerNames());
            if (bytesBySetId.get(set.id()) == 0
                    || skippedSetIds.contains(set.id())
                    || set.workerNames().stream()
                            .anyMatch(name -> snapshot.getWorkerLifecycle(name) != WorkerLifecycle.ACTIVE)
                    || rackCount >= set.workerNames().size()
                    || set.workerNames().size() > ReplicaPlacement.REPLICA_COUNT) {
                continue;
            }
            for (String sourceName : set.workerNames()) {
                List<String> names = new ArrayList<>(set.workerNames());
                names.remove(sourceName);
                names.addAll(placement.chooseWorkers(HashCommon.murmurHash3(set.id()), names, skippedTargetNames));
                if (countRacks(view, names) > rackCount) {
                    return Optional.of(new Move(set, names.stream().sorted().toList()));
                }
            }
        }
        return Optional.empty();
    }

    private Optional<Move> findBalancingMove(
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
        return bytesByWorker.entrySet().stream()
                .filter(target -> target.getValue() < BALANCE_THRESHOLD * meanBytes
                        && !skippedTargetNames.contains(target.getKey()))
                .sorted(Map.Entry.comparingByValue())
                .flatMap(target -> findMoveToTarget(snapshot, view, target, bytesByWorker, bytesBySetId).stream())
                .findFirst();
    }

    private Optional<Move> findMoveToTarget(
            MetadataSnapshot snapshot,
            MembershipView view,
            Map.Entry<String, Long> target,
            Map<String, Long> bytesByWorker,
            Int2LongMap bytesBySetId) {
        // If the part of a split cannot move, a further split of the same workers' files would only add a set.
        Set<List<String>> skippedMembers = skippedSetIds.stream()
                .map(setId -> snapshot.getReplicaSet(setId).workerNames())
                .collect(Collectors.toSet());
        Move bestMove = null;
        double bestGain = 0;
        Move oversizedMove = null;
        long splitBytes = 0;
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            if (set.workerNames().contains(target.getKey())
                    || skippedSetIds.contains(set.id())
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
                boolean isBetterSplit = gain <= 0
                        && setBytes > 0
                        && excessBytes / 3 > splitBytes
                        && !unsplittableSetIds.contains(set.id())
                        && !skippedMembers.contains(set.workerNames());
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
        if (split.isEmpty()) {
            unsplittableSetIds.add(set.id());
            return findMoveToTarget(snapshot, view, target, bytesByWorker, bytesBySetId);
        }
        return Optional.of(new Move(set, oversizedMove.workerNames, split));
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

    /** Whether a member of set supplies its files, but cannot lead their repair. */
    private boolean hasPassiveSource(ReplicaSet set) {
        return RestoredState.needsBackup(set) || !Collections.disjoint(set.workerNames(), failedDiskNames);
    }

    private boolean isLeader(MetadataSnapshot snapshot, MembershipView view, ReplicaSet set, long nowNanos) {
        if (hasNoMember(snapshot, set)
                || (hasPassiveSource(set) && set.workerNames().stream().noneMatch(view::isAlive))) {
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
