package io.nyala.catalog.recovery;

import io.nyala.catalog.context.RecoveryMessages;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.fence.RecoveryRule;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.fence.Standbys;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.ClusterIdentity;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Chooses the state from which a new leader serves: one that has every commit of the leader's own, and for which the
 * nodes that it contains satisfy the RecoveryRule. If there is none, disks whose last commits an earlier
 * recovery has superseded count as empty. No I/O.
 *
 * @param knownStates the leader's own state, and then those that it has fetched from workers
 * @param clusterId the id on the leader's disk, which a state without an epoch must not replace by a new one
 * @param reports the workers' reports since the leader's announcement, without the abandoned workers
 * @param abandonedNames the nodes that an operator has abandoned, which count as empty disks
 */
record HistoryChoice(
        List<MetadataState> knownStates,
        long clusterId,
        Map<String, RecoveryState> replicaStates,
        Map<String, WorkerReport> reports,
        Set<String> abandonedNames,
        Set<FenceRule> rules) {
    /** Returns the state to serve from, or empty if the leader must wait. */
    Optional<MetadataState> chooseState() {
        // Bringing superseded commits back would abandon the epoch that has superseded them, and halt a worker with one
        // of its commits.
        return findWitnessedSuccessor(state ->
                        Histories.supersedesState(state, knownStates.getFirst()) && !doesAnyWorkerHaveOwnCommits())
                .or(() -> chooseState(RecoveryState.SILENT))
                .or(() -> chooseState(RecoveryState.EMPTY))
                .or(() -> findWitnessedSuccessor(_ -> true));
    }

    /**
     * Returns a state that has superseded the leader's last commits, and for which the workers satisfy the RecoveryRule without any
     * replica, as at the fence. Those commits were then never acknowledged or read, whatever epochs have followed them.
     */
    private Optional<MetadataState> findWitnessedSuccessor(Predicate<MetadataState> filter) {
        // The replicas of a restore are EMPTY, and the commits of a backup were acknowledged.
        if (!abandonedNames.isEmpty() || !replicaStates.containsValue(RecoveryState.RESTARTED)) {
            return Optional.empty();
        }
        return findContainingState(knownStates.stream()
                .filter(state -> Histories.supersedesWithEvidence(state, knownStates.getFirst()))
                .filter(filter)
                .filter(state -> !state.getWitnessNames().isEmpty()
                        && findAwaitedNodes(state, RecoveryState.SILENT, RecoveryState.SILENT)
                                .isEmpty())
                .sorted(Comparator.comparing(MetadataState::getPosition, Histories.ORDER.reversed()))
                .toList());
    }

    /** Whether a worker has all commits of the leader. If the leader gave them up, it would adopt them from that worker again. */
    private boolean doesAnyWorkerHaveOwnCommits() {
        MetadataState ownState = knownStates.getFirst();
        return knownStates.stream().skip(1).anyMatch(state -> Histories.containsCommits(state, ownState))
                || reports.values().stream()
                        .anyMatch(report -> isContained(report, List.of(ownState))
                                && report.getApplied().getVersion() >= Histories.getLastCommitVersion(ownState));
    }

    /** @param supersededState what a node with superseded commits counts as */
    private Optional<MetadataState> chooseState(RecoveryState supersededState) {
        List<MetadataState> verifiedStates = listCandidates()
                .filter(state -> supersededState == RecoveryState.EMPTY || keepsCommits(state, knownStates.getFirst()))
                .filter(state -> findAwaitedNodes(state, RecoveryState.EMPTY, supersededState)
                                .isEmpty()
                        || !rules.contains(FenceRule.LEADER_WAITS_FOR_EVIDENCE))
                .toList();
        return findContainingState(verifiedStates);
    }

    /** Returns the first of verifiedStates that has the commits of all others. */
    private Optional<MetadataState> findContainingState(List<MetadataState> verifiedStates) {
        return verifiedStates.stream()
                .filter(state -> verifiedStates.stream().allMatch(other -> keepsCommits(state, other)))
                .findFirst();
    }

    /** Whether the evidence for chosen rests on empty disks or abandoned nodes, whose commits may be gone. */
    boolean mayLackCommits(MetadataState chosen) {
        return chosen.getVersion() > 1
                && (!abandonedNames.isEmpty()
                        || !findAwaitedNodes(chosen, RecoveryState.SILENT, RecoveryState.SILENT)
                                .isEmpty());
    }

    /** Explains why chooseState is empty. */
    RecoveryStatus describeWait() {
        if (knownStates.stream().anyMatch(state -> outvotesCatalog(state) && !hasCopiedForeignLog(state))) {
            return RecoveryMessages.createCatalogForkStatus(
                    knownStates.getFirst().getVersion());
        }
        MetadataState best = listCandidates()
                .min(Comparator.comparingInt(state -> findForkedWorkers(state).size()))
                .orElse(null);
        if (best == null) {
            return RecoveryStatus.newBuilder()
                    .setReason(
                            "no node that has answered has the metadata of this cluster: start a worker that has, restore a backup, or"
                                    + " start a new cluster with " + FirstStart.PERMIT_DESCRIPTION)
                    .build();
        }
        List<String> forkedNames = findForkedWorkers(best);
        return RecoveryMessages.createStatus(
                findAwaitedNodes(best, RecoveryState.EMPTY, RecoveryState.EMPTY).stream()
                        .filter(name -> !forkedNames.contains(name))
                        .toList(),
                forkedNames);
    }

    /** Whether state lacks a commit of the leader, and is the history of a read quorum of its witnesses. */
    private boolean outvotesCatalog(MetadataState state) {
        MetadataState ownState = knownStates.getFirst();
        long ownClusterId = ownState.getLineage().getClusterId();
        List<String> names = state.getWitnessNames();
        return !keepsCommits(state, ownState)
                && !Histories.supersedesState(state, ownState)
                && (ownClusterId == ClusterIdentity.UNKNOWN
                        || ownClusterId == state.getLineage().getClusterId())
                && names.stream()
                                .map(reports::get)
                                .filter(report -> report != null
                                        && isContained(report, List.of(state))
                                        && !isContained(report, List.of(ownState)))
                                .count()
                        >= WitnessSet.getReadQuorum(names);
    }

    private boolean supersedesState(MetadataState candidate, MetadataState other) {
        return Histories.supersedesState(candidate, other)
                || (other == knownStates.getFirst() && hasCopiedForeignLog(candidate));
    }

    /**
     * Whether empty replicas have elected the log of a disk from before cluster ids, which the witnesses of candidate contradict. The
     * PeerFilter would have ignored that disk if it had had an id.
     */
    private boolean hasCopiedForeignLog(MetadataState candidate) {
        return knownStates.getFirst().getLineage().getClusterId() == ClusterIdentity.UNKNOWN
                && candidate.getLineage().getClusterId() != ClusterIdentity.UNKNOWN
                && replicaStates.containsValue(RecoveryState.RESTARTED)
                && Collections.frequency(replicaStates.values(), RecoveryState.EMPTY) > replicaStates.size() / 2
                && outvotesCatalog(candidate);
    }

    /** Returns the most advanced state first. */
    private Stream<MetadataState> listCandidates() {
        return knownStates.stream()
                .filter(state -> state.getVersion() > 0)
                .filter(state ->
                        keepsCommits(state, knownStates.getFirst()) || supersedesState(state, knownStates.getFirst()))
                .filter(state -> clusterId == ClusterIdentity.UNKNOWN
                        || clusterId == state.getLineage().getClusterId()
                        || !rules.contains(FenceRule.LEADER_KEEPS_FORKED_HISTORY))
                .filter(state -> !state.getWitnessNames().isEmpty() || isNewCluster(state))
                .sorted(Comparator.comparing(MetadataState::getPosition, Histories.ORDER.reversed()));
    }

    /**
     * A state without witnesses satisfies the RecoveryRule without any worker. It may be served only as the leader's own
     * seed, and not if a worker shows that the cluster has got further.
     */
    private boolean isNewCluster(MetadataState candidate) {
        return candidate == knownStates.getFirst()
                && knownStates.stream()
                        .noneMatch(known -> Histories.containsCommits(known, candidate)
                                && !Histories.containsState(candidate, known));
    }

    private boolean keepsCommits(MetadataState state, MetadataState other) {
        return Histories.containsCommits(state, other) || !rules.contains(FenceRule.LEADER_KEEPS_FORKED_HISTORY);
    }

    /** @param emptyState what an empty disk counts as */
    private List<String> findAwaitedNodes(
            MetadataState candidate, RecoveryState emptyState, RecoveryState supersededState) {
        List<MetadataState> coveredStates = listCoveredStates(candidate);
        List<MetadataState> supersededStates = listSupersededStates(candidate);
        RecoveryState uncoveredReplicaState =
                supersededStates.contains(knownStates.getFirst()) ? supersededState : RecoveryState.SILENT;
        UnaryOperator<RecoveryState> countState = state -> state == RecoveryState.EMPTY ? emptyState : state;
        Map<String, RecoveryState> countedReplicas = new LinkedHashMap<>(replicaStates);
        countedReplicas.replaceAll((name, state) -> countState.apply(
                abandonedNames.contains(name)
                        ? RecoveryState.EMPTY
                        : state == RecoveryState.SILENT || coveredStates.contains(knownStates.getFirst())
                                ? state
                                : uncoveredReplicaState));
        Function<String, RecoveryState> witnessStates = name -> {
            WorkerReport report = reports.get(name);
            if (report == null) {
                return abandonedNames.contains(name) ? RecoveryState.EMPTY : RecoveryState.SILENT;
            } else if (isContained(report, coveredStates)) {
                return RecoveryState.fromAnswer(report.getCaughtUp(), report.getEmptyDisk());
            }
            return isContained(report, supersededStates) ? supersededState : RecoveryState.SILENT;
        };
        return coveredStates.stream()
                .filter(state -> state == candidate || !Histories.containsState(candidate, state))
                .flatMap(state -> RecoveryRule.findAwaitedNodes(
                        countedReplicas,
                        state.getWitnesses(),
                        Standbys.readFrom(state),
                        witnessStates.andThen(countState),
                        rules)
                        .stream())
                .distinct()
                .toList();
    }

    private List<MetadataState> listSupersededStates(MetadataState candidate) {
        return knownStates.stream()
                .filter(state -> supersedesState(candidate, state))
                .toList();
    }

    /**
     * Returns the states of which nothing is lost if candidate is served: its predecessors, and branches that differ
     * only in bookkeeping other than a confirmed change of the witnesses.
     */
    private List<MetadataState> listCoveredStates(MetadataState candidate) {
        WitnessSet witnesses = candidate.getWitnesses();
        return knownStates.stream()
                .filter(state -> Histories.containsState(candidate, state)
                        || (keepsCommits(candidate, state)
                                && (state.getWitnessNames().equals(witnesses.names())
                                        || state.getWitnesses().previousNames().equals(witnesses.names())
                                        || state.getWitnesses().sinceVersion() < witnesses.sinceVersion())))
                .toList();
    }

    private List<String> findForkedWorkers(MetadataState candidate) {
        List<MetadataState> coveredStates = Stream.concat(
                        listCoveredStates(candidate).stream(), listSupersededStates(candidate).stream())
                .toList();
        return reports.entrySet().stream()
                .filter(report ->
                        isContained(report.getValue(), knownStates) && !isContained(report.getValue(), coveredStates))
                .map(Map.Entry::getKey)
                .toList();
    }

    static boolean isContained(WorkerReport report, List<MetadataState> states) {
        return states.stream().anyMatch(state -> Histories.containsPosition(state, report.getApplied()));
    }
}
