package io.nyala.metadata.fence;

import io.nyala.metadata.state.WitnessSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides whether the nodes that have answered reveal every acknowledged commit. A catalog replica votes without all of
 * its peers, a leader serves, a restarted witness counts, and a read passes the fence only if they do. No I/O, no time.
 *
 * <p>A commit is held by a majority of the catalog replicas and a majority of the witnesses. Every such set of holders
 * must have a CONTINUOUS member, or more RESTARTED members than old disks are tolerated, or no SILENT member.
 */
public final class RecoveryRule {
    private static final int TOLERATED_OLD_DISK_COUNT = 2;

    private RecoveryRule() {}

    /**
     * Returns the SILENT nodes whose answers could supply the missing evidence, or an empty list if none is missing.
     *
     * @param replicaStates the state of every catalog replica
     * @param witnesses the set of the most advanced state. Until its change is confirmed it may be lost again, so the
     *     previous set must give evidence too.
     */
    public static List<String> findAwaitedNodes(
            Map<String, RecoveryState> replicaStates,
            WitnessSet witnesses,
            Function<String, RecoveryState> witnessStates) {
        List<String> awaitedNames = findAwaitedNodes(replicaStates, witnesses.names(), witnessStates);
        return witnesses.previousNames().isEmpty()
                ? awaitedNames
                : Stream.concat(
                                awaitedNames.stream(),
                                findAwaitedNodes(replicaStates, witnesses.previousNames(), witnessStates).stream())
                        .distinct()
                        .toList();
    }

    /** The weakest members of each group form the set of holders with the least evidence, so only it is checked. */
    private static List<String> findAwaitedNodes(
            Map<String, RecoveryState> replicaStates,
            List<String> witnessNames,
            Function<String, RecoveryState> witnessStates) {
        List<RecoveryState> holders = new ArrayList<>(selectWeakestMajority(replicaStates.values()));
        holders.addAll(
                selectWeakestMajority(witnessNames.stream().map(witnessStates).toList()));
        if (holders.contains(RecoveryState.CONTINUOUS)
                || Collections.frequency(holders, RecoveryState.RESTARTED) > TOLERATED_OLD_DISK_COUNT
                || !holders.contains(RecoveryState.SILENT)) {
            return List.of();
        }
        return Stream.concat(
                        replicaStates.keySet().stream().filter(name -> replicaStates.get(name) == RecoveryState.SILENT),
                        witnessNames.stream().filter(name -> witnessStates.apply(name) == RecoveryState.SILENT))
                .toList();
    }

    private static List<RecoveryState> selectWeakestMajority(Collection<RecoveryState> states) {
        List<RecoveryState> sortedStates = new ArrayList<>(states);
        Collections.sort(sortedStates);
        return sortedStates.subList(0, Math.min(states.size(), states.size() / 2 + 1));
    }
}
