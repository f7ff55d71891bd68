package io.nyala.storage.repair;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.RestoredState;
import io.nyala.storage.transfer.ReplicaPlacement;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which replica sets need other members. It does no I/O, and its caller supplies the time. */
final class RepairPlanner {
    /** Sets without a member are placed once no worker has appeared for this long, so that the first ones do not get them all. */
    private static final long SETTLE_NANOS = Duration.ofSeconds(3).toNanos();

    private final String localName;

    private final AbsenceTracker absences;

    private int availableCount;
    private long availableCountNanos;
    private @Nullable MetadataSnapshot searchedSnapshot;
    private Set<String> failedDiskNames = Set.of();
    private List<ReplicaSet> localSets = List.of();
    private Predicate<String> isCutOff = _ -> false;

    RepairPlanner(String localName, Duration repairDelay) {
        this.localName = localName;
        absences = new AbsenceTracker(repairDelay);
    }

    /** @param cutOffTest whether a worker cannot commit. Such a member leads a set only if no other one can */
    void setCutOffTest(Predicate<String> cutOffTest) {
        isCutOff = cutOffTest;
    }

    /** @param workerNames the workers that run and supply files, although the view for repair marks them dead */
    void setFailedDisks(Set<String> workerNames) {
        if (!workerNames.equals(failedDiskNames)) {
            failedDiskNames = workerNames;
            searchedSnapshot = null;
        }
    }

    /**
     * Returns the moves that this worker has to carry out: those of the sets whose first live member it is, and
     * its share of the sets that have only removed members, or no live member and a backup or a failed disk.
     *
     * @param skippedSetIds the sets that are moving, or whose move has just failed
     * @param failedNames returns, for the id of a set, the workers that could not take copies
     */
    List<Move> planRepairs(
            MetadataSnapshot snapshot,
            MembershipView view,
            Set<Integer> skippedSetIds,
            IntFunction<Set<String>> failedNames,
            long nowNanos) {
        List<Move> moves = new ArrayList<>();
        Map<Integer, List<String>> membersBySetId = null;
        absences.forgetPresentWorkers(view);
        if (view.getAvailableWorkers().size() != availableCount) {
            availableCount = view.getAvailableWorkers().size();
            availableCountNanos = nowNanos;
        }
        for (ReplicaSet set : findLocalSets(snapshot)) {
            List<String> keptNames = absences.listKeptWorkers(set.workerNames(), snapshot, view, nowNanos);
            if (skippedSetIds.contains(set.id())) {
                continue;
            }
            if (needsRepair(set.workerNames(), keptNames) && isLeader(snapshot, view, set, nowNanos)) {
                membersBySetId =
                        membersBySetId == null ? assignMembers(snapshot, view, failedNames, nowNanos) : membersBySetId;
                List<String> workerNames = Objects.requireNonNull(membersBySetId.get(set.id()));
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
     * Chooses the members of all sets that need repair, also of those that other workers lead. No worker gets a second set while
     * another could take it, since that would double the time of the repair. Leaders that agree on the lost workers agree on this.
     */
    private Map<Integer, List<String>> assignMembers(
            MetadataSnapshot snapshot, MembershipView view, IntFunction<Set<String>> failedNames, long nowNanos) {
        ReplicaPlacement placement = new ReplicaPlacement(view, snapshot);
        Map<Integer, List<String>> membersBySetId = new HashMap<>();
        Set<String> busyNames = new HashSet<>();
        for (ReplicaSet set : snapshot.getReplicaSets()) {
            List<String> keptNames = absences.listKeptWorkers(set.workerNames(), snapshot, view, nowNanos);
            if (!needsRepair(set.workerNames(), keptNames)) {
                continue;
            }
            Set<String> excludedNames = new HashSet<>(failedNames.apply(set.id()));
            Move move = new Move(set, chooseMembers(snapshot, view, placement, set, keptNames, excludedNames));
            if (!Collections.disjoint(busyNames, move.getAddedNames())) {
                excludedNames.addAll(busyNames);
                Move alternative =
                        new Move(set, chooseMembers(snapshot, view, placement, set, keptNames, excludedNames));
                if (alternative.getAddedNames().size() == move.getAddedNames().size()
                        && alternative.getAddedNames().stream()
                                .map(view::findWorker)
                                .allMatch(worker -> worker != null && worker.isAvailable())
                        && countRacks(view, alternative.workerNames()) >= countRacks(view, move.workerNames())) {
                    move = alternative;
                } else {
                    busyNames.clear();
                }
            }
            busyNames.addAll(move.getAddedNames());
            membersBySetId.put(set.id(), move.workerNames());
        }
        return membersBySetId;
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

    static long countRacks(MembershipView view, List<String> workerNames) {
        return workerNames.stream()
                .map(view::findWorker)
                .filter(Objects::nonNull)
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
                    && isFirstConnected(
                            localName,
                            isCutOff,
                            IntStream.range(0, availableCount)
                                    .mapToObj(offset -> view.getAvailableWorkers()
                                            .get((set.id() + offset) % availableCount)
                                            .name()));
        }
        return isFirstConnected(
                localName,
                isCutOff,
                set.workerNames().stream()
                        .filter(name ->
                                view.isAlive(name) && snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED));
    }

    /** Whether localName is the first of candidateNames that is not cut off, or the first of all if each one is. */
    static boolean isFirstConnected(String localName, Predicate<String> isCutOff, Stream<String> candidateNames) {
        return candidateNames
                .reduce((first, next) -> isCutOff.test(first) && !isCutOff.test(next) ? next : first)
                .equals(Optional.of(localName));
    }
}
