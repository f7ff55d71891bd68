package io.nyala.metadata.fence;

import io.nyala.metadata.epoch.WitnessSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    public static final int TOLERATED_OLD_DISK_COUNT = 2;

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

    /** As the other form. If the witnesses may have been declared powered off, every OverrideQuorum must give evidence too. */
    public static List<String> findAwaitedNodes(
            Map<String, RecoveryState> replicaStates,
            WitnessSet witnesses,
            Standbys standbys,
            Function<String, RecoveryState> workerStates,
            Set<FenceRule> rules) {
        List<String> awaitedNames = findAwaitedNodes(replicaStates, witnesses, workerStates);
        if (!awaitedNames.isEmpty() || !rules.contains(FenceRule.RECOVERY_HEARS_OVERRIDE_HOLDERS)) {
            return awaitedNames;
        }
        return Stream.of(
                        findOverrideHolders(
                                replicaStates, witnesses.names(), standbys.listHolders(witnesses), workerStates),
                        findOverrideHolders(
                                replicaStates,
                                witnesses.previousNames(),
                                standbys.listPreviousHolders(witnesses),
                                workerStates))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** The weakest members of each group form the set of holders with the least evidence, so only it is checked. */
    private static List<String> findAwaitedNodes(
            Map<String, RecoveryState> replicaStates,
            List<String> witnessNames,
            Function<String, RecoveryState> witnessStates) {
        return hasEvidence(selectWeakestMajorities(replicaStates, witnessNames, witnessStates))
                ? List.of()
                : listSilentNodes(replicaStates, witnessNames, witnessStates);
    }

    /** An override is on a majority of the replicas and on every witness that ran, so CONTINUOUS ones would show it. */
    private static List<String> findOverrideHolders(
            Map<String, RecoveryState> replicaStates,
            List<String> witnessNames,
            List<String> holderNames,
            Function<String, RecoveryState> workerStates) {
        if (witnessNames.isEmpty()
                || selectWeakestMajorities(replicaStates, witnessNames, workerStates)
                        .contains(RecoveryState.CONTINUOUS)) {
            return List.of();
        }
        OverrideQuorum quorum = OverrideQuorum.computeQuorum(replicaStates.size(), holderNames.size());
        List<RecoveryState> holders = new ArrayList<>(selectWeakest(replicaStates.values(), quorum.replicaCount()));
        holders.addAll(selectWeakest(holderNames.stream().map(workerStates).toList(), quorum.workerCount()));
        return hasEvidence(holders) ? List.of() : listSilentNodes(replicaStates, holderNames, workerStates);
    }

    private static boolean hasEvidence(List<RecoveryState> holders) {
        return holders.contains(RecoveryState.CONTINUOUS)
                || Collections.frequency(holders, RecoveryState.RESTARTED) > TOLERATED_OLD_DISK_COUNT
                || !holders.contains(RecoveryState.SILENT);
    }

    private static List<String> listSilentNodes(
            Map<String, RecoveryState> replicaStates,
            List<String> workerNames,
            Function<String, RecoveryState> workerStates) {
        return Stream.concat(
                        replicaStates.keySet().stream().filter(name -> replicaStates.get(name) == RecoveryState.SILENT),
                        workerNames.stream().filter(name -> workerStates.apply(name) == RecoveryState.SILENT))
                .toList();
    }

    private static List<RecoveryState> selectWeakestMajorities(
            Map<String, RecoveryState> replicaStates,
            List<String> witnessNames,
            Function<String, RecoveryState> witnessStates) {
        List<RecoveryState> holders =
                new ArrayList<>(selectWeakest(replicaStates.values(), replicaStates.size() / 2 + 1));
        holders.addAll(
                selectWeakest(witnessNames.stream().map(witnessStates).toList(), WitnessSet.getMajority(witnessNames)));
        return holders;
    }

    private static List<RecoveryState> selectWeakest(Collection<RecoveryState> states, int count) {
        return states.stream().sorted().limit(count).toList();
    }
}
