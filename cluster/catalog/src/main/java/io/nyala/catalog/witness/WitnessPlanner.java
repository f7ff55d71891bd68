package io.nyala.catalog.witness;

import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.fence.Standbys;
import io.nyala.metadata.state.MetadataState;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Chooses five responsive workers that are unlikely to fail together: in different racks first, and then in different
 * fifths of the list of names, since machines with neighbouring names are restarted and cabled together.
 */
public final class WitnessPlanner {
    public static final int TARGET_COUNT = 5;

    private static final int STANDBY_COUNT = 10;
    /**
     * A lost witness without a replacement stays to complete this size, since a set of two survives no failure. It does
     * not stay beside a single responsive witness, which would be no majority.
     */
    private static final int MIN_COUNT = 3;

    private final Map<String, Candidate> candidates = new HashMap<>();

    private record Candidate(String name, String rack, int nameRange, boolean isCurrent) {}

    private WitnessPlanner() {}

    /** Returns the current names if no change is called for. */
    static List<String> chooseWitnesses(MetadataState state, WorkerRegistry workers) {
        List<String> current = state.getWitnessNames();
        List<String> active = current.stream()
                .filter(name -> state.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE && !workers.isPoweredOff(name))
                .toList();
        if (active.stream().anyMatch(name -> workers.findWorker(name) == null && !workers.isLost(name))) {
            return current;
        }
        WitnessPlanner planner = new WitnessPlanner();
        planner.collectCandidates(state, workers);
        List<String> chosen = planner.chooseCandidates();
        if (planner.candidates.keySet().containsAll(current)
                && planner.computeScore(chosen) <= planner.computeScore(current)) {
            return current;
        }
        Set<String> names = new TreeSet<>(chosen);
        active.stream()
                .filter(name -> !chosen.contains(name))
                .limit(chosen.size() == MIN_COUNT - 1 ? 1 : 0)
                .forEach(names::add);
        return chosen.isEmpty() ? current : List.copyOf(names);
    }

    /** Keeps each standby until it is lost or becomes a witness, and spreads new ones as the witnesses are spread. */
    static List<String> chooseStandbys(MetadataState state, WorkerRegistry workers, List<String> witnessNames) {
        List<String> names = Standbys.readFrom(state).names().stream()
                .filter(name -> state.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE
                        && !workers.isLost(name)
                        && !witnessNames.contains(name))
                .collect(Collectors.toCollection(ArrayList::new));
        if (names.size() < STANDBY_COUNT) {
            WitnessPlanner planner = new WitnessPlanner();
            planner.collectCandidates(state, workers);
            planner.candidates
                    .keySet()
                    .removeIf(
                            name -> names.contains(name) || witnessNames.contains(name) || !workers.isResponsive(name));
            while (names.size() < STANDBY_COUNT && !planner.candidates.isEmpty()) {
                List<String> chosen = planner.chooseCandidates();
                chosen.forEach(planner.candidates::remove);
                chosen.stream().limit(STANDBY_COUNT - names.size()).forEach(names::add);
            }
        }
        return List.copyOf(names);
    }

    private void collectCandidates(MetadataState state, WorkerRegistry workers) {
        List<WorkerRegistry.Worker> knownWorkers = workers.listWorkers();
        for (int index = 0; index < knownWorkers.size(); index++) {
            WorkerRegistry.Worker worker = knownWorkers.get(index);
            String name = worker.getName();
            boolean isCurrent = state.getWitnessNames().contains(name);
            boolean isFit = isCurrent
                    ? !workers.isLost(name)
                    : workers.isResponsive(name)
                            && worker.report().getCaughtUp()
                            && !worker.report().getUnknownToPeers();
            if (isFit && state.getWorkerLifecycle(name) == WorkerLifecycle.ACTIVE) {
                candidates.put(
                        name,
                        new Candidate(
                                name,
                                worker.report().getRack(),
                                index * TARGET_COUNT / knownWorkers.size(),
                                isCurrent));
            }
        }
    }

    private List<String> chooseCandidates() {
        List<Candidate> remaining = new ArrayList<>(candidates.values());
        List<String> chosen = new ArrayList<>();
        Set<String> racks = new HashSet<>();
        BitSet nameRanges = new BitSet();
        Comparator<Candidate> preference = Comparator.<Candidate, Boolean>comparing(
                        candidate -> racks.contains(candidate.rack()))
                .thenComparing(candidate -> nameRanges.get(candidate.nameRange()))
                .thenComparing(candidate -> !candidate.isCurrent())
                .thenComparingInt(
                        candidate -> HashCommon.murmurHash3(candidate.name().hashCode()));
        while (chosen.size() < TARGET_COUNT && !remaining.isEmpty()) {
            Candidate best = Collections.min(remaining, preference);
            remaining.remove(best);
            chosen.add(best.name());
            racks.add(best.rack());
            nameRanges.set(best.nameRange());
        }
        return chosen;
    }

    /** Orders sets by size, then by racks, then by name ranges. A healthy set is replaced only by a better one. */
    private long computeScore(List<String> names) {
        List<Candidate> members = names.stream().map(candidates::get).toList();
        return names.size() * 100L
                + members.stream().map(Candidate::rack).distinct().count() * 10
                + members.stream().map(Candidate::nameRange).distinct().count();
    }
}
