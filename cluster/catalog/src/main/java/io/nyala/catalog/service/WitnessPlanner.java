package io.nyala.catalog.service;

import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.state.MetadataState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Chooses the witnesses: five responsive workers in as many racks as possible, with as few changes as possible. */
final class WitnessPlanner {
    private static final int TARGET_COUNT = 5;
    /** Lost witnesses without a replacement stay up to this size, since a set of two survives no failure at all. */
    private static final int MIN_COUNT = 3;

    private WitnessPlanner() {}

    /** Returns the current names if no change is called for. */
    static List<String> chooseWitnesses(MetadataState state, WorkerRegistry workers) {
        List<String> current = state.getWitnessNames();
        List<String> active =
                current.stream().filter(name -> isActive(state, name)).toList();
        List<String> candidates = new ArrayList<>(
                active.stream().filter(name -> !workers.isLost(name)).toList());
        workers.getConnectedWorkers()
                .filter(worker -> worker.report().getCaughtUp() && workers.isResponsive(worker.getName()))
                .map(WorkerRegistry.Worker::getName)
                .filter(name -> isActive(state, name) && !current.contains(name))
                .forEach(candidates::add);
        Set<String> chosen = new TreeSet<>();
        Set<String> racks = new HashSet<>();
        for (String name : candidates) {
            WorkerRegistry.Worker worker = workers.findWorker(name);
            if (chosen.size() < TARGET_COUNT
                    && (worker == null || racks.add(worker.report().getRack()))) {
                chosen.add(name);
            }
        }
        fillSet(chosen, candidates, TARGET_COUNT);
        fillSet(chosen, active, MIN_COUNT);
        return chosen.isEmpty() ? current : List.copyOf(chosen);
    }

    private static void fillSet(Set<String> chosen, List<String> names, int size) {
        for (int index = 0; index < names.size() && chosen.size() < size; index++) {
            chosen.add(names.get(index));
        }
    }

    private static boolean isActive(MetadataState state, String name) {
        return state.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE;
    }
}
