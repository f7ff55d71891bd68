package io.nyala.storage.transfer;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Chooses replica holders. The active workers form a ring that alternates between racks, and a file goes to neighbours
 * on the ring. A cluster of n workers therefore uses about n replica sets, where random choice would use n cubed.
 */
public final class ReplicaPlacement {
    public static final int REPLICA_COUNT = 3;

    private final MembershipView view;
    private final List<WorkerInfo> ring;
    private final int clusterSize;

    public ReplicaPlacement(MembershipView view, MetadataSnapshot snapshot) {
        this.view = view;
        Predicate<String> isActive = name -> snapshot.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE;
        List<WorkerInfo> workers = view.getWorkers().stream()
                .filter(worker -> isActive.test(worker.name()))
                .toList();
        ring = interleaveRacks(workers);
        // A worker that has just started may not have heard of every peer.
        clusterSize = (int) Math.max(
                workers.size(),
                snapshot.getWitnessNames().stream().filter(isActive).count());
    }

    /** Returns the number of replicas that every file should have. */
    public int getTargetCount() {
        return Math.clamp(clusterSize, 1, REPLICA_COUNT);
    }

    /** Returns the number of replicas without which a write fails. */
    public int getMinimumCount() {
        return Math.clamp(clusterSize, 1, REPLICA_COUNT - 1);
    }

    /**
     * Returns the workers to add to holderNames to reach the target count, or as many as there are. They follow the
     * ring from startIndex. New racks come first and slow workers last. Suspect or stopping workers are chosen only to
     * reach the minimum count.
     */
    public List<String> chooseWorkers(long startIndex, Collection<String> holderNames, Set<String> excludedNames) {
        Set<String> racks = new HashSet<>();
        for (String name : holderNames) {
            WorkerInfo holder = view.findWorker(name);
            racks.add(holder == null ? "" : holder.rack());
        }
        List<Predicate<WorkerInfo>> preferences = List.of(
                worker -> worker.isAvailable() && !worker.slow() && !racks.contains(worker.rack()),
                worker -> worker.isAvailable() && !racks.contains(worker.rack()),
                worker -> worker.isAvailable() && !worker.slow(),
                WorkerInfo::isAvailable,
                worker -> worker.state() != WorkerState.DEAD);
        List<String> chosenNames = new ArrayList<>();
        for (Predicate<WorkerInfo> preference : preferences) {
            int missingCount =
                    (preference == preferences.getLast() ? getMinimumCount() : getTargetCount()) - holderNames.size();
            for (int step = 0; step < ring.size() && chosenNames.size() < missingCount; step++) {
                WorkerInfo worker = ring.get(Math.floorMod(startIndex + step, ring.size()));
                String name = worker.name();
                if (preference.test(worker)
                        && !excludedNames.contains(name)
                        && !holderNames.contains(name)
                        && !chosenNames.contains(name)) {
                    chosenNames.add(name);
                    racks.add(worker.rack());
                }
            }
        }
        return chosenNames;
    }

    /** Returns the index on the ring from which further holders for a file on workerName are chosen. */
    public int findRingIndex(String workerName) {
        return Math.max(0, ring.stream().map(WorkerInfo::name).toList().indexOf(workerName));
    }

    /** Spreads the workers of each rack evenly around the ring. */
    private static List<WorkerInfo> interleaveRacks(List<WorkerInfo> workers) {
        Map<String, Double> fractionsByName = new HashMap<>();
        for (List<WorkerInfo> rack : workers.stream()
                .collect(Collectors.groupingBy(WorkerInfo::rack))
                .values()) {
            for (int index = 0; index < rack.size(); index++) {
                fractionsByName.put(rack.get(index).name(), (index + 0.5) / rack.size());
            }
        }
        return workers.stream()
                .sorted(Comparator.<WorkerInfo, Double>comparing(worker -> fractionsByName.get(worker.name()))
                        .thenComparing(WorkerInfo::rack))
                .toList();
    }
}
