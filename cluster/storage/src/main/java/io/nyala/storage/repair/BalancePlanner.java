package io.nyala.storage.repair;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.storage.references.FileIndex;
import io.nyala.storage.references.SetSizes;
import io.nyala.storage.transfer.ReplicaPlacement;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Plans the moves of replica sets into further racks, and toward underfilled workers. Only the first available worker that can
 * commit does so, once per repair delay. Each target gets one move at a time. Its caller supplies the time. Not thread-safe.
 */
final class BalancePlanner {
    /** A worker with less than this share of the mean volume takes over replica sets. */
    private static final double BALANCE_THRESHOLD = 0.7;

    private final String localName;
    private final FileIndex fileIndex;
    private final long repairDelayNanos;
    private SetSizes sizes = new SetSizes();

    /** The sets and targets of the moves that have failed in the current round. */
    private final Set<Integer> skippedSetIds = new HashSet<>();

    private final Set<String> skippedTargetNames = new HashSet<>();
    private final Set<Integer> unsplittableSetIds = new HashSet<>();

    /** The sets and targets of the moves that were running at the last plan. */
    private Set<Integer> movingSetIds = Set.of();

    private Set<String> busyTargetNames = Set.of();
    private Predicate<String> isCutOff = _ -> false;
    private long nextRoundNanos;

    BalancePlanner(String localName, FileIndex fileIndex, Duration repairDelay, long nowNanos) {
        this.localName = localName;
        this.fileIndex = fileIndex;
        repairDelayNanos = repairDelay.toNanos();
        nextRoundNanos = nowNanos + repairDelayNanos;
    }

    /** @param cutOffTest whether a worker cannot commit. Such a worker plans moves only if no other one can */
    void setCutOffTest(Predicate<String> cutOffTest) {
        isCutOff = cutOffTest;
    }

    /** Until the round has ended, it moves none of setIds, and nothing to targetNames. */
    void excludeFailures(Set<Integer> setIds, Set<String> targetNames) {
        skippedSetIds.addAll(setIds);
        skippedTargetNames.addAll(targetNames);
    }

    /** Returns a move to start beside runningMoves. Workers that are down, and their sets, are left to repair. */
    Optional<Move> planMove(
            MetadataSnapshot snapshot, MembershipView view, Collection<Move> runningMoves, long nowNanos) {
        if (nowNanos - nextRoundNanos < 0) {
            return Optional.empty();
        }
        List<String> workerNames = view.getAvailableWorkers().stream()
                .map(WorkerInfo::name)
                .filter(name -> snapshot.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE)
                .toList();
        Optional<Move> move = Optional.empty();
        if (RepairPlanner.isFirstConnected(localName, isCutOff, workerNames.stream())) {
            movingSetIds =
                    runningMoves.stream().map(running -> running.set().id()).collect(Collectors.toSet());
            busyTargetNames = runningMoves.stream()
                    .flatMap(running -> running.getAddedNames().stream())
                    .collect(Collectors.toSet());
            Int2LongMap bytesBySetId = sizes.sumBytesBySetId(fileIndex.getFiles(snapshot));
            Map<String, Long> bytesByWorker = projectVolumes(snapshot, workerNames, runningMoves, bytesBySetId);
            move = findRackMove(snapshot, view, bytesByWorker.keySet(), bytesBySetId)
                    .or(() -> findBalancingMove(snapshot, view, bytesByWorker, bytesBySetId));
        } else {
            // They would keep old manifests from being collected.
            sizes = new SetSizes();
        }
        if (move.isEmpty() && runningMoves.isEmpty()) {
            skippedSetIds.clear();
            skippedTargetNames.clear();
            unsplittableSetIds.clear();
            nextRoundNanos = nowNanos + repairDelayNanos;
        }
        return move;
    }

    /** Returns the bytes that each of workerNames will hold after runningMoves. */
    private static Map<String, Long> projectVolumes(
            MetadataSnapshot snapshot,
            List<String> workerNames,
            Collection<Move> runningMoves,
            Int2LongMap bytesBySetId) {
        Map<Integer, List<String>> futureMembers = runningMoves.stream()
                .filter(move -> move.split().isEmpty())
                .collect(Collectors.toMap(move -> move.set().id(), Move::workerNames));
        Map<String, Long> bytesByWorker = new LinkedHashMap<>();
        workerNames.forEach(name -> bytesByWorker.put(name, 0L));
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            futureMembers
                    .getOrDefault(set.id(), set.workerNames())
                    .forEach(
                            name -> bytesByWorker.computeIfPresent(name, (_, sum) -> sum + bytesBySetId.get(set.id())));
        }
        return bytesByWorker;
    }

    private boolean isMovable(ReplicaSet set, Set<String> availableNames) {
        return !skippedSetIds.contains(set.id())
                && !movingSetIds.contains(set.id())
                && availableNames.containsAll(set.workerNames());
    }

    /** A set that was formed while a rack was down has several members in one rack. */
    private Optional<Move> findRackMove(
            MetadataSnapshot snapshot, MembershipView view, Set<String> availableNames, Int2LongMap bytesBySetId) {
        ReplicaPlacement placement = new ReplicaPlacement(view, snapshot);
        Set<String> excludedNames = new HashSet<>(skippedTargetNames);
        excludedNames.addAll(busyTargetNames);
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            long rackCount = RepairPlanner.countRacks(view, set.workerNames());
            if (bytesBySetId.get(set.id()) == 0
                    || !isMovable(set, availableNames)
                    || rackCount >= set.workerNames().size()
                    || set.workerNames().size() > ReplicaPlacement.REPLICA_COUNT) {
                continue;
            }
            for (String sourceName : set.workerNames()) {
                List<String> names = new ArrayList<>(set.workerNames());
                names.remove(sourceName);
                names.addAll(placement.chooseWorkers(HashCommon.murmurHash3(set.id()), names, excludedNames));
                if (RepairPlanner.countRacks(view, names) > rackCount) {
                    return Optional.of(new Move(set, names.stream().sorted().toList()));
                }
            }
        }
        return Optional.empty();
    }

    private Optional<Move> findBalancingMove(
            MetadataSnapshot snapshot, MembershipView view, Map<String, Long> bytesByWorker, Int2LongMap bytesBySetId) {
        double meanBytes = bytesByWorker.values().stream()
                .mapToLong(Long::longValue)
                .average()
                .orElseThrow();
        return bytesByWorker.entrySet().stream()
                .filter(target -> target.getValue() < BALANCE_THRESHOLD * meanBytes
                        && !skippedTargetNames.contains(target.getKey())
                        && !busyTargetNames.contains(target.getKey()))
                .sorted(Map.Entry.comparingByValue())
                .flatMap(target -> findMoveToTarget(snapshot, view, target, bytesByWorker, bytesBySetId).stream()
                        .map(move -> new Move(
                                move.set(),
                                move.workerNames(),
                                move.split(),
                                Math.max(
                                        0,
                                        (long) (BALANCE_THRESHOLD * meanBytes)
                                                - target.getValue()
                                                - bytesBySetId.get(move.set().id())))))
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
            if (set.workerNames().contains(target.getKey()) || !isMovable(set, bytesByWorker.keySet())) {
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
                        || RepairPlanner.countRacks(view, workerNames)
                                < RepairPlanner.countRacks(view, set.workerNames())) {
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
        ReplicaSet set = oversizedMove.set();
        Optional<Change.SplitReplicaSet> split = SplitPlanner.planSplit(
                fileIndex.getFiles(snapshot), set.id(), (double) splitBytes / bytesBySetId.get(set.id()));
        if (split.isEmpty()) {
            unsplittableSetIds.add(set.id());
            return findMoveToTarget(snapshot, view, target, bytesByWorker, bytesBySetId);
        }
        return Optional.of(new Move(set, oversizedMove.workerNames(), split, 0));
    }
}
